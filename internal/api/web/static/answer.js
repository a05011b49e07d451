// The parts of the page that show an answer's coverage and results.

import { fetchJson } from "./api.js";
import { findPullExpiry, isPulled } from "./choices.js";
import {
  createBadge,
  createBanner,
  createBlock,
  createCard,
  createElement,
  createLink,
  createMuted,
  createParagraph,
  createTable,
} from "./dom.js";
import {
  convertToRate,
  countEpochs,
  EPOCH_SECONDS,
  formatCount,
  formatCountOf,
  formatDuration,
  formatIdentifier,
  formatInterval,
  formatQuantity,
  formatRate,
  formatRelativeError,
  formatTime,
  RATE_UNITS,
} from "./format.js";
import {
  buildUrl,
  FIRST_PAGE,
  formatDimension,
  keepKeyAsFilters,
  locateFilteredTotal,
  selectTraffic,
} from "./route.js";
import { findSpan, selectSameTime, selectTime, toTimestamp } from "./time.js";

const MAX_LISTED_EDGE_COUNT = 10;
const MAX_LISTED_SCOPE_COUNT = 10;

/**
 * Returns the parameters that make a query read the samples from which answer is, if it is.
 * @param {{source: string}} answer @returns {{pull?: "true" | undefined, source?: "rows" | undefined}}
 */
function selectSameSource({ source }) {
  return { pull: source === "pull" ? "true" : undefined, source: source === "rows" ? source : undefined };
}

/**
 * Counts all the filtered traffic, in the time of answer and from the same source, so that it holds answer's rows.
 * If the count is refused, the view is shown without it.
 * @param {Context} context @param {Schemas["ComparedPeriod"]} answer @param {Measure} measure
 */
export async function countFilteredTotal(context, answer, measure) {
  const total = locateFilteredTotal(context);
  if (!total) return undefined;
  const parameters = { ...selectTraffic(total), ...selectSameTime(answer), key: [total.key], measure };
  return fetchJson("/count", { ...parameters, ...selectSameSource(answer) }).catch(() => undefined);
}

/** Returns the packets and the coverage of a scope in the shown epoch. @param {Context} context @param {Route} scope */
export function countScope(context, { layer, direction, region, edge, label }) {
  // The totals of edges need no pull under any label.
  const traffic = selectTraffic({
    dimension: label ? "region" : context.status.dimensions[0],
    direction,
    region,
    edge,
    label,
  });
  return fetchJson("/top", {
    ...traffic,
    ...selectTime({ ...context, route: { epoch: context.route.epoch } }),
    layer,
    limit: 1,
  });
}

/** @param {{start: string, end: string}} period */
export function describePeriod({ start, end }) {
  const isSameDay = start.slice(0, 10) === end.slice(0, 10);
  return `${formatTime(start)} to ${formatTime(end).slice(isSameDay ? 11 : 0)} UTC`;
}

/** @param {Partial<Answer>} answer */
function describeScope({ layer, region, edge, labels = {} }) {
  const conditions = Object.entries(labels).map(([name, value]) => `${name}=${value}`);
  if (layer) conditions.push(`layer ${layer}`);
  return (
    [edge ? `edge ${edge}` : region && `region ${region}`, ...conditions].filter(Boolean).join(", ") || "whole fleet"
  );
}

/** @param {Answer} answer */
export function describeAnswer(answer) {
  const origin = answer.pulled ? ", pulled from the edges" : answer.source === "rows" ? ", from sample rows" : "";
  const delay = answer.max_delay ? `, counted at export, up to ${answer.max_delay} s late` : "";
  return `${answer.direction}, ${describeScope(answer)}, ${describePeriod(answer)}${origin}${delay}`;
}

/** In a range, an edge counts as covered only if it is in every epoch. @param {{start: string, end: string}} answer */
function describeCovered(answer) {
  const epochCount = countEpochs(answer);
  return epochCount > 1 ? `covered in all ${formatCount(epochCount)} epochs` : "covered";
}

const PERIOD_REASONS = {
  not_enrolled: "no edge was enrolled",
  expired: "past retention at this resolution",
  not_ended: "not ended yet",
};

/** Returns a line for each part of the requested time that is not counted. @param {Schemas["Period"][]} periods */
export function listUncovered(periods = []) {
  return periods.map(({ start, end, reason }) =>
    createParagraph(`Not covered: ${formatTime(start)} to ${formatTime(end)} UTC (${PERIOD_REASONS[reason]})`),
  );
}

/** @param {{start: string, end: string}} period */
export function formatLength(period) {
  return formatDuration(countEpochs(period) * EPOCH_SECONDS);
}

/**
 * Returns a banner for each way in which the time of an answer differs from the requested one.
 * @param {Schemas["ComparedPeriod"]} answer @param {Span} requested @returns {Child[]}
 */
