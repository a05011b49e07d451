// Updates the document in place, so that the focus, the selected text and scroll positions survive.

/** Nodes with equal identities show the same thing. A chart has none, since uPlot owns its nodes. @param {Node} node */
function getIdentity(node) {
  if (!(node instanceof HTMLElement)) return node.nodeName;
  if (node.className === "chart") return node;
  return `${node.nodeName} ${node.dataset.key ?? node.getAttribute("name") ?? node.classList[0]}`;
}

/** Makes node look like source, and returns it. Its event handlers stay. @param {ChildNode} node @param {ChildNode} source */
function patchNode(node, source) {
  if (!(node instanceof Element && source instanceof Element)) {
    if (node.nodeValue !== source.nodeValue) node.nodeValue = source.nodeValue;
    return node;
  }
  // The content of a final element changes only with its identity.
  if (node.hasAttribute("data-is-final")) return node;
  const isValueReplaced = node.getAttribute("value") !== source.getAttribute("value");
  for (const name of new Set([...node.getAttributeNames(), ...source.getAttributeNames()])) {
    const value = source.getAttribute(name);
    // Only the user opens and closes a details element.
    if (value === node.getAttribute(name) || name === "open") continue;
    if (value === null) node.removeAttribute(name);
    // The content security policy forbids setting this attribute, and allows the property.
    else if (name === "style" && node instanceof HTMLElement) node.style.cssText = value;
    else node.setAttribute(name, value);
  }
  const { value } = /** @type {HTMLSelectElement} */ (source);
  patchChildren(node, [...source.childNodes]);
  if (node instanceof HTMLSelectElement) node.value = value;
  // Typed text stays until the page has another value for the input.
  if (node instanceof HTMLInputElement && isValueReplaced) node.value = value;
  return node;
}

/** Has the effect of replaceChildren, and keeps each node that shows the same thing as before. @param {Element} parent @param {Child[]} children */
export function patchChildren(parent, children) {
  const unused = Map.groupBy(parent.childNodes, getIdentity);
  const nodes = children
    .flatMap((child) => (typeof child === "string" ? new Text(child) : /** @type {ChildNode} */ (child) || []))
    .map((source) => {
      const node = unused.get(getIdentity(source))?.shift();
      return node ? patchNode(node, source) : source;
    });
  for (const node of [...unused.values()].flat()) node.remove();
  let next = parent.firstChild;
  for (const node of nodes) {
    // Moving a node would drop its focus and selection, so the others move around it.
    const isInUse = node.contains(document.activeElement) || node.contains(getSelection()?.anchorNode ?? null);
    if (node === next || isInUse) next = node.nextSibling;
    else parent.insertBefore(node, next);
  }
}
