// The view that searches the conflict logs and shows the selected record.
import { fetchLosslessJson } from "./api.js";
import { createConflictDetail } from "./conflict-detail.js";
import { createConflictRows, createConflictTable } from "./conflict-table.js";
import { createButton, createElement, createMessages, getElement } from "./dom.js";
import { formatTime } from "./format.js";
import { encodeKey, parseKey } from "./keys.js";
import { Loader } from "./loader.js";
import { formatQuery, formatRoute, getRoute, openRoute } from "./routes.js";

const PAGE_SIZE = 50;

const filterForm = getElement("conflict-filter");
const filterInputs = /** @type {HTMLInputElement[]} */ ([...filterForm.querySelectorAll("[name]")]);
const rows = createElement("tbody", "");
const notes = getElement("conflict-notes");
const detail = getElement("conflict-detail");
const pageLoader = new Loader(getElement("conflict-progress"));
const detailLoader = new Loader(detail);

/** @type {string | null} The query whose results `rows` holds. Selecting a record does not repeat it. */
let listedQuery = null;

function markSelectedRow() {
  const { id } = getRoute().parameters;
  for (const row of rows.querySelectorAll("tr")) {
    row.ariaCurrent = String(row.dataset.conflictId === id);
  }
}

/**
 * Returns the first page after `cursor` that has records or is the last.
 * @param {RouteParameters} filter
 * @param {string} cursor
 * @param {AbortSignal} signal
 * @returns {Promise<ConflictPage>}
 */
async function fetchPage(filter, cursor, signal) {
  const { key, key_prefix, ...otherFilters } = filter;
  const query = [
    ...Object.entries({ key, key_prefix }).flatMap(([name, text]) =>
      text ? [`${name}=${encodeKey(parseKey(text))}`] : [],
    ),
    formatQuery({ ...otherFilters, limit: String(PAGE_SIZE), cursor }),
  ].join("&");
  /** @type {ConflictPage} */
  const page = await fetchLosslessJson(`/v1/conflicts?${query}`, { signal });
  return page.conflicts.length === 0 && page.next_cursor !== null ? fetchPage(filter, page.next_cursor, signal) : page;
}

/** @param {ConflictPage} lastPage */
function describeResults(lastPage) {
  const count = rows.childElementCount;
  const sentence = `${count} ${count === 1 ? "record" : "records"} as of ${formatTime(Date.now())} UTC.`;
  if (lastPage.notes.length === 0) {
    return count === 0 ? "No conflicts match." : sentence;
  }
  return count === 0 ? "It is unknown whether conflicts match." : `${sentence} Others may be missing.`;
}

/**
 * @param {RouteParameters} filter
 * @param {string} cursor
 */
function appendPage(filter, cursor) {
  pageLoader.loadContent("Searching…", async (signal) => {
    const page = await fetchPage(filter, cursor, signal);
    signal.throwIfAborted();
    rows.append(...createConflictRows(page.conflicts, filter));
    notes.replaceChildren(...createMessages(page.notes));
    markSelectedRow();
    const nextCursor = page.next_cursor;
    return [
      nextCursor === null
        ? createElement("p", "muted", describeResults(page))
        : createButton("Load more", () => appendPage(filter, nextCursor)),
    ];
  });
}

/** @param {string | undefined} id */
function showDetail(id) {
  if (!id) {
    detailLoader.showContent(createElement("p", "placeholder", "Select a key to compare the loser with the winner."));
    return;
  }
  // In the narrow layout the detail is below the list.
  if (detail.offsetLeft === getElement("conflict-list").offsetLeft) {
    detail.scrollIntoView();
  }
  detailLoader.loadContent("Reading the record…", async (signal) =>
    createConflictDetail(await fetchLosslessJson(`/v1/conflicts/${encodeURIComponent(id)}`, { signal })),
  );
}

/**
 * @param {RouteParameters} parameters
 * @param {boolean} wasVisible whether the previous route had this view too
 */
export function showConflicts(parameters, wasVisible) {
  const filter = Object.fromEntries(filterInputs.map(({ name }) => [name, parameters[name]]));
  if (!wasVisible || formatQuery(filter) !== listedQuery) {
    listedQuery = formatQuery(filter);
    filterInputs.forEach((input) => (input.value = filter[input.name] ?? ""));
    rows.replaceChildren();
    notes.replaceChildren();
    appendPage(filter, "");
  }
  markSelectedRow();
  showDetail(parameters.id);
}

getElement("conflict-list").prepend(createConflictTable(rows));
filterForm.addEventListener("submit", (event) => {
  event.preventDefault();
  listedQuery = null;
  openRoute(formatRoute("conflicts", Object.fromEntries(filterInputs.map(({ name, value }) => [name, value]))));
});
