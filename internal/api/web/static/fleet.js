// The view of the fleet's load, work and coverage, by region or by edge.

import { countScope, createPartialBanner, createTotalCard, isUnknown } from "./answer.js";
import { fetchJson } from "./api.js";
import { createChart, createSparkline } from "./chart.js";
import { loadChoices } from "./choices.js";
import { createDirectionChoices, createScopeSelect, createTimeForm } from "./controls.js";
import { createCoordinatorPanel } from "./coordinators.js";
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
  EPOCH_SECONDS,
  formatCount,
  formatIdentifier,
  formatPercent,
  formatQuantity,
  formatSampling,
} from "./format.js";
import { buildUrl, NO_FILTERS } from "./route.js";
import { loadTotalSeries } from "./series.js";
import { findSpan } from "./time.js";
import { createVerdictPanel } from "./verdict.js";

/** The leader plans within 3 s of an epoch's end, which is after it announces the epoch. */
export const FOLLOW_UP_DELAY_MS = 3000;

/** @typedef {Schemas["RegionLoad"]} RegionLoad */

/** @type {View["createToolbar"]} */
export function createToolbar(context) {
  const { region, edge } = context.route;
  const title = edge ? `Edge ${edge}` : region ? `Region ${region}` : "Fleet";
  return [
    createHeading("h1", title, ""),
    createDirectionChoices(),
    createScopeSelect(context),
    createTimeForm(context, false),
  ];
}

/** @param {number} count */
function formatRate(count, unit = "") {
  return formatQuantity(count / EPOCH_SECONDS, unit);
}

/** @param {RegionLoad} load */
function formatCoverage(load) {
  return `${formatCount(load.covered_count)} of ${formatCount(load.expected_count)}`;
}

/** @param {number} packetError @param {number} byteError Either is 0 without such a target. */
function formatErrors(packetError, byteError = 0) {
  const texts = [packetError && `±${formatPercent(packetError)}`, byteError && `±${formatPercent(byteError)} of bytes`];
  return texts.filter(Boolean).join(", ") || `±${formatPercent(0)}`;
}

/** @param {Schemas["Accuracy"] | undefined} accuracy */
function createAccuracy(accuracy) {
  if (!accuracy?.target_error && !accuracy?.byte_target_error) return "–";
  const text = formatErrors(accuracy.planned_error, accuracy.planned_byte_error);
  return accuracy.gave_way_to ? createBadge("warning", `${text}: ${formatIdentifier(accuracy.gave_way_to)}`) : text;
}

/**
 * @param {RegionLoad[]} timeline
 * @param {{title: string, unit: string, budget?: import("./chart.js").Budget}} options
 * @param {(load: RegionLoad) => number} getValue
 */
function createTimelinePanel(timeline, { title, unit, budget }, getValue) {
  const points = timeline.map((load) => {
    const rate = getValue(load);
    return {
      start: load.epoch * EPOCH_SECONDS,
      end: (load.epoch + 1) * EPOCH_SECONDS,
      isPartial: load.partial || load.expected_count === 0,
      rates: load.covered_count > 0 ? [{ estimate: rate, lower: rate, upper: rate }] : [],
    };
  });
  const selected = findSpan({}, timeline.at(-1)?.epoch ?? 0);
  return createPanel({ title, note: unit }, createChart(points, { unit: "", selected, budget, isExact: true }));
}

/** @type {Column<Schemas["Load"]>[]} */
const LOAD_COLUMNS = [
  ["packets/s", "number", (load) => formatRate(load.packets)],
  ["bit/s", "number", (load) => formatRate(8 * load.bytes)],
  ["Sampling", "number", (load) => formatSampling(load.sampled_packets / load.packets)],
  ["samples/s", "number", (load) => formatRate(load.sampled_packets)],
  ["Uplink bit/s", "number", (load) => formatRate(8 * load.summary_bytes)],
];

/**
 * Returns columns that show "unknown", and never 0, in a row without data.
 * @template Row
 * @param {Column<Row>[]} columns
 * @param {(row: Row) => boolean | undefined} lacksData
 * @returns {Column<Row>[]}
 */
function markUnknown(columns, lacksData) {
  return columns.map(([title, className, render]) => [
    title,
    className,
    (row, index) => (lacksData(row) ? createMuted("unknown") : render(row, index)),
  ]);
}

/** @param {Schemas["RegionView"]} region */
function describeMissingEdges({ missing_edges = [], expected_count, covered_count }) {
  const otherCount = expected_count - covered_count - missing_edges.length;
  return missing_edges.join(", ") + (otherCount > 0 ? ` and ${formatCount(otherCount)} more` : "");
}

