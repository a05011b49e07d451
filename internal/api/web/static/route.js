// The URL holds all of the page's state, so every view can be shared. Controls only change the URL.

/** @type {Record<Field, string>} */
export const FIELD_TITLES = {
  src_prefix: "Source prefix",
  customer: "Customer",
  dst_port: "Destination port",
  protocol: "Protocol",
  src_port: "Source port",
  dst_addr: "Destination address",
  tcp_flags: "TCP flags",
  packet_length: "Packet length",
  src_asn: "Source AS",
  src_country: "Source country",
  ttl: "TTL",
  interface: "Interface",
};

export const DEFAULT_LAYER = "default";

export const FIELDS = /** @type {Field[]} */ (Object.keys(FIELD_TITLES));

/** The changes that remove every filter. @type {Route} */
export const NO_FILTERS = Object.fromEntries([...FIELDS, "label"].map((field) => [field, undefined]));

/** @param {Dimension} dimension */
export function splitDimension(dimension) {
  return /** @type {Field[]} */ (dimension.split("+"));
}

/** @param {Dimension} dimension */
export function formatDimension(dimension) {
  /** @type {Record<string, string>} */
  const titles = { ...FIELD_TITLES, region: "Region", edge: "Edge" };
  return splitDimension(dimension)
    .map((field) => titles[field] ?? field.replace(/^label\./, "Label "))
    .join(" + ");
}

/** The changes that list a table's rows from the first. @type {Route} */
export const FIRST_PAGE = { match: undefined, offset: undefined };

/** A URL without parameters is the overview, and another without a view is the traffic view. @returns {Route} */
export function readRoute() {
  const entries = [...new URLSearchParams(location.search)].filter(([, value]) => value !== "");
  return entries.length > 0 ? Object.fromEntries(entries) : { view: "overview" };
}

/** Returns the current URL with changes. An undefined value removes a parameter. @param {Route} changes */
export function buildUrl(changes) {
  const entries = Object.entries({ ...readRoute(), ...changes }).filter(([, value]) => value);
  return `?${new URLSearchParams(entries.length > 0 ? entries : { view: "top" })}`;
}

/** Stores the scroll position in the current entry of the browser's history. */
export function saveScrollPosition() {
  history.replaceState({ scrollY }, "");
}

/** @param {string} url */
export function navigate(url) {
  saveScrollPosition();
  history.pushState(null, "", url);
  dispatchEvent(new PopStateEvent("popstate"));
}

/** Navigates without leaving the current URL in the browser's history. @param {string} url */
export function redirect(url) {
  history.replaceState(null, "", url);
  dispatchEvent(new PopStateEvent("popstate"));
}

/** @param {Route} route @returns {Filters} */
export function selectFilters(route) {
  return Object.fromEntries(FIELDS.flatMap((field) => (route[field] ? [[field, route[field]]] : [])));
}

/** Reports whether route has a filter that the total of an answer ignores. A filter on interfaces is part of the scope. @param {Route} route */
export function hasFieldFilter(route) {
  return Object.keys(selectFilters(route)).some((field) => field !== "interface");
}

/** Returns the API parameters that select the traffic of a route, apart from its key and time. @param {Route} route */
export function selectTraffic(route) {
  const { dimension = "src_prefix", measure = "packets", direction, region, edge } = route;
  const scope = { ...(edge ? { edge } : { region }), label: route.label?.split("+") };
  return { dimension, measure, direction, ...scope, ...selectFilters(route) };
}

/** Returns the API parameters that roll up the prefixes of a ranking. @param {Route} route */
export function selectPrefixLengths({ dimension = "src_prefix", prefix_length }) {
  const length = Number(["src_prefix", "dst_addr"].includes(dimension) && prefix_length) || undefined;
  return { prefix_length: length, ipv6_prefix_length: length && 2 * length };
}

/** Returns the filters that select one key. Only a customer's name can hold a "+". @param {Dimension} dimension @param {string} key */
export function convertToFilters(dimension, key) {
  const fields = splitDimension(dimension);
  const pattern = fields.map((field) => (field === "customer" ? "(.*)" : "([^+]*)")).join("\\+");
  const values = fields.length === 1 ? [key] : (key.match(`^${pattern}$`)?.slice(1) ?? []);
  /** @type {Record<string, string | undefined>} */
  const filters = {};
  for (const [index, field] of fields.entries()) {
    const [, name] = field.match(/^label\.(.*)/) ?? [];
    if (name) {
      const others = (filters.label ?? readRoute().label ?? "").split("+");
      const kept = others.filter((condition) => condition && !condition.startsWith(`${name}=`));
      filters.label = [...kept, `${name}=${values[index]}`].join("+");
    } else {
      filters[field] = ["region", "edge"].includes(field) ? values[index]?.replaceAll("%2B", "+") : values[index];
    }
  }
  return /** @type {Route} */ (filters);
}

/** Returns the changes that turn the key of the current view, if it has one, into filters. @returns {Route} */
export function keepKeyAsFilters() {
  const { view, dimension = "src_prefix", key } = readRoute();
  return view === "key" && key ? { ...convertToFilters(dimension, key), key: undefined } : {};
}

/** Reports whether dimension has a region, an edge or a label. @param {Dimension} dimension */
export function hasScopeAttribute(dimension) {
  return /(^|\+)(region|edge|label\.)/.test(dimension);
}

/**
 * Returns the route of a key's view with a scope of only the edges that can have the key, so that another
 * edge's gap is no gap of that key. It returns undefined if the route's own scope excludes the key.
 * @param {Route} route @returns {Route | undefined}
 */
export function narrowToKey(route) {
  const { dimension = "src_prefix", key = "" } = route;
  // A scope cannot state a name with a comma or an escape.
  if (!hasScopeAttribute(dimension) || /[,%]/.test(key)) return route;
  const { region, edge, label = route.label } = convertToFilters(dimension, key);
  /** @param {string | undefined} list @param {string | undefined} name */
  const excludes = (list, name) => list && name && !list.split(",").includes(name);
  const parseLabels = (text = "") =>
    new Map(text.split("+").map((condition) => [condition.split("=")[0], condition.split("=")[1]]));
  const keyLabels = parseLabels(label);
  const excludesLabel = [...parseLabels(route.label)].some(([name, list]) => excludes(list, keyLabels.get(name)));
  if (excludes(route.region, region) || excludes(route.edge, edge) || excludesLabel) return undefined;
  // An edge as the scope would replace the route's regions.
  return { ...route, region: region ?? route.region, edge: route.edge ?? (route.region ? undefined : edge), label };
}

/** Returns the route of the key whose count is the total of the filtered traffic, if there is one. @param {Context} context @returns {(Route & {key: string}) | undefined} */
export function locateFilteredTotal({ route, choices }) {
  const field = /** @type {Field | undefined} */ (choices.total_field);
  return field && { ...route, dimension: field, key: route[field] ?? "", [field]: undefined };
}
