// The panels that chart traffic over time. Selecting a time on a chart pauses the page there.

import { isUnknown, listUncovered } from "./answer.js";
import { fetchJson } from "./api.js";
import { createChart } from "./chart.js";
import { containFailure, createPanel, createParagraph } from "./dom.js";
import { convertToRate, EPOCH_SECONDS, formatDuration, RATE_UNITS } from "./format.js";
import { hasFieldFilter, locateFilteredTotal, selectTraffic } from "./route.js";
import { createStackedChart, MAX_STACKED_KEY_COUNT } from "./stack.js";
import { findSpan, selectChartTime } from "./time.js";

const MIN_POINT_COUNT = 30;
/** A shorter step has too few sample rows. */
const MIN_ROW_STEP_SECONDS = 60;

/**
 * Returns series' points, with the figures of answer in the one that has its time. History and a
 * pull of many epochs are coarser than an answer, and a key must not have two figures for one time.
 * @param {Schemas["Series"]} series @param {Answer | undefined} answer
 */
function listPoints({ points, measure }, answer) {
  return points.map((point) => {
    const isShown = answer?.start === point.start && answer.end === point.end;
    const isCovered = isShown ? !isUnknown(answer) : point.covered_count > 0;
    const results = isShown ? answer.results : (point.results ?? [point]);
    return {
      start: Date.parse(point.start) / 1000,
      end: Date.parse(point.end) / 1000,
      isPartial: (isShown ? answer : point).partial,
      total: convertToRate({ estimate: (isShown ? answer : point).total, lower: 0, upper: 0 }, measure, point).estimate,
      isNoise: results[0]?.below_resolution,
      rates: isCovered
        ? results.map((counts) => (counts.no_covered_edge ? undefined : convertToRate(counts, measure, point)))
        : [],
    };
  });
}

/** Returns the series of a chart. If the scope is much younger than the selected time, the steps are those of its own time. @param {Context} context @param {NonNullable<ReadParameters<"/series">>} selection */
async function fetchSeries(context, selection) {
  const minStepSeconds = selection.source ? MIN_ROW_STEP_SECONDS : 0;
  const time = selectChartTime(context, minStepSeconds);
  const series = await fetchJson("/series", { ...time, ...selection });
  const [first] = series.points;
  if (!first || series.points.length >= MIN_POINT_COUNT || series.uncovered?.[0]?.reason !== "not_enrolled")
    return series;
  const shorter = selectChartTime(context, minStepSeconds, Date.parse(first.start) / 1000);
  const isSameStep = shorter.step === time.step && series.step_seconds <= Math.max(minStepSeconds, EPOCH_SECONDS);
  return isSameStep ? series : fetchJson("/series", { ...shorter, ...selection });
}

/** The chart's axis already shows that a young cluster has no earlier data. @param {Schemas["Series"]} series */
function listExpired({ uncovered }) {
  return listUncovered(uncovered?.filter(({ reason }) => reason === "expired"));
}

/** @param {{isPartial: boolean}[]} points */
function describeShading(points) {
  return points.some((point) => point.isPartial) ? "; shaded periods are partial" : "";
}

/**
 * @param {Context} context @param {string} title @param {string[]} keys No key selects the total.
 * @param {Answer | Promise<Answer | undefined>} [shown] The answer that the view shows. Its first results are those of keys.
 */
async function fetchPanel(context, title, keys, shown) {
  const [series, answer] = await Promise.all([
    fetchSeries(context, { ...selectTraffic(context.route), key: keys }),
    shown,
  ]);
  const points = listPoints(series, answer);
  const unit = RATE_UNITS[series.measure];
  const band = keys.length === 1 ? `, with the ${100 * series.confidence}% interval` : "";
  const noisyCount = keys.length === 1 ? points.filter((point) => point.isNoise).length : 0;
  const selected = findSpan(context.route, context.epoch);
  return createPanel(
    { title, note: `${unit} in steps of ${formatDuration(series.step_seconds)}${band}${describeShading(points)}` },
    points.length > 0
      ? createChart(points, { title, unit, isExact: keys.length === 0, selected })
      : createParagraph("No data is retained."),
    noisyCount > 0 &&
      createParagraph(
        `In ${noisyCount} of ${points.length} steps the key is too small to tell from noise. Rely on the upper bound there.`,
      ),
    ...listExpired(series),
  );
}

