/** @import { Fault, Site } from "../history.js" */
/** @import { Cluster } from "../cluster/cluster.js" */
import { isDeepStrictEqual } from "node:util";
import { createHistory, isWrite, SITES } from "../history.js";
import { Random } from "../random.js";
import { ChangeFeed } from "./change-feed.js";
import { HttpClient } from "./http-client.js";
import { readConflicts, readDocument, readVerdict } from "./queries.js";
import { SdkClient } from "./sdk-client.js";
import { Workload } from "./workload.js";

const QUERY_CONCURRENCY = 64;

/** Runs both sites' clients during one scenario, and collects its history. */
export class Recorder {
  history = createHistory();
  /** @type {Map<Site, Workload>} */
  #workloads = new Map();
  /** @type {Map<Site, ChangeFeed>} */
  #feeds = new Map();

  /**
   * @param {Cluster} cluster
   * @param {string} keyPrefix
   * @param {string} seed
   */
  constructor(cluster, keyPrefix, seed) {
    this.cluster = cluster;
    this.keyPrefix = keyPrefix;
    this.random = new Random(`${seed}/${keyPrefix}`);
  }

  /** @param {Site} site */
  async startClients(site) {
    const { history, keyPrefix } = this;
    const http = this.#createHttpClient(site);
    const sdk = await SdkClient.connect(this.cluster.getEndpoint(site, "application"));
    const random = new Random(`${this.random.seed}/${site}`);
    const feed = new ChangeFeed(
      site,
      http,
      (change) => change.key.startsWith(keyPrefix) && history.changes.push(change),
      (expiration) => history.expirations.push(expiration),
    );
    this.#feeds.set(site, feed);
    this.#workloads.set(site, new Workload({ site, http, sdk, history, keyPrefix, random }));
  }

  /** @param {Site} site */
  async stopWorkload(site) {
    const workload = this.#workloads.get(site);
    this.#workloads.delete(site);
    await workload?.close();
  }

  /** @param {Site} site */
  async stopClients(site) {
    await this.stopWorkload(site);
    await this.#feeds.get(site)?.close();
  }

  /**
   * @param {string} name
   * @param {Fault["target"]} target
   * @param {() => Promise<unknown>} injectFault Returns once it has removed the fault's cause.
   */
  async recordFault(name, target, injectFault) {
    const start = performance.now();
    console.error(`  ${new Date().toISOString()} (${Math.round(start)} ms) ${name}`);
    await injectFault();
    await this.cluster.waitUntilHealthy();
    this.history.faults.push({ name, target, start, end: performance.now() });
  }

  /**
   * @param {string} name
   * @param {RegExp} expected
   * @param {unknown} actual
   */
  recordProbe(name, expected, actual) {
    this.history.probes.push({ name, expected: expected.source, actual: String(actual) });
  }

  /** Stops the clients, waits for convergence, and reads what both sites hold. */
  async recordFinalState() {
    const { history, keyPrefix } = this;
    await Promise.all(SITES.map((site) => this.stopWorkload(site)));
    const report = await this.cluster.runCommand("verify --json --timeout 60s").catch((error) => error.stdout);
    this.recordProbe("P5: all replicas are identical within 60 s", /"state":"identical"/, report);
    for (const feed of this.#feeds.values()) {
      await feed.close();
      await feed.readRemainder();
    }
    history.documents = await this.readDocuments();
    const logs = await Promise.all(SITES.map((site) => readConflicts(this.#createHttpClient(site), keyPrefix)));
    this.recordProbe("P3: either site lists both conflict logs", /true/, isDeepStrictEqual(logs[0], logs[1]));
    history.conflicts = logs[0];
    await mapConcurrently(history.operations.filter(isWrite), async ({ site, key, version }) => {
      if (version) {
        const answer = await readVerdict(this.#createHttpClient(site), key, version);
        history.verdicts.push({ key, version, answer, isFinal: true });
      }
    });
  }

  /** Reads every key of the history at both sites. */
  readDocuments() {
    const keys = [...new Set(this.history.operations.map(({ key }) => key))];
    const targets = SITES.flatMap((site) => keys.map((key) => ({ site, key })));
    return mapConcurrently(targets, ({ site, key }) => readDocument(this.#createHttpClient(site), site, key));
  }

  /** @param {Site} site */
  #createHttpClient(site) {
    return new HttpClient(this.cluster.getEndpoint(site, "application"));
  }
}

/** @type {<T, R>(items: T[], mapItem: (item: T) => Promise<R>) => Promise<R[]>} */
const mapConcurrently = async (items, mapItem) => {
  const results = [];
  for (let index = 0; index < items.length; index += QUERY_CONCURRENCY) {
    results.push(...(await Promise.all(items.slice(index, index + QUERY_CONCURRENCY).map(mapItem))));
  }
  return results;
};
