// Tampers with a correct history in one way per check. AuditCheckerIT runs this file.
/** @import { Change, History, Operation, Site } from "../history.js" */
import assert from "node:assert/strict";
import { test } from "node:test";
import { createHistory, getPartition, formatVersion, LOCKED_CAS, padDecimal } from "../history.js";
import { checkHistory, CHECKS, findChangedDocuments } from "./checker.js";

const key = "pallet-7";
const LATE_MILLIS = 20_000;

/** @type {(timestamp: number, site?: Site) => {version: string, cas: string}} */
const createState = (timestamp, site = "east") => ({
  version: formatVersion({ timestamp: String(timestamp), site }),
  cas: padDecimal(timestamp),
});

/** @type {(kind: Operation["kind"], start: number, fields: Partial<Operation>) => Operation} */
const createOperation = (kind, start, fields) => ({
  site: "east",
  client: "http",
  key,
  kind,
  start,
  end: start + 5,
  outcome: "ok",
  ...fields,
});

/** @type {(site: Site, timestamp: number) => Change} */
const createChange = (site, timestamp) => ({
  site,
  key,
  kind: "put",
  coalesced: false,
  time: 100,
  readIndex: 0,
  ...createState(timestamp),
});

/** A west write loses to an east write. East then locks the document, and a deferred write loses to the holder's. */
function createFixture() {
  const operations = {
    remoteLoser: createOperation("put", 0, { site: "west", value: "remote loser", ...createState(1, "west") }),
    winner: createOperation("put", 0, { value: "winner", ...createState(2) }),
    lock: createOperation("lock", 10, { token: "7", ttlSeconds: 1 }),
    read: createOperation("get", 20, { body: "winner", cas: LOCKED_CAS }),
    deferred: createOperation("put", 30, { value: "deferred", outcome: "conflict", end: 50 }),
    holderWrite: createOperation("put", 40, { client: "sdk", value: "holder", token: "7", cas: createState(4).cas }),
    lastRead: createOperation("get", 60, { body: "holder", cas: createState(4).cas }),
  };
  const document = { key, version: createState(4).version, body: "holder" };
  /** @type {History} */
  const history = {
    ...createHistory(),
    operations: Object.values(operations),
    changes: [
      { ...createChange("west", 1), ...createState(1, "west") },
      ...[2, 4].flatMap((timestamp) => [createChange("east", timestamp), createChange("west", timestamp)]),
    ],
    verdicts: [{ key, version: createState(1, "west").version, answer: "lost", isFinal: true }],
    conflicts: [
      {
        site: "east",
        key,
        loser: createState(1, "west").version,
        winner: createState(2).version,
        body: "remote loser",
      },
      { site: "east", key, loser: createState(3).version, winner: createState(4).version, body: "deferred" },
    ],
    documents: [
      { ...document, site: "east" },
      { ...document, site: "west" },
    ],
    probes: [{ name: "probe", expected: "^400", actual: "400 invalid_request" }],
  };
  return { history, ...history, ...operations };
}

/** @type {Record<string, (fixture: ReturnType<createFixture>) => unknown>} */
const MUTATIONS_BY_PROMISE = {
  probe: ({ probes }) => (probes[0].actual = "200"),
  "P1: the highest version survives": ({ documents }) =>
    documents.forEach((document) => (document.version = createState(2).version)),
  "P1: a write is applied at the other site or recorded": ({ conflicts }) => conflicts.shift(),
  "P1: a verdict agrees with the conflict log": ({ verdicts }) => (verdicts[0].answer = "applied"),
  "P2: a version never decreases": ({ lastRead }) => (lastRead.cas = createState(2).cas),
  "P2: a CAS never decreases": ({ lastRead }) => (lastRead.cas = createState(3).cas),
  "P2: a document is absent only after a delete": ({ lastRead }) => (lastRead.outcome = "not_found"),
  "P2: a version has the body of its write": ({ lastRead }) => (lastRead.body = "winner"),
  "P2: a body and its flags come from an accepted write": ({ winner }) => (winner.outcome = "refused"),
  "P2: no change precedes a successful compare-and-swap": ({ holderWrite }) =>
    (holderWrite.expectedCas = createState(1).cas),
  "P3: a loser has one record": ({ conflicts }) => conflicts.push({ ...conflicts[1], site: "west" }),
  "P3: a record holds an accepted write and its body": ({ conflicts }) => (conflicts[0].body = ""),
  "P3: the winner has the higher version": ({ conflicts }) => (conflicts[0].winner = createState(1, "east").version),
  "P3: a site records no write that it applied": ({ conflicts }) => (conflicts[0].site = "west"),
  "P3: a write that lost to a lock holder is recorded at its own site": ({ conflicts }) => conflicts.pop(),
  "Rule 10: only a recovery writes a record with that reason": ({ conflicts }) => (conflicts[0].reason = "recovery"),
  "P4: under a lock, only reads succeed, with the sentinel CAS and one version": ({ deferred }) =>
    Object.assign(deferred, { outcome: "ok", end: 35, ...createState(3) }),
  "P4: a token is valid until its lock expires": ({ holderWrite }) => (holderWrite.outcome = "conflict"),
  "P4: an expired token is rejected": ({ holderWrite }) => Object.assign(holderWrite, { start: 3_000, end: 3_005 }),
  "P4: a local write lands within 10 s after the lock, whatever the link does": ({ deferred, faults }) => {
    faults.push({ name: "cut the link", target: "link", start: 0, end: LATE_MILLIS });
    deferred.end = LATE_MILLIS;
  },
  "P4: a replicated write lands within 10 s after the lock": ({ changes }) => (changes[4].time = LATE_MILLIS),
  "P5: a write fails only during a fault of its own site": ({ winner, faults }) => {
    faults.push({ name: "kill a node", target: "west", start: 0, end: LATE_MILLIS });
    winner.outcome = "ambiguous";
  },
  "P5: both sites end identical": ({ documents }) => (documents[1].attribute = "only at west"),
  "Feed: changes are in order, and only a scan repeats one": ({ changes }) => changes.push(createChange("east", 4)),
  "Feed: an import keeps the version, and a write advances it": ({ changes }) => (changes[4].kind = "import"),
  "Feed: repeated reads agree on the order of versions": ({ changes }) =>
    changes.push({ ...createChange("east", 5), version: createState(2).version, readIndex: 1 }),
  "Feed: the read after an expired cursor ends at the final document": ({ expirations }) =>
    expirations.push({ site: "west", partition: getPartition(key), time: 200 }),
  "Feed: every acknowledged change appears with its kind": ({ changes }) => changes.splice(1, 1),
};

