import { createBlock } from "./dom.js";
import { formatQuantity, roundedDown, roundedToNearest, roundedUp, withoutPadding } from "./format.js";
import { navigate } from "./route.js";
import { buildSpanUrl } from "./time.js";

const HEIGHT = 200;
const BLUE = "#3b82f6";
const AMBER = "#e08700";
const RED = "#e5484d";
/** A shorter drag is a click. */
const MIN_DRAG_PIXELS = 5;
const AXIS = { stroke: "#7c899c", grid: { stroke: "#7c899c26", width: 1 }, ticks: { show: false } };

/**
 * The rate of each key from start to end, in Unix seconds. A key has none if no edge that can have it was covered.
 * @typedef {{start: number, end: number, isPartial: boolean, rates: (Interval | undefined)[]}} ChartPoint
 */

/** @type {Set<{plot: Plot, observer: ResizeObserver}>} */
const charts = new Set();

/** Releases the charts that are no longer in the document. */
export function releaseCharts() {
  for (const chart of charts) {
    if (chart.plot.root.isConnected) continue;
    chart.observer.disconnect();
    chart.plot.destroy();
    charts.delete(chart);
  }
}

/** Resolves once no chart is being pressed. */
let dragEnd = Promise.resolve();

/** An update replaces the charts, so it must wait for the end of a click or a drag. */
export function waitUntilDragEnds() {
  return dragEnd;
}

/** @param {MouseEvent} event */
function startDrag({ button }) {
  if (button !== 0) return;
  // The timer lets the click event, which follows mouseup, reach the chart.
  dragEnd = new Promise((resolve) => addEventListener("mouseup", () => setTimeout(resolve), { once: true }));
}

/** Inserts a point without a value wherever time is skipped. @param {ChartPoint[]} points @returns {ChartPoint[]} */
export function markGaps(points) {
  return points.flatMap((point, index) => {
    const start = points[index - 1]?.end ?? point.start;
    return start < point.start ? [{ start, end: point.start, isPartial: true, rates: [] }, point] : [point];
  });
}

/** @param {Plot} plot @param {Span[]} spans @param {string} color */
function shadeSpans(plot, spans, color) {
  const { ctx, bbox } = plot;
  ctx.save();
  ctx.fillStyle = color;
  for (const { start, end } of spans) {
    const left = Math.round(plot.valToPos(start, "x", true));
    ctx.fillRect(left, bbox.top, Math.max(1, Math.round(plot.valToPos(end, "x", true)) - left), bbox.height);
  }
  ctx.restore();
}

/** Pauses the page on the points between two offsets in the plot. @param {Plot} plot @param {ChartPoint[]} points @param {number} left @param {number} right */
function selectPoints(plot, points, left, right) {
  const selected = points.filter(
    ({ start, end }) => end > plot.posToVal(left, "x") && start <= plot.posToVal(right, "x"),
  );
  const first = selected[0];
  if (first) navigate(buildSpanUrl({ start: first.start, end: selected.at(-1)?.end ?? first.end }));
}

/** @typedef {{label: string, getRate: (seconds: number) => number | undefined}} Budget */

/**
 * Draws rates with their error band. Partial points have their own dashed line on a shaded
 * background and are never joined to complete ones, so that a gap does not read as a dip.
 * @param {ChartPoint[]} knownPoints
 * @param {{title: string, unit: string, selected: Span, isExact?: boolean, isSelectable?: boolean, budget?: Budget}} options
 */
