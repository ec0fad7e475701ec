import { fetchJson } from "./api.js";
import { startConflictBrowser } from "./conflicts.js";
import { getElement, renderMessages } from "./dom.js";
import { formatTime } from "./format.js";
import { renderHeatMaps } from "./heat-map.js";
import { renderPlots } from "./plots.js";
import { renderSites } from "./sites.js";

const POLL_INTERVAL_MILLIS = 2000;
// A node waits up to 2 s for the others before it answers.
const STALE_TIMEOUT_MILLIS = 3000;

/**
 * @param {string} label
 * @param {string[]} alertMessages
 */
function renderHealth(label, alertMessages) {
  const badge = getElement("health");
  badge.textContent = label;
  badge.className = `badge ${alertMessages.length === 0 ? "ok" : "error"}`;
  renderMessages("alerts", alertMessages);
}

/** @param {unknown} cause */
function renderStale(cause) {
  renderHealth("disconnected", [`The figures below are stale. ${cause}`]);
  document.body.classList.add("stale");
}

async function pollStatus() {
  const staleTimer = setTimeout(renderStale, STALE_TIMEOUT_MILLIS, "The node does not answer.");
  try {
    /** @type {[ClusterStatus, {partitions: PartitionSummary[]}]} */
    const [status, { partitions }] = await Promise.all([fetchJson("/v1/status"), fetchJson("/v1/status/partitions")]);
    renderHealth(
      status.healthy ? "healthy" : "degraded",
      status.alerts.map((alert) => `${alert.site}: ${alert.message}`),
    );
    renderSites(status.sites);
    renderPlots(status.sites);
    renderHeatMaps(partitions);
    getElement("reported-by").textContent = `Reported by ${status.reported_by} at ${formatTime(Date.now())} UTC`;
    document.body.classList.remove("stale");
  } catch (error) {
    renderStale(error);
  }
  clearTimeout(staleTimer);
  setTimeout(pollStatus, POLL_INTERVAL_MILLIS);
}

pollStatus();
startConflictBrowser();
