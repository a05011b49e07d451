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
function describeCheck({ kind, note, checked_count, unmet_count = 0, scope_count, unmet_scope_count = 0 }) {
  if (!checked_count) return note ?? "";
  const [count, total, noun] = scope_count
    ? [unmet_scope_count, scope_count, kind === "edge_target" ? "edges" : "regions"]
    : [unmet_count, checked_count, "keys"];
  return `${formatCount(count)} of ${formatCount(total)} ${noun} missed. ${note ?? ""}`.trim();
}

/** @param {Schemas["Verdict"] | Error} verdict */
export function createVerdictPanel(verdict) {
  if (verdict instanceof Error)
    return createPanel({ title: TITLE }, createParagraph(`Not available: ${verdict.message}`));
  return createPanel(
    { title: TITLE, note: `as achieved in this epoch, ${verdict.direction}`, isPartial: verdict.partial },
    createTable(verdict.checks, [
      ["Check", "name", createCheckName],
      ["Verdict", "", ({ verdict }) => createBadge(...BADGES[verdict])],
      ["Achieved", "number", (check) => (check.verdict === "unknown" ? "–" : formatValue(check, check.achieved))],
      ["Limit", "number", (check) => (check.limit > 0 ? formatValue(check, check.limit) : "–")],
      ["", "wrapped optional", (check) => createMuted(describeCheck(check))],
    ]),
  );
}