export function listTimeBanners(answer, requested, name = "selected time") {
  const isWidened = Date.parse(answer.start) < 1000 * requested.start || Date.parse(answer.end) > 1000 * requested.end;
  return [
    answer.uncovered &&
      createBanner(
        "neutral",
        `The rates are for only a part of the ${name}: ${formatLength(answer)}.`,
        ...listUncovered(answer.uncovered),
      ),
    isWidened &&
      createBanner(
        "neutral",
        `The ${name} was widened from ${formatDuration(requested.end - requested.start)} to ${formatLength(answer)}.`,
        createParagraph(`History no longer keeps it by itself. The rates are averages over ${describePeriod(answer)}.`),
      ),
  ];
}

/** Returns a banner for each way in which a baseline is not a whole period of the compared length. @param {Schemas["Changes"]} changes */
export function listBaselineBanners({ period, baseline }) {
  const end = Date.parse(baseline.end) / 1000;
  return listTimeBanners(baseline, { start: end - countEpochs(period) * EPOCH_SECONDS, end }, "baseline");
}

/** Warns that the link to a paused view does not keep pulled figures. @param {Context} context */
export function createPullBanner(context) {
  if (!context.route.epoch) return undefined;
  const expiry = formatTime(toTimestamp(findPullExpiry(context)));
  return createBanner(
    "neutral",
    "These figures are counted from the edges' samples, and are not stored.",
    createParagraph(
      "A busy edge thins its samples within a minute, so this link may later show other estimates, with wider bounds.",
    ),
    isPulled(context) &&
      createParagraph(`The samples expire from ${expiry} UTC, or with the summaries if their retention is shorter.`),
    isPulled(context) &&
      context.choices.row_seconds > 0 &&
      createParagraph("The link then shows the stored sample rows."),
  );
}

/** States why the link to a paused view can show other figures than it once did. @param {Context} context @param {{source: string}[]} answers */
export function listLinkBanners({ route }, answers) {
  if (!route.epoch) return [];
  return [
    answers.some(({ source }) => source === "rows") &&
      createBanner(
        "neutral",
        "These figures are from stored sample rows, so this link may have shown other estimates before.",
      ),
    (route.label || route.dimension?.includes("label.")) &&
      createBanner("neutral", "Labels apply as they are now, so a change of a label changes the figures of this link."),
  ];
}

/**
 * Returns what qualifies answer, which is that of the selected time, and others of the time that it has.
 * @param {Context} context @param {Answer} answer @param {Answer[]} others @returns {Child[]}
 */
export function listAnswerBanners(context, answer, others) {
  const answers = [answer, ...others];
  return [
    createPartialBanner(answers),
    ...listTimeBanners(answer, findSpan(context.route, context.epoch)),
    answers.some(({ pulled }) => pulled)
      ? createPullBanner(context)
      : answer.edge &&
        context.route.epoch &&
        context.choices.row_seconds === 0 &&
        createBanner("neutral", "History has no single edges, so this link expires with the edge's summaries."),
    ...listLinkBanners(context, answers),
  ];
}

/** Reports whether no edge is covered, so that the zeros of answer say nothing. @param {Schemas["ComparedPeriod"]} answer */
export function isUnknown({ coverage }) {
  return coverage.covered_edge_epoch_count === 0;
}

/** @typedef {Schemas["ComparedPeriod"] & Partial<Answer>} ScopedAnswer */

/** Returns the link to the list of an answer's missing edges. @param {ScopedAnswer} answer @param {string} text */
function createFleetLink({ layer, region, edge, direction }, text) {
  const scope = {
    region: region?.includes(",") ? undefined : region,
    edge,
    // A compared period states neither, and is of the page's selection.
    ...(direction && { direction, layer }),
  };
  return createLink(buildUrl({ ...FIRST_PAGE, ...scope, view: "fleet", key: undefined }), text);
}

/**
 * Returns a line for each reason of some gaps.
 * @param {ScopedAnswer} answer @param {string} kind @param {Schemas["Gap"][]} listed @param {Schemas["Coverage"]["unlisted_missing"]} unlisted
 */
function listReasons(answer, kind, listed = [], unlisted = []) {
  const parts = listed.flatMap(({ edge, reason, epoch_count, reasons }) =>
    Object.entries(reasons ?? { [reason]: epoch_count }).map(([reason, epoch_count]) => ({
      edge,
      reason,
      epoch_count,
    })),
  );
  return [...Map.groupBy(parts, (gap) => gap.reason)].map(([reason, gaps]) => {
    const rest = unlisted.find((group) => group.reason === reason);
    const edgeCount = gaps.length + (rest?.edge_count ?? 0);
    const names = gaps.slice(0, MAX_LISTED_EDGE_COUNT).map((gap) => gap.edge);
    const others =
      edgeCount > names.length
        ? [" and ", createFleetLink(answer, `${formatCount(edgeCount - names.length)} more`)]
        : [];
    // A gap without an epoch count spans the whole answer.
    const epochCount = gaps.reduce(
      (largest, gap) => Math.max(largest, gap.epoch_count ?? Infinity),
      rest?.max_epoch_count ?? 0,
    );
    const duration = epochCount < Infinity ? ` in up to ${formatCount(epochCount)} of the epochs` : "";
    return createElement(
      "p",
      {},
      `${formatCount(edgeCount)} ${kind}${duration} (${formatIdentifier(reason)}): ${names.join(", ")}`,
      ...others,
    );
  });
}

