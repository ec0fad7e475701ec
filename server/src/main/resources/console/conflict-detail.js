import { createComparison, createPreview, createVersionLabel } from "./content.js";
import { DELETED_CONTENT } from "./current-document.js";
import { createDefinitions, createElement, createLink } from "./dom.js";
import { formatTime, formatWrite } from "./format.js";
import { createKeyLabel, formatDocumentRoute, formatKey, getDocumentId } from "./keys.js";
import { RestorePanel } from "./restore.js";
import { decodeBase64 } from "./text.js";

/** @type {Record<string, string>} */
const REASON_DESCRIPTIONS = {
  other_site: "A concurrent write at the other site has a higher version.",
  lock_holder: "The write was queued behind a lock, and the lock holder wrote the document.",
  not_applicable: "The write was accepted into a lock's queue, and then failed on the document that it met.",
  recovery: "A merge of the sites after a recovery dropped this version.",
};

/**
 * Returns null if the record lacks the content.
 * @param {RecordedWrite} write
 * @returns {Content | null}
 */
function decodeContent({ deleted, body_base64, flags, expires_at, attributes }) {
  if (deleted) {
    return DELETED_CONTENT;
  }
  return typeof body_base64 === "string" && typeof flags === "number" && attributes
    ? { deleted: false, body: decodeBase64(body_base64), flags, expires_at, attributes }
    : null;
}

/** @param {Conflict["loser"]} loser */
function describeMissingLoser(loser) {
  if (loser.request) {
    return `The loser has no resulting body. Its request was: ${JSON.stringify(loser.request)}`;
  }
  return loser.body_pending
    ? "The loser's body has yet to cross the link."
    : "The loser's body was discarded, because an outage exceeded the backlog's disk budget.";
}

/** @param {Conflict["winner"]} winner */
function describeMissingWinner(winner) {
  return winner.body_state === "unavailable"
    ? "The winner's content is unavailable."
    : "The winner's content was not recorded.";
}

/**
 * Compares the loser with the recorded winner, or shows the one that the record has.
 * @param {Conflict} conflict
 * @param {Content | null} loserContent
 * @param {Content | null} winnerContent
 */
function createContentView({ loser, winner }, loserContent, winnerContent) {
  if (loserContent && winnerContent) {
    return createComparison(loserContent, winnerContent);
  }
  const content = loserContent ?? winnerContent;
  const sentences = [
    loserContent ? "" : describeMissingLoser(loser),
    winnerContent ? "" : describeMissingWinner(winner),
    content ? `Only the ${loserContent ? "loser" : "winner"} is shown.` : "",
  ];
  return [createElement("p", "warning", sentences.join(" ")), ...(content ? createPreview(content) : [])];
}

/** @param {Conflict} conflict */
export function createConflictDetail(conflict) {
  const documentId = getDocumentId(conflict);
  const loserContent = decodeContent(conflict.loser);
  const winnerContent = decodeContent(conflict.winner);
  return [
    createDefinitions("properties", {
      Key: createLink(formatDocumentRoute(documentId), createKeyLabel(formatKey(documentId.key))),
      ...(conflict.collection && { Collection: conflict.collection }),
      ID: createElement("code", "conflict-id", conflict.id),
      Reason: REASON_DESCRIPTIONS[conflict.reason] ?? conflict.reason,
      Detected: `${formatTime(conflict.detected_at)} UTC at ${conflict.lost_at}`,
    }),
    createVersionLabel("removed", "Loser", formatWrite(conflict.loser), loserContent),
    createVersionLabel("added", "Winner", formatWrite(conflict.winner), winnerContent),
    ...createContentView(conflict, loserContent, winnerContent),
    ...(loserContent ? [new RestorePanel(conflict, loserContent).element] : []),
  ];
}