export function createChart(knownPoints, { title, unit, selected, isExact = false, isSelectable, budget }) {
  const points = markGaps(knownPoints);
  /** @type {PlotSeries[]} */
  const series = [];
  /** @type {(number | null)[][]} */
  const values = [];
  /** Returns the index of the series in the plot. @param {PlotSeries} style @param {(point: ChartPoint) => number | false | undefined} getValue */
  const addSeries = (style, getValue, digits = roundedToNearest) => {
    values.push(points.map(getValue).map((value) => (typeof value === "number" ? value : null)));
    return series.push({ value: (_, value) => (value === null ? "–" : formatQuantity(value, unit, digits)), ...style });
  };

  addSeries(
    { label: isExact ? "Complete" : "Estimate", stroke: BLUE, width: 2, fill: isExact ? `${BLUE}1a` : undefined },
    (point) => !point.isPartial && point.rates[0]?.estimate,
  );
  if (points.some((point) => point.isPartial)) {
    addSeries(
      { label: "Partial", stroke: AMBER, width: 2, dash: [4, 3] },
      (point) => point.isPartial && point.rates[0]?.estimate,
    );
  }
  /** @type {{series: [number, number], fill: string}[]} */
  const bands = [];
  if (!isExact) {
    // Band segments between a complete and a partial point would draw the dip that the lines avoid.
    const isComplete = (/** @type {number} */ index) => points[index]?.isPartial === false;
    const hidden = new Set(
      points.filter((point, index) => point.isPartial && (isComplete(index - 1) || isComplete(index + 1))),
    );
    /** @param {string} label @param {"lower" | "upper"} bound */
    const addBound = (label, bound) =>
      addSeries(
        { label, stroke: `${BLUE}66`, width: 0.5, points: { show: false } },
        (point) => !hidden.has(point) && point.rates[0]?.[bound],
        bound === "lower" ? roundedDown : roundedUp,
      );
    const lowerIndex = addBound("Lower", "lower");
    bands.push({ series: [addBound("Upper", "upper"), lowerIndex], fill: `${BLUE}30` });
  }
  if (budget) {
    addSeries({ label: budget.label, stroke: RED, width: 1.5, dash: [6, 4] }, (point) => budget.getRate(point.start));
  }
  return createPlot(points, {
    title,
    selected,
    isSelectable,
    height: HEIGHT,
    series,
    arrange: () => ({ values, bands }),
  });
}

/** The series that the user has hidden, by the chart's title and their label. An update replaces the charts. @type {Set<string>} */
const hiddenSeries = new Set();

/** Shows every series again. */
export function resetHiddenSeries() {
  hiddenSeries.clear();
}

/** Returns the indexes of the values that no line reaches. @param {Plot} plot @param {number} seriesIndex */
function listIsolatedValues(plot, seriesIndex) {
  const values = plot.data[seriesIndex] ?? [];
  return Array.from(values, (_, index) => index).filter(
    (index) => (values[index - 1] ?? values[index + 1] ?? null) === null,
  );
}

/**
 * Draws series over the time of points, and shades the partial ones. A click or a drag selects a time, unless isSelectable is false.
 * arrange returns the values of each series, and the bands, while the given series are shown. A band counts series from 1.
 * @param {ChartPoint[]} points
 * @param {{title: string, selected: Span, isSelectable?: boolean, height: number, series: PlotSeries[],
 *   arrange: (isShown: boolean[]) => {values: (number | null)[][], bands: {series: [number, number], fill?: string}[]}}} options
 */
