// The view of alerts and their rules, and of one alert's evidence.

import { countScope, createPartialBanner, isUnknown, listTimeBanners } from "./answer.js";
import { ApiError, fetchJson } from "./api.js";
import { createTimeForm } from "./controls.js";
import {
  createBadge,
  createBanner,
  createBlock,
  createHeading,
  createLink,
  createMuted,
  createPanel,
  createParagraph,
  createTable,
  protectAddress,
} from "./dom.js";
import {
  convertToRate,
  EPOCH_SECONDS,
  formatIdentifier,
  formatInterval,
  formatQuantity,
  formatTime,
} from "./format.js";
import { buildUrl, convertToFilters, DEFAULT_LAYER, formatDimension, NO_FILTERS, selectTraffic } from "./route.js";
import { findSpan, selectTime } from "./time.js";

/** An epoch's alerts follow its announcement, and others fire inside it. */
export const POLL_INTERVAL_MS = 1500;
/** More keys would exceed the limit on the length of a request. */
const KEYS_PER_REQUEST = 100;
/** Evidence is collected after the epoch that it describes. */
export const IS_NEVER_FINAL = true;
const HISTORY_ROW_COUNT = 50;
const MAX_FIRING_COUNT = 1000;
const NO_FIRING = { rule: undefined, firing: undefined };

/** @type {View["createToolbar"]} */
export function createToolbar(context) {
  const note = "fire and clear only when the whole interval is past the threshold";
  return [createHeading("h1", "Alerts", note), createTimeForm(context, false)];
}

/** Returns the route of alert's key in the epoch in which it fired. @param {Schemas["Alert"]} alert @returns {Route} */
function locateAlert({ key, labels, filters, unit, layer, direction, region, edge, since, fired_epoch }) {
  const epoch = String(fired_epoch ?? Math.floor(Date.parse(since) / 1000 / EPOCH_SECONDS));
  const measure = unit === "bit/s" ? "bytes" : "packets";
  return {
    ...NO_FILTERS,
    ...filters,
    dimension: labels.dimension,
    label: labels.match_labels,
    key,
    measure,
    layer,
    direction,
    region,
    edge,
    epoch,
    window: undefined,
  };
}

/** @param {Schemas["Alert"]} alert @param {string} view @param {string} text */
export function createAlertLink(alert, view, text) {
  const selection = view === "alerts" ? { rule: alert.rule, firing: alert.id } : NO_FIRING;
  return createLink(buildUrl({ ...locateAlert(alert), view, ...selection }), text);
}

/** @param {Schemas["AlertRule"] | Schemas["Alert"]} rule */
export function formatThresholds(rule) {
  const { above = 0, clear_below, below, clear_above, unit } = rule;
  const baseline = "baseline" in rule && rule.baseline;
  const usual = baseline ? (baseline.rate > 0 ? `, usually ${formatQuantity(baseline.rate)}` : ", no history") : "";
  const clearing = below ? clear_above : clear_below;
  const suffix = clearing ? `, clears ${below ? "above" : "below"} ${formatQuantity(clearing)}` : "";
  return `${below ? "below" : "above"} ${formatQuantity(below ?? above, unit)}${suffix}${usual}`;
}

/** @param {Schemas["AlertRule"] | Schemas["Alert"]} rule */
function formatScope({ layer, edge, region, direction, labels, filters = {} }) {
  const conditions = Object.entries(filters).map(([field, value]) => `${field}=${value}`);
  if (layer) conditions.unshift(`layer ${layer}`);
  if (labels?.match_labels) conditions.unshift(labels.match_labels);
  return [edge ?? region ?? "fleet", ...(direction === "egress" ? [direction] : []), ...conditions].join(", ");
}

/** @type {Column<Schemas["Alert"]>} */
export const RULE_COLUMN = [
  "Rule and scope",
  "name",
  (alert) => createBlock("lines", alert.rule, createMuted(formatScope(alert))),
];

