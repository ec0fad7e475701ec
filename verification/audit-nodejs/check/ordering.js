// P2: within a site, operations on a key are linearizable in the order of their CAS values.
/** @import { History, Operation } from "../history.js" */
import { isWrite, LOCKED_CAS, SITES } from "../history.js";
import { findMaximum, listObservations, listSuccesses, mayBeDeleted, mayHaveEffect } from "./key-history.js";

/**
 * Returns the highest value of `field` that the operation's site had returned before the operation started.
 * @type {(history: History, operation: Operation, field: "version" | "cas") => string}
 */
const findPrecedingMaximum = (history, { site, start }, field) =>
  findMaximum(
    listSuccesses(history, site)
      .filter((earlier) => earlier.end < start && earlier[field] !== LOCKED_CAS)
      .map((earlier) => earlier[field]),
  );

/** @type {(history: History, field: "version" | "cas", mustAdvance: (operation: Operation) => boolean) => unknown[]} */
const findRegressions = (history, field, mustAdvance) =>
  history.operations.flatMap((operation) => {
    const value = operation[field];
    if (operation.outcome !== "ok" || !value) {
      return [];
    }
    const preceding = findPrecedingMaximum(history, operation, field);
    return value < preceding || (value === preceding && mustAdvance(operation)) ? { operation, preceding } : [];
  });

/** @type {Record<string, import("./key-history.js").Check>} */
export const ORDERING_CHECKS = {
  "P2: a version never decreases": (history) => findRegressions(history, "version", isWrite),

  "P2: a CAS never decreases": (history) =>
    findRegressions(history, "cas", (operation) => isWrite(operation) || operation.kind === "import"),

  "P2: a document is absent only after a delete": (history) =>
    history.operations
      .filter(({ kind, outcome }) => outcome === (kind === "insert" ? "ok" : "not_found"))
      .filter((operation) => {
        const preceding = findPrecedingMaximum(history, operation, "version");
        return preceding && !mayBeDeleted(history, preceding, operation.end);
      }),

  "P2: a version has the body of its write": ({ operations, documents }) => {
    const writes = operations.filter((write) => isWrite(write) && write.kind !== "attribute" && write.outcome === "ok");
    const bodies = new Map(writes.map(({ version, value }) => [version, value]));
    const reads = [...operations.filter(({ kind }) => kind === "get"), ...documents];
    return reads.filter(({ version, body }) => version && bodies.has(version) && bodies.get(version) !== body);
  },

  "P2: a body and its flags come from an accepted write": ({ operations, documents }) => {
    const writes = new Map(operations.filter(mayHaveEffect).map((write) => [write.value, write]));
    return [...operations, ...documents.map((document) => ({ ...document, end: Infinity }))].filter((read) => {
      const write = writes.get(read.body);
      return read.body !== undefined && !(write && write.start < read.end && write.flags === read.flags);
    });
  },

  "P2: no change precedes a successful compare-and-swap": (history) =>
    SITES.flatMap((site) => {
      const observations = listObservations(history, site);
      return listSuccesses(history, site).filter(
        ({ expectedCas, cas: newCas = "" }) =>
          expectedCas && observations.some(({ cas = "" }) => expectedCas < cas && cas < newCas),
      );
    }),
};
