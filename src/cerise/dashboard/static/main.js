// Login and the refresh loop.

import { renderCapacity } from "./capacity.js";
import { createHtml, createLabel, formatNumber, replaceContent } from "./elements.js";
import { describeHealth, isDeciding, renderVersions } from "./health.js";
import { renderLines } from "./lines.js";
import { renderMap } from "./map.js";
import { retainStates } from "./responses.js";
import { formatResponseTime, renderService } from "./service.js";
import { isOwnOperatorTraining, renderTraining } from "./training.js";

const REFRESH_MS = 1000;
// Above the time of a refresh in which nodes time out.
const STALE_MS = 5000;
const REQUEST_TIMEOUT_MS = 15_000;
const NO_RESPONSE = "the dashboard's server does not answer";
const TOKEN_KEY = "cerise-token";
let earlierStates = [];
let refreshTimer = null;
let staleTimer = null;

function showLogin(isShown, message = "") {
  document.getElementById("login").hidden = !isShown;
  document.querySelector("main").hidden = document.getElementById("log-out").hidden = isShown;
  replaceContent("login-error", message);
}

function showHealth(className, text) {
  replaceContent("health", text);
  document.getElementById("health").className = className;
}

function markStale(cause) {
  showHealth("bad", `Out of date: ${cause}. The state of the alliance is unknown.`);
  document.querySelector("main").classList.add("stale");
}

function logOut(message) {
  sessionStorage.removeItem(TOKEN_KEY);
  earlierStates = [];
  clearTimeout(staleTimer);
  replaceContent("status");
  showHealth("", "");
  showLogin(true, message);
}

function renderSummary(state, totals) {
  const regionCount = state.health.filter(isDeciding).length;
  const figures = [
    ["Accepted a second", formatNumber(totals.acceptedRate)],
    ["Refused a second", formatNumber(totals.refusedRate)],
    ["Rejected a second", formatNumber(totals.rejectedRate)],
    ["Answer time, p99", formatResponseTime(totals.p99Ms, state)],
    ["Regions deciding", `${regionCount} of ${state.region_names.length}`],
    ["Nodes up", `${state.nodes.filter((node) => ["up", "low on disk"].includes(node.state)).length} of ${state.nodes.length}`],
  ];
  if (state.is_training_enabled) {
    figures.push(["Latest model", formatNumber(state.rounds?.latest_model_round)]);
    if (isOwnOperatorTraining(state)) figures.push(["Your sites on fallback", formatNumber(state.sites?.fallback_site_count)]);
  }
  const createFigure = ([name, value]) => createHtml("div", {}, createLabel("muted", name), createHtml("strong", {}, value));
  replaceContent("summary", ...figures.map(createFigure));
}

function renderState(state) {
  showLogin(false);
  replaceContent("status", `Updated ${new Date(state.time_ms).toISOString().slice(11, 19)} UTC`);
  renderSummary(state, renderService(state, earlierStates.at(-1)));
  renderMap(state, earlierStates);
  renderLines(state);
  renderCapacity(state);
  renderTraining(state);
  renderVersions(state);
  // Last, so that the page goes out of date if a panel fails to render.
  showHealth(...describeHealth(state, ...earlierStates));
  document.querySelector("main").classList.remove("stale");
  clearTimeout(staleTimer);
  staleTimer = setTimeout(markStale, STALE_MS, NO_RESPONSE);
  earlierStates = retainStates(earlierStates, state);
}

export async function fetchState(token) {
  try {
    // Through its cache, a browser sends the requests of several tabs for one URL one at a time.
    const options = { cache: "no-store", headers: { authorization: `Bearer ${token}` }, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) };
    const response = await fetch("state", options);
    return { status: response.status, body: await response.json() };
  } catch {
    return { status: 0, body: { detail: NO_RESPONSE } };
  }
}

async function refreshState() {
  const token = sessionStorage.getItem(TOKEN_KEY);
  if (!token) return showLogin(true);
  if (!/^[\w.-]{1,1024}$/.test(token)) return logOut("This is not a token. Paste the whole output of the command.");
  const startMs = performance.now();
  const { status, body } = await fetchState(token);
  if (token !== sessionStorage.getItem(TOKEN_KEY)) return;
  if ([401, 403].includes(status)) return logOut(body.detail);
  clearTimeout(refreshTimer);
  refreshTimer = setTimeout(refreshState, startMs + REFRESH_MS - performance.now());
  if (status === 200) renderState(body);
  else markStale(body.detail);
}

function logIn(token) {
  sessionStorage.setItem(TOKEN_KEY, token.trim());
  refreshState();
}

document.getElementById("login").addEventListener("submit", (event) => {
  event.preventDefault();
  logIn(document.getElementById("token").value);
  event.target.reset();
});
document.getElementById("log-out").addEventListener("click", () => logOut());

// A link may carry the token in its fragment, which a browser sends to no server.
function followLink() {
  const linkedToken = new URLSearchParams(location.hash.slice(1)).get("token");
  history.replaceState(null, "", location.pathname);
  if (linkedToken) logIn(linkedToken);
  else refreshState();
}

// In a tab that shows this page, a link changes only the fragment and loads nothing.
addEventListener("hashchange", followLink);
followLink();
