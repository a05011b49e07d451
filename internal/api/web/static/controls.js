// The controls of the toolbar. Each offers only the values that the cluster can answer for.

import { findSampleReach, listCountableFields } from "./choices.js";
import { createBlock, createElement, createLink } from "./dom.js";
import { EPOCH_SECONDS, formatTime } from "./format.js";
import { buildUrl, FIELD_TITLES, FIELDS, formatDimension, navigate, readRoute } from "./route.js";
import { buildSpanUrl, findSpan, parseDuration, parseTime, TIME_PATTERN, toTimestamp } from "./time.js";

const WINDOWS = ["1m", "5m", "15m", "1h", "6h", "24h", "7d", "30d"];
const BASELINE_AGES = ["1m", "5m", "1h", "24h", "7d"];

/**
 * @param {string} label
 * @param {keyof Route} name
 * @param {string[][]} choices Pairs of value and text. The first is the default.
 */
function createChoices(label, name, choices) {
  const current = readRoute()[name] ?? choices[0]?.[0];
  const links = choices.map(([value, text = ""]) => createLink(buildUrl({ [name]: value }), text, value === current));
  return createField(label, createBlock("choices", ...links));
}

/** @param {string} label @param {HTMLElement} control */
function createField(label, control) {
  const field = createElement(
    control.matches("select, input") ? "label" : "div",
    { className: "field" },
    label,
    control,
  );
  field.dataset.key = label;
  return field;
}

/** As createChoices, for a long list. @param {string} label @param {keyof Route} name @param {string[][]} choices @param {Route} [resets] Other changes that a choice makes. */
export function createSelect(label, name, choices, resets) {
  const current = readRoute()[name] ?? choices[0]?.[0] ?? "";
  const listed = choices.some(([value]) => value === current) ? choices : [...choices, [current, current]];
  const options = listed.map(([value, text]) => createElement("option", { value, selected: value === current }, text));
  const select = createElement("select", { name }, ...options);
  select.onchange = () => navigate(buildUrl({ ...resets, [name]: select.value }));
  return createField(label, select);
}

/** @param {string} label @param {keyof Route} name @param {string} value */
function createRemovableChoice(label, name, value) {
  const link = createLink(buildUrl({ [name]: undefined }), `${value} ×`, true);
  link.title = `Remove ${value}`;
  return createField(label, createBlock("choices", link));
}

/** @param {Context} context */
export function createDimensionSelect(context) {
  const fields = listCountableFields(context).map(({ field }) => field);
  const pairs = fields.includes("src_port") ? ["protocol+src_port", "protocol+dst_port"] : [];
  const links = fields.includes("interface") ? ["edge+interface"] : [];
  const choices = [...fields, ...pairs, ...links].map((dimension) => [dimension, formatDimension(dimension)]);
  return createSelect("Count by", "dimension", choices, { prefix_length: undefined });
}

/** @param {Context} context */
export function createScopeSelect({ route, status }) {
  if (route.edge) return createRemovableChoice("Edge", "edge", route.edge);
  const regions = status.shards.flatMap((shard) => shard.regions).sort();
  return createSelect("Scope", "region", [["", "Whole fleet"], ...regions.map((name) => [name, name])]);
}

export function createDirectionChoices() {
  return createChoices("Direction", "direction", [
    ["ingress", "Ingress"],
    ["egress", "Egress"],
  ]);
}

/** Reports whether route can be answered for a window that begins so many seconds ago. @param {Context} context @param {number} seconds */
function canReach({ choices, status }, seconds) {
  return choices.selected.range_pulled ? seconds <= findSampleReach(choices) : status.sketch !== "count";
}

/** @param {Context} context */
function createWindowSelect(context) {
  const windows = WINDOWS.filter((window) => canReach(context, parseDuration(window)));
  const choices = [["", "One epoch (10 s)"], ...windows.map((window) => [window, window])];
  return windows.length > 0 && createSelect("Period", "window", choices);
}

