// The view of the fleet's load, work and coverage, by region or by edge.

import {
  countScope,
  createCoverageCard,
  createPartialBanner,
  createResultTable,
  createTotalCard,
  createUnknownCard,
  describeAnswer,
  isUnknown,
  listTimeBanners,
} from "./answer.js";
import { fetchJson } from "./api.js";
import { createChart } from "./chart.js";
import { loadChoices } from "./choices.js";
import { createDirectionChoices, createScopeSelect, createTimeForm } from "./controls.js";
import { createCoordinatorPanel } from "./coordinators.js";
import {
  createBanner,
  createBlock,
  createCard,
  createHeading,
  createLink,
  createPanel,
  createParagraph,
  createTable,
} from "./dom.js";
import { EPOCH_SECONDS, formatPercent, formatQuantity, formatSampling } from "./format.js";
import {
  createAccuracy,
  createEdgePanel,
  createRegionPanel,
  fetchFleet,
  formatCoverage,
  formatEpochRate,
  formatErrors,
} from "./regions.js";
import { buildUrl, NO_FILTERS } from "./route.js";
import { loadTotalSeries } from "./series.js";
import { findSpan, selectTime } from "./time.js";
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
  return createPanel({ title, note: unit }, createChart(points, { title, unit: "", selected, budget, isExact: true }));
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
    total.covered_count > 0 ? createCard(label, value, note, partial) : createUnknownCard(label);
  const summaryBytes = formatQuantity(total.summary_bytes / Math.max(total.covered_count, 1), "B");
  return createBlock(
    "cards",
    create("Load", formatEpochRate(total.packets, "packets/s"), formatEpochRate(8 * total.bytes, "bit/s")),
    create("Edge work", formatEpochRate(total.sampled_packets, "samples/s"), workNote),
    create(
      "Uplink",
      formatEpochRate(8 * total.summary_bytes, "bit/s"),
      `${summaryBytes} per summary; limit ${formatQuantity(fleet.summary_bytes_limit, "B")}`,
    ),
    createCard("Edges covered", formatCoverage(total), partial ? "Partial" : "Complete", partial),
  );
}

const NOT_KEPT_NOTE =
  "Plans and the coordinators' states are not kept for past epochs. Resume to see the current ones.";

const EXPIRY_NOTE =
  "Sampling, work and the contract's checks expire with the epoch's summaries. This link then shows only the loads, from history.";
const EXPIRED_ROW_COUNT = 100;

/** Returns the loads that history has of an epoch whose summaries have expired. @param {Context} context @returns {Promise<Child[]>} */
async function loadExpiredEpoch(context) {
  const { region, direction, epoch } = context.route;
  const selection = { dimension: region ? "edge" : "region", region, direction, limit: EXPIRED_ROW_COUNT };
  /** @param {Measure} measure */
  const rank = (measure) =>
    fetchJson("/top", { ...selection, ...selectTime({ ...context, route: { epoch } }), measure });
  const [packets, bytes] = await Promise.all([rank("packets"), rank("bytes")]);
  const heading = {
    title: region ? "Largest edges" : "Largest regions",
    note: describeAnswer(packets),
    isPartial: packets.partial,
  };
  return [
    createPartialBanner([packets, bytes]),
    createBanner("neutral", "This epoch's summaries have expired, so only its loads are known."),
    ...listTimeBanners(packets, findSpan({}, context.epoch)),
    createBlock("cards", createTotalCard(packets), createTotalCard(bytes), createCoverageCard(packets)),
    createPanel(heading, ...createResultTable(packets)),
  ];
}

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
    fleet && createEdgePanel({}, { ...fleet, edges: fleet.edges.filter((row) => row.edge === edge) }),
  ];
}

/** @type {View["loadContent"]} */
export async function loadContent(context) {
  const { route, status, epoch } = context;
  const { region, edge, direction } = route;
  if (edge) return loadEdge(context, edge);
  const [fleet, verdict] = await Promise.all([
    fetchFleet(context).catch((error) =>
      error.status === 404 && epoch < (status.latest?.epoch ?? 0) ? undefined : Promise.reject(error),
    ),
    !region && fetchJson("/verdict", { epoch, direction }).catch((/** @type {Error} */ error) => error),
  ]);
  if (!fleet) return loadExpiredEpoch(context);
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
    route.epoch && createBanner("neutral", NOT_KEPT_NOTE, createParagraph(EXPIRY_NOTE)),
    shortfalls.length > 0 && createBanner("neutral", "The next epoch's plan leaves targets unmet", ...shortfalls),
    createLoadCards(fleet, total, describeBudgetShare(verdict, total)),
    createTimelinePanels(fleet, region || !isBudgetKnown ? undefined : describeBudget(fleet)),
    verdict && createVerdictPanel(verdict),
    region ? createEdgePanel(route, fleet) : createRegionPanel(route, fleet),
    !region && plan && plan.watches.length > 0 && createWatchPanel(plan.watches),
    !route.epoch && !region && createCoordinatorPanel(status),
  ];
}