/** @type {(...parameters: Parameters<typeof fetchPanel>) => Promise<Child>} */
export function loadKeySeries(context, title, keys, shown) {
  return containFailure(title, fetchPanel(context, title, keys, shown));
}

/**
 * Charts the scope's traffic that passes the route's filters. A count sketch has no history.
 * @param {Context} context @param {Promise<Answer | undefined>} [shown] The count of the filtered total that the view shows.
 */
export function loadTotalSeries(context, shown) {
  const { route, status } = context;
  if (status.sketch === "count") return false;
  const total = locateFilteredTotal(context);
  if (total) return loadKeySeries({ ...context, route: total }, "Filtered traffic", [total.key], shown);
  return (
    !hasFieldFilter(route) &&
    loadKeySeries({ ...context, route: { ...route, dimension: status.dimensions[0] } }, "All traffic", [])
  );
}

/** @param {Context} context @param {string} title @param {Answer} ranking */
async function fetchStackedPanel(context, title, ranking) {
  const { route, choices } = context;
  const results = ranking.results.slice(0, MAX_STACKED_KEY_COUNT);
  // A pull of every step would make each edge count all its samples again in every epoch.
  const source = choices.selected.range_pulled && choices.row_seconds > 0 ? /** @type {const} */ ("rows") : undefined;
  const filtered = locateFilteredTotal(context);
  const keys = results.map(({ key }) => key);
  // A series by region reads the tables of every region in its scope, so that has only the charted ones.
  const isNarrowed = route.dimension === "region" && !route.edge && keys.length === MAX_STACKED_KEY_COUNT;
  // Under filters that are all ranges, no total is known.
  const unfiltered = !hasFieldFilter(route) && {
    ...selectTraffic(route),
    dimension: context.status.dimensions[0] ?? "",
  };
  const totalSelection = filtered ? { ...selectTraffic(filtered), key: [filtered.key] } : isNarrowed && unfiltered;
  const [series, totalSeries] = await Promise.all([
    fetchSeries(context, { ...selectTraffic(route), ...(isNarrowed && { region: keys.join() }), source, key: keys }),
    totalSelection && fetchSeries(context, { ...totalSelection, source }),
  ]);
  const points = listPoints(series, { ...ranking, results });
  const totals = new Map(totalSeries ? listPoints(totalSeries, undefined).map((point) => [point.end, point]) : []);
  for (const point of points) {
    const { rates } = point;
    const totalPoint = totals.get(point.end);
    const whole = totalSeries ? totalPoint?.rates[0]?.estimate : unfiltered ? point.total : undefined;
    point.isPartial ||= Boolean(totalPoint?.isPartial);
    const difference = rates.reduce((sum, rate) => sum - (rate?.estimate ?? 0), whole ?? 0);
    // The estimates can exceed the total, and the subtraction has a rounding error.
    const rest = difference > 1e-9 * (whole ?? 0) ? difference : 0;
    if (whole !== undefined && rates.length > 0) rates.push({ estimate: rest, lower: rest, upper: rest });
  }
  const unit = RATE_UNITS[series.measure];
  const origin = series.source === "rows" ? ", from sample rows" : "";
  return createPanel(
    { title, note: `${unit} in steps of ${formatDuration(series.step_seconds)}${origin}${describeShading(points)}` },
    points.length > 0
      ? createStackedChart(points, {
          title,
          unit: "",
          selected: findSpan(route, context.epoch),
          labels: results.map(({ key, name }) => (name ? `${key} (${name})` : key)),
          restLabel: unfiltered || filtered ? "All others" : undefined,
          isStacked: route.chart !== "lines",
        })
      : createParagraph("No data is retained."),
    ...listExpired(series),
  );
}

/** Charts the largest keys of ranking, which is of the route's traffic, and the rest as one band. @type {(...parameters: Parameters<typeof fetchStackedPanel>) => Promise<Child>} */
export async function loadStackedSeries(context, title, ranking) {
  return ranking.results.length > 0 && containFailure(title, fetchStackedPanel(context, title, ranking));
}
