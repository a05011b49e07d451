// The form that adds a filter by region, edge, interface, label or field.

import { fetchJson } from "./api.js";
import { listCountableFields } from "./choices.js";
import { createElement, createField, setChildren } from "./dom.js";
import { buildUrl, convertToFilters, formatDimension, navigate } from "./route.js";

const SUGGESTION_COUNT = 20;

/** The values of each label in the newest update. A form that is kept has the handlers of an earlier one. @type {Record<string, string[]>} */
let labelValues = {};

/** @param {string} field @param {string} text */
async function listSuggestions(field, text) {
  const values = labelValues[field.replace(/^label\./, "")];
  if (field.startsWith("label.")) return [...(values ?? []), "none"];
  if (!text) return [];
  const reply = await fetchJson("/search", { q: text, limit: 100 }).catch(() => undefined);
  const matches = reply?.suggestions.filter(({ kind, dimension }) => (dimension ?? kind) === field) ?? [];
  return matches.slice(0, SUGGESTION_COUNT).map(({ value }) => value);
}

/** @param {Context} context */
export function createFilterForm(context) {
  labelValues = context.choices.label_values ?? {};
  const countable = listCountableFields(context).map(({ field }) => String(field));
  const labels = Object.keys(labelValues).map((name) => `label.${name}`);
  const fields = [...new Set(["region", "edge", "interface", ...labels, ...countable])];
  const select = createElement(
    "select",
    { name: "filter_field", ariaLabel: "Field of the filter" },
    ...fields.map((value) => createElement("option", { value }, formatDimension(value))),
  );
  const list = createElement("datalist", { id: "filter-values" });
  const input = createElement("input", {
    name: "filter_value",
    ariaLabel: "Value of the filter",
    title: "Regions, interfaces and a label's values can be several, joined by commas",
    autocomplete: "off",
    required: true,
  });
  input.setAttribute("list", list.id);
  const form = createElement(
    "form",
    { className: "joined", name: "filter" },
    select,
    input,
    list,
    createElement("button", {}, "Add"),
  );
  // An update replaces the form only if the fields differ, so the chosen field and the suggestions stay.
  form.dataset.key = fields.join();
  form.dataset.isFinal = "true";
  form.oninput = input.onfocus = async () => {
    const [field, text] = [select.value, input.value];
    const values = await listSuggestions(field, text.trim());
    if (field !== select.value || text !== input.value) return;
    setChildren(
      list,
      values.map((value) => createElement("option", { value })),
    );
  };
  form.onsubmit = (event) => {
    event.preventDefault();
    const otherScope = { region: { edge: undefined }, edge: { region: undefined } }[select.value];
    // A customer's name can hold a comma and a space.
    const value = select.value === "customer" ? input.value : input.value.replace(/\s*,\s*/g, ",");
    navigate(buildUrl({ ...otherScope, ...convertToFilters(select.value, value.trim()) }));
  };
  return createField("Filter", form);
}
