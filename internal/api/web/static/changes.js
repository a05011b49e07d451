// The view of the keys that rose or fell most since a baseline.

import {
  countFilteredTotal,
  createKeyColumn,
  createPartialBanner,
  createPullBanner,
  describePeriod,
  isUnknown,
  listBaselineBanners,
  listLinkBanners,
  listTimeBanners,
} from "./answer.js";
import { fetchJson } from "./api.js";
import {
  createBaselineSelect,
  createDimensionSelect,
  createPrefixLengthSelect,
  createSecondDimensionSelect,
  listTrafficControls,
} from "./controls.js";
import { createBadge, createMuted, createPanel, createParagraph, createTable } from "./dom.js";
import {
  convertToRate,
  formatInterval,
  formatPercent,
  formatQuantity,
  formatRate,
  RATE_UNITS,
  withoutPadding,
} from "./format.js";
import { selectPrefixLengths, selectTraffic } from "./route.js";
import { loadTotalSeries } from "./series.js";
import { findSpan, selectBaseline, selectTime } from "./time.js";

const ROW_COUNT = 50;
/** A smaller relative change is shown without a badge. */
const MIN_MARKED_CHANGE = 0.1;
/** A rise is red only if it has this share of the traffic, since small keys double and vanish in any epoch. */
const MIN_ALARMING_SHARE = 0.05;

/** @type {View["createToolbar"]} */
export function createToolbar(context) {
  return [
    createDimensionSelect(context),
    createSecondDimensionSelect(context),
    createPrefixLengthSelect(context),
    ...listTrafficControls(context),
    createBaselineSelect(context),
  ];
}

/** Marks only a change that neither the bounds nor missing edges can explain. @param {Schemas["Change"] | undefined} change @param {number} total The traffic of the period. */
export function createTrendBadge(change, total) {
  if (!change || change.trend === "unclear") return undefined;
  const ratio = change.period.estimate / change.baseline.estimate;
  if (Math.abs(ratio - 1) < MIN_MARKED_CHANGE)
    return createMuted(`${ratio > 1 ? "▲" : "▼"} ${formatPercent(Math.abs(ratio - 1))}`);
  if (change.trend === "fell") return createBadge("neutral", `▼ ${formatPercent(1 - ratio)}`);
  if (ratio < 2) return createBadge("neutral", `▲ ${formatPercent(ratio - 1)}`);
  const tone = change.estimate >= MIN_ALARMING_SHARE * total ? "bad" : "neutral";
  return createBadge(tone, Number.isFinite(ratio) ? `▲ ${withoutPadding.format(ratio)}×` : "▲ new");
}

/** @type {View["loadContent"]} */
export async function loadContent(context) {
  const parameters = { ...selectTraffic(context.route), ...selectTime(context), ...selectBaseline(context) };
  const comparison = fetchJson("/changes", { ...parameters, ...selectPrefixLengths(context.route), limit: ROW_COUNT });
  const total = comparison.then(
    ({ period, measure }) => countFilteredTotal(context, period, measure),
    () => undefined,
  );
  const [changes, totalPanel] = await Promise.all([comparison, loadTotalSeries(context, total)]);
  const { period, baseline, measure, partial, max_omitted_difference: omitted } = changes;
  /** @param {Interval} counts */
  const toRate = (counts) => convertToRate(counts, measure, period);
  /** @param {Schemas["Change"]} change @param {Interval} counts */
  const formatSide = (change, counts) =>
    change.no_covered_edge && counts.estimate === 0 ? "unknown" : formatQuantity(toRate(counts).estimate);
  const totalCount = (await total)?.results[0]?.estimate ?? period.total;
  const note = `${describePeriod(period)}, against ${describePeriod(baseline)}`;
  return [
    createPartialBanner([period, baseline]),
    ...listTimeBanners(period, findSpan(context.route, context.epoch)),
    ...listBaselineBanners(changes),
    period.source === "pull" && createPullBanner(context),
    ...listLinkBanners(context, [period, baseline]),
    totalPanel,
    createPanel(
      { title: "Largest changes", note, isPartial: partial },
      partial && createParagraph("Edges are missing, so a difference that they can explain is marked as unclear."),
      omitted !== undefined &&
        createParagraph(
          `Not every key could be compared. Another may have changed by up to ${formatRate(omitted, measure, period)}.`,
        ),
      isUnknown(period) || isUnknown(baseline)
        ? createParagraph("Unknown: no edge is covered.")
        : createTable(changes.results, [
            createKeyColumn(changes.dimension),
            ["Trend", "", (change) => createTrendBadge(change, totalCount) ?? createMuted("unclear")],
            [
              `Change in ${RATE_UNITS[measure]}`,
              "number",
              (change) => (change.no_covered_edge ? "unknown" : formatQuantity(toRate(change).estimate)),
            ],
            [
              `${100 * changes.confidence}% interval`,
              "number",
              (change) => createMuted(change.no_covered_edge ? "unknown" : formatInterval(toRate(change))),
            ],
            ["Before", "number optional", (change) => formatSide(change, change.baseline)],
            ["After", "number optional", (change) => formatSide(change, change.period)],
          ]),
    ),
  ];
}
