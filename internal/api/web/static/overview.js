// The opening view: what is unusual in the whole fleet, and where.

import {
  countAlerts,
  createAlertLink,
  formatThresholds,
  hasOwnRate,
  isFiringAt,
  loadShownAlerts,
  RULE_COLUMN,
} from "./alerts.js";
import { countScope, createCoverageCard, createTotalCard, isUnknown } from "./answer.js";
import { fetchJson } from "./api.js";
import { listRegions } from "./choices.js";
import { createDirectionChoices, createMeasureChoices, createTimeForm } from "./controls.js";
import {
  createBadge,
  createBanner,
  createBlock,
  createCard,
  createHeading,
  createLink,
  createMuted,
  createPanel,
  createParagraph,
  createTable,
} from "./dom.js";
import {
  formatCount,
  formatCountOf,
  formatInterval,
  formatPercent,
  formatQuantity,
  formatTime,
  RATE_UNITS,
  withoutPadding,
} from "./format.js";
import { describeMissingEdges, formatCoverage } from "./regions.js";
import { buildUrl, formatDimension, NO_FILTERS } from "./route.js";
import { loadStackedSeries } from "./series.js";
import { MAX_STACKED_KEY_COUNT } from "./stack.js";
import { selectTime } from "./time.js";

/** Alerts also fire inside an epoch. */
export const FOLLOW_UP_DELAY_MS = 3000;
export const IS_NEVER_FINAL = true;
const ROW_COUNT = 10;
/** The overview is of one epoch of the whole fleet, whatever another view has selected. @type {Route} */
export const WHOLE_FLEET = { ...NO_FILTERS, region: undefined, edge: undefined, window: undefined };

/**
 * One kind of problem. summary is set if there is any, and caveat if that could not be checked in full.
 * @typedef {{summary?: string | false, caveat?: string | false, panel?: Child}} Finding
 */

/** @type {View["createToolbar"]} */
export function createToolbar(context) {
  return [
    createHeading("h1", "Overview", ""),
    createMeasureChoices(),
    createDirectionChoices(),
    createTimeForm(context, false),
  ];
}

/** @param {number} count @param {string} view */
function createRemainderLink(count, view) {
  const link = createLink(buildUrl({ ...WHOLE_FLEET, view }), `${formatCount(count - ROW_COUNT)} more`);
  return count > ROW_COUNT && createBlock("links remainder", link);
}

/** @param {Context} context @returns {Promise<Finding>} */
async function findAlerts(context) {
  const state = await context.alerts;
  if (state instanceof Error) return { caveat: `Alerts cannot be read: ${state.message}` };
  if (!state) return {};
  const shown = await loadShownAlerts(context, state);
  const firing = shown.alerts.filter((alert) => isFiringAt(context, alert)).reverse();
  const errorCount = Object.values(state.evaluations).filter(({ error }) => error).length;
  const failures = [
    errorCount > 0 && `${formatCountOf(errorCount, "alert rule")} cannot be evaluated.`,
    state.delivery_error && "Delivery to Alertmanager fails.",
    shown.caveat,
  ];
  const caveat = failures.filter(Boolean).join(" ");
  if (firing.length === 0) return { caveat };
  const rows = firing.slice(0, ROW_COUNT);
  // An alert's own rate is that of its last evaluation, which can be long after a paused view's epoch.
  const counts = context.route.epoch ? await countAlerts(context, rows) : undefined;
  /** @param {Schemas["Alert"]} alert */
  const formatAlertRate = (alert) => {
    const rate = counts && !hasOwnRate(alert) ? counts.get(alert)?.rate : !alert.rate_unknown && alert;
    return rate ? formatQuantity(rate.estimate, alert.unit) : "unknown";
  };
  const table = createTable(rows, [
    ["Key", "name", (alert) => createAlertLink(alert, "key", alert.key)],
    [counts ? "Rate" : "Last rate", "number breakable", formatAlertRate],
    RULE_COLUMN,
    ["Threshold", "wrapped optional", formatThresholds],
    ["Since (UTC)", "optional", ({ since }) => formatTime(since)],
    ["", "optional", (alert) => alert.evidence && createAlertLink(alert, "alerts", "Evidence")],
  ]);
  const panel = createPanel({ title: "Firing alerts" }, table, createRemainderLink(firing.length, "alerts"));
  return { summary: `${formatCountOf(firing.length, "alert")} firing`, caveat, panel };
}

