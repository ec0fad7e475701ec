// Checks the Node.js SDK against the running cluster that TWINSITE_CLUSTER_FILE describes. NodeSdkIT runs it.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { after, describe, test } from "node:test";
import * as couchbase from "couchbase";
import { connectToSite } from "./site.js";

const { LookupInSpec, MutateInSpec } = couchbase;
const ATTRIBUTE = { xattr: true };
const LOCKED_CAS = (2n ** 64n - 1n).toString();

const { cluster, collection } = await connectToSite(process.env.TWINSITE_CLUSTER_FILE ?? "cluster.json", "east");

async function createDocument() {
  const key = randomUUID();
  const { cas } = await collection.insert(key, { dock: 1 });
  return { key, cas };
}

describe("Node.js SDK", () => {
  after(() => cluster.close());

  test("writes, reads and removes a document", async () => {
    const { key, cas } = await createDocument();

    await assert.rejects(collection.insert(key, {}), couchbase.DocumentExistsError);
    await collection.replace(key, { dock: 2 }, { cas });
    await assert.rejects(collection.replace(key, {}, { cas }), couchbase.CasMismatchError);
    await collection.upsert(key, { dock: 3 }, { durabilityLevel: couchbase.DurabilityLevel.Majority });
    assert.deepEqual((await collection.get(key)).content, { dock: 3 });
    assert.equal((await collection.exists(key)).exists, true);

    await collection.remove(key);
    assert.equal((await collection.exists(key)).exists, false);
    await assert.rejects(collection.get(key), couchbase.DocumentNotFoundError);
  });

  test("defers a write until unlock", async () => {
    const { key } = await createDocument();
    const lock = await collection.getAndLock(key, 30);

    const deferredWrite = collection.upsert(key, { dock: 2 });
    const whileLocked = await collection.get(key);
    await collection.unlock(key, lock.cas);
    await deferredWrite;

    assert.deepEqual([whileLocked.content, whileLocked.cas.toString()], [{ dock: 1 }, LOCKED_CAS]);
    assert.deepEqual((await collection.get(key)).content, { dock: 2 });
  });

  test("counts the writes that are queued behind a lock", async () => {
    const { key } = await createDocument();
    const lock = await collection.getAndLock(key, 30);
    const readCount = async () =>
      (await collection.lookupIn(key, [LookupInSpec.get("$queued_writes", ATTRIBUTE)])).content[0].value;

    const deferredWrite = collection.upsert(key, { dock: 2 });
    let countWhileLocked = 0;
    for (let attempt = 0; attempt < 10_000 && countWhileLocked === 0; attempt++) {
      countWhileLocked = await readCount();
    }
    await collection.unlock(key, lock.cas);
    await deferredWrite;

    assert.deepEqual([countWhileLocked, await readCount()], [1, 0]);
  });

  test("releases a lock with the holder's write", async () => {
    const { key } = await createDocument();
    const lock = await collection.getAndLock(key, 30);

    await collection.replace(key, { dock: 2 }, { cas: lock.cas });

    await assert.rejects(collection.unlock(key, lock.cas), couchbase.DocumentNotLockedError);
  });

  test("imports without changing the version", async () => {
    const { key, cas } = await createDocument();
    const specs = [LookupInSpec.get("_vv", ATTRIBUTE), LookupInSpec.get("_import", ATTRIBUTE), LookupInSpec.get("")];
    const before = await collection.lookupIn(key, specs);

    await collection.mutateIn(key, [MutateInSpec.upsert("_import.run", 7, { ...ATTRIBUTE, createPath: true })], {
      cas,
    });

    const values = (await collection.lookupIn(key, specs)).content.map(({ value }) => value);
    assert.equal(values[0].version.site, "east");
    assert.deepEqual(values, [before.content[0].value, { run: 7 }, { dock: 1 }]);
    assert.ok(before.content[1].error instanceof couchbase.PathNotFoundError);
  });

  test("writes a user attribute together with the body", async () => {
    const { key } = await createDocument();

    await collection.mutateIn(key, [
      MutateInSpec.upsert("owner", "a", ATTRIBUTE),
      MutateInSpec.upsert("", { dock: 2 }),
    ]);

    const result = await collection.lookupIn(key, [LookupInSpec.get("owner", ATTRIBUTE), LookupInSpec.get("")]);
    assert.deepEqual(
      result.content.map(({ value }) => value),
      ["a", { dock: 2 }],
    );
  });

  test("edits and reads paths in the body", async () => {
    const { key } = await createDocument();

    const mutation = await collection.mutateIn(key, [
      MutateInSpec.arrayAppend("truck.stops", [2, 4], { createPath: true, multi: true }),
      MutateInSpec.increment("dock", 4),
      MutateInSpec.upsert("owner", "a", ATTRIBUTE),
      MutateInSpec.arrayPrepend("truck.stops", 1),
      MutateInSpec.arrayInsert("truck.stops[2]", 3),
      MutateInSpec.arrayAddUnique("truck.stops", 5),
    ]);
    const lookup = await collection.lookupIn(key, [
      LookupInSpec.get("truck.stops[-1]"),
      LookupInSpec.count("truck.stops"),
      LookupInSpec.exists("dock"),
      LookupInSpec.exists("absent"),
    ]);

    assert.equal(mutation.content[1].value, 5);
    assert.deepEqual(
      lookup.content.map(({ value }) => value),
      [5, 5, true, false],
    );
    assert.deepEqual((await collection.get(key)).content, { dock: 5, truck: { stops: [1, 2, 3, 4, 5] } });
    await assert.rejects(collection.mutateIn(key, [MutateInSpec.insert("dock", 1)]), couchbase.PathExistsError);
    await assert.rejects(collection.mutateIn(key, [MutateInSpec.remove("dock.id")]), couchbase.PathMismatchError);
  });

  test("reads a projection and the expiry", async () => {
    const key = randomUUID();
    const body = { dock: 1, truck: { id: 7, load: "pumps" } };
    await collection.insert(key, body);

    const projection = await collection.get(key, { project: ["truck.id"] });
    const withExpiry = await collection.get(key, { withExpiry: true });

    assert.deepEqual(projection.content, { truck: { id: 7 } });
    assert.deepEqual([withExpiry.content, withExpiry.expiryTime], [body, 0]);
  });

  test("increments and decrements a counter", async () => {
    const key = randomUUID();
    const counters = collection.binary();

    await assert.rejects(counters.increment(key, 1), couchbase.DocumentNotFoundError);
    assert.equal((await counters.increment(key, 1, { initial: 10 })).value, 10);
    assert.equal((await counters.increment(key, 5)).value, 15);
    assert.equal((await counters.decrement(key, 20)).value, 0);
    assert.equal((await collection.get(key)).content, 0);
  });

  test("describes the bucket, and rejects the calls of every manager but that of collections", async () => {
    const bucket = cluster.bucket("shipments");
    const settings = await cluster.buckets().getBucket("shipments");
    const managers = [
      ...[cluster.buckets(), cluster.users(), cluster.queryIndexes(), cluster.searchIndexes()],
      ...[cluster.analyticsIndexes(), cluster.eventingFunctions(), bucket.viewIndexes()],
    ];
    /** @type {(manager: any, name: string, argument: unknown) => Promise<string>} */
    const callMethod = async (manager, name, argument) => {
      // Each method's last two parameters are its options and a callback.
      await manager[name](...Array(Math.max(0, manager[name].length - 2)).fill(argument), { timeout: 2000 });
      return name;
    };

    const results = await Promise.allSettled(
      managers.flatMap((manager) =>
        Object.getOwnPropertyNames(Object.getPrototypeOf(manager))
          .filter((name) => name !== "constructor" && name !== "getBucket" && !name.startsWith("_"))
          .flatMap((name) => ["shipments", settings].map((argument) => callMethod(manager, name, argument))),
      ),
    );

    assert.equal(settings.name, "shipments");
    assert.deepEqual(
      results.filter(({ status }) => status === "fulfilled"),
      [],
    );
  });

  test("refuses unsupported requests without effect", async () => {
    const { key, cas } = await createDocument();
    const namedCollection = cluster.bucket("shipments").collection("other");

    await assert.rejects(collection.binary().append(key, "x"), couchbase.UnsupportedOperationError);
    await assert.rejects(
      collection.mutateIn(key, [MutateInSpec.increment("scans", 1, ATTRIBUTE)]),
      couchbase.UnsupportedOperationError,
    );
    await assert.rejects(collection.mutateIn(key, [MutateInSpec.upsert("_vv", {}, ATTRIBUTE)]), /virtual/);
    await assert.rejects(namedCollection.upsert(key, {}, { timeout: 1000 }), /timeout|collection/i);

    assert.equal((await collection.get(key)).cas.toString(), cas.toString());
  });
});