/** @param {Context} context */
export function createBaselineSelect(context) {
  const windowSeconds = parseDuration(context.route.window);
  const ages = BASELINE_AGES.filter((age) => parseDuration(age) >= windowSeconds).filter((age) =>
    canReach(context, parseDuration(age) + windowSeconds),
  );
  return createSelect("Compare with", "baseline", [
    ["", "Previous period"],
    ...ages.map((age) => [age, `${age} earlier`]),
  ]);
}

/** Returns a form for typing a moment, or with both inputs a range. @param {Context} context */
export function createTimeForm({ route, epoch, status }, hasRange = true) {
  const span = findSpan(route, epoch);
  /** @param {string} name @param {number | false} seconds */
  const createInput = (name, seconds) => {
    const defaultValue = seconds !== false && route.epoch ? formatTime(toTimestamp(seconds)) : "";
    const title = "A time such as 14:52, 14:52:10 or 2027-01-08 14:52";
    return createElement("input", {
      name,
      defaultValue,
      title,
      placeholder: "hh:mm:ss",
      pattern: TIME_PATTERN,
      required: name === "start",
    });
  };
  const startInput = createInput("start", hasRange ? span.start : span.end - EPOCH_SECONDS);
  const endInput = createInput("end", Boolean(route.window) && span.end);
  const form = createElement(
    "form",
    { className: "time", name: `time ${hasRange}` },
    createField(hasRange ? "At or from (UTC)" : "At (UTC)", startInput),
    hasRange && createField("Until", endInput),
    createElement("button", {}, "Go"),
  );
  // An update keeps the form and its handler, so the newest time is in an attribute.
  form.dataset.now = String(findSpan({}, status.latest?.epoch ?? epoch).end);
  form.oninput = form.onreset = () => {
    for (const input of [startInput, endInput]) input.setCustomValidity("");
  };
  form.onsubmit = (event) => {
    event.preventDefault();
    const now = Number(form.dataset.now);
    const start = parseTime(startInput.value, now);
    const end = hasRange && endInput.value ? parseTime(endInput.value, now) : start + 1;
    const [first, last] = [Math.min(start, end), Math.max(start, end)];
    if (last <= now) return navigate(buildSpanUrl({ start: first, end: Math.max(last, first + 1) }));
    const input = start < now ? endInput : startInput;
    input.setCustomValidity(
      Number.isNaN(last)
        ? "That month has no such day."
        : `That time has no data yet. The newest epoch ended at ${formatTime(toTimestamp(now))} UTC.`,
    );
    input.reportValidity();
  };
  return form;
}

/** Names the scope, the direction and the filters of route, unless they are the defaults. @param {Route} route */
export function describeSelection(route) {
  const { view, edge, region, direction } = route;
  if (view === "alerts") return "";
  const filters = FIELDS.map((field) => view !== "fleet" && route[field] && `${FIELD_TITLES[field]} ${route[field]}`);
  const scope = edge ? `Edge ${edge}` : region && `Region ${region}`;
  const label = view !== "fleet" && route.label && `Label ${route.label}`;
  return [scope, label, direction === "egress" && "Egress", ...filters].filter(Boolean).join(" · ");
}

/** Returns the controls that every view of keys has. @param {Context} context */
export function listTrafficControls(context) {
  const { route } = context;
  return [
    createChoices("Measure", "measure", [
      ["packets", "Packets"],
      ["bytes", "Bits"],
    ]),
    createDirectionChoices(),
    createScopeSelect(context),
    route.label && createRemovableChoice("Label filter", "label", route.label),
    ...FIELDS.map(
      (field) => route[field] && createRemovableChoice(`${FIELD_TITLES[field]} filter`, field, route[field]),
    ),
    createWindowSelect(context),
    createTimeForm(context, canReach(context, 2 * EPOCH_SECONDS)),
  ];
}
