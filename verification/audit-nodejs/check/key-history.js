// Splits a history by key, and derives the facts that several checks need.
/** @import { Change, Conflict, History, Operation, Site } from "../history.js" */
import { createHistory, getPartition, isWrite, LOCKED_CAS, parseVersion } from "../history.js";

/** @typedef {(history: History) => unknown[]} Check Takes one key's history, and returns the evidence of each violation. */

/** @param {History} history */
export const splitByKey = (history) => groupByKey(history).map(discardLostState);

/**
 * Returns each key's history up to the data loss, in which the site that lost data is bound by its answers.
 * @param {History} history
 * @returns {History[]}
 */
export function splitBeforeDataLoss(history) {
  const time = history.dataLoss?.time ?? -Infinity;
  return groupByKey(history).map(({ operations, changes, faults }) => ({
    ...createHistory(),
    faults,
    operations: operations
      .filter((operation) => operation.end < time || (operation.start < time && isWrite(operation)))
      .map((operation) => (operation.end < time ? operation : { ...operation, outcome: "ambiguous", cas: undefined })),
    changes: changes.filter((change) => change.time < time),
  }));
}

/** @param {History} history */
function groupByKey(history) {
  const { faults, dataLoss, rebuiltSite, expirations, retentionMillis } = history;
  /** @type {Map<string, History>} */
  const histories = new Map();
  for (const field of /** @type {const} */ (["operations", "changes", "verdicts", "conflicts", "documents"])) {
    for (const item of history[field]) {
      const keyHistory = histories.get(item.key) ?? {
        ...createHistory(),
        faults,
        dataLoss,
        rebuiltSite,
        expirations,
        retentionMillis,
      };
      histories.set(item.key, keyHistory);
      /** @type {unknown[]} */ (keyHistory[field]).push(item);
    }
  }
  return [...histories.values()].map(inferVersions);
}

/**
 * The SDK returns no version. The same CAS at the same site, or the write's conflict record, gives it.
 * @param {History} history
 * @returns {History}
 */
function inferVersions(history) {
  const sources = [...history.changes, ...history.operations].filter(
    ({ version, cas }) => version && cas !== LOCKED_CAS,
  );
  const versions = new Map(sources.map(({ site, cas, version }) => [site + cas, version]));
  const losers = new Map(history.conflicts.map((conflict) => [getLoserValue(conflict), conflict.loser]));
  const operations = history.operations.map((operation) => {
    const { version, site, cas, value } = operation;
    return { ...operation, version: version ?? versions.get(site + cas) ?? (value && losers.get(value)) };
  });
  return { ...history, operations };
}

/**
 * What a site answered before it lost data no longer binds it: its writes become ambiguous, and the rest is dropped.
 * @param {History} history
 * @returns {History}
 */
function discardLostState(history) {
  const { dataLoss } = history;
  if (!dataLoss) {
    return history;
  }
  const laterWrites = history.operations.filter((operation) => isWrite(operation) && operation.start > dataLoss.time);
  return {
    ...history,
    operations: history.operations.flatMap((operation) => {
      if (!precedesDataLoss(history, operation.site, operation.start)) {
        return operation;
      }
      return isWrite(operation) ? { ...operation, outcome: "ambiguous", cas: undefined } : [];
    }),
    changes: history.changes.filter(({ site, time }) => !precedesDataLoss(history, site, time)),
    verdicts: history.verdicts.filter(({ version }) => laterWrites.some((write) => write.version === version)),
  };
}

/** @type {(history: History, site: Site, time: number) => boolean} */
export const precedesDataLoss = ({ dataLoss }, site, time) => site === dataLoss?.site && time < dataLoss.time;

/** @param {Conflict} conflict */
export function getLoserValue({ attribute, body }) {
  return attribute ?? body;
}

/** @param {string} version */
export function getOrigin(version) {
  return parseVersion(version).site;
}

/** @param {Operation} operation */
export function mayHaveEffect({ outcome }) {
  return outcome === "ok" || outcome === "ambiguous";
}

/** @param {Operation} operation */
export function isLostToHolder(operation) {
  const { kind, outcome, expectedCas, token } = operation;
  return isWrite(operation) && outcome === "conflict" && kind !== "insert" && !expectedCas && !token;
}

/** @param {History} history */
export function listAcknowledgedWrites({ operations }) {
  return operations.filter((operation) => isWrite(operation) && operation.outcome === "ok");
}

/** @type {(history: History, site: Site) => Operation[]} */
export const listSuccesses = ({ operations }, site) =>
  operations.filter((operation) => operation.site === site && operation.outcome === "ok");

/** @type {(history: History, site: Site) => Change[]} */
export const listChanges = ({ changes }, site) => changes.filter((change) => change.site === site);

/**
 * Returns everything that shows a state of the document at `site`.
 * @type {(history: History, site: Site) => {version?: string, cas?: string}[]}
 */
export const listObservations = (history, site) => [...listSuccesses(history, site), ...listChanges(history, site)];

/**
 * Returns whether a delete that started before `time` can have a version of at least `minimumVersion`.
 * @type {(history: History, minimumVersion: string, time: number) => boolean}
 */
export const mayBeDeleted = ({ operations }, minimumVersion, time) =>
  operations
    .filter((operation) => operation.kind === "delete" && mayHaveEffect(operation) && operation.start < time)
    .some(({ version }) => !version || version >= minimumVersion);

/**
 * Returns whether the feed of `site` announced that it may omit `write`: its cursor expired after a delete that can have
 * replaced the write, and whose tombstone can have been purged.
 * @type {(history: History, site: Site, write: Operation) => boolean}
 */
export const mayBePurgedFromFeed = (history, site, { key, version = "", start }) =>
  history.expirations
    .filter((expiration) => expiration.site === site && expiration.partition === getPartition(key))
    .some(({ time }) => start < time && mayBeDeleted(history, version, time - (history.retentionMillis ?? Infinity)));

/** @param {(string | undefined)[]} values Versions or CAS values. The result is "" if there is none. */
export function findMaximum(values) {
  return values.reduce((/** @type {string} */ maximum, value) => (value && value > maximum ? value : maximum), "");
}