/** @param {Schemas["FleetView"]} fleet @param {Schemas["FleetExplanation"] | undefined} plan */
function createRegionPanel({ regions }, plan) {
  const accuracyByRegion = new Map(plan?.regions.map(({ region, accuracy }) => [region, accuracy]));
  return createPanel(
    { title: "Regions", note: "those without data, then by load" },
    createTable(
      regions.toSorted((a, b) => Number(!a.unknown) - Number(!b.unknown) || b.packets - a.packets),
      [
        ["Region", "name", ({ region }) => createLink(buildUrl({ region }), region)],
        ["Recent load", "wide", (row) => createSparkline(row.recent_packets)],
        ...markUnknown(LOAD_COLUMNS, (/** @type {Schemas["RegionView"]} */ row) => row.unknown),
        ["Planned error", "number", ({ region }) => createAccuracy(accuracyByRegion.get(region))],
        [
          "Edges covered",
          "number",
          (row) => (row.partial ? createBadge("warning", formatCoverage(row)) : formatCoverage(row)),
        ],
        ["Missing", "name", describeMissingEdges],
      ],
    ),
  );
}

/** @param {Schemas["FleetView"]} fleet */
function createEdgePanel({ direction, edges, edge_sample_rate_budget, summary_bytes_limit }) {
  /** @param {Schemas["EdgeLoad"]} row */
  const isMissing = ({ reason }) => ![undefined, "counted_loss", "clock_unverified"].includes(reason);
  /** @type {Column<Schemas["EdgeLoad"]>[]} */
  const columns = [
    ...LOAD_COLUMNS.filter(([title]) => title !== "Sampling"),
    ["Sampling", "number", (row) => formatSampling(row.probability)],
    ["Quantum", "number", (row) => formatQuantity(row.quantum)],
    ["Of work budget", "number", (row) => formatPercent(row.sampled_packets / EPOCH_SECONDS / edge_sample_rate_budget)],
    ["Of size limit", "number", (row) => formatPercent(row.summary_bytes / summary_bytes_limit)],
  ];
  return createPanel(
    {
      title: "Edges",
      note: `those with a problem, then by load; the shares of the limits are those of ${direction} alone`,
    },
    createTable(
      edges.toSorted((a, b) => Number(!a.reason) - Number(!b.reason) || b.packets - a.packets),
      [
        ["Edge", "name", ({ edge }) => createLink(buildUrl({ edge }), edge)],
        ...markUnknown(columns, isMissing),
        [
          "Coverage",
          "",
          ({ reason }) => (reason ? createBadge("warning", formatIdentifier(reason)) : createMuted("covered")),
        ],
      ],
    ),
  );
}

/** @param {string} edge @param {Route["direction"]} direction @param {Promise<Answer>} counted The edge's traffic in the shown epoch. */
async function loadExplanation(edge, direction, counted) {
  const plan = await fetchJson("/explain", { edge, direction }).catch((/** @type {Error} */ error) => error);
  if (plan instanceof Error) return createBanner("neutral", `Edge ${edge}`, createParagraph(plan.message));
  const cost = `${formatQuantity(plan.cost.sample_rate, "samples/s")} and ${formatQuantity(plan.cost.summary_bytes, "B")} per summary`;
  const costNote = isUnknown(await counted)
    ? "The edge has not reported this epoch, so its load is unknown."
    : `At ${formatQuantity(plan.load.expected, "packets/s")} that costs ${cost}.`;
  return createBanner(
    "neutral",
    `Edge ${edge} is planned to sample ${formatSampling(plan.probability)}`,
    createParagraph(`${plan.reason} ${costNote}`),
  );
}

/** @param {Schemas["WatchExplanation"][]} watches */
function createWatchPanel(watches) {
  return createPanel(
    { title: "Watched keys", note: "as planned for the next epoch" },
    createTable(watches, [
      [
        "Key",
        "name",
        ({ dimension, key }) => createLink(buildUrl({ ...NO_FILTERS, view: "key", dimension, key }), key),
      ],
      ["packets/s", "number", (watch) => formatQuantity(watch.packet_rate)],
      ["Target", "number", ({ accuracy }) => formatErrors(accuracy.target_error, accuracy.byte_target_error)],
      [
        "Planned error",
        "number",
        (watch) => (watch.edge_count > 0 ? createAccuracy(watch.accuracy) : "no traffic seen"),
      ],
      ["Extra samples/s", "number", (watch) => formatQuantity(watch.extra_sample_rate)],
    ]),
  );
}

/** @param {Schemas["FleetView"]} fleet @returns {import("./chart.js").Budget} */
function describeBudget({ budget_from_plan, sample_rate_budget, sample_rate_budgets, timeline }) {
  if (budget_from_plan) return { label: "Budget of the current plan", getRate: () => sample_rate_budget };
  const firstEpoch = timeline[0]?.epoch ?? 0;
  return {
    label: "Budget of all directions",
    getRate: (seconds) => sample_rate_budgets[seconds / EPOCH_SECONDS - firstEpoch] ?? undefined,
  };
}

