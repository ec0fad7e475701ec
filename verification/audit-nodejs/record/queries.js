// Reads documents, conflict logs and verdicts over HTTP, in the history's format.
/** @import { Conflict, Document, Site } from "../history.js" */
/** @import { HttpClient } from "./http-client.js" */
import { ATTRIBUTE_NAMES, formatVersion, parseVersion } from "../history.js";

/** @type {(client: HttpClient, site: Site, key: string) => Promise<Document>} */
export const readDocument = async (client, site, key) => {
  const { version, vector, attributes, code } = await client.getJson(`/v1/documents/${key}/metadata`);
  const { outcome, body, flags, error } = await client.executeRequest({ kind: "get", key });
  if (![code ?? "ok", outcome].every((result) => result === "ok" || result === "not_found")) {
    throw new Error(`cannot read a document: site=${site}, key=${key}, error=${error ?? code}`);
  }
  const attribute = attributes?.[ATTRIBUTE_NAMES.attribute];
  return { site, key, version: version && formatVersion(version), vector, body, flags, attribute };
};

/** @type {(client: HttpClient, keyPrefix: string) => Promise<Conflict[]>} */
export const readConflicts = async (client, keyPrefix) => {
  const records = [];
  let cursor = "";
  do {
    const page = await client.getJson(`/v1/conflicts?scope=all&key_prefix=${keyPrefix}&limit=500${cursor}`);
    // The checks themselves decide which records a site that went backward may have lost.
    if (
      page.code ||
      page.notes.some((/** @type {string} */ note) => !/ detected before .* may be missing/.test(note))
    ) {
      throw new Error(`conflict log is incomplete: keyPrefix=${keyPrefix}, cause=${page.detail ?? page.notes}`);
    }
    records.push(...page.conflicts);
    cursor = page.next_cursor && `&cursor=${encodeURIComponent(page.next_cursor)}`;
  } while (cursor);
  return records.map(({ key, lost_at, reason, loser, winner }) => ({
    site: lost_at,
    key,
    reason,
    loser: formatVersion(loser.version),
    winner: formatVersion(winner.version),
    body: loser.deleted ? undefined : Buffer.from(loser.body_base64 ?? "", "base64").toString(),
    attribute: loser.attributes?.[ATTRIBUTE_NAMES.attribute],
  }));
};

/**
 * Returns the verdict, or else the error's code.
 * @type {(client: HttpClient, key: string, version: string) => Promise<string>}
 */
export const readVerdict = async (client, key, version) => {
  const { timestamp } = parseVersion(version);
  const { verdict, code } = await client.getJson(`/v1/documents/${key}/verdict?timestamp=${timestamp}&wait=1s`);
  return verdict ?? code;
};
