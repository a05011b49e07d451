// The view of one key: its rates, its series, its split by region, and its drill-downs.

import {
  createBarColumn,
  createCountCard,
  createCoverageCard,
  createResultTable,
  describeAnswer,
  listAnswerBanners,
  listRateColumns,
} from "./answer.js";
import { fetchJson } from "./api.js";
import { listCountableFields, listRegions, loadChoices } from "./choices.js";
import { listTrafficControls } from "./controls.js";
import {
  containFailure,
  createBadge,
  createBanner,
  createBlock,
  createHeading,
  createLink,
  createPanel,
  createParagraph,
  createTable,
} from "./dom.js";
import { formatCount, formatInterval, formatQuantity, formatTime } from "./format.js";
import { loadPercentileCard } from "./percentile.js";
import { buildUrl, formatDimension, keepKeyAsFilters, narrowToKey, redirect, selectTraffic } from "./route.js";
import { loadKeySeries } from "./series.js";
import { selectSameTime, selectTime } from "./time.js";

const DRILL_DOWN_ROW_COUNT = 10;
const REGION_ROW_COUNT = 25;
const MAX_SPLIT_REGION_COUNT = 500;

/** @type {View["createToolbar"]} */
export function createToolbar(context) {
  const { key = "", dimension = "src_prefix" } = context.route;
  return [createHeading("h1", key, formatDimension(dimension)), ...listTrafficControls(context)];
}

/** @param {Answer} answer */
function createRegionPanel(answer) {
  if (!answer.regions) return undefined;
  /** @param {Schemas["RegionAnswer"]} region */
  const getCounts = ({ covered_count, results: [result] }) =>
    covered_count > 0 || result?.estimate ? result : undefined;
  // A region of which nothing is known comes first.
  /** @param {Schemas["RegionAnswer"]} region */
  const getRank = (region) => getCounts(region)?.estimate ?? Number.MAX_VALUE;
  const ranked = answer.regions.toSorted((a, b) => getRank(b) - getRank(a));
  const unknownCount = ranked.filter((region) => !getCounts(region)).length;
  const regions = [
    ...ranked.slice(0, Math.min(unknownCount, REGION_ROW_COUNT)),
    ...ranked.slice(unknownCount).slice(0, REGION_ROW_COUNT),
  ];
  return createPanel(
    { title: "By region", note: describeAnswer(answer), isPartial: answer.partial },
    createTable(regions, [
      ["Region", "name", ({ region }) => createLink(buildUrl({ region }), region)],
      createBarColumn(regions, getCounts),
      ...listRateColumns(answer, getCounts),
      ["", "", (row) => row.partial && createBadge("warning", `${row.covered_count} of ${row.expected_count}`)],
    ]),
    ranked.length > regions.length &&
      createParagraph(`${formatCount(ranked.length - regions.length)} more regions are not listed.`),
  );
}

/** Ranks the keys of field within the traffic of answer's key. @param {Route} within @param {Answer} answer @param {Field} field */
function loadDrillDownPanel(within, answer, field) {
  const title = `By ${formatDimension(field).toLowerCase()}`;
  const isAbsent = answer.results[0]?.upper === 0;
  const parameters = {
    ...selectTraffic(within),
    ...selectSameTime(answer),
    dimension: field,
    limit: DRILL_DOWN_ROW_COUNT,
  };
  /** @param {Answer} top */
  const render = (top) =>
    createPanel(
      { title, note: `top ${DRILL_DOWN_ROW_COUNT} within this key`, isPartial: top.partial },
      ...(top.results.length > 0 || isAbsent ? createResultTable(top) : [createParagraph("Too small to break down.")]),
    );
  return containFailure(title, fetchJson("/top", parameters).then(render));
}

/** A split reads the tables of every region. With many, a link under "Filter on this key" offers it. @param {Context} context */
function isSplitByRegion({ route, status }) {
  return !route.region && !route.edge && listRegions(status).length <= MAX_SPLIT_REGION_COUNT;
}

