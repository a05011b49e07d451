// The page for a token of one customer. It calls only the endpoints that such a token reaches.

import { createUnknownCard } from "./answer.js";
import { downloadFile, fetchJson, isUnauthorized } from "./api.js";
import { createChart, releaseCharts, waitUntilDragEnds } from "./chart.js";
import {
  containFailure,
  createBadge,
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
import { createTokenBanner, isOutage } from "./failure.js";
import { convertToRate, formatCountOf, formatInterval, formatQuantity, RATE_UNITS } from "./format.js";

const REFRESH_INTERVAL_MS = 30_000;
/** The current rate is read this often. Its failure also reveals a paused coordinator, or a revoked token. */
const RATE_INTERVAL_MS = 5000;
const RATE_TIMEOUT_MS = 12_000;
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
  const current = new URLSearchParams(location.search).get(name);
  const elements = options.map(([value, text]) =>
    createElement("option", { value, selected: value === current }, text),
  );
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
  const options = {
    title: "Over time",
    unit: RATE_UNITS[measure],
    selected: { start: 0, end: Infinity },
    isSelectable: false,
  };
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
    rows.length === 0 && answer.partial
      ? createParagraph("Unknown: nothing was counted.")
      : createTable(rows, [
          ["Key", "name", (row) => row.key],
          ["Mean rate", "number", (row) => formatQuantity(row.estimate, unit)],
          ["Bounds", "number", (row) => (row.upper_unknown ? "unknown" : formatInterval(row, unit))],
          ["", "", (row) => row.below_resolution && createBadge("neutral", "Noise")],
        ]),
    rows.some((row) => row.below_resolution) &&
      createParagraph("The marked keys cannot be told from noise. Rely on their upper bounds."),
  );
}

/** @param {Selection} selection */
async function createPercentileCard(selection) {
  const { results, measure, step_seconds, step_count, partial } = await fetchJson("/percentile", selection);
  if (results[0]?.no_covered_edge) return createUnknownCard("95th percentile");
  const step = { start: new Date(0).toISOString(), end: new Date(step_seconds * 1000).toISOString() };
  const [rate] = results.map((result) => convertToRate(result, measure, step));
  const unit = RATE_UNITS[measure];
  return (
    rate &&
    createCard(
      "95th percentile",
      formatQuantity(rate.estimate, unit),
      `${formatInterval(rate, unit)}, from ${formatCountOf(step_count, "five-minute rate")}`,
      partial,
    )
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
/** @param {string} id */
const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
const content = getElement("content");

/** Counts the changes of the selection and the outages, so that a load that began before one shows nothing. */
let generation = 0;
/** The value of performance.now() from which the content is loaded again. It is infinite during a load. */
let refreshTime = 0;
/** Set once the token is refused. Signing in reloads the page. */
let isSignedOut = false;

function readSelection() {
  return /** @type {Selection} */ (Object.fromEntries(new FormData(form)));
}

/** @param {Error} error */
function renderFailure(error) {
  if (isSignedOut) return;
  isSignedOut = isUnauthorized(error);
  generation++;
  refreshTime = 0;
  if (isSignedOut) setChildren(content, []);
  content.className = "stale";
  setChildren(getElement("clock"), [createBadge("bad", "No answer")]);
  const note = content.hasChildNodes() && createParagraph("What is shown below is out of date.");
  const banner = isSignedOut
    ? createTokenBanner()
    : createBanner("bad", "There is no answer", createParagraph(error.message), note);
  setChildren(getElement("error"), [banner]);
}

async function loadContent() {
  const loadGeneration = generation;
  refreshTime = Infinity;
  const result = await createContent(readSelection()).catch((/** @type {Error} */ error) => error);
  await waitUntilDragEnds();
  if (loadGeneration !== generation) return;
  if (result instanceof Error) return renderFailure(result);
  refreshTime = performance.now() + REFRESH_INTERVAL_MS;
  setChildren(getElement("error"), []);
  setChildren(content, result);
  content.className = "";
  releaseCharts();
}

/** Shows the rate of the newest epoch, and reports whether the coordinator has replied. */
async function loadCurrentRate() {
  const { measure, direction } = readSelection();
  const answer = await fetchJson("/top", { dimension: "customer", measure, direction }, RATE_TIMEOUT_MS).catch(
    (/** @type {Error} */ error) => error,
  );
  if (answer instanceof Error && isOutage(answer)) {
    renderFailure(answer);
    return false;
  }
  if (measure !== readSelection().measure || direction !== readSelection().direction) return true;
  const isAnswered = !(answer instanceof Error) && answer.restricted;
  const rate = isAnswered && answer.results[0] && convertToRate(answer.results[0], measure, answer);
  const text = rate ? `${formatQuantity(rate.estimate, RATE_UNITS[measure])} (${formatInterval(rate)})` : "unknown";
  setChildren(getElement("clock"), [isAnswered && answer.partial && createBadge("warning", "Partial"), `Now: ${text}`]);
  return true;
}

async function pollUntilSignedOut() {
  while (!isSignedOut) {
    if (!document.hidden && (await loadCurrentRate()) && performance.now() >= refreshTime) loadContent();
    await new Promise((resolve) => setTimeout(resolve, RATE_INTERVAL_MS));
  }
}

getElement("toolbar").append(form);
form.onchange = () => {
  history.replaceState(null, "", `?${new URLSearchParams(readSelection())}`);
  if (isSignedOut) return;
  generation++;
  // The figures are of another selection.
  setChildren(content, []);
  setChildren(getElement("clock"), []);
  loadCurrentRate();
  loadContent();
};
// A hidden tab is not updated.
document.addEventListener("visibilitychange", () => {
  if (document.hidden || isSignedOut || performance.now() < refreshTime) return;
  content.className = "stale";
  loadContent();
});
loadContent();
pollUntilSignedOut();
