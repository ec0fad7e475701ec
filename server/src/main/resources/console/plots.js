import { createElement, createSvgElement, getElement } from "./dom.js";
import { formatBytes, formatCount, formatDuration, formatFigure } from "./format.js";
import { updateChildren } from "./reconcile.js";

/**
 * @typedef {object} Plot
 * @property {string} title
 * @property {"lag_millis" | "writes_per_second" | "link_bytes_per_second"} field
 * @property {(value: number) => string} formatValue
 */

/** @type {Plot[]} */
const PLOTS = [
  { title: "Replication lag", field: "lag_millis", formatValue: formatDuration },
  { title: "Writes per second", field: "writes_per_second", formatValue: formatCount },
  { title: "Link bytes per second", field: "link_bytes_per_second", formatValue: formatBytes },
];
const MIN_WINDOW_MILLIS = 60_000;
const MAX_WINDOW_MILLIS = 600_000;
const MAX_SAMPLE_GAP_MILLIS = 6000;
const AREA = { left: 54, right: 416, top: 8, bottom: 108 };
const VIEW_BOX = "0 0 420 128";

/** @type {{timeMillis: number, streams: ReplicationSummary[]}[]} */
let samples = [];

/**
 * Rounds `value` up to 1, 2 or 5 times a power of ten, and to at least 10.
 * @param {number} value
 */
function computeAxisMaximum(value) {
  const magnitude = 10 ** Math.floor(Math.log10(Math.max(value, 10)));
  return ([1, 2, 5].find((factor) => factor * magnitude >= value) ?? 10) * magnitude;
}

/**
 * @param {Plot} plot
 * @param {number} maximum
 * @param {number} windowMillis
 */
function createAxes(plot, maximum, windowMillis) {
  const gridLines = [0, 0.5, 1].flatMap((fraction) => {
    const y = AREA.bottom - fraction * (AREA.bottom - AREA.top);
    return [
      createSvgElement("line", { x1: AREA.left, x2: AREA.right, y1: y, y2: y }),
      createSvgElement(
        "text",
        { x: AREA.left - 8, y: y + 4, "text-anchor": "end" },
        plot.formatValue(fraction * maximum),
      ),
    ];
  });
  const labelY = AREA.bottom + 17;
  return [
    ...gridLines,
    createSvgElement("text", { x: AREA.left, y: labelY }, `${formatDuration(windowMillis)} ago`),
    createSvgElement("text", { x: AREA.right, y: labelY, "text-anchor": "end" }, "now"),
  ];
}

/**
 * Returns the SVG path of one site's samples, with a gap wherever its figures were incomplete or not polled.
 * @param {Plot} plot
 * @param {number} siteIndex
 * @param {number} maximum
 * @param {number} windowMillis
 */
function computePath(plot, siteIndex, maximum, windowMillis) {
  const endMillis = samples[samples.length - 1].timeMillis;
  let path = "";
  let previousKnownMillis = -Infinity;
  for (const { timeMillis, streams } of samples) {
    const isKnown = streams[siteIndex].complete;
    if (isKnown) {
      const x = AREA.right - ((endMillis - timeMillis) / windowMillis) * (AREA.right - AREA.left);
      const y = AREA.bottom - (streams[siteIndex][plot.field] / maximum) * (AREA.bottom - AREA.top);
      path += timeMillis - previousKnownMillis <= MAX_SAMPLE_GAP_MILLIS ? `L${x} ${y}` : `M${x} ${y}h0`;
    }
    previousKnownMillis = isKnown ? timeMillis : -Infinity;
  }
  return path;
}

/**
 * @param {Plot} plot
 * @param {SiteStatus[]} sites
 * @param {number} windowMillis
 */
function createPlotCard(plot, sites, windowMillis) {
  const maximum = computeAxisMaximum(
    Math.max(...samples.flatMap(({ streams }) => streams.map((stream) => stream[plot.field]))),
  );
  const currentValues = sites
    .filter((site) => site.reachable)
    .map((site) => {
      const figure = formatFigure(site, site.replication[plot.field], plot.formatValue);
      return createElement("span", site.name, `${site.name} ${figure}`);
    });
  const paths = sites.map((site, index) =>
    createSvgElement("path", { class: site.name, d: computePath(plot, index, maximum, windowMillis) }),
  );
  return createElement(
    "section",
    "card",
    createElement("header", "", createElement("h2", "", plot.title), ...currentValues),
    createSvgElement(
      "svg",
      { class: "plot", viewBox: VIEW_BOX, role: "img", "aria-label": plot.title },
      ...createAxes(plot, maximum, windowMillis),
      ...paths,
    ),
  );
}

/**
 * Records one sample and redraws the plots.
 * @param {SiteStatus[]} sites
 */
export function renderPlots(sites) {
  const timeMillis = performance.now();
  samples = samples.filter((sample) => timeMillis - sample.timeMillis <= MAX_WINDOW_MILLIS);
  samples.push({ timeMillis, streams: sites.map((site) => site.replication) });
  const windowMillis = Math.max(MIN_WINDOW_MILLIS, timeMillis - samples[0].timeMillis);
  updateChildren(
    getElement("plots"),
    PLOTS.map((plot) => createPlotCard(plot, sites, windowMillis)),
  );
}
