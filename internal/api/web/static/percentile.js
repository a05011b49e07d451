// The card of the 95th percentile of five-minute rates.

import { createRateCard, createUnknownCard } from "./answer.js";
import { fetchJson } from "./api.js";
import { createCard, createLink } from "./dom.js";
import { convertToRate, formatCount, formatDuration } from "./format.js";
import { buildUrl, selectTraffic } from "./route.js";
import { findSpan, parseDuration, selectSpan, toTimestamp } from "./time.js";

const LABEL = "95th percentile of 5-minute rates";
const MIN_PERCENTILE_SECONDS = 3600;
/** The dimensions that operators bill by, or buy capacity for. */
const BILLED_DIMENSION = /^((customer|src_asn|region|edge|interface|label\.[^+]+)(\+|$))+$/;

/**
 * Returns the card of a key in the selected time, or the reason why it has no figure.
 * @param {Context} context @param {string} [key] Without it, the card is that of the scope's total.
 */
export async function loadPercentileCard({ route, epoch }, key) {
  const traffic = selectTraffic(route);
  if (key !== undefined && !BILLED_DIMENSION.test(traffic.dimension)) return undefined;
  if (parseDuration(route.window) < MIN_PERCENTILE_SECONDS) {
    const card = createCard(LABEL, "–", "Needs a period of 1 h or more. ");
    card.lastChild?.appendChild(createLink(buildUrl({ window: "30d" }), "Show 30 days"));
    return card;
  }
  const subject = key === undefined ? { dimension: undefined } : { key: [key] };
  try {
    const reply = await fetchJson("/percentile", { ...traffic, ...subject, ...selectSpan(findSpan(route, epoch)) });
    if (reply.results[0]?.no_covered_edge) return createUnknownCard(LABEL);
    const step = { start: toTimestamp(0), end: toTimestamp(reply.step_seconds) };
    const length = formatDuration(reply.step_count * reply.step_seconds);
    const isShortened = reply.uncovered?.some(({ reason }) => reason !== "not_ended");
    const gaps = reply.gap_count > 0 ? `, ${formatCount(reply.gap_count)} with gaps` : "";
    const suffix = `, from ${isShortened ? "only " : ""}${length} (${formatCount(reply.step_count)} samples${gaps})`;
    return (
      reply.results[0] && createRateCard(LABEL, convertToRate(reply.results[0], reply.measure, step), reply, suffix)
    );
  } catch (caught) {
    const error = /** @type {Error & {status?: number}} */ (caught);
    const hasNoStep = error.status === 404;
    const card = createCard(
      LABEL,
      "Unknown",
      hasNoStep ? "No whole five-minute step of this period is stored." : error.message,
    );
    card.title = error.message;
    return card;
  }
}
