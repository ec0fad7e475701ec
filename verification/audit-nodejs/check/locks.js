// P4, and P5's promise that no write waits for the link: locks exclude other clients, and writes land in time.
/** @import { History, Interval, Operation, Site } from "../history.js" */
import { isWrite, LOCKED_CAS, SITES } from "../history.js";
import { listAcknowledgedWrites, listChanges, listSuccesses, precedesDataLoss } from "./key-history.js";

const APPLY_TIMEOUT_MILLIS = 10_000;
// A request reaches its partition's leader this long after it was sent, at most, unless a node fails.
const TRANSIT_MILLIS = 1_000;

/**
 * Returns the number of leading `items` that satisfy `isBefore`, which must hold for a prefix of them only.
 * @type {<T>(items: T[], isBefore: (item: T) => boolean) => number}
 */
const countPrefix = (items, isBefore) => {
  let [low, high] = [0, items.length];
  while (low < high) {
    const middle = (low + high) >>> 1;
    [low, high] = isBefore(items[middle]) ? [middle + 1, high] : [low, middle];
  }
  return low;
};

/** @type {(first: Interval, second: Interval) => number} */
const compareStarts = (first, second) => first.start - second.start;

/**
 * A lock is certainly held during `certain`, and can only be held during `possible` unless a fault extends it.
 * @param {History} history
 * @param {Site} site
 */
function listLocks(history, site) {
  /** @type {Map<string | undefined, Operation[]>} */
  const operationsByToken = new Map();
  for (const operation of history.operations.filter((operation) => operation.site === site)) {
    const operations = operationsByToken.get(operation.token) ?? [];
    operations.push(operation);
    operationsByToken.set(operation.token, operations);
  }
  const grants = listSuccesses(history, site).filter(({ kind }) => kind === "lock");
  return grants.map((grant) => {
    const ttlMillis = Number(grant.ttlSeconds) * 1_000;
    const release = operationsByToken.get(grant.token)?.find((other) => other !== grant);
    const releaseEnd = release?.outcome === "ok" ? release.end : Infinity;
    return {
      grant,
      release,
      earliestExpiry: grant.start + ttlMillis,
      latestExpiry: grant.end + ttlMillis,
      certain: { start: grant.end, end: Math.min(grant.start + ttlMillis, release?.start ?? Infinity) },
      possible: { start: grant.start, end: Math.min(grant.end + ttlMillis, releaseEnd) },
    };
  });
}

/** @type {(history: History, site: Site, interval: Interval) => boolean} */
const overlapsNodeFault = ({ faults }, site, { start, end }) =>
  faults.some((fault) => fault.target === site && fault.start < end && start < fault.end + TRANSIT_MILLIS);

/**
 * Returns a function that gives the time by which a write that was sent to `site` at `sendTime` must have landed. Each
 * of `faults` can delay its arrival.
 * @type {(history: History, site: Site, faults: Interval[]) => (sendTime: number) => number}
 */
const createDeadlineFunction = (history, site, faults) => {
  const locks = listLocks(history, site)
    .map(({ possible }) => possible)
    .sort(compareStarts);
  // Element N is the latest end of the first N locks.
  const latestEnds = [-Infinity];
  locks.forEach(({ end }, index) => latestEnds.push(Math.max(latestEnds[index], end)));
  /** @param {number} arrival */
  const addLockTime = (arrival) =>
    Math.max(arrival, latestEnds[countPrefix(locks, ({ start }) => start < arrival + TRANSIT_MILLIS)]) +
    APPLY_TIMEOUT_MILLIS;
  return (sendTime) =>
    faults.reduce(
      (deadline, { start, end }) => (start < deadline ? Math.max(deadline, addLockTime(end)) : deadline),
      addLockTime(sendTime),
    );
};

/** @type {Record<string, import("./key-history.js").Check>} */
export const LOCK_CHECKS = {
  "P4: under a lock, only reads succeed, with the sentinel CAS and one version": (history) =>
    SITES.flatMap((site) => {
      const successes = listSuccesses(history, site).sort(compareStarts);
      return listLocks(history, site).flatMap(({ grant, certain }) => {
        const enclosed = successes
          .slice(
            countPrefix(successes, ({ start }) => start <= certain.start),
            countPrefix(successes, ({ start }) => start < certain.end),
          )
          .filter(({ end }) => end < certain.end);
        const versions = new Set(enclosed.flatMap(({ version }) => version ?? []));
        return versions.size > 1 || enclosed.some(({ cas }) => cas !== LOCKED_CAS) ? { grant, enclosed } : [];
      });
    }),

  "P4: a token is valid until its lock expires": (history) =>
    SITES.flatMap((site) => listLocks(history, site)).filter(
      ({ release, earliestExpiry }) =>
        release && release.end < earliestExpiry && ["conflict", "locked", "not_found"].includes(release.outcome),
    ),

  "P4: an expired token is rejected": (history) =>
    SITES.flatMap((site) => listLocks(history, site)).filter(
      ({ grant, release, latestExpiry, possible }) =>
        release?.outcome === "ok" &&
        release.start > latestExpiry + TRANSIT_MILLIS &&
        !overlapsNodeFault(history, grant.site, possible),
    ),

  "P4: a local write lands within 10 s after the lock, whatever the link does": (history) =>
    SITES.flatMap((site) => {
      const nodeFaults = history.faults.filter(({ target }) => target === site);
      const getDeadline = createDeadlineFunction(history, site, nodeFaults);
      return history.operations
        .filter((operation) => operation.site === site && isWrite(operation))
        .filter(({ start, end, outcome }) => outcome !== "ambiguous" && end > getDeadline(start));
    }),

  "P4: a replicated write lands within 10 s after the lock": (history) =>
    SITES.flatMap((target) => {
      const getDeadline = createDeadlineFunction(history, target, history.faults);
      // A later entry replaces an earlier one, so the reversal keeps each version's first line.
      const changesByVersion = new Map(
        listChanges(history, target)
          .reverse()
          .map((change) => [change.version, change]),
      );
      return listAcknowledgedWrites(history)
        .filter(({ site }) => site !== target)
        .flatMap((write) => {
          const change = changesByVersion.get(write.version ?? "");
          return change && change.time > getDeadline(write.end) ? { write, change } : [];
        });
    }),

  "P5: a write fails only during a fault of its own site": (history) =>
    history.operations
      .filter((operation) => isWrite(operation) && ["refused", "ambiguous"].includes(operation.outcome))
      .filter(
        (write) =>
          !precedesDataLoss(history, write.site, write.start) && !overlapsNodeFault(history, write.site, write),
      ),
};
