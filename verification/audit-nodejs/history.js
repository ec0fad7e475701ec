// The record of one scenario: record/ writes it and check/ reads it. Times are monotonic milliseconds.
// CAS values and versions are zero-padded strings, so `<` compares them, and "west" wins a tie.

import { crc32 } from "node:zlib";

/** @typedef {"east" | "west"} Site */

/**
 * @typedef {object} Request
 * @property {"get" | "metadata" | "put" | "insert" | "delete" | "attribute" | "import" | "lock" | "unlock"} kind
 * @property {string} key
 * @property {string} [value] The body or attribute value to write; unique within a history.
 * @property {number} [flags]
 * @property {string} [expectedCas]
 * @property {string} [token] Makes this a request of the lock's holder.
 * @property {number} [ttlSeconds]
 */

/**
 * @typedef {object} Response
 * @property {"ok" | "not_found" | "conflict" | "locked" | "refused" | "ambiguous"} outcome
 * @property {string} [cas]
 * @property {string} [version]
 * @property {string} [body]
 * @property {number} [flags]
 * @property {string} [token]
 * @property {string} [error]
 */

/** @typedef {{start: number, end: number}} Interval */
/** @typedef {Request & Response & Interval & {site: Site, client: string}} Operation */
/** @typedef {Interval & {name: string, target: Site | "link"}} Fault */
/** @typedef {{site: Site, key: string, kind: string, version: string, cas: string, coalesced: boolean, time: number, readIndex: number}} Change `readIndex` counts the earlier expirations of its partition. */
/** @typedef {{site: Site, partition: number, time: number}} Expiration A refused cursor of the change feed. */
/** @typedef {{site: Site, key: string, loser: string, winner: string, reason?: string, body?: string, attribute?: string}} Conflict */
/** @typedef {{key: string, version: string, answer: string, isFinal: boolean}} Verdict */
/** @typedef {{name: string, expected: string, actual: string}} Probe `expected` is a regular expression. */

/**
 * A tombstone has no `body`, and an absent key has no `version` either.
 * @typedef {{site: Site, key: string, version?: string, vector?: object, body?: string, flags?: number, attribute?: string}} Document
 */

/**
 * @typedef {object} History
 * @property {Operation[]} operations
 * @property {Fault[]} faults
 * @property {Change[]} changes Both sites' change feeds, in order of arrival.
 * @property {Expiration[]} expirations
 * @property {Verdict[]} verdicts
 * @property {Conflict[]} conflicts Both conflict logs after convergence.
 * @property {Document[]} documents Both sites' documents after convergence.
 * @property {Probe[]} probes
 * @property {number} [retentionMillis] The tombstone retention, if the scenario is long enough for a purge.
 * @property {Site} [rebuiltSite]
 * @property {{site: Site, time: number}} [dataLoss] The site may have lost any of its state from before `time`.
 */

/** @type {Site[]} */
export const SITES = ["east", "west"];
export const PARTITION_COUNT = 64;
export const LOCKED_CAS = "18446744073709551615";
export const ATTRIBUTE_NAMES = { attribute: "audit", import: "_audit" };

/** @returns {History} */
export function createHistory() {
  return {
    operations: [],
    faults: [],
    changes: [],
    expirations: [],
    verdicts: [],
    conflicts: [],
    documents: [],
    probes: [],
  };
}

/** @param {string} key */
export function getPartition(key) {
  return ((crc32(key) >>> 16) & 0x7fff) % PARTITION_COUNT;
}

/** @param {unknown} decimal */
export function padDecimal(decimal) {
  return String(decimal).padStart(LOCKED_CAS.length, "0");
}

/** @param {{timestamp: string, site: string}} version */
export function formatVersion({ timestamp, site }) {
  return `${padDecimal(timestamp)}@${site}`;
}

/** @param {string} version */
export function parseVersion(version) {
  const [timestamp, site] = version.split("@");
  return { timestamp, site: /** @type {Site} */ (site) };
}

/** @type {(site: Site) => Site} */
export const getOtherSite = (site) => (site === "east" ? "west" : "east");

/** @param {Request} request */
export function isWrite({ kind }) {
  return ["put", "insert", "delete", "attribute"].includes(kind);
}
