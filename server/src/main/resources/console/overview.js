// Polls the cluster's status, for the page header and the overview.
import { fetchJson } from "./api.js";
import { createElement, getElement } from "./dom.js";
import { formatTime } from "./format.js";
import { renderHeatMaps } from "./heat-map.js";
import { renderPlots } from "./plots.js";
import { setIdentity, updateChildren } from "./reconcile.js";
import { renderSites } from "./sites.js";

const POLL_INTERVAL_MILLIS = 2000;
// A node waits up to 2 s for the others before it answers.
const STALE_TIMEOUT_MILLIS = 3000;

/** @type {string[]} */
let lastAlertMessages = [];

/**
 * @param {string} id
 * @param {string} text
 */
function updateText(id, text) {
  updateChildren(getElement(id), [new Text(text)]);
}

/** @param {string} message */
function createAlert(message) {
  // The figures in a message change between polls. The number in a node's name identifies the alert.
  return setIdentity(createElement("li", "", message), message.replace(/(?<!\w-?)[\d.]+/g, ""));
}

/**
 * @param {string} label
 * @param {string[]} alertMessages
 */
function renderHealth(label, alertMessages) {
  updateText("health", label);
  getElement("health").className = `badge ${alertMessages.length === 0 ? "ok" : "error"}`;
  updateChildren(getElement("alerts"), alertMessages.map(createAlert));
}

/** @param {unknown} cause */
function renderStale(cause) {
  renderHealth("disconnected", [`The figures and alerts below are stale. ${cause}`, ...lastAlertMessages]);
  document.body.classList.add("stale");
}

export async function pollStatus() {
  const staleTimer = setTimeout(renderStale, STALE_TIMEOUT_MILLIS, "The node does not answer.");
  try {
    /** @type {[ClusterStatus, {partitions: PartitionSummary[]}]} */
    const [status, { partitions }] = await Promise.all([fetchJson("/v1/status"), fetchJson("/v1/status/partitions")]);
    lastAlertMessages = status.alerts.map((alert) => `${alert.site}: ${alert.message}`);
    renderHealth(status.healthy ? "healthy" : "degraded", lastAlertMessages);
    renderSites(status.sites);
    renderPlots(status.sites);
    renderHeatMaps(partitions);
    updateText("reported-by", `Reported by ${status.reported_by} at ${formatTime(Date.now())} UTC`);
    document.body.classList.remove("stale");
  } catch (error) {
    renderStale(error);
  }
  clearTimeout(staleTimer);
  setTimeout(pollStatus, POLL_INTERVAL_MILLIS);
}
