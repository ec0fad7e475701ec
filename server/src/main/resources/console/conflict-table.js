import { createElement, createLink, createRow } from "./dom.js";
import { formatTime, formatTimestamp } from "./format.js";
import { createCollectionLabel, createKeyLabel, formatKey, getDocumentId } from "./keys.js";
import { formatRoute } from "./routes.js";

/** @param {HTMLElement} tableBody */
export function createConflictTable(tableBody) {
  const header = createRow("th", ["Key", "Written at", "Lost at", "Reason", "Written (UTC)", "Detected (UTC)"]);
  return createElement("table", "conflict-table", createElement("thead", "", header), tableBody);
}

/**
 * Returns rows that link to each conflict's detail within the search `filter`.
 * @param {Conflict[]} conflicts
 * @param {RouteParameters} filter
 */
export function createConflictRows(conflicts, filter) {
  const keys = conflicts.map((conflict) => formatKey(getDocumentId(conflict).key));
  return conflicts.map((conflict, index) => {
    const origin = conflict.loser.version.site;
    const link = createLink(
      formatRoute("conflicts", { ...filter, id: conflict.id }),
      createKeyLabel(keys[index], keys),
    );
    const row = createRow("td", [
      createElement("span", "", link, ...createCollectionLabel(conflict)),
      createElement("span", origin, origin),
      createElement("span", conflict.lost_at, conflict.lost_at),
      conflict.reason.replaceAll("_", " "),
      formatTimestamp(conflict.loser.version.timestamp),
      formatTime(conflict.detected_at),
    ]);
    row.dataset.conflictId = conflict.id;
    return row;
  });
}