/** @param {Schemas["AlertRule"]} rule */
function formatCondition(rule) {
  const times = [rule.window && `window ${rule.window}`, rule.for && `for ${rule.for}`];
  const listedCount = Object.keys(rule.thresholds ?? {}).length;
  const table = [listedCount > 0 && `${listedCount} by key`, rule.except && `except ${rule.except.length}`];
  const common = (rule.above ?? rule.below) && formatThresholds(rule);
  const factor = rule.baseline_factor && `and ${rule.baseline_factor} times the usual`;
  return [common, factor, ...table, rule.by && `by ${rule.by}`, ...times].filter(Boolean).join(", ");
}

/** Reports whether alert was firing at the end of the shown epoch, or in a live view is firing now. @param {Context} context @param {Schemas["Alert"]} alert */
export function isFiringAt({ route, epoch }, { since, resolved_at }) {
  const endTime = route.epoch ? 1000 * findSpan({}, epoch).end : Infinity;
  return Date.parse(since) < endTime && (!resolved_at || Date.parse(resolved_at) > endTime);
}

/** Reports whether alert has a rate that no count of the shown epoch gives. @param {Schemas["Alert"]} alert */
export function hasOwnRate({ noticed_at, loss_edges, window_end }) {
  return Boolean(noticed_at || loss_edges || window_end);
}

/** @param {Schemas["Alert"]} alert @param {Schemas["EvidenceTable"]} table */
function createEvidencePanel(alert, { field, partial, error, rows }) {
  const base = locateAlert(alert);
  const filters = convertToFilters(base.dimension ?? "", alert.key);
  const isScope = field === "edge";
  /** @param {string} key @returns {Route} */
  const locateRow = (key) => (isScope ? { ...base, edge: key } : { ...base, ...filters, dimension: field, key });
  /** @param {Schemas["EvidenceRow"]} row */
  const createRowLink = ({ key, name }) =>
    createLink(buildUrl({ ...locateRow(key), view: "key", ...NO_FIRING }), name ? `${key} ${name}` : key);
  const title = isScope ? "Edge" : formatDimension(field);
  return createPanel(
    { title, isPartial: partial },
    error
      ? createParagraph(`Not available: ${error}`)
      : createTable(rows, [
          [title, "name", createRowLink],
          ["Before", "number", ({ baseline }) => baseline !== undefined && createMuted(formatQuantity(baseline))],
          [alert.unit, "number", ({ estimate }) => formatQuantity(estimate)],
          ["95% interval", "number", (row) => createMuted(formatInterval(row))],
        ]),
  );
}

/** @param {string} title @param {string | undefined} text */
function createRulesPanel(title, text) {
  const listing = Object.assign(document.createElement("pre"), { className: "rules", textContent: text });
  return text && createPanel({ title, note: "review before you apply it" }, listing);
}

/** Marks an alert whose rate is that of lost packets, and not of its key. @param {Schemas["Alert"]} alert */
function createLossBadge({ loss_edges }) {
  return loss_edges && createBadge("warning", `Lost on ${loss_edges.join(", ")}`);
}

/** @param {Schemas["Alert"][]} firings */
function createHistoryPanel(firings) {
  /** @param {Schemas["Alert"]} alert */
  const describeSignature = ({ evidence }) => {
    const verdict = formatIdentifier(evidence?.signature?.verdict ?? "none");
    const vectors = [...new Set(evidence?.signature?.terms.map(({ vector }) => vector))].join("; ");
    return vectors ? `${verdict}: ${vectors}` : verdict;
  };
  return createPanel(
    { title: "History", note: `the last ${HISTORY_ROW_COUNT} firings. sketchmon alerts history lists 30 days.` },
    createTable(firings, [
      ["Since (UTC)", "", (alert) => createAlertLink(alert, "alerts", formatTime(alert.since))],
      ["Rule", "name", ({ rule }) => rule],
      ["Key", "name", (alert) => createBlock("", ...protectAddress(alert.key), " ", createLossBadge(alert))],
      ["Fired at", "number optional", ({ estimate, unit }) => formatQuantity(estimate, unit)],
      ["Signature", "wrapped optional", describeSignature],
      ["Resolved (UTC)", "optional", ({ resolved_at }) => resolved_at && formatTime(resolved_at)],
    ]),
  );
}

