// Routes between the views, and updates the current one when the server announces an epoch.

import * as alertsView from "./alerts.js";
import { ApiError, fetchJson, followEvents, isUnauthorized } from "./api.js";
import * as changesView from "./changes.js";
import { releaseCharts, resetHiddenSeries, waitUntilDragEnds } from "./chart.js";
import { loadChoices } from "./choices.js";
import { createLayerSelect, describeSelection } from "./controls.js";
import { createBadge, createLink } from "./dom.js";
import { describeFailure, isOutage } from "./failure.js";
import * as fleetView from "./fleet.js";
import { formatCount, formatTime } from "./format.js";
import * as keyView from "./key.js";
import * as overviewView from "./overview.js";
import { patchChildren } from "./patch.js";
import { buildUrl, FIRST_PAGE, navigate, readRoute, saveScrollPosition } from "./route.js";
import { attachSearch } from "./search.js";
import { findSpan, isDuration, parseDuration, readClockEpoch, toTimestamp } from "./time.js";
import * as topView from "./top.js";

const MIN_UPDATE_INTERVAL_MS = 500;
const MAX_UPDATE_INTERVAL_MS = 5000;
// The pause after an update is this many times its duration, so that open pages cannot saturate a slow server.
const BACKOFF_FACTOR = 4;
const RETRY_INTERVAL_MS = 2000;
/** A live view of a long period is updated after this share of it, and at least every MAX_STALE_MS. */
const STALE_PERIOD_SHARE = 1 / 720;
const MAX_STALE_MS = 300_000;

/** @type {Map<string | undefined, View>} */
const VIEWS = new Map(
  Object.entries({
    overview: overviewView,
    top: topView,
    key: keyView,
    changes: changesView,
    fleet: fleetView,
    alerts: alertsView,
  }),
);
const TABS = Object.entries({
  overview: "Overview",
  top: "Traffic",
  changes: "Changes",
  fleet: "Fleet",
  alerts: "Alerts",
});

/** @param {string} id */
const getElement = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
const content = getElement("content");

/** The newest status. It names the other coordinators once this one is unreachable. @type {Status | undefined} */
let knownStatus;
/** Counts the loads, so that one that began before a navigation or a change of visibility shows nothing. */
let loadCount = 0;
let isUpdating = false;
let isUpdateDue = false;
/** Set while the page is paused on a complete answer, which no later epoch changes. */
let isFinal = false;
let updateTimer = 0;
/** The value of performance.now() until which a new epoch starts no update. */
let freshUntil = 0;
let firingCount = 0;
/** Where to scroll once the view of a history entry has loaded. @type {number | undefined} */
let pendingScrollY = history.state?.scrollY;

function renderHeader() {
  patchChildren(getElement("selection"), [describeSelection(readRoute())]);
  const { view = "top" } = readRoute();
  const tabs = TABS.map(([name, title]) => {
    const changes = { ...FIRST_PAGE, ...(name === "overview" && overviewView.WHOLE_FLEET), view: name, key: undefined };
    const link = createLink(buildUrl(changes), title, name === (view === "key" ? "top" : view));
    if (name === "alerts" && firingCount > 0) link.append(" ", createBadge("bad", formatCount(firingCount)));
    return link;
  });
  patchChildren(getElement("navigation"), tabs);
}

/** @param {Child[]} children */
function renderClock(...children) {
  patchChildren(getElement("clock"), children);
}

/** @param {Context} context @param {boolean} isPartial @returns {Child[]} */
function describeClock({ route, epoch, status: { latest } }, isPartial) {
  const endTime = formatTime(toTimestamp(findSpan(route, epoch).end));
  if (!route.epoch) {
    return [
      isPartial ? createBadge("warning", "Live, partial") : createBadge("good", "Live"),
      `Epoch ${epoch}, ended ${endTime.slice(11)} UTC`,
      createLink(buildUrl({ epoch: String(epoch) }), "Pause"),
    ];
  }
  return [
    createBadge("neutral", "Paused"),
    epoch > 0 && createLink(buildUrl({ epoch: String(epoch - 1) }), "‹ Earlier"),
    `Epoch ${epoch}, ${epoch > (latest?.epoch ?? epoch) ? "ends" : "ended"} ${endTime} UTC`,
    latest && epoch < latest.epoch && createLink(buildUrl({ epoch: String(epoch + 1) }), "Later ›"),
    createLink(buildUrl({ epoch: undefined }), "Resume"),
  ];
}