/** @param {Context} context @returns {Promise<Finding>} */
async function findMissingRegions({ route: { direction }, epoch }) {
  const fleet = await fetchJson("/fleet", { direction, epoch, epochs: 1, limit: ROW_COUNT });
  const { partial_region_count: partialCount, unknown_region_count: unknownCount } = fleet;
  if (partialCount === 0) return {};
  const table = createTable(fleet.regions.slice(0, partialCount), [
    ["Region", "name", ({ region }) => createLink(buildUrl({ ...WHOLE_FLEET, view: "fleet", region }), region)],
    ["Edges covered", "number", (row) => createBadge(row.unknown ? "bad" : "warning", formatCoverage(row))],
    ["Missing", "name", describeMissingEdges],
  ]);
  const summaries = [
    unknownCount > 0 && `${formatCountOf(unknownCount, "region")} missing`,
    partialCount > unknownCount && `${formatCountOf(partialCount - unknownCount, "region")} partial`,
  ];
  const heading = { title: "Missing and partial regions", isPartial: true };
  const panel = createPanel(heading, table, createRemainderLink(partialCount, "fleet"));
  return { summary: summaries.filter(Boolean).join(", "), panel };
}

/** @param {Schemas["UnusualKey"]} row */
function createDeviationBadge({ estimate, usual_low, usual_high }) {
  if (estimate < usual_low) return createBadge("neutral", `▼ ${formatPercent(1 - estimate / usual_low)}`);
  return createBadge("bad", usual_high > 0 ? `▲ ${withoutPadding.format(estimate / usual_high)}×` : "▲ new");
}

/** @param {Context} context @param {"region" | "customer"} dimension @returns {Promise<Finding>} */
async function findUnusualKeys({ route: { direction, measure }, epoch }, dimension) {
  const unusual = await fetchJson("/unusual", { dimension, direction, measure, epoch });
  const { results } = unusual;
  if (!unusual.has_history) return { caveat: `There is no history yet for the usual range of ${dimension}s.` };
  if (results.length === 0) return {};
  const factor = unusual.measure === "bytes" ? 8 : 1;
  /** @param {number} lower @param {number} upper */
  const createRange = (lower, upper) =>
    createMuted(
      lower === upper
        ? formatQuantity(factor * lower)
        : formatInterval({ estimate: 0, lower: factor * lower, upper: factor * upper }),
    );
  /** @param {string} key @returns {Route} */
  const locateKey = (key) =>
    dimension === "region" ? { view: "top", region: key, dimension: "customer" } : { view: "key", dimension, key };
  /** A region has the total that its edges report. @type {Column<Schemas["UnusualKey"]>} */
  const intervalColumn = ["95% interval", "number optional", ({ lower, upper }) => createRange(lower, upper)];
  const table = createTable(results.slice(0, ROW_COUNT), [
    [formatDimension(dimension), "name", ({ key }) => createLink(buildUrl({ ...WHOLE_FLEET, ...locateKey(key) }), key)],
    ["Change", "", createDeviationBadge],
    [RATE_UNITS[unusual.measure], "number", ({ estimate }) => formatQuantity(factor * estimate)],
    ...(dimension === "region" ? [] : [intervalColumn]),
    ["Usual range", "number breakable", ({ usual_low, usual_high }) => createRange(usual_low, usual_high)],
  ]);
  const note = results.length > ROW_COUNT ? `the ${ROW_COUNT} largest changes` : "";
  return {
    summary: `${formatCountOf(results.length, `unusual ${dimension}`)} (${results.length > 1 ? "first " : ""}${results[0]?.key})`,
    panel: createPanel({ title: `Unusual ${dimension}s`, note, isPartial: unusual.partial }, table),
  };
}

