// The controls of the toolbar. Each offers only the values that the cluster can answer for.

import { findSampleReach, listCountableFields, listRegions } from "./choices.js";
import { createBlock, createElement, createField, createLink } from "./dom.js";
import { createFilterForm } from "./filters.js";
import { EPOCH_SECONDS, formatTime } from "./format.js";
import {
  buildUrl,
  DEFAULT_LAYER,
  FIELD_TITLES,
  FIELDS,
  FIRST_PAGE,
  formatDimension,
  navigate,
  readRoute,
  splitDimension,
} from "./route.js";
import {
  buildSpanUrl,
  findBaseline,
  findSpan,
  isDuration,
  parseDuration,
  parseEndTime,
  parseTime,
  readClockEpoch,
  TIME_PATTERN,
  toTimestamp,
} from "./time.js";

const WINDOWS = ["1m", "5m", "10m", "15m", "1h", "6h", "24h", "7d", "30d", "3mo", "6mo", "1y"];
/** More regions are selected in the filter form or the search box. */
const MAX_LISTED_REGION_COUNT = 100;
const PAIRS = ["protocol+src_port", "protocol+dst_port", "edge+interface"];
const BASELINE_AGES = ["1m", "5m", "1h", "24h", "7d", "4w", "52w"];

/**
 * @param {string} label
 * @param {keyof Route} name
 * @param {string[][]} choices Pairs of value and text. The first is the default.
 */
export function createChoices(label, name, choices) {
  const current = readRoute()[name] ?? choices[0]?.[0];
  const links = choices.map(([value, text = ""]) => createLink(buildUrl({ [name]: value }), text, value === current));
  return createField(label, createBlock("choices", ...links));
}

/** As createChoices, for a long list. @param {string} label @param {keyof Route} name @param {string[][]} choices @param {Route} [resets] Other changes that a choice makes. */
export function createSelect(label, name, choices, resets, current = readRoute()[name] ?? choices[0]?.[0] ?? "") {
  const listed = choices.some(([value]) => value === current) ? choices : [...choices, [current, current]];
  const options = listed.map(([value, text]) => createElement("option", { value, selected: value === current }, text));
  const select = createElement("select", { name }, ...options);
  select.onchange = () => navigate(buildUrl({ ...resets, [name]: select.value }));
  return createField(label, select);
}

/** @param {string} label @param {keyof Route} name @param {string} value @param {string} [remainder] The parameter without value. */
function createRemovableChoice(label, name, value, remainder) {
  const link = createLink(buildUrl({ ...FIRST_PAGE, [name]: remainder }), `${value} ×`, true);
  link.title = `Remove ${value}`;
  return createField(label, createBlock("choices", link));
}

/** @param {Context} context */
export function createDimensionSelect(context) {
  const fields = listCountableFields(context).map(({ field }) => field);
  const pairs = PAIRS.filter((pair) => splitDimension(pair).every((field) => fields.includes(field)));
  const choices = [...fields, ...pairs].map((dimension) => [dimension, formatDimension(dimension)]);
  const [first, second] = splitSelectedDimension(context);
  return createSelect("Count by", "dimension", choices, { prefix_length: undefined }, second ? first : undefined);
}

/** Returns the route's dimension as a grouping and the field that divides it, or else undivided. @param {Context} context */
function splitSelectedDimension({ route: { dimension = "src_prefix" } }) {
  const parts = dimension.split("+");
  return parts.length === 2 && !PAIRS.includes(dimension) ? parts : [dimension];
}

/** Returns the list that divides each key by a second field. @param {Context} context */
export function createSecondDimensionSelect(context) {
  const [first = ""] = splitSelectedDimension(context);
  const others = listCountableFields(context).filter(({ field }) => field !== first);
  const choices = others.map(({ field }) => [`${first}+${field}`, formatDimension(field)]);
  const select = createSelect("And by", "dimension", [[first, "Nothing"], ...choices], { prefix_length: undefined });
  select.querySelector("select")?.setAttribute("name", "second_dimension");
  return !first.includes("+") && select;
}

// A roll-up of IPv6 prefixes is twice as long as one of IPv4, as /48 is of /24.
const PREFIX_CHOICES = [
  ["", "/24 and /48"],
  ["20", "/20 and /40"],
  ["16", "/16 and /32"],
  ["8", "/8 and /16"],
];
const ADDRESS_CHOICES = [["", "Whole addresses"], ["24", "/24 and /48"], ...PREFIX_CHOICES.slice(1)];

