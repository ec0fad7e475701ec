/** @import { Document, History } from "../history.js" */
import { isDeepStrictEqual } from "node:util";
import { CHANGE_FEED_CHECKS, findUnjustifiedExpirations } from "./change-feed.js";
import { CONFLICT_CHECKS } from "./conflicts.js";
import { CONVERGENCE_CHECKS } from "./convergence.js";
import { splitBeforeDataLoss, splitByKey } from "./key-history.js";
import { LOCK_CHECKS } from "./locks.js";
import { ORDERING_CHECKS } from "./ordering.js";

export const CHECKS = {
  ...CONVERGENCE_CHECKS,
  ...ORDERING_CHECKS,
  ...CONFLICT_CHECKS,
  ...CHANGE_FEED_CHECKS,
  ...LOCK_CHECKS,
};

/**
 * @param {History} history
 * @returns {{promise: string, evidence: unknown}[]} The violations.
 */
export function checkHistory(history) {
  const keyHistories = splitByKey(history);
  const failedProbes = history.probes.filter(({ expected, actual }) => !new RegExp(expected).test(actual));
  return [
    ...failedProbes.map(({ name, ...evidence }) => ({ promise: name, evidence })),
    ...findUnjustifiedExpirations(history, keyHistories).map((evidence) => ({
      promise: "Feed: a cursor expires only after a purge or a recovery",
      evidence,
    })),
    ...Object.entries(CHECKS).flatMap(([promise, findViolations]) =>
      keyHistories.flatMap(findViolations).map((evidence) => ({ promise, evidence })),
    ),
    ...splitBeforeDataLoss(history).flatMap((keyHistory) =>
      Object.entries(ORDERING_CHECKS).flatMap(([promise, findViolations]) =>
        findViolations(keyHistory).map((evidence) => ({ promise, evidence })),
      ),
    ),
  ];
}

/**
 * Compares two reads of the same keys. A tombstone may be purged in between, and a purge or a merge may change a vector.
 * @param {Document[]} before
 * @param {Document[]} after
 */
export function findChangedDocuments(before, after) {
  /** @param {Document} document */
  const getContent = ({ body, version, flags, attribute }) => body && { body, version, flags, attribute };
  return before.filter((document, index) => !isDeepStrictEqual(getContent(document), getContent(after[index])));
}
