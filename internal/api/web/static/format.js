export const EPOCH_SECONDS = 10;

const PREFIXES = ["", "k", "M", "G", "T", "P"];
const THREE_DIGITS = { minimumSignificantDigits: 3, maximumSignificantDigits: 3 };
export const roundedToNearest = new Intl.NumberFormat("en", THREE_DIGITS);
export const withoutPadding = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
export const roundedDown = new Intl.NumberFormat("en", { ...THREE_DIGITS, roundingMode: "floor" });
export const roundedUp = new Intl.NumberFormat("en", { ...THREE_DIGITS, roundingMode: "ceil" });

/** Formats 1234567 and "bit/s" as "1.23 Mbit/s". @param {number} value */
export function formatQuantity(value, unit = "", digits = roundedToNearest) {
  const exponent = Math.max(0, Math.min(PREFIXES.length - 1, Math.floor(Math.log10(Math.abs(value)) / 3)));
  const prefixedUnit = [PREFIXES[exponent], unit].filter(Boolean).join(unit === "B" || unit === "bit/s" ? "" : " ");
  return `${value === 0 ? 0 : digits.format(value / 1000 ** exponent)} ${prefixedUnit}`.trimEnd();
}

/** Rounds unequal bounds outward, so that the text holds the exact interval. @param {Interval} interval */
export function formatInterval({ lower, upper }, unit = "") {
  if (lower === upper) return `${formatQuantity(lower, unit)} – ${formatQuantity(upper, unit)}`;
  return `${formatQuantity(lower, unit, roundedDown)} – ${formatQuantity(upper, unit, roundedUp)}`;
}

/** @param {Interval} interval @param {boolean} isPartial */
export function formatRelativeError({ estimate, lower, upper }, isPartial) {
  if (lower === upper) return isPartial ? "partial" : "exact";
  const halfWidth = Math.max(upper - estimate, estimate - lower);
  return halfWidth <= estimate ? `±${formatPercent(halfWidth / estimate)}` : ">100%";
}

/** @param {number} share */
export function formatPercent(share) {
  return `${(100 * share).toLocaleString("en", { maximumSignificantDigits: 2 })}%`;
}

/** @param {number} count */
export function formatCount(count) {
  return count.toLocaleString("en");
}

/** Formats 2 and "region" as "2 regions". @param {number} count @param {string} noun */
export function formatCountOf(count, noun) {
  return `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;
}

/** @param {number} probability */
export function formatSampling(probability) {
  return probability > 0 ? `1 in ${withoutPadding.format(1 / probability)}` : "–";
}

/** Formats 540 as "9 min". @param {number} seconds */
export function formatDuration(seconds) {
  if (seconds < 120) return `${seconds} s`;
  const [length, unit] = seconds < 7200 ? [60, "min"] : seconds < 2 * 86_400 ? [3600, "h"] : [86_400, "d"];
  return `${withoutPadding.format(seconds / length)} ${unit}`;
}

/** @param {string} timestamp */
export function formatTime(timestamp) {
  return new Date(timestamp).toISOString().slice(0, 19).replace("T", " ");
}

/** Turns an identifier of the API, such as no_summary, into words. @param {string} identifier */
export function formatIdentifier(identifier) {
  return identifier.replaceAll("_", " ");
}

/** @param {{start: string, end: string}} period */
export function countEpochs({ start, end }) {
  return (Date.parse(end) - Date.parse(start)) / (1000 * EPOCH_SECONDS);
}

/** @type {Record<Measure, string>} */
export const RATE_UNITS = { packets: "packets/s", bytes: "bit/s" };

/**
 * Converts counts over a period to packets or bits per second.
 * @param {Interval} counts @param {Measure} measure @param {{start: string, end: string}} period
 * @returns {Interval}
 */
export function convertToRate({ estimate, lower, upper }, measure, period) {
  const factor = (measure === "bytes" ? 8 : 1) / (countEpochs(period) * EPOCH_SECONDS);
  return { estimate: estimate * factor, lower: lower * factor, upper: upper * factor };
}

/** Formats a count over a period as a rate with its unit. @param {number} count @param {Measure} measure @param {{start: string, end: string}} period */
export function formatRate(count, measure, period) {
  const { estimate } = convertToRate({ estimate: count, lower: count, upper: count }, measure, period);
  return formatQuantity(estimate, RATE_UNITS[measure]);
}
