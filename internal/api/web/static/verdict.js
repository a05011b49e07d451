// The panel that compares what an epoch achieved with the contract.

import { createBadge, createLink, createMuted, createPanel, createParagraph, createTable } from "./dom.js";
import { formatCount, formatPercent, formatQuantity } from "./format.js";
import { buildUrl, NO_FILTERS } from "./route.js";

const TITLE = "Contract";
const CHECK_TITLES = {
  fleet_budget: "Fleet budget, samples/s",
  fleet_target: "Fleet target",
  region_target: "Region target",
  edge_target: "Edge target",
  watch: "Watch",
};
/** @type {Record<Schemas["Check"]["verdict"], [Tone, string]>} */
const BADGES = { met: ["good", "Met"], unmet: ["bad", "Unmet"], unknown: ["neutral", "Unknown"] };

/** @param {Schemas["Check"]} check @param {number} value */
function formatValue({ unit }, value) {
  return unit === "relative_error" ? `±${formatPercent(value)}` : formatQuantity(value);
}

/** @param {Schemas["Check"]} check */
function createCheckName({ kind, dimension, key, measure }) {
  const suffix = measure === "bytes" ? ", bytes" : "";
  if (kind !== "watch") return CHECK_TITLES[kind] + suffix;
  return createLink(buildUrl({ ...NO_FILTERS, view: "key", dimension, key }), `Watch on ${key}${suffix}`);
}

/** @param {Schemas["Check"]} check */
function describeCheck(check) {
  const { kind, note, checked_count, unmet_count = 0, scope_count, unmet_scope_count = 0, checked_scope_count } = check;
  if (!checked_count) return note ?? "";
  const scopes = `${checked_scope_count ? "checked " : ""}${kind === "edge_target" ? "edges" : "regions"}`;
  const [count, total, noun] = scope_count
    ? [unmet_scope_count, checked_scope_count ?? scope_count, scopes]
    : [unmet_count, checked_count, "keys"];
  return `${formatCount(count)} of ${formatCount(total)} ${noun} missed. ${note ?? ""}`.trim();
}

/** @param {Schemas["Check"]} check @returns {boolean} whether only some scopes were checked, and none of them missed */
function isMetWhereChecked({ verdict, checked_count, checked_scope_count }) {
  return verdict === "unknown" && Boolean(checked_count && checked_scope_count);
}

/** @param {Schemas["Check"]} check */
function createVerdictBadge(check) {
  return isMetWhereChecked(check) ? createBadge("neutral", "Partly checked") : createBadge(...BADGES[check.verdict]);
}

/** @param {Schemas["Check"]} check */
function formatAchieved(check) {
  return check.verdict === "unknown" && !isMetWhereChecked(check) ? "–" : formatValue(check, check.achieved);
}

/** @param {Schemas["Verdict"] | Error} verdict */
export function createVerdictPanel(verdict) {
  if (verdict instanceof Error)
    return createPanel({ title: TITLE }, createParagraph(`Not available: ${verdict.message}`));
  return createPanel(
    { title: TITLE, note: `as achieved in this epoch, ${verdict.direction}`, isPartial: verdict.partial },
    createTable(verdict.checks, [
      ["Check", "name", createCheckName],
      ["Verdict", "", createVerdictBadge],
      ["Achieved", "number", formatAchieved],
      ["Limit", "number", (check) => (check.limit > 0 ? formatValue(check, check.limit) : "–")],
      ["", "wrapped optional", (check) => createMuted(describeCheck(check))],
    ]),
  );
}
