// Checks the Node.js SDK's collections against the cluster that TWINSITE_CLUSTER_FILE describes. CollectionsIT runs it.
import assert from "node:assert/strict";
import { after, describe, test } from "node:test";
import * as couchbase from "couchbase";
import { connectToSite } from "./site.js";

const { cluster, collection } = await connectToSite(process.env.TWINSITE_CLUSTER_FILE ?? "cluster.json", "east");
const { bucket } = collection.scope;
const manager = bucket.collections();

describe("Node.js SDK's collections", () => {
  after(() => cluster.close());

  test("creates and lists a collection, and keeps its documents apart", async () => {
    await manager.createScope("node");
    await manager.createCollection("pallets", "node");
    const pallets = bucket.scope("node").collection("pallets");

    await collection.upsert("node-7", { dock: 1 });
    await pallets.insert("node-7", { dock: 2 });
    const { cas } = await pallets.getAndLock("node-7", 30);
    await pallets.mutateIn("node-7", [couchbase.MutateInSpec.increment("dock", 1)], { cas });

    const scope = (await manager.getAllScopes()).find(({ name }) => name === "node");
    assert.deepEqual(
      scope?.collections.map(({ name }) => name),
      ["pallets"],
    );
    assert.deepEqual((await collection.get("node-7")).content, { dock: 1 });
    assert.deepEqual((await pallets.get("node-7")).content, { dock: 3 });
  });

  test("accepts a key of 250 bytes after the collection's ID", async () => {
    for (const target of [collection, bucket.scope("node").collection("pallets")]) {
      await target.upsert("k".repeat(250), 1);

      assert.equal((await target.get("k".repeat(250))).content, 1);
    }
  });

  test("reports the manager's errors by type", async () => {
    await assert.rejects(manager.createScope("node"), couchbase.ScopeExistsError);
    await assert.rejects(manager.createCollection("pallets", "node"), couchbase.CollectionExistsError);
    await assert.rejects(manager.createCollection("pallets", "absent"), couchbase.ScopeNotFoundError);
    await assert.rejects(manager.dropCollection("pallets", "node"));
    await assert.rejects(manager.dropScope("node"));
  });

  test("reports an unknown bucket by type", async () => {
    const absent = cluster.bucket("absent").defaultCollection();
    // The SDK answers no call that it queued while it was opening the bucket.
    await assert.rejects(absent.get("node-7", { timeout: 1000 }));

    await assert.rejects(absent.get("node-7"), couchbase.BucketNotFoundError);
  });
});