/** @param {Error} error @param {Status | undefined} status The status that was read with the failed load. @param {Context} [context] */
function renderFailure(error, status, context) {
  // After a navigation, the content belongs to another view.
  if (content.ariaBusy || !isOutage(error) || isUnauthorized(error)) patchChildren(content, []);
  content.className = "stale";
  if (isOutage(error)) renderClock(createBadge("bad", "No answer"));
  const state = { status: knownStatus, isStatusCurrent: Boolean(status), hasContent: content.hasChildNodes(), context };
  patchChildren(getElement("error"), describeFailure(error, state));
}

/** @param {number} delay */
function scheduleUpdate(delay) {
  clearTimeout(updateTimer);
  updateTimer = setTimeout(requestUpdate, delay);
}

/** Scrolls in the frame after the next, since charts get their size in the next one. */
function restoreScrollPosition() {
  const top = pendingScrollY;
  pendingScrollY = undefined;
  if (top !== undefined) requestAnimationFrame(() => requestAnimationFrame(() => scrollTo(0, top)));
}

/** Returns the alerts, and shows on their tab how many are firing. A server without alerting has none. @returns {Context["alerts"]} */
async function loadAlerts() {
  const state = await fetchJson("/alerts", { omit: "rules" }).catch((/** @type {Error} */ error) => error);
  if (state instanceof Error) return state instanceof ApiError && state.status === 501 ? undefined : state;
  firingCount = state.alerts.filter(({ resolved_at }) => !resolved_at).length;
  renderHeader();
  return state;
}

/** Refuses a duration that parseDuration would take for one epoch. @param {Route} route */
function checkDurations({ window, baseline }) {
  for (const [name, text] of Object.entries({ window, baseline })) {
    if (text === undefined || isDuration(text)) continue;
    const detail = `${name} "${text}" is not a duration such as 90s, 2h30m, 7d or 6mo`;
    throw new ApiError(/** @type {Problem} */ ({ status: 400, detail }));
  }
}

/** Returns the newest epoch if the status has none. An outage fails with its cause. A cluster without an edge still has its past. */
async function findNewestEpoch() {
  const fleet = await fetchJson("/fleet", { epochs: 1 }).catch((error) =>
    isOutage(error) ? Promise.reject(error) : undefined,
  );
  return fleet?.epoch ?? readClockEpoch();
}

/** Reads the status first, so that every part of the view is of one epoch. */
async function loadView() {
  const loadNumber = ++loadCount;
  const route = readRoute();
  /** @type {View} */
  const view = VIEWS.get(route.view) ?? topView;
  /** @type {Context | undefined} */
  let context;
  let status;
  /** @type {Child[] | Error} */
  let result;
  try {
    status = await fetchJson("/status");
    knownStatus = status;
    checkDurations(route);
    const epoch = route.epoch ?? status.latest?.epoch ?? (await findNewestEpoch());
    const alerts = loadAlerts();
    context = { route, status, alerts, choices: await loadChoices(route, status), epoch: Number(epoch) || 0 };
    if (loadNumber !== loadCount) return;
    patchChildren(getElement("toolbar"), [
      ...view.createToolbar(context),
      view !== alertsView && createLayerSelect(context),
    ]);
    result = await view.loadContent(context);
  } catch (error) {
    result = /** @type {Error} */ (error);
  }
  await waitUntilDragEnds();
  if (loadNumber !== loadCount) return;
  if (result instanceof Error) {
    renderFailure(result, status, context);
    if (isOutage(result) && !isUnauthorized(result)) scheduleUpdate(RETRY_INTERVAL_MS);
  } else {
    patchChildren(getElement("error"), []);
    patchChildren(content, result);
    content.className = "";
  }
  const isPartial = Boolean(content.querySelector(".partial, .banner.warning"));
  if (context && !(result instanceof Error && isOutage(result))) renderClock(...describeClock(context, isPartial));
  const hasLaterEpoch = context !== undefined && context.epoch < (status?.latest?.epoch ?? 0);
  isFinal = hasLaterEpoch && !isPartial && !view.IS_NEVER_FINAL && !(result instanceof Error);
  if (view.POLL_INTERVAL_MS && !route.epoch && !(result instanceof Error)) scheduleUpdate(view.POLL_INTERVAL_MS);
  const freshMs = 1000 * parseDuration(route.window) * STALE_PERIOD_SHARE;
  freshUntil =
    result instanceof Error || freshMs <= MAX_UPDATE_INTERVAL_MS
      ? 0
      : performance.now() + Math.min(freshMs, MAX_STALE_MS);
  content.ariaBusy = null;
  document.title = isPartial ? "Partial · sketchmon" : "sketchmon";
  releaseCharts();
  restoreScrollPosition();
}

