// The fleet view's tables of regions and of edges. Each shows one page of its rows.

import { fetchJson } from "./api.js";
import { createSparkline } from "./chart.js";
import { listRegions } from "./choices.js";
import {
  createBadge,
  createBlock,
  createElement,
  createField,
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
import { buildUrl, FIRST_PAGE, navigate } from "./route.js";

const PAGE_ROW_COUNT = 50;
const MAX_NAMED_EDGE_COUNT = 3;
const MAX_TIMELINE_EPOCH_COUNT = 60;
const MIN_TIMELINE_EPOCH_COUNT = 6;
/** The server sums one row for each region and epoch of a timeline, so a fleet of many regions gets a shorter one. */
const MAX_TIMELINE_ROW_COUNT = 48_000;

/** @param {Route} route */
function parseOffset({ offset }) {
  return Math.max(Math.trunc(Number(offset)) || 0, 0);
}

/** Returns the loads of the route's region, or of the fleet with one page of its regions. @param {Context} context */
export function fetchFleet({ route, status, epoch }) {
  const { region, direction, match } = route;
  const affordableCount = Math.max(
    Math.floor(MAX_TIMELINE_ROW_COUNT / listRegions(status).length),
    MIN_TIMELINE_EPOCH_COUNT,
  );
  const page = { match, offset: parseOffset(route), limit: PAGE_ROW_COUNT };
  return fetchJson("/fleet", {
    region,
    direction,
    epoch,
    epochs: Math.min(affordableCount, MAX_TIMELINE_EPOCH_COUNT),
    ...(region ? {} : page),
    expand: region || route.epoch ? undefined : "plan",
  });
}

/** Returns the search box and the links to the adjacent pages of a table. @param {Route} route @param {number} rowCount */
function createPager(route, rowCount) {
  const offset = parseOffset(route);
  if (rowCount <= PAGE_ROW_COUNT && !route.match && offset === 0) return undefined;
  const input = createElement("input", { name: "match", type: "search", defaultValue: route.match ?? "" });
  const form = createElement("form", { name: "match" }, createField("Name contains", input));
  form.onsubmit = (event) => {
    event.preventDefault();
    navigate(buildUrl({ match: input.value.trim(), offset: undefined }));
  };
  const end = Math.min(offset + PAGE_ROW_COUNT, rowCount);
  /** @param {number} first */
  const buildPageUrl = (first) => buildUrl({ offset: first > 0 ? String(first) : undefined });
  return createBlock(
    "pager",
    form,
    offset < end && createMuted(`${formatCount(offset + 1)} to ${formatCount(end)} of ${formatCount(rowCount)}`),
    offset > 0 && createLink(buildPageUrl(Math.min(offset, rowCount) - PAGE_ROW_COUNT), "‹ Previous"),
    end < rowCount && createLink(buildPageUrl(end), "Next ›"),
  );
}

/** @param {number} count */
export function formatEpochRate(count, unit = "") {
  return formatQuantity(count / EPOCH_SECONDS, unit);
}

/** @param {Schemas["RegionLoad"]} load */
export function formatCoverage(load) {
  return `${formatCount(load.covered_count)} of ${formatCount(load.expected_count)}`;
}

/** @param {number} packetError @param {number} byteError Either is 0 without such a target. */
export function formatErrors(packetError, byteError = 0) {
  const texts = [packetError && `±${formatPercent(packetError)}`, byteError && `±${formatPercent(byteError)} of bytes`];
  return texts.filter(Boolean).join(", ") || `±${formatPercent(0)}`;
}

/** @param {Schemas["Accuracy"] | undefined} accuracy */
export function createAccuracy(accuracy) {
  if (!accuracy?.target_error && !accuracy?.byte_target_error) return "–";
  const text = formatErrors(accuracy.planned_error, accuracy.planned_byte_error);
  return accuracy.gave_way_to ? createBadge("warning", `${text}: ${formatIdentifier(accuracy.gave_way_to)}`) : text;
}

/** @type {Column<Schemas["Load"]>[]} */
const LOAD_COLUMNS = [
  ["packets/s", "number", (load) => formatEpochRate(load.packets)],
  ["bit/s", "number optional", (load) => formatEpochRate(8 * load.bytes)],
  ["Sampling", "number optional", (load) => formatSampling(load.sampled_packets / load.packets)],
  ["samples/s", "number optional", (load) => formatEpochRate(load.sampled_packets)],
  ["Uplink bit/s", "number optional", (load) => formatEpochRate(8 * load.summary_bytes)],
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
export function describeMissingEdges({ region, missing_edges = [], expected_count, covered_count }) {
  const names = missing_edges.slice(0, MAX_NAMED_EDGE_COUNT);
  const otherCount = expected_count - covered_count - names.length;
  const link = createLink(buildUrl({ ...FIRST_PAGE, view: "fleet", region }), `${formatCount(otherCount)} more`);
  return createElement("span", {}, names.join(", "), ...(otherCount > 0 ? [names.length > 0 && " and ", link] : []));
}

/** @param {Route} route @param {Schemas["FleetView"]} fleet */
export function createRegionPanel(route, { regions, region_count, partial_region_count, unknown_region_count }) {
  const counts = `${formatCount(unknown_region_count)} of ${formatCount(region_count)} regions have no covered edge, and ${formatCount(partial_region_count - unknown_region_count)} more are partial.`;
  return createPanel(
    { title: "Regions", note: "those without data, then partial ones, each by load" },
    partial_region_count > 0 && createParagraph(counts),
    createPager(route, region_count),
    createTable(regions, [
      ["Region", "name", ({ region }) => createLink(buildUrl({ ...FIRST_PAGE, region }), region)],
      ["Recent load", "wide", (row) => createSparkline(row.recent_packets)],
      ...markUnknown(LOAD_COLUMNS, (/** @type {Schemas["RegionView"]} */ row) => row.unknown),
      ["Planned error", "number optional", ({ accuracy }) => createAccuracy(accuracy)],
      [
        "Edges covered",
        "number",
        (row) => (row.partial ? createBadge("warning", formatCoverage(row)) : formatCoverage(row)),
      ],
      ["Missing", "name", describeMissingEdges],
    ]),
  );
}

/** @param {Route} route @param {Schemas["FleetView"]} fleet */
export function createEdgePanel(route, { direction, edges, edge_sample_rate_budget, summary_bytes_limit }) {
  /** @param {Schemas["EdgeLoad"]} row */
  const isMissing = ({ reason }) =>
    ![
      undefined,
      "counted_loss",
      "clock_unverified",
      "delay_exceeded",
      "template_unconfirmed",
      "unbounded_loss",
      "late_evidence",
    ].includes(reason);
  /** @type {Column<Schemas["EdgeLoad"]>[]} */
  const columns = [
    ...LOAD_COLUMNS.filter(([title]) => title !== "Sampling"),
    ["Sampling", "number optional", (row) => formatSampling(row.probability)],
    ["Quantum", "number optional", (row) => formatQuantity(row.quantum)],
    [
      "Of work budget",
      "number optional",
      (row) => formatPercent(row.sampled_packets / EPOCH_SECONDS / edge_sample_rate_budget),
    ],
    ["Of size limit", "number optional", (row) => formatPercent(row.summary_bytes / summary_bytes_limit)],
  ];
  const matching = edges
    .filter(({ edge }) => edge.toLowerCase().includes(route.match?.toLowerCase() ?? ""))
    .sort((a, b) => Number(!a.reason) - Number(!b.reason) || b.packets - a.packets);
  return createPanel(
    {
      title: "Edges",
      note: `those with a problem, then by load; the shares of the limits are those of ${direction} alone`,
    },
    createPager(route, matching.length),
    createTable(matching.slice(parseOffset(route)).slice(0, PAGE_ROW_COUNT), [
      ["Edge", "name", ({ edge }) => createLink(buildUrl({ ...FIRST_PAGE, edge }), edge)],
      ...markUnknown(columns, isMissing),
      [
        "Coverage",
        "",
        ({ reason }) => (reason ? createBadge("warning", formatIdentifier(reason)) : createMuted("covered")),
      ],
    ]),
  );
}
