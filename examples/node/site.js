import { readFileSync } from "node:fs";
import { dirname, resolve } from "node:path";
import * as couchbase from "couchbase";

// A write to a locked document is answered when it lands: up to 30 s for the lock, and 10 s after that.
const KV_TIMEOUT_MILLIS = 45_000;

/**
 * @typedef {object} ClusterFile
 * @property {string} username
 * @property {string} password
 * @property {string} bucket
 * @property {string | null} [ca_file]
 * @property {{name: string, nodes: {kv_address: string}[]}[]} sites
 */

/**
 * Connects to one site of the cluster that a cluster.json describes.
 * @param {string} clusterFile
 * @param {string} siteName
 */
export async function connectToSite(clusterFile, siteName) {
  /** @type {ClusterFile} */
  const config = JSON.parse(readFileSync(clusterFile, "utf8"));
  const site = config.sites.find(({ name }) => name === siteName);
  if (!site) {
    throw new Error(`cluster has no such site: site=${siteName}`);
  }
  // This SDK cannot parse the "=kv" port labels of connection_string: it would drop the other seeds and all options.
  const seeds = site.nodes.map((node) => node.kv_address).join(",");
  const cluster = await couchbase.connect(`${config.ca_file ? "couchbases" : "couchbase"}://${seeds}`, {
    username: config.username,
    password: config.password,
    timeouts: { kvTimeout: KV_TIMEOUT_MILLIS, kvDurableTimeout: KV_TIMEOUT_MILLIS },
    security: config.ca_file ? { trustStorePath: resolve(dirname(clusterFile), config.ca_file) } : {},
  });
  return { cluster, collection: cluster.bucket(config.bucket).defaultCollection() };
}
