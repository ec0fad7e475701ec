// Records that a pallet was scanned at a dock, then waits for the other site's verdict on that write.
import { setTimeout } from "node:timers/promises";
import { LookupInSpec } from "couchbase";
import { connectToSite } from "./site.js";

const LOCK_SECONDS = 10;
const VERDICT_TIMEOUT_MILLIS = 30_000;
const POLL_INTERVAL_MILLIS = 100;

if (process.argv.length !== 6) {
  console.error("usage: node scanner.js CLUSTER_JSON SITE KEY DOCK");
  process.exit(2);
}
const [clusterFile, siteName, key, dock] = process.argv.slice(2);
const { cluster, collection } = await connectToSite(clusterFile, siteName);

/** @returns {Promise<string>} the timestamp of the write */
async function recordScan() {
  const locked = await collection.getAndLock(key, LOCK_SECONDS);
  // The CAS of a lock is its token. The holder's write releases the lock.
  const written = await collection.replace(key, { ...locked.content, dock }, { cas: locked.cas });
  // The sequence number of a mutation token is the write's timestamp.
  return written.token?.toJSON().sequence_number;
}

/**
 * @param {string} timestamp
 * @returns {Promise<string>}
 */
async function waitForVerdict(timestamp) {
  const spec = LookupInSpec.get(`$verdict.${timestamp}`, { xattr: true });
  const deadlineMillis = performance.now() + VERDICT_TIMEOUT_MILLIS;
  while (true) {
    const verdict = (await collection.lookupIn(key, [spec])).content[0].value;
    if (verdict !== "pending" || performance.now() > deadlineMillis) {
      return verdict;
    }
    await setTimeout(POLL_INTERVAL_MILLIS);
  }
}

try {
  const verdict = await waitForVerdict(await recordScan());
  console.log(`verdict: ${verdict}`);
  process.exitCode = verdict === "applied" ? 0 : 1;
} finally {
  await cluster.close();
}