/** Returns a line for each cause that makes answer partial. @param {ScopedAnswer} answer */
function listGaps(answer) {
  const { coverage } = answer;
  const lines = [
    ...listReasons(answer, "missing", coverage.missing, coverage.unlisted_missing),
    ...listReasons(answer, "degraded", coverage.degraded, coverage.unlisted_degraded),
  ];
  if (coverage.roster_unconfirmed) {
    lines.push(
      createParagraph("The roster may lack edges, after a recovery, during a join or while a shard is unreachable."),
    );
  }
  if (coverage.load_unknown && !isUnknown(answer)) {
    const subject = coverage.shard_load_unknown ? "a whole shard" : "a missing edge";
    lines.push(createParagraph(`The load of ${subject} is unknown, so the share of the traffic is a guess.`));
  }
  if (coverage.unmapped_customers) {
    lines.push(createParagraph(`Dropped from the customer map: ${coverage.unmapped_customers.join(", ")}`));
  }
  return lines;
}

/** @param {ScopedAnswer} answer */
function describeEffect(answer) {
  const { coverage } = answer;
  const counts = `${formatCount(coverage.covered_count)} of ${formatCount(coverage.expected_count)} edges are ${describeCovered(answer)}`;
  const mayBeLower = [...coverage.degraded, ...(coverage.unlisted_degraded ?? [])].some((gap) => gap.excess_packets);
  const effect = isUnknown(answer)
    ? "The rates are unknown."
    : `The true rates may be higher${mayBeLower ? " or lower" : ""} than shown.`;
  return `${counts}. ${effect}`;
}

/** Returns one banner for the first partial answer of each scope. @param {ScopedAnswer[]} answers */
export function createPartialBanner(answers) {
  /** @param {ScopedAnswer} answer */
  const nameScope = (answer) => describeScope(answer) + (answer.direction === "egress" ? ", egress" : "");
  const partialByScope = Map.groupBy(
    answers.filter(({ partial }) => partial),
    nameScope,
  );
  const partial = [...partialByScope.values()].flatMap((group) => group.slice(0, 1));
  if (!partial[0]) return undefined;
  if (new Set(answers.map(nameScope)).size === 1)
    return createBanner("warning", `Partial answer: ${describeEffect(partial[0])}`, ...listGaps(partial[0]));
  const unlistedCount = partial.length - MAX_LISTED_SCOPE_COUNT;
  return createBanner(
    "warning",
    `Partial answers in ${formatCountOf(partial.length, "scope")}`,
    ...partial
      .slice(0, MAX_LISTED_SCOPE_COUNT)
      .map((answer) =>
        createBlock(
          "scope",
          createElement("p", {}, createFleetLink(answer, nameScope(answer)), `: ${describeEffect(answer)}`),
          ...listGaps(answer),
        ),
      ),
    unlistedCount > 0 && createParagraph(`And ${formatCountOf(unlistedCount, "more scope")}.`),
  );
}

/** @param {Answer} answer */
export function createCoverageCard(answer) {
  const { coverage, partial } = answer;
  /** Rounds down, so that a gap never reads as 100%. @param {number} share */
  const formatShare = (share) => `${Math.floor(share * 1e4) / 100}%`;
  const edgeEpochs = countEpochs(answer) > 1 ? `${formatShare(coverage.edge_epoch_share)} of edge-epochs, ` : "";
  const counts = `${formatCount(coverage.covered_count)} of ${formatCount(coverage.expected_count)}`;
  const timeNote = answer.uncovered && `Only ${formatLength(answer)} of the selected time`;
  // The shares are those of the counted time, so they do not show that time has expired.
  const lacksOnlyTime = timeNote && coverage.edge_epoch_share === 1 && coverage.estimated_traffic_share === 1;
  const partialNote = lacksOnlyTime
    ? `Partial: ${timeNote.toLowerCase()}`
    : `Partial: ${edgeEpochs}about ${formatShare(coverage.estimated_traffic_share)} of traffic`;
  return createCard(
    `Edges ${describeCovered(answer)}`,
    counts,
    partial ? partialNote : timeNote || "Complete",
    partial,
  );
}

