// Checks the Node.js SDK's expiry against the cluster that TWINSITE_CLUSTER_FILE describes. ExpiryIT runs it.
import assert from "node:assert/strict";
import { after, describe, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import * as couchbase from "couchbase";
import { connectToSite } from "./site.js";

const { cluster, collection } = await connectToSite(process.env.TWINSITE_CLUSTER_FILE ?? "cluster.json", "east");
const DAY_SECONDS = 86_400;

/** @param {string} key */
async function getExpiryTime(key) {
  return (await collection.get(key, { withExpiry: true })).expiryTime;
}

/** @param {string} key */
async function getRemainingDays(key) {
  return Math.round((((await getExpiryTime(key)) ?? 0) - Date.now() / 1000) / DAY_SECONDS);
}

describe("Node.js SDK's expiry", () => {
  after(() => cluster.close());

  test("sets, preserves, changes and removes an expiry", async () => {
    const key = crypto.randomUUID();

    await collection.insert(key, { dock: 1 }, { expiry: 90 * DAY_SECONDS });
    await collection.replace(key, { dock: 2 }, { preserveExpiry: true });
    await collection.mutateIn(key, [couchbase.MutateInSpec.increment("dock", 1)], { preserveExpiry: true });
    assert.equal(await getRemainingDays(key), 90);
    await collection.touch(key, 2 * DAY_SECONDS);
    assert.equal(await getRemainingDays(key), 2);
    const { content, cas } = await collection.getAndTouch(key, 3 * DAY_SECONDS);
    assert.deepEqual([content, await getRemainingDays(key)], [{ dock: 3 }, 3]);
    await collection.replace(key, { dock: 4 }, { cas });

    assert.equal(await getExpiryTime(key), 0);
  });

  test("starts a counter again after its expiry", async () => {
    const key = crypto.randomUUID();
    await collection.binary().increment(key, 1, { initial: 7, expiry: 1 });

    while ((await collection.exists(key)).exists) {
      await setTimeout(100);
    }

    await assert.rejects(collection.touch(key, 60), couchbase.DocumentNotFoundError);
    assert.equal((await collection.binary().increment(key, 1, { initial: 1 })).value, 1);
  });
});
