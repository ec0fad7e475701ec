const COMPACT_FORMAT = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/** @type {[number, string][]} */
const BYTE_UNITS = [
  [1e12, "TB"],
  [1e9, "GB"],
  [1e6, "MB"],
  [1e3, "kB"],
  [1, "B"],
];

/** @type {[number, string][]} */
const DURATION_UNITS = [
  [86_400_000, "d"],
  [3_600_000, "h"],
  [60_000, "min"],
  [1000, "s"],
  [1, "ms"],
];

/**
 * @param {number} value
 * @param {[number, string][]} units in descending order
 */
function formatQuantity(value, units) {
  const [scale, unit] = units.find(([unitScale]) => Math.abs(value) >= unitScale) ?? units[units.length - 1];
  return `${Number((value / scale).toPrecision(3))} ${unit}`;
}

/** @param {number} count */
export function formatCount(count) {
  return COMPACT_FORMAT.format(count);
}

/**
 * Formats a figure of `site`, which is a lower bound unless the leader of every partition answered.
 * @param {SiteStatus} site
 * @param {number | null} value
 * @param {(value: number) => string} formatValue
 */
export function formatFigure(site, value, formatValue = formatCount) {
  return value === null ? "unknown" : `${site.replication.complete ? "" : "≥ "}${formatValue(value)}`;
}

/** @param {number} byteCount */
export function formatBytes(byteCount) {
  return formatQuantity(byteCount, BYTE_UNITS);
}

/** @param {number} millis */
export function formatDuration(millis) {
  return formatQuantity(millis, DURATION_UNITS);
}

/** @param {string | number} time an RFC 3339 time or epoch milliseconds */
export function formatTime(time) {
  return new Date(time).toISOString().replace("T", " ").replace("Z", "");
}

/** @param {string} timestamp a version's epoch nanoseconds, all of which are shown so that no two look alike */
export function formatTimestamp(timestamp) {
  return formatTime(Number(BigInt(timestamp) / 1_000_000n)) + timestamp.slice(-6).padStart(6, "0");
}

/** @param {{version: Version, deleted?: boolean | null}} write */
export function formatWrite({ version, deleted }) {
  if (version.timestamp === "0") {
    return "delete whose tombstone was purged";
  }
  const time = formatTime(Number(BigInt(version.timestamp) / 1_000_000n));
  return `${deleted ? "delete" : "write"} at ${version.site}, ${time} UTC`;
}