/** @param {Answer} answer */
export function createTotalCard(answer) {
  const { total, measure, partial } = answer;
  const [label, note] =
    measure === "packets" ? ["Packet rate", "All traffic"] : ["Bit rate", "All traffic, link layer"];
  return createCard(label, isUnknown(answer) ? "Unknown" : formatRate(total, measure, answer), note, partial);
}

/** @param {string} label @param {Interval} rate @param {{measure: Measure, partial: boolean}} answer */
export function createRateCard(label, rate, { measure, partial }, suffix = "") {
  const note = `${formatInterval(rate)} (${formatRelativeError(rate, partial)})${suffix}`;
  return createCard(label, formatQuantity(rate.estimate, RATE_UNITS[measure]), note, partial);
}

/** @param {string} label */
export function createUnknownCard(label) {
  return createCard(label, "Unknown", "No edge is covered", true);
}

/** Returns the card of the first key of a count. @param {Answer} answer */
export function createCountCard(answer, suffix = "") {
  const [result] = answer.results;
  const label = answer.measure === "packets" ? "Packet rate" : "Bit rate";
  if (isUnknown(answer) || result?.no_covered_edge) return createUnknownCard(label);
  return result && createRateCard(label, convertToRate(result, answer.measure, answer), answer, suffix);
}

/**
 * Returns the columns of an estimate and its interval.
 * @template Row
 * @param {Answer} answer
 * @param {(row: Row) => (Interval & {no_covered_edge?: boolean}) | undefined} getCounts
 * @param {Column<Row>[1]} [className]
 * @returns {Column<Row>[]}
 */
export function listRateColumns(answer, getCounts, className = "number") {
  /** @param {(rate: Interval) => Child} render @returns {(row: Row) => Child} */
  const renderRate = (render) => (row) => {
    const counts = getCounts(row);
    return counts && !counts.no_covered_edge ? render(convertToRate(counts, answer.measure, answer)) : "unknown";
  };
  return [
    [RATE_UNITS[answer.measure], className, renderRate((rate) => formatQuantity(rate.estimate))],
    [`${100 * answer.confidence}% interval`, className, renderRate((rate) => createMuted(formatInterval(rate)))],
    ["Error", "number optional", renderRate((rate) => createMuted(formatRelativeError(rate, answer.partial)))],
  ];
}

/**
 * Returns a column that draws each estimate as a bar, and its interval as a whisker.
 * @template Row
 * @param {Row[]} rows
 * @param {(row: Row) => Interval | undefined} getCounts
 * @returns {Column<Row>}
 */
export function createBarColumn(rows, getCounts) {
  const largest = Math.max(1, ...rows.map((row) => getCounts(row)?.upper ?? 0));
  /** @param {string} className @param {number} from @param {number} to */
  const createSpan = (className, from, to) => {
    const span = createBlock(className);
    span.style.left = `${(100 * from) / largest}%`;
    span.style.width = `${(100 * Math.max(0, Math.min(to, largest) - from)) / largest}%`;
    return span;
  };
  /** @param {Row} row */
  const render = (row) => {
    const counts = getCounts(row);
    if (!counts) return undefined;
    return createBlock(
      "bar",
      createSpan("estimate", 0, counts.estimate),
      createSpan("interval", counts.lower, counts.upper),
    );
  };
  return ["", "wide", render];
}

/** Returns a column whose links open a key within the traffic of the current view. @param {Dimension} dimension @returns {Column<{key: string, name?: string}>} */
export function createKeyColumn(dimension) {
  /** @param {{key: string, name?: string}} row */
  const render = ({ key, name }) =>
    createLink(buildUrl({ ...keepKeyAsFilters(), view: "key", dimension, key }), name ? `${key} (${name})` : key);
  return [formatDimension(dimension), "name", render];
}

/** Lists the results, and sets apart those that sampling or rounding alone can explain. @param {Answer} answer @param {Column<Result>[]} extraColumns @returns {Child[]} */
export function createResultTable(answer, extraColumns = []) {
  const { results, target, dimension } = answer;
  if (isUnknown(answer)) return [createParagraph("Unknown: no edge is covered.")];
  const { noisy = [], clear = [] } = Object.groupBy(results, (result) => (result.below_resolution ? "noisy" : "clear"));
  /** @type {Column<Result>[]} */
  const columns = [
    createKeyColumn(dimension),
    createBarColumn(results, (result) => result),
    ...listRateColumns(answer, (/** @type {Result} */ result) => result),
    ...extraColumns,
    ["", "optional", (result) => target && !result.meets_target && createBadge("warning", "Misses target")],
  ];
  return [
    (clear.length > 0 || noisy.length === 0) && createTable(clear, columns),
    noisy.length > 0 && createParagraph("These keys cannot be told from noise. Rely on their upper bounds."),
    noisy.length > 0 && createBlock("noise", createTable(noisy, columns)),
  ];
}