/** @param {(Schemas["Alert"] & {nftables?: string, flowspec?: string}) | Error | undefined} alert @returns {Child[]} */
function describeEvidence(alert) {
  if (alert instanceof Error)
    return [createBanner("neutral", "That alert cannot be read now", createParagraph(alert.message))];
  if (!alert)
    return [
      createBanner(
        "neutral",
        "That alert is no longer kept",
        createLink(buildUrl({ view: "key", ...NO_FIRING }), "Show its key at that time"),
      ),
    ];
  const { evidence } = alert;
  return [
    createBanner(
      "neutral",
      `Evidence for ${alert.rule} on ${alert.key}`,
      createParagraph(
        evidence
          ? `Counted from the edges' samples of epoch ${evidence.epoch}.`
          : alert.below
            ? "An alert on falling traffic has none."
            : "None has been collected yet. This page shows it once it is.",
      ),
      evidence?.signature && createParagraph(evidence.signature.summary),
      createAlertLink(alert, "key", "Show the key at that time"),
    ),
    ["attack", "unproved"].includes(evidence?.signature?.verdict ?? "") &&
      createBlock(
        "columns",
        createRulesPanel("nftables", alert.nftables),
        createRulesPanel("BGP Flowspec", alert.flowspec),
      ),
    evidence && createBlock("columns", ...evidence.tables.map((table) => createEvidencePanel(alert, table))),
  ];
}

/**
 * Counts the keys of alerts in the epoch that is shown. An alert's own rate is that of its last evaluation.
 * @param {Context} context @param {Schemas["Alert"][]} alerts
 */
export async function countAlerts(context, alerts) {
  const time = selectTime({ ...context, route: { epoch: context.route.epoch } });
  // One request counts only one length of destination prefixes.
  const groups = Map.groupBy(
    alerts.filter((alert) => !hasOwnRate(alert)),
    (alert, index) =>
      JSON.stringify([
        { ...selectTraffic(locateAlert(alert)), layer: alert.layer ?? DEFAULT_LAYER },
        alert.labels.dimension === "dst_addr" && alert.key.split("/")[1],
        Math.floor(index / KEYS_PER_REQUEST),
      ]),
  );
  /** @type {Map<Schemas["Alert"], {answer: Answer, rate?: Interval}>} */
  const counts = new Map();
  const requests = [...groups].map(async ([groupKey, group]) => {
    const parameters = { ...JSON.parse(groupKey)[0], ...time, key: group.map(({ key }) => key) };
    // The scope of a resolved alert may have been removed.
    const answer = await fetchJson("/count", parameters).catch(() => undefined);
    if (!answer) return;
    for (const [index, alert] of group.entries()) {
      const result = answer.results[index];
      const isKnown = result && !result.unknown_key && !result.no_covered_edge && !isUnknown(answer);
      counts.set(alert, { answer, rate: isKnown ? convertToRate(result, answer.measure, answer) : undefined });
    }
  });
  await Promise.all(requests);
  return counts;
}

/** @param {Schemas["AlertRule"]} rule */
function identifyScope({ layer = DEFAULT_LAYER, direction, region, edge, match_labels = {} }) {
  const label =
    Object.entries(match_labels)
      .map(([name, value]) => `${name}=${value}`)
      .join("+") || undefined;
  return JSON.stringify({ layer, direction, region, edge, label });
}

