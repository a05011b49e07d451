// The chart of several keys: bands on top of each other, or one line for each.

import { createPlot, markGaps } from "./chart.js";
import { formatQuantity } from "./format.js";

const HEIGHT = 240;
const KEY_COLORS = ["#3b82f6", "#12a594", "#8e4ec6", "#d6409f", "#65a30d", "#0ea5c9", "#a9714b", "#4f46c8"];
const REST_COLOR = "#94a0b2";
export const MAX_STACKED_KEY_COUNT = KEY_COLORS.length;

/** The colors of the last chart with each title, so that a key keeps its color when its rank changes. @type {Map<string, Map<string, string>>} */
const colorsByTitle = new Map();

/** @param {string} title @param {string[]} labels At most MAX_STACKED_KEY_COUNT. */
function assignColors(title, labels) {
  const colors = new Map([...(colorsByTitle.get(title) ?? [])].filter(([label]) => labels.includes(label)));
  const unused = KEY_COLORS.filter((color) => ![...colors.values()].includes(color));
  for (const label of labels) colors.set(label, colors.get(label) ?? unused.shift() ?? REST_COLOR);
  colorsByTitle.set(title, colors);
  return colors;
}

/**
 * Draws the rates of each point, which follow labels. The legend has each band's own rate, and hiding a band lowers those above it.
 * @param {import("./chart.js").ChartPoint[]} knownPoints
 * @param {{title: string, unit: string, selected: Span, labels: string[], restLabel?: string, isStacked: boolean}} options
 *   With restLabel, each point has one further rate.
 */
export function createStackedChart(knownPoints, { title, unit, selected, labels, restLabel, isStacked }) {
  const points = markGaps(knownPoints);
  const colors = assignColors(title, labels);
  const allLabels = restLabel ? [...labels, restLabel] : labels;
  const rates = allLabels.map((_, index) => points.map((point) => point.rates[index]?.estimate ?? null));
  /** @type {PlotSeries[]} */
  const series = allLabels.map((label, index) => ({
    label,
    stroke: colors.get(label) ?? REST_COLOR,
    fill: isStacked ? `${colors.get(label) ?? REST_COLOR}a6` : undefined,
    width: isStacked ? 1 : 1.5,
    value: (_plot, _height, _seriesIndex, pointIndex) => {
      const rate = rates[index]?.[pointIndex ?? -1];
      return typeof rate === "number" ? formatQuantity(rate, unit) : "–";
    },
  }));
  /** @param {boolean[]} isShown */
  const arrange = (isShown) => {
    const heights = points.map(() => 0);
    /** @param {number | null} rate @param {number} pointIndex */
    const raiseHeight = (rate, pointIndex) => {
      heights[pointIndex] = (heights[pointIndex] ?? 0) + (rate ?? 0);
      return rate === null ? null : heights[pointIndex];
    };
    const shown = [...rates.keys()].filter((index) => isStacked && isShown[index]);
    return {
      values: rates.map((values, index) => (shown.includes(index) ? values.map(raiseHeight) : values)),
      bands: shown.slice(1).map((index, position) => ({
        series: /** @type {[number, number]} */ ([index + 1, (shown[position] ?? 0) + 1]),
      })),
    };
  };
  return createPlot(points, { title, selected, height: HEIGHT, series, arrange });
}
