// Builders of elements. Strings always become text nodes, so no key or name is ever parsed as HTML.

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {Record<string, string | boolean | null | undefined>} properties
 * @param {...Child} children
 */
export function createElement(tag, properties, ...children) {
  const element = document.createElement(tag);
  Object.assign(element, properties);
  setChildren(element, children);
  return element;
}

/** @param {Element} element @param {Child[]} children */
export function setChildren(element, children) {
  element.replaceChildren(...children.flatMap((child) => child || []));
}

/** @param {string} className @param {...Child} children */
export function createBlock(className, ...children) {
  return createElement("div", { className }, ...children);
}

/** Returns nodes for text in which an address breaks only after a colon or a plus sign, and never within a number. @param {string} text */
export function protectAddress(text) {
  if (!/\d\.\d+\.\d|:[\da-f]*:/.test(text) || /\s/.test(text)) return [text];
  return text
    .split(/(?<=[:+])(?!:)/)
    .flatMap((part) => [createElement("span", { className: "unbroken" }, part), createElement("wbr", {})]);
}

/** @param {string} href @param {string} text */
export function createLink(href, text, isCurrent = false) {
  const link = createElement("a", { href, ariaCurrent: isCurrent ? "true" : null }, ...protectAddress(text));
  link.dataset.key = text;
  return link;
}

/** @param {Tone} tone @param {string} text */
export function createBadge(tone, text) {
  return createElement("span", { className: `badge ${tone}` }, text);
}

/** @param {string} text */
export function createMuted(text) {
  return createElement("span", { className: "muted" }, text);
}

/** @param {string} text */
export function createParagraph(text) {
  return createElement("p", {}, text);
}

/** @param {Tone} tone @param {string} title @param {...Child} details */
export function createBanner(tone, title, ...details) {
  return createBlock(`banner ${tone}`, createElement("strong", {}, title), ...details);
}

/** @param {string} label @param {string} value @param {string} note */
export function createCard(label, value, note, isPartial = false) {
  return createBlock(
    isPartial ? "card partial" : "card",
    createBlock("", label),
    createElement("strong", {}, value),
    createBlock("", note),
  );
}

/** @param {"h1" | "h2"} tag @param {string} title @param {string} note */
export function createHeading(tag, title, note) {
  return createElement(tag, {}, ...protectAddress(title), " ", createElement("small", {}, note));
}

/** @param {{title: string, note?: string, isPartial?: boolean}} heading @param {...Child} children */
export function createPanel({ title, note = "", isPartial = false }, ...children) {
  const heading = createHeading("h2", title, note);
  if (isPartial) heading.append(" ", createBadge("warning", "Partial"));
  const panel = createElement("section", { className: isPartial ? "panel partial" : "panel" }, heading, ...children);
  panel.dataset.key = title;
  return panel;
}

/** Shows a failure in one panel, so that the others stay usable. @param {string} title @param {Promise<Child>} panel */
export function containFailure(title, panel) {
  return panel.catch((error) => createPanel({ title }, createParagraph(`Not available: ${error.message}`)));
}

/**
 * @template Row
 * @param {Row[]} rows
 * @param {Column<Row>[]} columns
 */
export function createTable(rows, columns) {
  if (rows.length === 0) return createParagraph("None.");
  const headers = columns.map(([title, className]) => createElement("th", { className, scope: "col" }, title));
  const body = rows.map((row, index) => {
    const cells = columns.map(([, className, render]) => {
      const child = render(row, index);
      return createElement("td", { className }, ...(typeof child === "string" ? protectAddress(child) : [child]));
    });
    const names = cells.filter((cell) => cell.className === "name");
    // A long name is cut, so its tooltip has all of it.
    for (const cell of names) cell.title = cell.textContent;
    const element = createElement("tr", {}, ...cells);
    element.dataset.key = names.map((cell) => cell.title).join("\n");
    return element;
  });
  return createElement(
    "table",
    {},
    createElement("thead", {}, createElement("tr", {}, ...headers)),
    createElement("tbody", {}, ...body),
  );
}

/** @param {string} label @param {HTMLElement} control */
export function createField(label, control) {
  const field = createElement(
    control.matches("select, input") ? "label" : "div",
    { className: "field" },
    label,
    control,
  );
  field.dataset.key = label;
  return field;
}
