// P5: both sites end with the same document, which is the winner among all writes.
import { isDeepStrictEqual } from "node:util";
import { SITES } from "../history.js";
import { findMaximum, listObservations, mayBeDeleted } from "./key-history.js";

/** @type {Record<string, import("./key-history.js").Check>} */
export const CONVERGENCE_CHECKS = {
  "P5: both sites end identical": ({ documents: [first, second] }) =>
    isDeepStrictEqual({ ...first, site: second?.site }, second) ? [] : [{ first, second }],

  "P1: the highest version survives": (history) => {
    const highest = findMaximum(SITES.flatMap((site) => listObservations(history, site)).map(({ version }) => version));
    return history.documents
      .filter(({ version }) => (version ? version < highest : highest && !mayBeDeleted(history, highest, Infinity)))
      .map((document) => ({ document, highest }));
  },
};
