// The search box. The server recognizes what the text is, and suggests names.

import { fetchJson } from "./api.js";
import { createElement, createLink, createMuted, setChildren } from "./dom.js";
import { buildUrl, FIRST_PAGE, formatDimension, hasScopeAttribute, NO_FILTERS, navigate, readRoute } from "./route.js";

/** @param {Schemas["Suggestion"]} suggestion */
function buildSuggestionUrl({ kind, dimension, value, region, layer }) {
  if (kind === "key") return buildUrl({ ...NO_FILTERS, view: "key", dimension, key: value });
  const { view, dimension: shownDimension = "" } = readRoute();
  // The shown key may have no edge in the found scope.
  if (view === "key" && hasScopeAttribute(shownDimension))
    return buildUrl({ ...NO_FILTERS, region: undefined, edge: undefined, layer, dimension: kind, key: value });
  const scope = kind === "edge" ? { region, edge: value } : { region: value, edge: undefined };
  // Alerts and the overview have no scope.
  return buildUrl({ ...scope, ...FIRST_PAGE, layer, view: view === "alerts" || view === "overview" ? "top" : view });
}

/** @param {Schemas["Suggestion"]} suggestion */
function createSuggestion(suggestion) {
  const link = createLink(buildSuggestionUrl(suggestion), suggestion.value);
  link.className = "suggestion";
  link.append(" ", createMuted(suggestion.dimension ? formatDimension(suggestion.dimension) : suggestion.kind));
  return link;
}

/** @param {string} text */
function createNotice(text) {
  return createElement("p", { className: "suggestion" }, text);
}

/** Makes form, which has an input and a list, search as the user types. Enter opens only an exact match. @param {HTMLElement} form */
export function attachSearch(form) {
  const input = /** @type {HTMLInputElement} */ (form.querySelector("input"));
  const list = /** @type {HTMLElement} */ (form.querySelector(".suggestions"));
  /** Counts the searches and dismissals, so that a reply that one of them has overtaken shows nothing. */
  let searchCount = 0;
  const closeList = () => {
    searchCount++;
    setChildren(list, []);
  };
  /** @param {boolean} isSubmitted */
  const updateList = async (isSubmitted) => {
    const text = input.value.trim();
    if (!text) return closeList();
    const searchNumber = ++searchCount;
    const reply = await fetchJson("/search", { q: text }).catch((/** @type {Error} */ error) => error);
    if (searchNumber !== searchCount) return;
    if (reply instanceof Error) return setChildren(list, [createNotice(`The search failed: ${reply.message}`)]);
    const [best] = reply.suggestions;
    if (isSubmitted && best?.exact) return navigate(buildSuggestionUrl(best));
    setChildren(list, [
      !best && createNotice("No address, prefix, port, customer, region or edge matches."),
      !best && /[.:].*\/\d+$/.test(text) && createNotice("The longest prefixes are /24 for IPv4, and /48 for IPv6."),
      best && isSubmitted && createNotice(`Nothing is named ${text}. Choose one of these:`),
      ...reply.suggestions.map(createSuggestion),
    ]);
  };
  input.oninput = () => updateList(false);
  form.onsubmit = (event) => {
    event.preventDefault();
    updateList(true);
  };
  form.onkeydown = (event) => {
    const step = { ArrowDown: 1, ArrowUp: -1 }[event.key];
    if (!step && event.key !== "Escape") return;
    event.preventDefault();
    /** @type {HTMLElement[]} */
    const stops = [input, ...list.querySelectorAll("a")];
    const index = stops.indexOf(/** @type {HTMLElement} */ (event.target));
    stops.at(step ? (index + step) % stops.length : 0)?.focus();
    if (!step) closeList();
  };
  addEventListener("click", ({ target }) => form.contains(/** @type {Node} */ (target)) || closeList());
  addEventListener("popstate", closeList);
}