export function createPlot(points, { title, selected, isSelectable = true, height, series, arrange }) {
  const isWithinDay = (points.at(-1)?.end ?? 0) - (points[0]?.start ?? 0) <= 86_400;
  const times = points.map(({ start, end }) => (start + end) / 2);
  const partialPoints = points.filter((point) => point.isPartial);
  const selectedPoints = points.filter(({ start, end }) => start < selected.end && end > selected.start);
  const names = series.map(({ label }) => JSON.stringify([title, label]));
  const listShown = () => names.map((name) => !hiddenSeries.has(name));
  /** @param {Plot} self @param {number | null} seriesIndex @param {PlotSeries} options */
  const storeVisibility = (self, seriesIndex, { show }) => {
    const name = names[(seriesIndex ?? 0) - 1];
    if (name === undefined || show === undefined) return;
    hiddenSeries[show ? "delete" : "add"](name);
    const { values, bands } = arrange(listShown());
    self.delBand(null);
    for (const band of bands) self.addBand(band);
    self.setData([times, ...values]);
  };
  const { values, bands } = arrange(listShown());
  const selectedIndex = Math.max(
    points.findLastIndex(({ start }) => start < selected.end),
    0,
  );
  const container = createBlock("chart");
  /** @param {Plot} _ @param {number[]} times @param {number} _axis @param {number} _space @param {number} increment */
  const formatTimes = (_, times, _axis, _space, increment) =>
    times.map((time) =>
      new Date(1000 * time)
        .toISOString()
        .replace("T", " ")
        .slice(...(increment >= 86_400 ? [0, 10] : [isWithinDay ? 11 : 5, increment < 60 ? 19 : 16])),
    );
  const plot = new uPlot(
    {
      width: 0,
      height,
      padding: [8, 36, 0, 0],
      series: [
        { label: "UTC", value: isWithinDay ? "{HH}:{mm}:{ss}" : "{YYYY}-{MM}-{DD} {HH}:{mm}" },
        ...series.map((style, index) => ({
          show: listShown()[index],
          points: { show: false, size: 5, fill: style.stroke, filter: listIsolatedValues },
          ...style,
        })),
      ],
      bands,
      tzDate: (time) => uPlot.tzDate(new Date(1000 * time), "Etc/UTC"),
      cursor: { y: false, drag: { x: isSelectable, setScale: false, dist: MIN_DRAG_PIXELS } },
      scales: {
        x: { range: [points[0]?.start ?? 0, points.at(-1)?.end ?? 1] },
        y: { range: (_, _low, high) => [0, 1.1 * high || 1] },
      },
      axes: [
        { ...AXIS, size: 28, space: isWithinDay ? 70 : 90, values: formatTimes },
        { ...AXIS, size: 58, values: (_, values) => values.map((value) => formatQuantity(value, "", withoutPadding)) },
      ],
      hooks: {
        drawClear: [
          (self) => shadeSpans(self, partialPoints, `${AMBER}2e`),
          (self) => shadeSpans(self, selectedPoints.length < points.length ? selectedPoints : [], `${BLUE}22`),
        ],
        setSeries: [storeVisibility],
        setSelect: [(self) => selectPoints(self, points, self.select.left, self.select.left + self.select.width)],
        // Without a pointer over the chart, the legend shows the last selected point.
        setLegend: [(self) => self.cursor.idx === null && self.setLegend({ idx: selectedIndex }, false)],
      },
    },
    [times, ...values],
    container,
  );
  plot.over.onmousedown = startDrag;
  if (isSelectable) plot.over.onclick = ({ offsetX }) => selectPoints(plot, points, offsetX, offsetX);
  const observer = new ResizeObserver(() => plot.setSize({ width: container.clientWidth, height }));
  observer.observe(container);
  charts.add({ plot, observer });
  return container;
}

/** Draws values from a zero baseline, with a gap at each null. @param {(number | null)[]} values */
export function createSparkline(values) {
  const namespace = "http://www.w3.org/2000/svg";
  const largest = Math.max(1, ...values.map((value) => value ?? 0));
  const commands = values.map((value, index) => {
    if (value === null) return "";
    return `${typeof values[index - 1] === "number" ? "L" : "M"}${index} ${(19 - (18 * value) / largest).toFixed(1)}h0`;
  });
  const path = document.createElementNS(namespace, "path");
  path.setAttribute("d", commands.join(""));
  const image = document.createElementNS(namespace, "svg");
  image.setAttribute("class", "sparkline");
  image.setAttribute("viewBox", `-0.5 0 ${values.length} 20`);
  image.setAttribute("preserveAspectRatio", "none");
  image.append(path);
  return image;
}
