// P1 and P3: every write is either applied at the other site or recorded once, and its verdict says which.
/** @import { Conflict, History, Operation } from "../history.js" */
import { getOtherSite, isWrite, SITES } from "../history.js";
import {
  getLoserValue,
  getOrigin,
  isLostToHolder,
  listAcknowledgedWrites,
  listChanges,
  mayBePurgedFromFeed,
  listObservations,
  mayHaveEffect,
  precedesDataLoss,
} from "./key-history.js";

/** @type {(history: History, version?: string) => boolean} */
const isRecorded = ({ conflicts }, version) => conflicts.some(({ loser }) => loser === version);

/** @type {(history: History, version: string) => boolean} */
const precedesEndOfRecovery = ({ dataLoss, rebuiltSite, faults, operations }, version) =>
  Boolean(dataLoss ?? rebuiltSite) &&
  operations.some((write) => write.version === version && faults.some(({ end }) => write.start < end));

/** @type {(conflict: Conflict, write: Operation) => boolean} */
const describesWrite = (conflict, write) =>
  write.value === getLoserValue(conflict) &&
  isWrite(write) &&
  write.site === getOrigin(conflict.loser) &&
  (write.version ?? conflict.loser) === conflict.loser;

/**
 * A merge records a write from before the data loss unless it can show that the winner saw it (rule 10).
 * @type {(history: History, conflict: Conflict) => boolean}
 */
const mayBeForgotten = (history, conflict) =>
  conflict.reason === "recovery" &&
  history.operations.some(
    (write) => describesWrite(conflict, write) && precedesDataLoss(history, conflict.site, write.start),
  );

/** @type {Record<string, import("./key-history.js").Check>} */
export const CONFLICT_CHECKS = {
  // The other site's feed first reaches the write's version with the write itself, or with a successor from the same
  // site (rule 9). If one of its own writes gets there first, the write lost. A coalesced line proves neither.
  "P1: a write is applied at the other site or recorded": (history) =>
    listAcknowledgedWrites(history).filter((write) => {
      const { site, version, start } = write;
      if (!version || start < (history.dataLoss?.time ?? 0) || isRecorded(history, version)) {
        return false;
      }
      const change = listChanges(history, getOtherSite(site)).find((change) => change.version >= version);
      if (change?.readIndex !== 0 && mayBePurgedFromFeed(history, getOtherSite(site), write)) {
        return false;
      }
      return !change || (!change.coalesced && getOrigin(change.version) !== site);
    }),

  "P1: a verdict agrees with the conflict log": (history) =>
    history.verdicts.filter(({ version, answer, isFinal }) => {
      if (answer === "purged") {
        return !precedesEndOfRecovery(history, version);
      }
      const expected = isRecorded(history, version) ? ["lost"] : ["applied", "not_retained"];
      return !expected.includes(answer) && (isFinal || !["pending", "unavailable"].includes(answer));
    }),

  "P3: a loser has one record": ({ conflicts }) =>
    conflicts.filter(({ loser }, index) => conflicts.findIndex((other) => other.loser === loser) !== index),

  "P3: a record holds an accepted write and its body": ({ conflicts, operations }) => {
    const accepted = operations.filter((write) => mayHaveEffect(write) || isLostToHolder(write));
    return conflicts.filter((conflict) => !accepted.some((write) => describesWrite(conflict, write)));
  },

  "P3: the winner has the higher version": ({ conflicts }) => conflicts.filter(({ winner, loser }) => winner <= loser),

  "P3: a site records no write that it applied": (history) =>
    SITES.flatMap((site) => {
      const applied = new Set(listObservations(history, site).map(({ version }) => version));
      return history.conflicts.filter(
        (conflict) => conflict.site === site && applied.has(conflict.loser) && !mayBeForgotten(history, conflict),
      );
    }),

  "Rule 10: only a recovery writes a record with that reason": ({ conflicts, dataLoss, rebuiltSite }) =>
    conflicts.filter(({ reason }) => reason === "recovery" && !dataLoss && !rebuiltSite),

  "P3: a write that lost to a lock holder is recorded at its own site": ({ operations, conflicts }) =>
    operations
      .filter(isLostToHolder)
      .filter(
        (write) => !conflicts.some((conflict) => conflict.site === write.site && describesWrite(conflict, write)),
      ),
};
