// The page for a token of one customer. It calls only the endpoints that such a token reaches.

import { ApiError, downloadFile, fetchJson } from "./api.js";
import { createChart, releaseCharts, waitUntilDragEnds } from "./chart.js";
import {
  containFailure,
  createBanner,
  createBlock,
  createCard,
  createElement,
  createField,
  createHeading,
  createPanel,
  createParagraph,
  createTable,
  setChildren,
} from "./dom.js";
import { createTokenBanner } from "./failure.js";
import { convertToRate, formatInterval, formatQuantity, RATE_UNITS } from "./format.js";

const REFRESH_INTERVAL_MS = 30_000;
const TOP_KEY_COUNT = 10;
/** The step of the chart and of the export, by the length of the period. */
const STEPS = /** @type {const} */ ({ "10m": "10s", "6h": "1m", "24h": "5m", "7d": "1h", "30d": "1h" });
/** @type {[string, string][]} */
const RANKINGS = [
  ["src_prefix", "Source prefixes"],
  ["dst_port", "Destination ports"],
];

/** @typedef {{start: keyof STEPS, measure: Measure, direction: "ingress" | "egress"}} Selection */

/** @param {string} name @param {string} label @param {[string, string][]} options */
function createSelect(name, label, options) {
  const elements = options.map(([value, text]) => createElement("option", { value }, text));
  return createField(label, createElement("select", { name }, ...elements));
}

/** @param {Schemas["Series"]} series */
function createSeriesPanel({ points, measure, partial }) {
  const chartPoints = points.map((point) => ({
    start: Date.parse(point.start) / 1000,
    end: Date.parse(point.end) / 1000,
    isPartial: point.partial,
    rates: [convertToRate(point, measure, point)],
  }));
  const options = { title: "Over time", unit: RATE_UNITS[measure], selected: { start: 0, end: 0 } };
  return createPanel(
    { title: options.title, isPartial: partial },
    points.length > 0 ? createChart(chartPoints, options) : createParagraph("Nothing was counted in this period."),
  );
}

/** @param {Selection} selection @param {string} dimension @param {string} title */
async function createRankingPanel(selection, dimension, title) {
  const answer = await fetchJson("/top", { ...selection, dimension, limit: TOP_KEY_COUNT });
  const unit = RATE_UNITS[answer.measure];
  const rows = answer.results.map((result) => ({ ...result, ...convertToRate(result, answer.measure, answer) }));
  return createPanel(
    { title, isPartial: answer.partial },
    createTable(rows, [
      ["Key", "name", (row) => row.key],
      ["Mean rate", "number", (row) => formatQuantity(row.estimate, unit)],
      ["Bounds", "number", (row) => formatInterval(row, unit)],
    ]),
  );
}

/** @param {Selection} selection */
async function createPercentileCard(selection) {
  const { results, measure, step_seconds, partial } = await fetchJson("/percentile", selection);
  const step = { start: new Date(0).toISOString(), end: new Date(step_seconds * 1000).toISOString() };
  const [rate] = results.map((result) => convertToRate(result, measure, step));
  const unit = RATE_UNITS[measure];
  return (
    rate && createCard("95th percentile", formatQuantity(rate.estimate, unit), formatInterval(rate, unit), partial)
  );
}

/** @param {Selection} selection @returns {Promise<Child[]>} */
async function createContent(selection) {
  const step = STEPS[selection.start];
  const [series, percentile, ...rankings] = await Promise.all([
    fetchJson("/series", { ...selection, dimension: "customer", step }),
    containFailure("95th percentile", createPercentileCard(selection)),
    ...RANKINGS.map(([dimension, title]) => containFailure(title, createRankingPanel(selection, dimension, title))),
  ]);
  if (!series.restricted) return [createBanner("neutral", "This page needs a token for one customer")];
  const download = createElement("button", {}, "Download CSV");
  download.onclick = () =>
    downloadFile("/export/steps", { ...selection, step, format: "csv" }, "traffic.csv").catch((error) =>
      download.replaceWith(createParagraph(`Not available: ${error.message}`)),
    );
  return [
    createHeading("h1", series.key, "Bounds hold the true rate with 95% confidence."),
    series.partial && createBanner("warning", "Some traffic of this period was not counted, so rates may be higher"),
    createBlock("cards", percentile),
    createSeriesPanel(series),
    ...rankings,
    download,
  ];
}

/** @param {Error} error */
function describeError(error) {
  if (error instanceof ApiError && error.status === 401) return [createTokenBanner()];
  return [createBanner("bad", "There is no answer", createParagraph(error.message))];
}

const form = createElement(
  "form",
  { className: "controls" },
  createSelect(
    "start",
    "Period",
    Object.keys(STEPS).map((age) => [age, `Last ${age}`]),
  ),
  createSelect("measure", "Measure", [
    ["bytes", RATE_UNITS.bytes],
    ["packets", RATE_UNITS.packets],
  ]),
  createSelect("direction", "Direction", [
    ["ingress", "Received"],
    ["egress", "Sent"],
  ]),
);
let renderCount = 0;

async function renderPage() {
  const renderIndex = ++renderCount;
  const selection = /** @type {Selection} */ (Object.fromEntries(new FormData(form)));
  const children = await createContent(selection).catch(describeError);
  await waitUntilDragEnds();
  const content = document.getElementById("content");
  if (renderIndex !== renderCount || !content || content.querySelector("input:focus")) return;
  setChildren(content, children);
  releaseCharts();
}

document.getElementById("toolbar")?.append(form);
form.onchange = renderPage;
setInterval(() => document.hidden || renderPage(), REFRESH_INTERVAL_MS);
renderPage();
