import { readRoute } from "./route.js";

/** These read all layers, or find the layer of an edge. */
const UNLAYERED_PATH = /^\/(alerts|explain|search)/;
const TOKEN_STORAGE_KEY = "sketchmon-token";
const REQUEST_TIMEOUT_MS = 35_000;
const RECONNECT_DELAY_MS = 1000;
// The server sends at least a heartbeat every 10 s.
const STREAM_TIMEOUT_MS = 12_000;

export class ApiError extends Error {
  /** @param {Problem} problem */
  constructor(problem) {
    super(problem.detail);
    this.status = problem.status;
  }
}

/** Reports whether the server has asked for a token, or refused the one that it got. @param {unknown} error */
export function isUnauthorized(error) {
  return error instanceof ApiError && error.status === 401;
}

/** Keeps the token for this tab only. @param {string} token */
export function saveToken(token) {
  sessionStorage.setItem(TOKEN_STORAGE_KEY, token);
}

// The address that "sketchmon up" prints has a token in its fragment, which a browser does not send.
const linkedToken = new URLSearchParams(location.hash.slice(1)).get("token");
if (linkedToken) {
  saveToken(linkedToken);
  history.replaceState(null, "", location.pathname + location.search);
}

export function hasToken() {
  return sessionStorage.getItem(TOKEN_STORAGE_KEY) !== null;
}

/** @param {string} path @param {AbortSignal} signal */
async function sendRequest(path, signal) {
  const token = sessionStorage.getItem(TOKEN_STORAGE_KEY);
  // fetch would throw the same TypeError as for an unreachable server.
  if (token && /[^ -~]/.test(token))
    throw new ApiError(/** @type {Problem} */ ({ status: 401, detail: "the token has a character outside ASCII" }));
  const response = await fetch(`api/v1${path}`, { signal, headers: token ? { Authorization: `Bearer ${token}` } : {} });
  if (response.ok) return response;
  const fallback = { status: response.status, detail: `HTTP status ${response.status}` };
  throw new ApiError(await response.json().catch(() => fallback));
}

/** @param {string} path @param {object} [parameters] An array repeats its parameter; an empty value omits it. The layer defaults to the page's. */
function buildTarget(path, parameters) {
  const layer = UNLAYERED_PATH.test(path) ? undefined : readRoute().layer;
  const search = new URLSearchParams();
  for (const [name, values] of Object.entries({ layer, ...parameters })) {
    for (const value of [values].flat()) {
      if (value !== undefined && value !== "") search.append(name, String(value));
    }
  }
  return `${path}?${search}`;
}

/** @param {string} path @param {object} [parameters] */
function sendQuery(path, parameters, timeoutMs = REQUEST_TIMEOUT_MS) {
  return sendRequest(buildTarget(path, parameters), AbortSignal.timeout(timeoutMs));
}

/**
 * @template {ReadPath} Path
 * @param {Path} path
 * @param {ReadParameters<Path>} [parameters]
 * @param {number} [timeoutMs]
 * @returns {Promise<ReadReply<Path>>}
 */
export async function fetchJson(path, parameters, timeoutMs) {
  return (await sendQuery(path, parameters, timeoutMs)).json();
}

/** Saves a reply as a file. A plain link could not send the token. @param {string} path @param {object} parameters @param {string} fileName */
export async function downloadFile(path, parameters, fileName) {
  const href = URL.createObjectURL(await (await sendQuery(path, parameters)).blob());
  Object.assign(document.createElement("a"), { href, download: fileName }).click();
  URL.revokeObjectURL(href);
}

/**
 * Calls onChange at each event, and each time that the stream fails. EventSource
 * is not used because it can neither send a token nor notice a silent server. A refused token ends the stream for good.
 * @param {AbortSignal} stop
 * @param {(failure?: Error) => void} onChange
 */
export async function followEvents(stop, onChange) {
  while (!stop.aborted) {
    const controller = new AbortController();
    const startTimer = () => setTimeout(() => controller.abort(new Error("no heartbeat")), STREAM_TIMEOUT_MS);
    let timer = startTimer();
    try {
      const { body } = await sendRequest(buildTarget("/events"), AbortSignal.any([stop, controller.signal]));
      const reader = body?.pipeThrough(new TextDecoderStream()).getReader();
      for (let text = ""; ;) {
        const chunk = await reader?.read();
        if (!chunk || chunk.done) throw new Error("the event stream ended");
        clearTimeout(timer);
        timer = startTimer();
        const events = (text + chunk.value).split("\n\n");
        text = events.pop() ?? "";
        if (events.some((event) => event.startsWith("event:"))) onChange();
      }
    } catch (error) {
      clearTimeout(timer);
      if (!stop.aborted) onChange(/** @type {Error} */ (error));
      if (isUnauthorized(error)) return;
    }
    await new Promise((resolve) => setTimeout(resolve, RECONNECT_DELAY_MS));
  }
}
