// The change feed is ordered and complete, across reconnections to any node.
/** @import { Change, Expiration, History } from "../history.js" */
import { getPartition, isWrite, SITES } from "../history.js";
import { listChanges, listSuccesses, mayBePurgedFromFeed, mayHaveEffect } from "./key-history.js";

/** @type {(history: History) => {previous: Change, change: Change}[]} */
const listConsecutiveChanges = (history) =>
  SITES.map((site) => listChanges(history, site))
    .flatMap((changes) => changes.slice(1).map((change, index) => ({ previous: changes[index], change })))
    .filter(({ previous, change }) => previous.readIndex === change.readIndex);

/**
 * Returns whether a delete of the history's key is old enough for a purge, and can follow the expired cursor.
 * @type {(history: History, expiration: Expiration) => boolean}
 */
const hasPurgeableDelete = (history, { site, partition, time }) =>
  history.operations
    .filter((operation) => operation.kind === "delete" && mayHaveEffect(operation))
    .filter(({ key, start }) => getPartition(key) === partition && start < time - (history.retentionMillis ?? Infinity))
    .some(
      ({ version }) =>
        !version ||
        !listChanges(history, site).some(
          (change) => !change.coalesced && change.time < time && change.version >= version,
        ),
    );

/**
 * A cursor may expire only at a site that is rebuilt or has lost data, or before a purgeable delete.
 * @type {(history: History, keyHistories: History[]) => Expiration[]}
 */
export const findUnjustifiedExpirations = ({ expirations, rebuiltSite, dataLoss }, keyHistories) =>
  expirations
    .filter(({ site, time }) => site !== rebuiltSite && !(site === dataLoss?.site && time > dataLoss.time))
    .filter((expiration) => !keyHistories.some((history) => hasPurgeableDelete(history, expiration)));

/** @type {Record<string, import("./key-history.js").Check>} */
export const CHANGE_FEED_CHECKS = {
  "Feed: changes are in order, and only a scan repeats one": (history) =>
    listConsecutiveChanges(history).filter(({ previous, change }) =>
      change.cas === previous.cas
        ? !change.coalesced && !previous.coalesced
        : change.cas < previous.cas || change.version < previous.version,
    ),

  // A rebuild stores each document again with its version.
  "Feed: an import keeps the version, and a write advances it": (history) =>
    listConsecutiveChanges(history)
      .filter(({ previous, change }) => !change.coalesced && change.cas > previous.cas)
      .filter(({ change }) => change.kind === "import" || change.site !== history.rebuiltSite)
      .filter(({ previous, change }) => (change.kind === "import") !== (change.version === previous.version)),

  "Feed: repeated reads agree on the order of versions": (history) =>
    SITES.filter((site) => site !== history.rebuiltSite).flatMap((site) => {
      const changes = listChanges(history, site).sort((first, second) => first.cas.localeCompare(second.cas));
      return changes
        .slice(1)
        .map((change, index) => ({ previous: changes[index], change }))
        .filter(({ previous, change }) =>
          change.cas === previous.cas ? change.version !== previous.version : change.version < previous.version,
        );
    }),

  // An expiration excuses omitted lines, so the read that follows it must replace them.
  "Feed: the read after an expired cursor ends at the final document": (history) =>
    history.documents.flatMap((document) => {
      const { site, key, version, body } = document;
      const expiration = history.expirations.findLast(
        (expiration) => expiration.site === site && expiration.partition === getPartition(key),
      );
      if (!expiration) {
        return [];
      }
      const change = listChanges(history, site).findLast(({ time }) => time > expiration.time);
      const copiedVersion = change?.kind === "delete" ? undefined : change?.version;
      return copiedVersion === (body === undefined ? undefined : version) ? [] : { document, expiration, change };
    }),

  "Feed: every acknowledged change appears with its kind": (history) =>
    SITES.flatMap((site) => {
      const changes = listChanges(history, site);
      return listSuccesses(history, site)
        .filter((operation) => isWrite(operation) || operation.kind === "import")
        .filter((operation) => {
          const { cas = "", kind } = operation;
          const change = changes.find((change) => change.cas >= cas);
          if (change?.readIndex !== 0 && mayBePurgedFromFeed(history, site, operation)) {
            return false;
          }
          const expectedKind = kind === "delete" || kind === "import" ? kind : "put";
          return !change?.coalesced && !(change?.cas === cas && change.kind === expectedKind);
        });
    }),
};
