// The selected time: a window that ends with one epoch. While the page is live, that is the newest epoch.

import { countEpochs, EPOCH_SECONDS } from "./format.js";
import { buildUrl } from "./route.js";

/** A month is 30 days, and a year 365. @type {Record<string, number>} */
const UNIT_SECONDS = { s: 1, m: 60, h: 3600, d: 86_400, w: 7 * 86_400, mo: 30 * 86_400, y: 365 * 86_400 };
const MIN_CHART_SECONDS = 900;
/** Beyond this age, history has hours only. */
const MINUTE_RETENTION_SECONDS = 2 * 86_400;
/** A chart takes the first step that gives it at most MAX_CHART_POINT_COUNT points. */
const CHART_STEPS = /** @type {const} */ (["10s", "1m", "5m", "1h", "6h", "1d"]);
const MAX_CHART_POINT_COUNT = 400;

const DURATION_PART = String.raw`(\d{1,9})(mo|[smhdwy])`;

/** Reports whether text is a duration such as 90s, 2h30m or 6mo. @param {string} text */
export function isDuration(text) {
  return new RegExp(`^(${DURATION_PART})+$`).test(text);
}

/** Returns the seconds of a duration, rounded up to whole epochs. Without a duration, that is one epoch. */
export function parseDuration(text = "") {
  const parts = isDuration(text) ? [...text.matchAll(new RegExp(DURATION_PART, "g"))] : [];
  const seconds = parts.reduce((sum, [, count, unit = ""]) => sum + Number(count) * (UNIT_SECONDS[unit] ?? 0), 0);
  return Math.max(Math.ceil(seconds / EPOCH_SECONDS), 1) * EPOCH_SECONDS;
}

/** Returns the last epoch that has ended by the browser's clock. */
export function readClockEpoch() {
  return Math.floor(Date.now() / 1000 / EPOCH_SECONDS) - 1;
}

/** The last second of the year 9999. */
const MAX_SECONDS = 253_402_300_799;

/** @param {number} seconds Unix time. */
export function toTimestamp(seconds) {
  return new Date(1000 * Math.min(Math.max(seconds, 0), MAX_SECONDS)).toISOString();
}

const DATE_PATTERN = String.raw`\d{4}-(?:0[1-9]|1[0-2])-(?:0[1-9]|[12]\d|3[01])`;
/** What parseTime accepts, as the pattern of an input. */
export const TIME_PATTERN = String.raw`(?:(${DATE_PATTERN})[ T])?((?:[01]?\d|2[0-3]):[0-5]\d)(:[0-5]\d)?Z?|(${DATE_PATTERN})|(?:${DURATION_PART})+`;

/**
 * Returns the Unix seconds of a UTC time, a date's midnight, or an age. A time without a date is within
 * the last 23 hours or the next one. It is NaN for a day that the month lacks.
 * @param {string} text @param {number} now
 */
export function parseTime(text, now) {
  if (isDuration(text)) return now - parseDuration(text);
  const [, timeDate, minutes = "00:00", seconds = ":00", date = timeDate] = text.match(`^(?:${TIME_PATTERN})$`) ?? [];
  const time = Date.parse(`${(date ?? toTimestamp(now)).slice(0, 10)}T${minutes.padStart(5, "0")}${seconds}Z`) / 1000;
  if (date && !toTimestamp(time).startsWith(date)) return NaN;
  return !date && time > now + 3600 ? time - 86_400 : time;
}

/**
 * Returns the Unix seconds of the end of a range, as parseTime does. A time without a date is on the day on which the range starts,
 * or on the next if it is before the start there. It stays before the start if the two are more likely to be swapped.
 * @param {string} text @param {string} startText @param {number} now
 */
export function parseEndTime(text, startText, now) {
  const [start, parsed] = [parseTime(startText, now), parseTime(text, now)];
  if (isDuration(text) || text.includes("-")) return parsed;
  const day = isDuration(startText) ? parsed : start;
  const end = day - (day % 86_400) + (parsed % 86_400);
  return end <= start && (end + 86_400 <= now || start - end > 43_200 || isDuration(startText)) ? end + 86_400 : end;
}

