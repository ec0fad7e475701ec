import { createElement, getElement } from "./dom.js";
import { formatCount, formatDuration } from "./format.js";
import { setIdentity, updateChildren } from "./reconcile.js";

// A value's level is the number of thresholds that it reaches.
const COUNT_SCALE = { thresholds: [1, 100, 1000, 10_000], formatValue: formatCount };
const SCALES = {
  lag_millis: { thresholds: [1, 500, 2000, 60_000], formatValue: formatDuration },
  backlog_count: COUNT_SCALE,
  deferred_write_count: COUNT_SCALE,
  conflict_count: COUNT_SCALE,
};
const MIN_COLUMN_COUNT = 32;

const metricSelect = /** @type {HTMLSelectElement} */ (getElement("heat-map-metric"));

/**
 * @param {PartitionSummary} partition
 * @param {keyof SCALES} metric
 */
function createCell(partition, metric) {
  const { thresholds, formatValue } = SCALES[metric];
  const level = thresholds.filter((threshold) => partition[metric] >= threshold).length;
  const cell = createElement("i", partition.problem === null ? `cell level-${level}` : "cell leaderless");
  const description = partition.problem ?? `${formatValue(partition[metric])}, led by ${partition.leader}`;
  cell.title = `Partition ${partition.partition}: ${description}`;
  return cell;
}

/** @param {keyof SCALES} metric */
function renderLegend(metric) {
  const { thresholds, formatValue } = SCALES[metric];
  const entries = [
    ["level-0", "0"],
    ...thresholds.map((threshold, index) => [`level-${index + 1}`, `≥ ${formatValue(threshold)}`]),
    ["leaderless", "not serving"],
  ];
  updateChildren(
    getElement("heat-map-legend"),
    entries.map(([className, label]) => createElement("span", "", createElement("i", `cell ${className}`), label)),
  );
}

/** @param {PartitionSummary[]} partitions */
export function renderHeatMaps(partitions) {
  const metric = /** @type {keyof SCALES} */ (metricSelect.value);
  const partitionsBySite = [...Map.groupBy(partitions, (partition) => partition.site)];
  const heatMaps = partitionsBySite.map(([site, sitePartitions]) => {
    const grid = createElement("div", "heat-map", ...sitePartitions.map((partition) => createCell(partition, metric)));
    return setIdentity(createElement("div", "", createElement("h3", site, site), grid), site);
  });
  const columnCounts = partitionsBySite.map(([, { length }]) => 2 * Math.ceil(Math.sqrt(length)));
  const container = getElement("heat-maps");
  container.style.setProperty("--column-count", String(Math.max(MIN_COLUMN_COUNT, ...columnCounts)));
  updateChildren(container, heatMaps);
  renderLegend(metric);
  metricSelect.onchange = () => renderHeatMaps(partitions);
}