/** Returns the coverage of the rules' scopes, by the result of identifyScope. @param {Context} context @param {Schemas["AlertRule"][]} rules */
async function countRuleScopes(context, rules) {
  /** @type {Map<string, Answer>} */
  const answers = new Map();
  const scopes = [...new Set(rules.map(identifyScope))];
  // A rule whose scope has been removed has an error of its own.
  const replies = await Promise.all(
    scopes.map((scope) => countScope(context, JSON.parse(scope)).catch(() => undefined)),
  );
  for (const [index, answer] of replies.entries()) if (answer) answers.set(scopes[index] ?? "", answer);
  return answers;
}

/** Marks a rule that sees none of its scope's traffic, or only a part. @param {Answer | undefined} answer */
function createCoverageBadge(answer) {
  if (!answer?.partial) return undefined;
  const { covered_count, expected_count } = answer.coverage;
  return isUnknown(answer)
    ? createBadge("bad", "Blind")
    : createBadge("warning", `${covered_count} of ${expected_count} edges`);
}

/**
 * Returns the alerts that had begun by the end of the shown epoch, oldest first. state has only each key's
 * newest firing, so a paused view adds the earlier ones that lasted into its epoch. caveat is set if it may lack some.
 * @param {Context} context @param {Schemas["AlertState"]} state
 * @returns {Promise<{alerts: Schemas["Alert"][], caveat?: string | false}>}
 */
export async function loadShownAlerts({ route, epoch }, state) {
  if (!route.epoch) return { alerts: state.alerts };
  const { start, end } = findSpan({}, epoch);
  const newest = state.alerts.filter(({ since }) => Date.parse(since) < 1000 * end);
  // An ID starts with the Unix time of the firing.
  const before = `${String(end).padStart(10, "0")}-${"0".repeat(12)}`;
  const firings = await fetchJson("/alerts/history", { before, limit: MAX_FIRING_COUNT }).catch(
    (/** @type {Error} */ error) => error,
  );
  if (firings instanceof Error) return { alerts: newest, caveat: `Earlier firings cannot be read: ${firings.message}` };
  const ids = new Set(newest.map(({ id }) => id));
  const earlier = firings.filter(
    ({ id, since, resolved_at }) =>
      !ids.has(id) && Date.parse(since) < 1000 * end && resolved_at && Date.parse(resolved_at) > 1000 * start,
  );
  return {
    alerts: [...earlier.reverse(), ...newest],
    caveat:
      firings.length === MAX_FIRING_COUNT &&
      `Only the last ${MAX_FIRING_COUNT} firings before this epoch were checked.`,
  };
}