/** Loads the view again, unless the tab is hidden. Requests that arrive meanwhile are merged into one. */
async function requestUpdate() {
  isUpdateDue = true;
  if (isUpdating) return;
  isUpdating = true;
  while (isUpdateDue && !document.hidden) {
    isUpdateDue = false;
    const startTime = performance.now();
    await loadView();
    const delay = (performance.now() - startTime) * BACKOFF_FACTOR;
    await new Promise((resolve) =>
      setTimeout(resolve, Math.max(MIN_UPDATE_INTERVAL_MS, Math.min(delay, MAX_UPDATE_INTERVAL_MS))),
    );
  }
  isUpdating = false;
}

/** @param {Error} [failure] */
function handleEvent(failure) {
  // A paused coordinator accepts a request and never answers it, so the page does not wait for one.
  if (failure) renderFailure(failure, undefined);
  if (failure || (!isFinal && performance.now() >= freshUntil)) requestUpdate();
  else loadAlerts();
  const followUpDelay = VIEWS.get(readRoute().view)?.FOLLOW_UP_DELAY_MS;
  if (followUpDelay && !isFinal && !isUnauthorized(failure)) scheduleUpdate(followUpDelay);
}

/** A navigation that changes the result of this function starts at the top of the page. */
function describeSubject() {
  const { view, key, rule, firing, region, edge } = readRoute();
  return JSON.stringify([view, key, rule, firing, region, edge]);
}

let shownSubject = describeSubject();
history.scrollRestoration = "manual";
addEventListener("scrollend", () => pendingScrollY === undefined && saveScrollPosition());
addEventListener("popstate", () => {
  pendingScrollY = history.state?.scrollY;
  if (shownSubject !== describeSubject()) {
    scrollTo(0, 0);
    resetHiddenSeries();
  }
  shownSubject = describeSubject();
  for (const form of document.forms) form.reset();
  content.ariaBusy = "true";
  renderHeader();
  if (followedLayer === readRoute().layer) loadView();
  else followWhileVisible();
});

addEventListener("click", (event) => {
  const href = event.target instanceof Element ? event.target.closest("a")?.getAttribute("href") : undefined;
  if (!href?.startsWith("?") || event.ctrlKey || event.metaKey || event.shiftKey) return;
  event.preventDefault();
  navigate(href);
});

// A hidden tab closes its stream, since a browser allows a server only six connections over all tabs.
let following = new AbortController();
/** Each layer has its own newest epoch. @type {string | undefined} */
let followedLayer;
function followWhileVisible() {
  following.abort();
  followedLayer = readRoute().layer;
  loadCount++;
  if (!readRoute().epoch) {
    content.className = "stale";
    renderClock(createBadge("neutral", "Updating"));
  }
  if (document.hidden) return;
  following = new AbortController();
  requestUpdate();
  followEvents(following.signal, handleEvent);
}

document.addEventListener("visibilitychange", followWhileVisible);
attachSearch(getElement("search"));
renderHeader();
followWhileVisible();