/** @param {Context} context */
export function createPrefixLengthSelect({ route: { dimension = "src_prefix" }, status }) {
  if (dimension === "dst_addr") return createSelect("Prefix length", "prefix_length", ADDRESS_CHOICES);
  return (
    dimension === "src_prefix" &&
    status.sketch !== "count" &&
    createSelect("Prefix length", "prefix_length", PREFIX_CHOICES)
  );
}

/** @param {Context} context */
export function createScopeSelect({ route, status }) {
  if (route.edge) return createRemovableChoice("Edge", "edge", route.edge);
  const regions = listRegions(status);
  if (regions.length > MAX_LISTED_REGION_COUNT)
    return route.region && createRemovableChoice("Region", "region", route.region);
  return createSelect(
    "Scope",
    "region",
    [["", "Whole fleet"], ...regions.sort().map((name) => [name, name])],
    FIRST_PAGE,
  );
}

/** A cluster with one layer has no such list. Another layer has other regions and edges. @param {Context} context */
export function createLayerSelect({ status: { layers = [] } }) {
  const choices = layers.map(({ name }) => [name === DEFAULT_LAYER ? "" : name, name]).sort();
  return (
    layers.length > 1 && createSelect("Layer", "layer", choices, { ...FIRST_PAGE, region: undefined, edge: undefined })
  );
}

export function createMeasureChoices() {
  return createChoices("Measure", "measure", [
    ["packets", "Packets"],
    ["bytes", "Bits"],
  ]);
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
  const choices = [["", "Previous period"], ...ages.map((age) => [age, `${age} earlier`])];
  return createSelect("Compare with", "baseline", choices, {}, findBaseline(context.route) ?? "");
}

/** Returns a form for typing a moment, or with both inputs a range. @param {Context} context */
export function createTimeForm({ route, epoch, status }, hasRange = true) {
  const span = findSpan(route, epoch);
  /** @param {string} name @param {number | false} seconds */
  const createInput = (name, seconds) => {
    const defaultValue = seconds !== false && route.epoch ? formatTime(toTimestamp(seconds)) : "";
    const title = "A time such as 14:52, 14:52:10, 2027-01-08 or 2027-01-08 14:52, or an age such as 90m, 2h30m or 6mo";
    return createElement("input", {
      name,
      defaultValue,
      title,
      placeholder: hasRange && name === "start" ? "hh:mm, date or 90m" : "hh:mm or date",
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
  form.dataset.now = String(findSpan({}, status.latest?.epoch ?? readClockEpoch()).end);
  form.oninput = form.onreset = () => {
    for (const input of [startInput, endInput]) input.setCustomValidity("");
  };
  form.onsubmit = (event) => {
    event.preventDefault();
    // A period that ends now stays live.
    if (hasRange && isDuration(startInput.value) && !endInput.value)
      return navigate(buildUrl({ window: startInput.value, epoch: undefined }));
    const now = Number(form.dataset.now);
    const start = parseTime(startInput.value, now);
    const end = hasRange && endInput.value ? parseEndTime(endInput.value, startInput.value, now) : start + 1;
    const [first, last] = [Math.min(start, end), Math.max(start, end)];
    if (first < now && start <= now)
      return navigate(buildSpanUrl({ start: first, end: Math.max(Math.min(last, now), first + 1) }));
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
  if (view === "alerts" || view === "overview") return "";
  const filters = FIELDS.map((field) => view !== "fleet" && route[field] && `${FIELD_TITLES[field]} ${route[field]}`);
  const scope = edge ? `Edge ${edge}` : region && `Region ${region}`;
  const label = view !== "fleet" && route.label && `Label ${route.label}`;
  return [scope, label, direction === "egress" && "Egress", ...filters].filter(Boolean).join(" · ");
}

/** Returns the controls that every view of keys has. @param {Context} context */
export function listTrafficControls(context) {
  const { route } = context;
  const conditions = route.label?.split("+") ?? [];
  return [
    createMeasureChoices(),
    createDirectionChoices(),
    createWindowSelect(context),
    createTimeForm(context, canReach(context, 2 * EPOCH_SECONDS)),
    createScopeSelect(context),
    createFilterForm(context),
    ...conditions.map((condition) =>
      createRemovableChoice(
        "Label filter",
        "label",
        condition,
        conditions.filter((other) => other !== condition).join("+"),
      ),
    ),
    ...FIELDS.map(
      (field) => route[field] && createRemovableChoice(`${FIELD_TITLES[field]} filter`, field, route[field]),
    ),
  ];
}