test("accepts a correct history", () => {
  assert.deepEqual(checkHistory(createFixture().history), []);
});

test("accepts a recovery's record of an applied write only if the write precedes the data loss", () => {
  for (const lossTime of [-1, 1]) {
    const { history, conflicts, changes } = createFixture();
    history.dataLoss = { site: "west", time: lossTime };
    Object.assign(conflicts[0], { site: "west", reason: "recovery" });
    changes[0].time = 2;

    const promises = checkHistory(history).map(({ promise }) => promise);

    assert.equal(promises.includes("P3: a site records no write that it applied"), lossTime < 0);
  }
});

test("checks the order of a site's answers from before its data loss", () => {
  const promise = "P2: a CAS never decreases";
  for (const site of /** @type {const} */ (["east", "west"])) {
    const fixture = createFixture();
    fixture.history.dataLoss = { site, time: 1e6 };
    MUTATIONS_BY_PROMISE[promise](fixture);

    assert.ok(checkHistory(fixture.history).some((violation) => violation.promise === promise));
  }
});

for (const promise of ["probe", ...Object.keys(CHECKS)]) {
  test(`detects a violation of "${promise}"`, () => {
    const fixture = createFixture();

    MUTATIONS_BY_PROMISE[promise](fixture);

    assert.ok(checkHistory(fixture.history).some((violation) => violation.promise === promise));
  });
}

test("accepts an expired cursor only after a recovery or before a purgeable delete", () => {
  const { history, operations } = createFixture();
  history.expirations.push({ site: "west", partition: getPartition(key), time: 200 });
  /** @param {Partial<History>} fields */
  const isReported = (fields) =>
    checkHistory({ ...history, ...fields }).some(({ promise }) => promise.startsWith("Feed: a cursor expires"));

  assert.equal(isReported({ retentionMillis: 10 }), true);
  assert.equal(isReported({ rebuiltSite: "east" }), true);
  assert.equal(isReported({ rebuiltSite: "west" }), false);
  operations.push(createOperation("delete", 70, createState(5)));
  assert.equal(isReported({}), true);
  assert.equal(isReported({ retentionMillis: 150 }), true);
  assert.equal(isReported({ retentionMillis: 10 }), false);
  history.changes.push({ ...createChange("west", 5), kind: "delete" });
  assert.equal(isReported({ retentionMillis: 10 }), true);
});

test("accepts a read after an expired cursor that repeats the changes", () => {
  const { history, changes, expirations } = createFixture();
  history.rebuiltSite = "east";
  expirations.push({ site: "east", partition: getPartition(key), time: 200 });
  changes.push(...[2, 4].map((timestamp) => ({ ...createChange("east", timestamp), time: 300, readIndex: 1 })));

  assert.deepEqual(checkHistory(history), []);
});

test("excuses a change that the feed omits only after its cursor expired", () => {
  const { history, operations } = createFixture();
  history.retentionMillis = 10;
  operations.push(createOperation("delete", 70, createState(5)));
  const isReported = () =>
    checkHistory(history).some(({ promise }) => promise === "Feed: every acknowledged change appears with its kind");

  assert.equal(isReported(), true);
  history.expirations.push({ site: "east", partition: getPartition(key), time: 200 });
  assert.equal(isReported(), false);
});

test("excuses a lost write only if its own site lost data afterwards", () => {
  const { history, operations } = createFixture();
  operations.push(createOperation("put", 70, { site: "west", value: "unreplicated", ...createState(9, "west") }));
  /** @param {History["dataLoss"]} dataLoss */
  const isReported = (dataLoss) =>
    checkHistory({ ...history, dataLoss }).some(({ promise }) => promise === "P1: the highest version survives");

  assert.equal(isReported({ site: "west", time: 80 }), false);
  assert.equal(isReported({ site: "west", time: 60 }), true);
  assert.equal(isReported({ site: "east", time: 80 }), true);
});

test("detects a document that disappeared, but accepts a purged tombstone", () => {
  const [document] = createFixture().documents;
  const absent = { site: document.site, key };

  assert.deepEqual(findChangedDocuments([document, { ...document, body: undefined }], [absent, absent]), [document]);
});