/** @type {View["loadContent"]} */
export async function loadContent(context) {
  const { route, epoch } = context;
  const state = await fetchJson("/alerts");
  const { rules, alerts, evaluations, delivery_error } = state;
  // The current alerts are shown even if the history is unavailable, as during an upgrade.
  const [history, report, begun, scopeAnswers] = await Promise.all([
    fetchJson("/alerts/history", { limit: HISTORY_ROW_COUNT }).catch(() => []),
    route.firing
      ? fetchJson("/alerts/firing", { id: route.firing }).catch((/** @type {Error} */ error) =>
          error instanceof ApiError && error.status === 404 ? undefined : error,
        )
      : undefined,
    loadShownAlerts(context, state),
    countRuleScopes(context, rules),
  ]);
  /** @param {Schemas["Alert"]} alert */
  const isSelected = ({ id, rule, key }) =>
    route.firing ? id === route.firing : rule === route.rule && key === route.key;
  if (rules.length + alerts.length + history.length === 0) {
    return [createBanner("neutral", "No rules are set", createParagraph("Add some with: sketchmon alerts set FILE"))];
  }
  /** @param {Schemas["Alert"]} alert */
  const isFiring = (alert) => isFiringAt(context, alert);
  /** @param {Schemas["Alert"]} alert */
  const createStateBadge = (alert) =>
    isFiring(alert)
      ? createBadge(
          "bad",
          alert.noticed_at ? "Late" : counts.get(alert)?.answer.partial ? "Firing, partial data" : "Firing",
        )
      : createBadge(
          "good",
          alert.resolution === "cleared" ? "Resolved" : `Ended: ${formatIdentifier(alert.resolution ?? "resolved")}`,
        );
  const shown = begun.alerts.toReversed().sort((a, b) => Number(isFiring(b)) - Number(isFiring(a)));
  const counts = await countAlerts(context, shown.filter(isFiring));
  const answers = shown.flatMap((alert) => counts.get(alert)?.answer ?? []);
  /** @param {(rate: Interval, alert: Schemas["Alert"]) => Child} render @returns {(alert: Schemas["Alert"]) => Child} */
  const renderRate = (render) => (alert) => {
    // The key's present rate says nothing about an alert that has ended.
    if (!isFiring(alert) && !alert.noticed_at) return createMuted("–");
    const rate = hasOwnRate(alert) ? alert : counts.get(alert)?.rate;
    return rate ? render(rate, alert) : createMuted("unknown");
  };
  const evaluatedEpoch = Math.max(...Object.values(evaluations).map((evaluation) => evaluation.epoch));
  const note = route.epoch
    ? "as of this epoch. Rules are the newest."
    : evaluatedEpoch > 0 && `evaluated up to epoch ${evaluatedEpoch}`;
  return [
    delivery_error && createBanner("bad", "Delivery to Alertmanager fails", createParagraph(delivery_error)),
    begun.caveat && createBanner("neutral", begun.caveat),
    createPartialBanner([...answers, ...scopeAnswers.values()]),
    ...(answers[0] ? listTimeBanners(answers[0], findSpan({}, epoch)) : []),
    ...(route.rule && route.key
      ? describeEvidence(
          report instanceof Error ? (shown.find(isSelected) ?? report) : (report ?? shown.find(isSelected)),
        )
      : []),
    createPanel(
      { title: "Firing and recently resolved", note: note || "" },
      shown.some(({ noticed_at }) => noticed_at) &&
        createParagraph(
          "A late alert has the rate at its start, whose summaries arrived late. The others have that of this epoch.",
        ),
      createTable(shown, [
        [
          "State",
          "",
          (alert) =>
            createBlock(
              "badges",
              createStateBadge(alert),
              createLossBadge(alert),
              alert.window_end && createBadge("warning", "Provisional"),
              alert.evidence && createAlertLink(alert, "alerts", "Evidence"),
            ),
        ],
        ["Key", "name", (alert) => createAlertLink(alert, "key", alert.key)],
        ["Rate", "number breakable", renderRate(({ estimate }, { unit }) => formatQuantity(estimate, unit))],
        ["95% interval", "number optional", renderRate((rate) => createMuted(formatInterval(rate)))],
        RULE_COLUMN,
        [
          "Threshold",
          "optional",
          (alert) =>
            createBlock(
              "lines",
              ...formatThresholds(alert)
                .split(", ")
                .map((text, index) => (index > 0 ? createMuted(text) : text)),
            ),
        ],
        [
          "Since (UTC)",
          "optional",
          (alert) =>
            createBlock(
              "lines",
              formatTime(alert.since),
              !isFiring(alert) && createMuted(`until ${formatTime(alert.resolved_at ?? "")}`),
            ),
        ],
      ]),
    ),
    history.length > 0 && createHistoryPanel(history),
    createPanel(
      { title: "Rules" },
      createTable(rules, [
        ["Rule", "name", ({ name }) => name],
        ["Dimension", "optional", ({ dimension }) => dimension],
        ["Key", "optional", ({ key }) => key ?? createMuted("any")],
        ["Scope", "name", formatScope],
        ["Threshold", "wrapped optional", formatCondition],
        ["Coverage", "", (rule) => createCoverageBadge(scopeAnswers.get(identifyScope(rule)))],
        ["", "wrapped", ({ name }) => evaluations[name]?.error && createBadge("bad", evaluations[name].error)],
      ]),
    ),
  ];
}