/** @param {Finding[]} findings */
function createSummaryBanner(findings) {
  const summary = findings.flatMap((finding) => finding.summary || []).join(", ");
  const caveats = findings.flatMap(({ caveat }) => (caveat ? createParagraph(caveat) : []));
  if (summary) return createBanner("bad", summary, ...caveats);
  if (caveats.length > 0) return createBanner("neutral", "Nothing unusual in what could be checked", ...caveats);
  const scope = "No alert is firing, every region has reported, and regions and customers are in their usual ranges.";
  return createBanner("good", "Nothing unusual", createParagraph(scope));
}

/** Returns the largest keys of dimension, and their chart. @param {Context} context @param {"region" | "customer"} dimension */
async function loadBreakdown(context, dimension) {
  const route = { ...context.route, ...WHOLE_FLEET, dimension };
  const { direction, measure } = route;
  const parameters = { dimension, direction, measure, ...selectTime({ ...context, route }) };
  const top = await fetchJson("/top", { ...parameters, limit: MAX_STACKED_KEY_COUNT, omit: "missing", pull: "false" });
  const choices = {
    ...context.choices,
    total_field: undefined,
    selected: { dimension, pulled: false, range_pulled: false },
  };
  return context.status.sketch !== "count" && loadStackedSeries({ ...context, route, choices }, `By ${dimension}`, top);
}

/** Reports whether every missing edge has reported without the page's direction. @param {Context} context */
async function isDirectionUncounted(context) {
  const { coverage } = await countScope(context, { layer: context.route.layer, direction: context.route.direction });
  const gaps = [...(coverage.missing ?? []), ...(coverage.unlisted_missing ?? [])];
  return gaps.length > 0 && gaps.every(({ reason }) => reason === "direction_not_counted");
}

/** @type {View["loadContent"]} */
export async function loadContent(context) {
  const { route, status } = context;
  /** @param {string} subject @returns {(error: Error) => Finding} */
  const reportFailure = (subject) => (error) => ({ caveat: `${subject} cannot be checked: ${error.message}` });
  /** @param {Measure} measure */
  const countTotal = (measure) => {
    const time = selectTime({ ...context, route: { epoch: route.epoch } });
    const selection = { dimension: status.dimensions[0] ?? "src_prefix", direction: route.direction, measure };
    return fetchJson("/top", { ...selection, ...time, limit: 1, omit: "missing" });
  };
  const [totals, findings, charts] = await Promise.all([
    Promise.all([countTotal("packets"), countTotal("bytes")]),
    Promise.all([
      findAlerts(context),
      findMissingRegions(context).catch(reportFailure("Missing regions")),
      findUnusualKeys(context, "region").catch(reportFailure("The usual range of regions")),
      findUnusualKeys(context, "customer").catch(reportFailure("The usual range of customers")),
    ]),
    // The cluster may not push a dimension, and the findings must not depend on a chart.
    Promise.all(
      [loadBreakdown(context, "region"), loadBreakdown(context, "customer")].map((chart) =>
        chart.catch(() => undefined),
      ),
    ),
  ]);
  const [alerts, missing, ...unusual] = findings;
  if (isUnknown(totals[0]) && (await isDirectionUncounted(context))) {
    const advice = createParagraph("The edges report, but count only the other direction.");
    return [createBanner("neutral", `No edge counts ${totals[0].direction}`, advice), alerts.panel];
  }
  if (totals[0].partial && !missing.summary) missing.summary = "The epoch is partial";
  return [
    createSummaryBanner(findings),
    alerts.panel,
    unusual.some(({ panel }) => panel) && createBlock("columns", ...unusual.map(({ panel }) => panel)),
    missing.panel,
    createBlock(
      "cards",
      ...totals.map(createTotalCard),
      createCoverageCard(totals[0]),
      createCard(
        "Regions",
        formatCount(listRegions(status).length),
        missing.panel ? missing.summary || "" : "Enrolled now",
      ),
    ),
    createBlock("columns", ...charts),
  ];
}
