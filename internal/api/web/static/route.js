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

export const FIELDS = /** @type {Field[]} */ (Object.keys(FIELD_TITLES));

/** The changes that remove every filter. @type {Route} */
export const NO_FILTERS = Object.fromEntries(FIELDS.map((field) => [field, undefined]));

/** @param {Dimension} dimension */
export function splitDimension(dimension) {
  return /** @type {Field[]} */ (dimension.split("+"));
}

/** @param {Dimension} dimension */
export function formatDimension(dimension) {
  return splitDimension(dimension)
    .map((field) => FIELD_TITLES[field] ?? field)
    .join(" + ");
}

/** @returns {Route} */
export function readRoute() {
  return Object.fromEntries([...new URLSearchParams(location.search)].filter(([, value]) => value !== ""));
}

/** Returns the current URL with changes. An undefined value removes a parameter. @param {Route} changes */
export function buildUrl(changes) {
  return `?${new URLSearchParams(Object.entries({ ...readRoute(), ...changes }).filter(([, value]) => value))}`;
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

/** Returns the API parameters that select the traffic of a route, apart from its key and time. @param {Route} route */
export function selectTraffic(route) {
  const { dimension = "src_prefix", measure = "packets", direction, region, edge } = route;
  return { dimension, measure, direction, ...(edge ? { edge } : { region }), ...selectFilters(route) };
}

/** Returns the filters that select one key. Only a customer's name can hold a "+". @param {Dimension} dimension @param {string} key */
export function convertToFilters(dimension, key) {
  const fields = splitDimension(dimension);
  const pattern = fields.map((field) => (field === "customer" ? "(.*)" : "([^+]*)")).join("\\+");
  const values = key.match(`^${pattern}$`)?.slice(1) ?? [];
  return /** @type {Filters} */ (Object.fromEntries(fields.map((field, index) => [field, values[index]])));
}

/** Returns the changes that turn the key of the current view, if it has one, into filters. @returns {Route} */
export function keepKeyAsFilters() {
  const { view, dimension = "src_prefix", key } = readRoute();
  return view === "key" && key ? { ...convertToFilters(dimension, key), key: undefined } : {};
}

/** Returns the route of the key whose count is the total of the filtered traffic, if there is one. @param {Context} context @returns {(Route & {key: string}) | undefined} */
export function locateFilteredTotal({ route, choices }) {
  const field = /** @type {Field | undefined} */ (choices.total_field);
  return field && { ...route, dimension: field, key: route[field] ?? "", [field]: undefined };
}