/** @param {Schemas["FleetView"]} fleet @param {import("./chart.js").Budget | undefined} budget */
function createTimelinePanels({ timeline, direction }, budget) {
  /** @param {string} title @param {string} unit @param {(load: RegionLoad) => number} getValue */
  const create = (title, unit, getValue) =>
    createTimelinePanel(
      timeline,
      { title, unit: `${unit}, ${direction}`, budget: title === "Edge work" ? budget : undefined },
      getValue,
    );
  return createBlock(
    "charts",
    create("Load", "packets/s", (load) => load.packets / EPOCH_SECONDS),
    create("Sampling", "packets per sample", (load) => load.packets / Math.max(load.sampled_packets, 1)),
    create("Edge work", "samples/s", (load) => load.sampled_packets / EPOCH_SECONDS),
    create("Uplink", "bit/s", (load) => (8 * load.summary_bytes) / EPOCH_SECONDS),
  );
}

/** Both directions share the budget, so the share is that of the verdict. @param {Schemas["Verdict"] | Error | false} verdict @param {RegionLoad} total */
function describeBudgetShare(verdict, total) {
  const check = verdict && "checks" in verdict && verdict.checks.find(({ kind }) => kind === "fleet_budget");
  if (!check || check.verdict === "unknown") return "Sampled packets";
  const share = `${formatPercent(check.achieved / check.limit)} of the fleet's budget`;
  return check.achieved > total.sampled_packets / EPOCH_SECONDS ? `Both directions use ${share}` : share;
}

/** @param {Schemas["FleetView"]} fleet @param {RegionLoad} total @param {string} workNote */
function createLoadCards(fleet, total, workNote) {
  const { partial } = total;
  /** @param {string} label @param {string} value @param {string} note */
  const create = (label, value, note) =>
    total.covered_count > 0
      ? createCard(label, value, note, partial)
      : createCard(label, "Unknown", "No edge is covered", true);
  const summaryBytes = formatQuantity(total.summary_bytes / Math.max(total.covered_count, 1), "B");
  return createBlock(
    "cards",
    create("Load", formatRate(total.packets, "packets/s"), formatRate(8 * total.bytes, "bit/s")),
    create("Edge work", formatRate(total.sampled_packets, "samples/s"), workNote),
    create(
      "Uplink",
      formatRate(8 * total.summary_bytes, "bit/s"),
      `${summaryBytes} per summary; limit ${formatQuantity(fleet.summary_bytes_limit, "B")}`,
    ),
    createCard("Edges covered", formatCoverage(total), partial ? "Partial" : "Complete", partial),
  );
}

const NOT_KEPT_NOTE =
  "Plans and the coordinators' states are not kept for past epochs. Resume to see the current ones.";

/** @param {Context} context @param {string} edge @returns {Promise<Child[]>} */
async function loadEdge(context, edge) {
  const { route, status, epoch } = context;
  const unfiltered = { ...route, ...NO_FILTERS };
  const counted = countScope(context, route);
  const [answer, fleet, explanation, chart] = await Promise.all([
    counted,
    route.region && fetchJson("/fleet", { region: route.region, epoch, epochs: 1, direction: route.direction }),
    route.epoch ? createBanner("neutral", NOT_KEPT_NOTE) : loadExplanation(edge, route.direction, counted),
    loadChoices(unfiltered, status).then((choices) => loadTotalSeries({ ...context, route: unfiltered, choices })),
  ]);
  return [
    createPartialBanner([answer]),
    createBlock("cards", createTotalCard(answer)),
    explanation,
    createBlock("links", createLink(buildUrl({ view: "top" }), "Show its top keys")),
    chart,
    fleet && createEdgePanel({ ...fleet, edges: fleet.edges.filter((row) => row.edge === edge) }),
  ];
}

/** @type {View["loadContent"]} */
export async function loadContent(context) {
  const { route, status, epoch } = context;
  const { region, edge, direction } = route;
  if (edge) return loadEdge(context, edge);
  const [fleet, verdict] = await Promise.all([
    fetchJson("/fleet", { region, epoch, direction }),
    !region && fetchJson("/verdict", { epoch, direction }).catch((/** @type {Error} */ error) => error),
  ]);
  const total = /** @type {RegionLoad} */ (fleet.timeline.at(-1));
  const plan = route.epoch ? undefined : fleet.direction === "egress" ? status.allocation?.egress : status.allocation;
  // A budget that follows the load is known only for the current plan, which says nothing about a past epoch.
  const isBudgetKnown = !(fleet.budget_from_plan && route.epoch);
  const shortfalls = plan?.shortfalls.map(({ reason }) => createParagraph(reason)) ?? [];
  return [
    total.partial &&
      createBanner(
        "warning",
        `Partial epoch: ${formatCoverage(total)} edges are covered, and ${total.degraded_count} of them are degraded.`,
      ),
    shortfalls.length > 0 && createBanner("neutral", "The next epoch's plan leaves targets unmet", ...shortfalls),
    createLoadCards(fleet, total, describeBudgetShare(verdict, total)),
    verdict && createVerdictPanel(verdict),
    createTimelinePanels(fleet, region || !isBudgetKnown ? undefined : describeBudget(fleet)),
    region ? createEdgePanel(fleet) : createRegionPanel(fleet, plan),
    !region && plan && plan.watches.length > 0 && createWatchPanel(plan.watches),
    route.epoch ? createBanner("neutral", NOT_KEPT_NOTE) : !region && createCoordinatorPanel(status),
  ];
}
