// The traffic view: the total and the largest keys over time, and the largest keys of the selected time.

import {
  countFilteredTotal,
  createCountCard,
  createCoverageCard,
  createResultTable,
  createTotalCard,
  describeAnswer,
  formatLength,
  listAnswerBanners,
  listBaselineBanners,
  listRateColumns,
} from "./answer.js";
import { downloadFile, fetchJson } from "./api.js";
import { createTrendBadge } from "./changes.js";
import { isPulled } from "./choices.js";
import {
  createBaselineSelect,
  createChoices,
  createDimensionSelect,
  createPrefixLengthSelect,
  createSecondDimensionSelect,
  listTrafficControls,
} from "./controls.js";
import { createBlock, createCard, createElement, createPanel, createParagraph } from "./dom.js";
import { countEpochs, formatPercent, formatRate } from "./format.js";
import { loadPercentileCard } from "./percentile.js";
import { hasFieldFilter, readRoute, selectPrefixLengths, selectTraffic } from "./route.js";
import { loadStackedSeries, loadTotalSeries } from "./series.js";
import { findSpan, selectBaseline, selectSameTime, selectSpan, selectTime } from "./time.js";

const ROW_COUNT = 50;

/** @type {View["createToolbar"]} */
export function createToolbar(context) {
  return [
    createDimensionSelect(context),
    createSecondDimensionSelect(context),
    createPrefixLengthSelect(context),
    ...listTrafficControls(context),
    createBaselineSelect(context),
    createChoices("Chart", "chart", [
      ["", "Stacked"],
      ["lines", "Lines"],
    ]),
  ];
}

/** @param {Answer | undefined} answer */
function createTargetCard(answer) {
  if (!answer?.target) return undefined;
  const { floor, relative_error } = answer.target;
  const note = `For keys above ${formatRate(floor, answer.measure, answer)}`;
  return createCard("Accuracy target", `±${formatPercent(relative_error)}`, note);
}

/** @param {Answer} answer */
function createOmissionNote(answer) {
  const { may_omit_keys, max_omitted_estimate: limit, measure } = answer;
  if (!may_omit_keys) return undefined;
  if (!limit) return createParagraph("The count sketch ranks only its candidate keys, so this list may omit some.");
  return createParagraph(`This list may omit keys of up to ${formatRate(limit, measure, answer)}.`);
}

/**
 * The export asks for the selected time, so that it names what is not counted. It refuses to widen a range, so that is widened as shown was.
 * @param {Context} context @param {Schemas["Answer"]} shown
 */
function createExportButton(context, shown) {
  const { start, end } = findSpan(context.route, context.epoch);
  const widened = {
    start: Math.min(start, Date.parse(shown.start) / 1000),
    end: Math.max(end, Date.parse(shown.end) / 1000),
  };
  const button = createElement("button", {}, "Export every customer as CSV");
  // An update keeps the button and its handler, so the selection is in an attribute.
  button.dataset.time = JSON.stringify(context.route.window ? selectSpan(widened) : selectTime(context));
  button.onclick = () => {
    const { measure, direction, region, label } = readRoute();
    const scope = { region, label: label?.split("+") };
    const parameters = { measure, direction, ...scope, ...JSON.parse(button.dataset.time ?? ""), format: "csv" };
    downloadFile("/export", parameters, "customers.csv").catch((error) => alert(`The export failed: ${error.message}`));
  };
  return createElement("p", {}, button);
}

/** @type {View["loadContent"]} */
export async function loadContent(context) {
  const traffic = selectTraffic(context.route);
  const ranking = fetchJson("/top", {
    ...traffic,
    ...selectTime(context),
    limit: ROW_COUNT,
    ...selectPrefixLengths(context.route),
  });
  /** @param {Measure} measure */
  const countTotal = (measure) =>
    ranking.then(
      (answer) => countFilteredTotal(context, answer, measure),
      () => undefined,
    );
  const totalCounts = { packets: countTotal("packets"), bytes: countTotal("bytes") };
  const totalPanel = loadTotalSeries(context, totalCounts[traffic.measure]);
  const [ranked, ...counts] = await Promise.all([ranking, totalCounts.packets, totalCounts.bytes]);
  const filteredTotals = counts.filter((count) => count !== undefined);
  // Without a pushed table, each further query would make every edge count again.
  const keys = isPulled(context) ? [] : ranked.results.map((result) => result.key);
  const selection = { ...traffic, ...selectSameTime(ranked), key: keys };
  const isFiltered = hasFieldFilter(context.route);
  const hasKeys = keys.length > 0;
  const [other, changes, keyPanel, percentileCard] = await Promise.all([
    hasKeys && fetchJson("/count", { ...selection, measure: ranked.measure === "packets" ? "bytes" : "packets" }),
    hasKeys && fetchJson("/changes", { ...selection, ...selectBaseline(context) }).catch(() => false),
    context.status.sketch !== "count" && loadStackedSeries(context, "Largest keys", ranked),
    context.route.edge && context.route.interface && !isFiltered && loadPercentileCard(context),
  ]);
  const answers = (other ? [ranked, other] : [ranked]).toSorted((a, b) => b.measure.localeCompare(a.measure));
  // A ranking's own total ignores its filters. An epoch can expire between two pulls, so their times may differ.
  const filteredTotal = filteredTotals.find(({ measure }) => measure === ranked.measure);
  const totalCount = isFiltered
    ? filteredTotal && ((filteredTotal.results[0]?.estimate ?? 0) * countEpochs(ranked)) / countEpochs(filteredTotal)
    : ranked.total;
  /** @type {Column<Result>[]} */
  const columns = [];
  if (totalCount) {
    columns.push(["Share", "number optional", ({ estimate }) => formatPercent(Math.min(estimate / totalCount, 1))]);
  }
  const totalCards = isFiltered
    ? filteredTotals.map((count) => createCountCard(count, ", filtered"))
    : answers.map(createTotalCard);
  if (typeof changes === "object") {
    columns.push([
      "Change",
      "optional",
      ({ key }) => createTrendBadge(changes.results[keys.indexOf(key)], totalCount ?? ranked.total),
    ]);
  }
  if (other) columns.push(...listRateColumns(other, ({ key }) => other.results[keys.indexOf(key)], "number optional"));
  const canExport = traffic.dimension === "customer" && !ranked.filters && !ranked.edge;
  return [
    ...listAnswerBanners(context, ranked, [...answers, ...filteredTotals]),
    // A link must say why its trends differ from those that were seen. A young cluster's baseline is short for good.
    ...(context.route.epoch &&
    typeof changes === "object" &&
    !changes.baseline.uncovered?.every(({ reason }) => reason === "not_enrolled")
      ? listBaselineBanners(changes)
      : []),
    createBlock("charts uneven", await totalPanel, keyPanel),
    createBlock("cards", ...totalCards, percentileCard, createCoverageCard(ranked), createTargetCard(answers[0])),
    createPanel(
      { title: "Top keys", note: describeAnswer(ranked), isPartial: ranked.partial },
      createOmissionNote(ranked),
      typeof changes === "object" &&
        changes.baseline.uncovered &&
        createParagraph(`Change compares with a baseline of only ${formatLength(changes.baseline)}.`),
      canExport && createExportButton(context, ranked),
      ...createResultTable(ranked, columns),
    ),
  ];
}
