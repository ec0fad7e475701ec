import { createElement, createRow, getElement } from "./dom.js";
import { formatBytes, formatDuration, formatFigure } from "./format.js";

const LINK_STATE_CLASSES = {
  connected: "ok",
  throttled: "warning",
  paused: "warning",
  stalled: "error",
  unknown: "muted",
};

/** @param {Record<string, string>} valuesByLabel */
function createStatistics(valuesByLabel) {
  const items = Object.entries(valuesByLabel).map(([label, value]) =>
    createElement("div", "", createElement("dt", "", label), createElement("dd", "", value)),
  );
  return createElement("dl", "statistics", ...items);
}

/** @param {NodeStatus} node */
function createNodeState(node) {
  if (node.integrity && node.integrity.damaged_record_count + node.integrity.damaged_replica_count > 0) {
    return createElement("span", "error", "damaged");
  }
  return node.recovering_replica_count > 0
    ? createElement("span", "warning", "recovering")
    : createElement("span", "ok", "up");
}

/** @param {NodeStatus} node */
function createNodeRow(node) {
  if (!node.reachable) {
    return createRow("td", [node.name, createElement("span", "error", "unreachable"), "", "", ""]);
  }
  return createRow("td", [
    node.name,
    createNodeState(node),
    String(node.leader_count),
    formatBytes(node.disk_free_bytes),
    formatDuration(node.uptime_millis),
  ]);
}

/** @param {SiteStatus} site */
function createSiteCard(site) {
  const badge = createElement(
    "span",
    `badge ${site.serving_partition_count === site.partition_count ? "ok" : "error"}`,
    site.reachable ? `${site.serving_partition_count} of ${site.partition_count} partitions serving` : "unreachable",
  );
  const header = createElement("header", "", createElement("h2", site.name, site.name), badge);
  if (!site.reachable) {
    return createElement(
      "section",
      "card",
      header,
      createElement("p", "placeholder", "No node of this site answers. The site may still serve its own clients."),
    );
  }
  const statistics = createStatistics({
    Documents: formatFigure(site, site.document_count),
    Locks: formatFigure(site, site.lock_count),
    "Deferred writes": formatFigure(site, site.deferred_write_count),
    Conflicts: formatFigure(site, site.conflict_count),
    "Future versions": formatFigure(site, site.clocks.future_version_count),
  });
  const table = createElement(
    "table",
    "",
    createRow("th", ["Node", "State", "Leads", "Disk free", "Uptime"]),
    ...site.nodes.map(createNodeRow),
  );
  return createElement("section", "card", header, statistics, createElement("div", "scroll-area", table));
}

/**
 * @param {ReplicationSummary} stream
 * @param {number | null} seconds
 */
function formatEstimate(stream, seconds) {
  if (seconds === null) {
    return stream.complete ? "–" : "unknown";
  }
  return formatDuration(seconds * 1000);
}

/**
 * @param {SiteStatus} source
 * @param {SiteStatus} target
 */
function createStreamSummary(source, target) {
  const stream = source.replication;
  const header = createElement(
    "header",
    "",
    createElement("h2", source.name, `${source.name} → ${target.name}`),
    createElement("span", `badge ${LINK_STATE_CLASSES[stream.link_state]}`, stream.link_state),
  );
  const statistics = createStatistics({
    Lag: formatFigure(source, stream.lag_millis, formatDuration),
    Backlog: formatFigure(source, stream.backlog_count),
    "Drains in": stream.drain_seconds === 0 ? "caught up" : formatEstimate(stream, stream.drain_seconds),
    "Disk budget in": formatEstimate(stream, stream.disk_budget_seconds),
  });
  return source.reachable ? [header, statistics] : [header];
}

/** @param {SiteStatus[]} sites */
export function renderSites([east, west]) {
  const skewMillis = east.replication.clock_skew_millis ?? west.replication.clock_skew_millis;
  const skew = skewMillis === null ? "unknown" : formatDuration(Math.abs(skewMillis));
  const link = createElement(
    "section",
    "card",
    ...createStreamSummary(east, west),
    ...createStreamSummary(west, east),
    createElement("p", "muted", `Clock skew between the sites: ${skew}`),
  );
  getElement("sites").replaceChildren(createSiteCard(east), link, createSiteCard(west));
}
