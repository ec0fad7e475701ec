import { createDefinitions, createElement, createRow, getElement } from "./dom.js";
import { formatBytes, formatDuration, formatFigure } from "./format.js";
import { setIdentity, updateChildren } from "./reconcile.js";

const LINK_STATE_CLASSES = {
  connected: "ok",
  throttled: "warning",
  paused: "warning",
  stalled: "error",
  unknown: "muted",
};
const NODE_STATE_CLASSES = {
  up: "ok",
  drained: "muted",
  leaving: "muted",
  recovering: "warning",
  unhealthy: "error",
  damaged: "error",
  unreachable: "error",
};
const MAX_NAMED_NODE_COUNT = 6;

/** @param {NodeStatus} node */
function getNodeState(node) {
  if (!node.reachable) {
    return "unreachable";
  }
  if (node.integrity && node.integrity.damaged_record_count + node.integrity.damaged_replica_count > 0) {
    return "damaged";
  }
  if (node.unhealthy) {
    return "unhealthy";
  }
  if (node.member_state === "drained" || node.member_state === "leaving") {
    return node.member_state;
  }
  return node.recovering_replica_count > 0 ? "recovering" : "up";
}

/** @param {NodeStatus} node */
function createNodeRow(node) {
  const state = getNodeState(node);
  const figures = node.reachable
    ? [String(node.leader_count), formatBytes(node.disk_free_bytes), formatDuration(node.uptime_millis)]
    : ["", "", ""];
  const row = createRow("td", [node.name, createElement("span", NODE_STATE_CLASSES[state], state), ...figures]);
  return setIdentity(row, node.name);
}

/**
 * Counts the nodes in each state and names those that are not up, whose rows may be scrolled out of view.
 * @param {NodeStatus[]} nodes
 */
function createNodeSummary(nodes) {
  const items = Object.entries(NODE_STATE_CLASSES).flatMap(([state, className]) => {
    const names = nodes.filter((node) => getNodeState(node) === state).map((node) => node.name);
    const shownNames = names.length > MAX_NAMED_NODE_COUNT ? [...names.slice(0, MAX_NAMED_NODE_COUNT), "…"] : names;
    const description = state === "up" ? `of ${nodes.length} nodes up` : `${state}: ${shownNames.join(", ")}`;
    const item = createElement("span", className, `${names.length} ${description}`);
    return names.length === 0 ? [] : [setIdentity(item, state)];
  });
  return createElement("p", "actions node-summary", ...items);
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
  const statistics = createDefinitions("statistics", {
    Documents: formatFigure(site, site.document_count),
    Locks: formatFigure(site, site.lock_count),
    "Deferred writes": formatFigure(site, site.deferred_write_count),
    Conflicts: formatFigure(site, site.conflict_count),
    "Future versions": formatFigure(site, site.clocks?.future_version_count ?? null),
  });
  const table = createElement(
    "table",
    "",
    createElement("thead", "", createRow("th", ["Node", "State", "Leads", "Disk free", "Uptime"])),
    createElement("tbody", "", ...site.nodes.map(createNodeRow)),
  );
  const scrollArea = createElement("div", "scroll-area", table);
  Object.assign(scrollArea, { tabIndex: 0, role: "region", ariaLabel: `Nodes of ${site.name}` });
  return createElement("section", "card", header, statistics, createNodeSummary(site.nodes), scrollArea);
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
  const statistics = createDefinitions("statistics", {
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
  updateChildren(getElement("sites"), [createSiteCard(east), link, createSiteCard(west)]);
}
