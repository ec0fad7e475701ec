// The view that explains the state of one key at both sites.
import { fetchLosslessJson } from "./api.js";
import { createConflictRows, createConflictTable } from "./conflict-table.js";
import { createDownloadButtons, createPreview } from "./content.js";
import { fetchCurrentDocument } from "./current-document.js";
import { createButton, createElement, createMessages, createRow, getElement } from "./dom.js";
import { formatDuration, formatTime, formatWrite } from "./format.js";
import {
  createCollectionLabel,
  createKeyLabel,
  formatDocumentRoute,
  formatDocumentUrl,
  formatKey,
  parseDocumentRoute,
  parseKey,
} from "./keys.js";
import { Loader } from "./loader.js";
import { openRoute } from "./routes.js";
import { escapeInvisibleCharacters } from "./text.js";

const SITE_NAMES = ["east", "west"];

const keyInput = /** @type {HTMLInputElement} */ (getElement("document-key"));
const collectionInput = /** @type {HTMLInputElement} */ (getElement("document-collection"));
const loader = new Loader(getElement("explanation"));

/** @param {SiteView} view */
function formatState({ metadata }) {
  if (metadata === null) {
    return "absent";
  }
  if (metadata.expires_at !== undefined) {
    return `${metadata.deleted ? "expired at" : "present until"} ${metadata.expires_at}`;
  }
  return metadata.deleted ? "deleted" : "present";
}

/** @param {SiteView} view */
function formatLock({ metadata, lock_remaining_millis }) {
  if (lock_remaining_millis > 0) {
    return `held, expires in ${formatDuration(lock_remaining_millis)}`;
  }
  return metadata?.locked ? "being released" : "none";
}

/**
 * @param {SiteView} view
 * @param {boolean} isLocal selects the site-local or the replicated attributes
 */
function formatAttributes({ metadata }, isLocal) {
  return Object.entries(metadata?.attributes ?? {})
    .filter(([name]) => name.startsWith("_") === isLocal)
    .map(([name, value]) => escapeInvisibleCharacters(`${name}: ${JSON.stringify(value)}`))
    .join("\n");
}

/** @type {{label: string, isReplicated?: boolean, formatValue: (view: SiteView) => string | null}[]} */
const PROPERTIES = [
  { label: "State", isReplicated: true, formatValue: formatState },
  { label: "Version", isReplicated: true, formatValue: ({ metadata }) => metadata && formatWrite(metadata) },
  { label: "Timestamp", isReplicated: true, formatValue: ({ metadata }) => metadata && metadata.version.timestamp },
  {
    label: "Vector",
    isReplicated: true,
    formatValue: ({ metadata }) => metadata && SITE_NAMES.map((site) => `${site} ${metadata.vector[site]}`).join("\n"),
  },
  { label: "Attributes", isReplicated: true, formatValue: (view) => formatAttributes(view, false) },
  { label: "Lock", formatValue: formatLock },
  { label: "Queued writes", formatValue: (view) => view.queued_write_count.toLocaleString("en") },
  { label: "CAS", formatValue: ({ metadata }) => metadata && (metadata.locked ? "hidden by the lock" : metadata.cas) },
  { label: "Local attributes", formatValue: (view) => formatAttributes(view, true) },
  { label: "Leader", formatValue: (view) => view.leader },
];

/** @param {SiteView[]} reachableViews */
function createSiteTable(reachableViews) {
  const views = SITE_NAMES.map((site) => reachableViews.find((view) => view.site === site));
  const rows = PROPERTIES.map(({ label, isReplicated, formatValue }) => {
    const values = views.map((view) => (view === undefined ? "unknown" : formatValue(view) || "none"));
    const row = createRow("td", values);
    const heading = createElement("th", "", label);
    if (isReplicated && !views.includes(undefined) && values[0] !== values[1]) {
      row.className = "differing";
      heading.append(" ", createElement("span", "warning", "≠"));
    }
    row.prepend(heading);
    return row;
  });
  const header = createRow("th", ["", ...SITE_NAMES.map((site) => createElement("h3", site, site))]);
  return createElement("table", "site-table", header, ...rows);
}

/**
 * The body is read on request, because it may have 20 MiB.
 * @param {DocumentId} documentId
 */
function createContentPanel(documentId) {
  const panel = createElement("div", "stack document-content");
  const contentLoader = new Loader(panel);
  /** @param {AbortSignal} signal */
  const fetchContent = async (signal) => {
    const { metadata, content } = await fetchCurrentDocument(documentId, signal);
    const description = `This node's site holds ${metadata === null ? "no document" : `the ${formatWrite(metadata)}`}.`;
    return [
      createElement("div", "actions", description, ...createDownloadButtons("document", content)),
      ...createPreview(content),
    ];
  };
  panel.append(createButton("Show body", () => contentLoader.loadContent("Reading the body…", fetchContent)));
  return panel;
}

/**
 * @param {DocumentId} documentId
 * @param {Explanation} explanation
 */
function createConflictList({ collection, key }, { conflicts, notes }) {
  if (conflicts.length === 0) {
    const text = notes.length === 0 ? "Neither site has a record." : "It is unknown whether the key has records.";
    return createElement("p", "muted", text);
  }
  const rows = createConflictRows(conflicts, { collection, key: formatKey(key) });
  return createElement("div", "scroll-area", createConflictTable(createElement("tbody", "", ...rows)));
}

/**
 * @param {DocumentId} documentId
 * @param {AbortSignal} signal
 */
async function fetchExplanation(documentId, signal) {
  /** @type {Explanation} */
  const explanation = await fetchLosslessJson(formatDocumentUrl(documentId, "/explain"), { signal });
  return [
    createElement(
      "header",
      "",
      createElement("h3", "", createKeyLabel(formatKey(documentId.key)), ...createCollectionLabel(explanation)),
      createElement("span", "muted", `Partition ${explanation.partition}, as of ${formatTime(Date.now())} UTC`),
      createButton("Refresh", () => openRoute(formatDocumentRoute(documentId))),
    ),
    createElement("p", "comparison-summary", explanation.summary),
    createElement("ul", "messages", ...createMessages(explanation.notes)),
    createSiteTable(explanation.sites),
    createContentPanel(documentId),
    createElement("h3", "", "Conflicts"),
    createConflictList(documentId, explanation),
  ];
}

/** @param {RouteParameters} parameters */
export function showDocument(parameters) {
  collectionInput.value = parameters.collection ?? "";
  keyInput.value = formatKey(new TextEncoder().encode(parameters.key));
  if (parameters.key || parameters.key_base64) {
    loader.loadContent("Querying both sites…", async (signal) =>
      fetchExplanation(parseDocumentRoute(parameters), signal),
    );
  } else {
    const hint = "Enter a key to see its version, lock, queue and conflicts at both sites.";
    loader.showContent(createElement("p", "placeholder", hint));
    keyInput.focus();
  }
}

getElement("document-lookup").onsubmit = (event) => {
  event.preventDefault();
  openRoute(formatDocumentRoute({ collection: collectionInput.value, key: parseKey(keyInput.value) }));
};