/** Formats 81900 as "22h45m", which parseDuration reads. @param {number} seconds */
function formatWindow(seconds) {
  const counts = { d: seconds / 86_400, h: (seconds / 3600) % 24, m: (seconds / 60) % 60, s: seconds % 60 };
  return Object.entries(counts)
    .map(([unit, count]) => (count >= 1 ? `${Math.floor(count)}${unit}` : ""))
    .join("");
}

/** Returns the selected time in Unix seconds. @param {Route} route @param {number} epoch @returns {Span} */
export function findSpan({ window }, epoch) {
  const end = (epoch + 1) * EPOCH_SECONDS;
  return { start: end - parseDuration(window), end };
}

/** @param {Span} span */
export function selectSpan({ start, end }) {
  return { start: toTimestamp(start), end: toTimestamp(end) };
}

/** Returns the API parameters that select the time. `at` falls back to history once an epoch has expired. @param {Context} context */
export function selectTime({ route, epoch }) {
  const span = findSpan(route, epoch);
  if (route.window) return selectSpan(span);
  return route.epoch ? { at: toTimestamp(span.start) } : { epoch };
}

/** Returns the API parameters that select the same time as answer. @param {Schemas["ComparedPeriod"]} answer */
export function selectSameTime({ epoch, start, end, source }) {
  if (countEpochs({ start, end }) > 1) return { start, end };
  // The summaries of the epoch may have expired.
  return source === "rows" || source === "history" ? { at: start } : { epoch };
}

/** Returns the route's baseline, unless that would overlap the selected time. @param {Route} route */
export function findBaseline({ baseline, window }) {
  return parseDuration(baseline) >= parseDuration(window) ? baseline : undefined;
}

/** Returns the API parameter that selects the route's baseline. By default, that is the previous period. @param {Context} context */
export function selectBaseline({ route, epoch }) {
  const baseline = findBaseline(route);
  return { baseline_end: baseline && toTimestamp(findSpan(route, epoch).end - parseDuration(baseline)) };
}

/** Returns the API parameters of a chart: the selected time, with what precedes and follows it if it is short. @param {Context} context */
export function selectChartTime({ route, epoch, status }, minStepSeconds = 0, minStart = -Infinity) {
  const selected = findSpan(route, epoch);
  const now = findSpan(route, status.latest?.epoch ?? epoch).end;
  const minSeconds = now - selected.start > MINUTE_RETENTION_SECONDS ? 86_400 : MIN_CHART_SECONDS;
  const spareEpochCount = Math.max(minSeconds - (selected.end - selected.start), 0) / EPOCH_SECONDS;
  const end = Math.min(selected.end + Math.floor(spareEpochCount / 3) * EPOCH_SECONDS, now);
  const start = Math.max(Math.min(selected.start, end - minSeconds), minStart);
  const seconds = Math.max((end - start) / MAX_CHART_POINT_COUNT, minStepSeconds);
  const step = CHART_STEPS.find((candidate) => parseDuration(candidate) >= seconds) ?? "1d";
  // The server's default is the shortest step that it retains, so only a longer one is stated.
  const retainedSeconds =
    now - start > MINUTE_RETENTION_SECONDS - 3600 ? 3600 : now - start > 1800 ? 60 : EPOCH_SECONDS;
  return { ...selectSpan({ start, end }), step: parseDuration(step) > retainedSeconds ? step : undefined };
}

/** Returns the URL that pauses the page on the epochs that overlap span. @param {Span} span */
export function buildSpanUrl({ start, end }) {
  const lastEpoch = Math.ceil(end / EPOCH_SECONDS) - 1;
  const epochCount = lastEpoch + 1 - Math.floor(start / EPOCH_SECONDS);
  return buildUrl({
    epoch: String(lastEpoch),
    window: epochCount > 1 ? formatWindow(epochCount * EPOCH_SECONDS) : undefined,
  });
}
