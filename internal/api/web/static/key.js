// The view of one key: its rates, its series, its split by region, and its drill-downs.

import {
  createBarColumn,
  createCountCard,
  createCoverageCard,
  createRateCard,
  createResultTable,
  describeAnswer,
  listAnswerBanners,
  listRateColumns,
} from "./answer.js";
import { fetchJson } from "./api.js";
import { listCountableFields, loadChoices } from "./choices.js";
import { listTrafficControls } from "./controls.js";
import {
  containFailure,
  createBadge,
  createBanner,
  createBlock,
  createCard,
  createHeading,
  createLink,
  createPanel,
  createParagraph,
  createTable,
} from "./dom.js";
import { convertToRate, formatCount, formatDuration } from "./format.js";
import { buildUrl, formatDimension, keepKeyAsFilters, redirect, selectTraffic } from "./route.js";
import { loadKeySeries } from "./series.js";
import { findSpan, parseDuration, selectSameTime, selectSpan, selectTime, toTimestamp } from "./time.js";

const DRILL_DOWN_ROW_COUNT = 10;
const MIN_PERCENTILE_SECONDS = 3600;

/** @type {View["createToolbar"]} */
export function createToolbar(context) {
  const { key = "", dimension = "src_prefix" } = context.route;
  return [createHeading("h1", key, formatDimension(dimension)), ...listTrafficControls(context)];
}

/** History keeps five-minute counts of each customer over the whole fleet. @param {Context} context @param {Answer} answer */
async function loadPercentileCard({ route, epoch }, { dimension, scope, filters, measure, direction }) {
  if (dimension !== "customer" || scope !== "fleet" || filters || parseDuration(route.window) < MIN_PERCENTILE_SECONDS)
    return;
  const label = "95th percentile of 5-minute rates";
  try {
    const reply = await fetchJson("/percentile", {
      key: [route.key ?? ""],
      measure,
      direction,
      ...selectSpan(findSpan(route, epoch)),
    });
    const step = { start: toTimestamp(0), end: toTimestamp(reply.step_seconds) };
    const length = formatDuration(reply.step_count * reply.step_seconds);
    const suffix = `, from ${reply.uncovered?.some(({ reason }) => reason !== "not_ended") ? "only " : ""}${length} (${formatCount(reply.step_count)} samples)`;
    return reply.results[0] && createRateCard(label, convertToRate(reply.results[0], measure, step), reply, suffix);
  } catch (error) {
    return createCard(label, "Unknown", /** @type {Error} */ (error).message);
  }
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
  const regions = answer.regions.toSorted((a, b) => getRank(b) - getRank(a));
  return createPanel(
    { title: "By region", note: describeAnswer(answer), isPartial: answer.partial },
    createTable(regions, [
      ["Region", "name", ({ region }) => createLink(buildUrl({ region }), region)],
      createBarColumn(regions, getCounts),
      ...listRateColumns(answer, getCounts),
      ["", "", (row) => row.partial && createBadge("warning", `${row.covered_count} of ${row.expected_count}`)],
    ]),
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

/** @type {View["loadContent"]} */
export async function loadContent(context) {
  const { route, status } = context;
  const { key = "" } = route;
  const selection = { ...selectTraffic(route), key: [key] };
  const parameters = { ...selection, ...selectTime(context) };
  const count = fetchJson("/count", { ...parameters, expand: route.region || route.edge ? [] : ["regions"] }).catch(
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
    loadPercentileCard(context, selected),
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
