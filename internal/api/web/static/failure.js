// What the page shows instead of an answer: the cause, and what to do about it.

import { ApiError, hasToken, isUnauthorized, saveToken } from "./api.js";
import { isPulled } from "./choices.js";
import { createCoordinatorPanel, listCoordinators } from "./coordinators.js";
import { createBanner, createBlock, createElement, createLink, createParagraph } from "./dom.js";
import { buildUrl, NO_FILTERS, readRoute } from "./route.js";

/** Reports whether error concerns the cluster, and not only the selection. @param {Error} error */
export function isOutage(error) {
  return !(error instanceof ApiError && [400, 404, 429, 501].includes(error.status));
}

export function createTokenBanner() {
  const input = createElement("input", { type: "password", name: "token", ariaLabel: "Read token", required: true });
  const form = createElement("form", {}, input, createElement("button", {}, "Sign in"));
  form.onsubmit = (event) => {
    event.preventDefault();
    saveToken(input.value.trim());
    location.reload();
  };
  return createBanner(
    "neutral",
    hasToken() ? "The token was refused" : "This cluster needs a token",
    createParagraph(
      "Enter your token, or the content of read.token from sketchmon init. It is kept for this tab only.",
    ),
    form,
  );
}

/** Returns links to the current view on the other coordinators that answered last. @param {Status | undefined} status */
function listOtherCoordinators(status) {
  return listCoordinators(status).map(
    ({ name, url }) => name !== status?.name && url && createLink(url, `Open ${name}`),
  );
}

/** Names the coordinators that are down, and those that wait for others. @param {Status} status */
function listCauses(status) {
  const members = listCoordinators(status);
  const unreachable = members.filter(({ isReachable }) => !isReachable).map(({ name }) => name);
  return [
    ...members.map(
      ({ name, waiting_for }) =>
        waiting_for && createParagraph(`${name} has restarted, and is waiting for ${waiting_for.join(", ")}.`),
    ),
    unreachable.length > 0 &&
      createParagraph(`It cannot reach ${unreachable.join(", ")}. Start those that are down, or repair the network.`),
  ];
}

/** @param {Error} error @param {Context | undefined} context */
function createSelectionBanner(error, context) {
  const isExpiredPull = error instanceof ApiError && error.status === 404 && context?.route.epoch && isPulled(context);
  const stored = { ...NO_FILTERS, view: "top", dimension: undefined, key: undefined, edge: undefined };
  return createBanner(
    "neutral",
    isExpiredPull
      ? "This selection needs the edges' samples, and they have none of that time"
      : "This selection has no answer",
    createParagraph(error.message),
    createBlock(
      "links",
      isExpiredPull && createLink(buildUrl(stored), "Show what is stored of that time"),
      readRoute().epoch && createLink(buildUrl({ epoch: undefined, window: undefined }), "Show the newest epoch"),
      Object.keys(NO_FILTERS).some((name) => name in readRoute()) &&
        createLink(buildUrl(NO_FILTERS), "Remove the filters"),
      createLink("?", "Start again"),
    ),
  );
}

/**
 * @param {Error} error
 * @param {{status: Status | undefined, isStatusCurrent: boolean, hasContent: boolean, context?: Context}} state
 * @returns {Child[]}
 */
export function describeFailure(error, { status, isStatusCurrent, hasContent, context }) {
  if (isUnauthorized(error)) return [createTokenBanner()];
  if (error instanceof ApiError && error.status === 403 && error.message.includes("token for one customer")) {
    location.replace("customer.html");
    return [];
  }
  if (!isOutage(error)) return [createSelectionBanner(error, context)];
  const isReachable = error instanceof ApiError || isStatusCurrent;
  const name = status ? `Coordinator ${status.name}` : "The coordinator";
  return [
    createBanner(
      "bad",
      isReachable ? `${name} cannot answer` : `${name} is unreachable`,
      ...(isStatusCurrent && status ? listCauses(status) : []),
      !isReachable && createParagraph("Open another coordinator, or start this one."),
      createParagraph("Edges keep their summaries meanwhile, and this page retries by itself."),
      hasContent && createParagraph("What is shown below is out of date."),
      createBlock("links", ...listOtherCoordinators(status)),
      createElement("details", {}, createElement("summary", {}, "Cause"), createParagraph(error.message)),
    ),
    isStatusCurrent && status && createCoordinatorPanel(status),
  ];
}
