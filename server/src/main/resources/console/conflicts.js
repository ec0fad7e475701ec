import { fetchJson } from "./api.js";
import { createConflictDetail } from "./conflict-detail.js";
import { createElement, createRow, getElement, renderMessages } from "./dom.js";
import { formatTime } from "./format.js";

const PAGE_SIZE = 50;

const filterForm = /** @type {HTMLFormElement} */ (getElement("conflict-filter"));
const rows = getElement("conflict-rows");
const moreButton = getElement("conflict-more");

// A response to any other query is stale and is dropped.
let currentQuery = new URLSearchParams();

/**
 * @param {HTMLElement} row
 * @param {Conflict} conflict
 */
async function selectConflict(row, conflict) {
  rows.querySelector(".selected")?.classList.remove("selected");
  row.classList.add("selected");
  const detail = await createConflictDetail(conflict).catch((error) => [
    createElement("p", "placeholder", String(error)),
  ]);
  if (row.classList.contains("selected")) {
    getElement("conflict-detail").replaceChildren(...detail);
  }
}

/** @param {Conflict} conflict */
function createConflictRow(conflict) {
  const origin = conflict.loser.version.site;
  const row = createRow("td", [
    createElement("button", "", conflict.key),
    createElement("span", origin, origin),
    createElement("span", conflict.lost_at, conflict.lost_at),
    formatTime(conflict.detected_at),
  ]);
  row.onclick = () => selectConflict(row, conflict);
  return row;
}

/** @param {URLSearchParams} query */
async function appendPage(query) {
  moreButton.hidden = true;
  getElement("conflict-empty").hidden = true;
  try {
    /** @type {ConflictPage} */
    const page = await fetchJson(`/v1/conflicts?${query}`);
    if (query === currentQuery) {
      rows.append(...page.conflicts.map(createConflictRow));
      renderMessages("conflict-notes", page.notes);
      query.set("cursor", page.next_cursor ?? "");
      moreButton.hidden = page.next_cursor === null;
      const isComplete = page.next_cursor === null && page.notes.length === 0;
      getElement("conflict-empty").hidden = rows.childElementCount > 0 || !isComplete;
    }
  } catch (error) {
    renderMessages("conflict-notes", [String(error)]);
  }
}

function searchConflicts() {
  currentQuery = new URLSearchParams({ scope: "all", limit: String(PAGE_SIZE) });
  for (const [name, value] of new FormData(filterForm)) {
    if (value !== "") {
      currentQuery.set(name, String(value));
    }
  }
  rows.replaceChildren();
  appendPage(currentQuery);
}

export function startConflictBrowser() {
  filterForm.onsubmit = (event) => {
    event.preventDefault();
    searchConflicts();
  };
  moreButton.onclick = () => appendPage(currentQuery);
  searchConflicts();
}