/** Returns what is known of the key in the epoch in progress: the rates that its alerts' windows have counted. @param {Context} context */
async function describeEpochInProgress({ route, alerts }) {
  const state = await alerts;
  const provisional =
    state instanceof Error
      ? []
      : (state?.alerts.filter(({ key, window_end }) => key === route.key && window_end) ?? []);
  return createBanner(
    "neutral",
    `Epoch ${route.epoch} has not ended. The figures below are those of the newest one, until it has.`,
    ...provisional.map((alert) =>
      createParagraph(
        `So far, ${alert.rule} has counted ${formatQuantity(alert.estimate, alert.unit)} (${formatInterval(alert)}) up to ${formatTime(alert.window_end ?? "")} UTC, on the edges where the key has risen.`,
      ),
    ),
  );
}

/** An alert can fire inside an epoch, and links to it. @type {View["loadContent"]} */
export async function loadContent(selected) {
  const route = narrowToKey(selected.route);
  if (!route) {
    const link = createLink(
      buildUrl({ region: undefined, edge: undefined, label: undefined }),
      "Show it in the whole fleet",
    );
    return [createBanner("neutral", `${selected.route.key} is outside the selected scope.`, link)];
  }
  const context = { ...selected, route };
  const newest = context.status.latest?.epoch ?? context.epoch;
  // An epoch that has ended becomes the newest only once its summaries have arrived.
  if (context.epoch <= newest || context.epoch > newest + 2) return loadEndedEpoch(context);
  return [await describeEpochInProgress(context), ...(await loadEndedEpoch({ ...context, epoch: newest }))];
}

/** @type {View["loadContent"]} */
async function loadEndedEpoch(context) {
  const { route, status } = context;
  const { key = "" } = route;
  const selection = { ...selectTraffic(route), key: [key] };
  const parameters = { ...selection, ...selectTime(context) };
  const count = fetchJson("/count", { ...parameters, expand: isSplitByRegion(context) ? ["regions"] : [] }).catch(
    // The server refuses to split some answers by region.
    (error) => (error.status === 400 ? fetchJson("/count", parameters) : Promise.reject(error)),
  );
  const seriesPanel = loadKeySeries(context, "Over time", [key], count);
  const selected = await count;
  if (selected.results[0]?.unknown_key) return [createBanner("neutral", `${key} is not in the customer map.`)];
  // An address is counted as its prefix, and the heading must say so.
  const countedKey = selected.results[0]?.key ?? key;
  if (countedKey !== key) {
    redirect(buildUrl({ key: countedKey }));
    return [];
  }
  /** @type {Route} */
  const within = { ...route, ...keepKeyAsFilters() };
  const choices = await loadChoices(within, status);
  const fields = listCountableFields({ ...context, choices }).filter(({ field }) => !within[field]);
  // A drill-down that makes the edges count waits for a click.
  const pushedFields = fields.filter(
    ({ field, needsPull }) => !selected.pulled && !needsPull && !["region", "edge", "interface"].includes(field),
  );
  const otherMeasure = selected.measure === "packets" ? "bytes" : "packets";
  const [other, percentileCard, ...drillDowns] = await Promise.all([
    fetchJson("/count", { ...selection, ...selectSameTime(selected), measure: otherMeasure }),
    loadPercentileCard(context, key),
    ...pushedFields.map(({ field }) => loadDrillDownPanel(within, selected, field)),
  ]);
  const answers = otherMeasure === "bytes" ? [selected, other] : [other, selected];
  const links = fields.map(({ field }) =>
    createLink(buildUrl({ ...within, view: "top", dimension: field }), formatDimension(field)),
  );
  return [
    ...listAnswerBanners(context, selected, [other]),
    selected.results[0]?.below_resolution &&
      createBanner("neutral", "This key is too small to tell from noise here. Rely on its upper bound."),
    createBlock(
      "cards",
      ...answers.map((answer) => createCountCard(answer)),
      percentileCard,
      createCoverageCard(selected),
    ),
    await seriesPanel,
    links.length > 0 && createPanel({ title: "Filter on this key, and count by" }, createBlock("links", ...links)),
    createBlock("columns", createRegionPanel(selected), drillDowns.length > 0 && createBlock("stack", ...drillDowns)),
  ];
}
