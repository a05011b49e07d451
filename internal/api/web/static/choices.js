// What the server can count for a selection, and whether it must pull that from the edges.

import { fetchJson } from "./api.js";
import { DEFAULT_LAYER, readRoute, selectFilters } from "./route.js";
import { findSpan } from "./time.js";

/** @type {Map<string, Schemas["Choices"]>} */
const cache = new Map();
let cachedMinute = 0;

/** Choices depend only on the selection and on what the cluster counts, so updates reuse them. @param {Route} route @param {Status} status */
export async function loadChoices(route, { sketch, dimensions, derived_fields }) {
  const scope = { layer: route.layer, edge: route.edge, label: route.label?.split("+") };
  const parameters = { dimension: route.dimension ?? "src_prefix", ...scope, ...selectFilters(route) };
  // A new label shows within a minute.
  const minute = Math.floor(Date.now() / 60_000);
  if (minute !== cachedMinute) cache.clear();
  cachedMinute = minute;
  const cacheKey = JSON.stringify([parameters, sketch, dimensions, derived_fields]);
  const choices = cache.get(cacheKey) ?? (await fetchJson("/choices", parameters));
  cache.set(cacheKey, choices);
  return choices;
}

/** Reports whether choice needs a pull for the selected time. @param {Context} context */
export function isPulled({ route, choices }, choice = choices.selected) {
  return route.window ? choice.range_pulled : choice.pulled;
}

/** Returns the Unix time until which a pull reaches all of the selected time. @param {Context} context */
export function findPullExpiry({ route, epoch, choices }) {
  return findSpan(route, epoch).start + choices.pull_seconds;
}

/** Returns how many seconds back the edges' samples or the stored sample rows reach. @param {Schemas["Choices"]} choices */
export function findSampleReach({ pull_seconds, row_seconds }) {
  return Math.max(pull_seconds, row_seconds);
}

/** Returns the fields by which the traffic of the context's choices can be counted at the selected time. @param {Context} context */
export function listCountableFields(context) {
  const now = findSpan({}, context.status.latest?.epoch ?? context.epoch).end;
  const hasSamples = now <= findSpan(context.route, context.epoch).start + findSampleReach(context.choices);
  return context.choices.dimensions.flatMap((choice) => {
    const needsPull = isPulled(context, choice);
    return hasSamples || !needsPull ? [{ field: /** @type {Field} */ (choice.dimension), needsPull }] : [];
  });
}

/** Returns the regions of the page's layer. One that is moving is on two shards. @param {Status} status */
export function listRegions({ shards, layers }) {
  const layer = layers?.find(({ name }) => name === (readRoute().layer ?? DEFAULT_LAYER));
  return [...new Set(shards.flatMap(({ shard, regions }) => (!layer || layer.shards.includes(shard) ? regions : [])))];
}
