// Login and the refresh loop.

import { addValues, createHtml, createLabel, formatNumber, replaceContent } from "./elements.js";
import { describeHealth, getLeader } from "./health.js";
import { renderLines } from "./lines.js";
import { renderMap } from "./map.js";
import { renderService } from "./service.js";
import { renderTraining } from "./training.js";

const REFRESH_MS = 1000;
// Above the time of a refresh in which nodes time out.
const STALE_MS = 5000;
const REQUEST_TIMEOUT_MS = 15_000;
const TOKEN_KEY = "cerise-token";
let previousState = null;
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
  previousState = null;
  clearTimeout(staleTimer);
  replaceContent("status");
  showHealth("", "");
  showLogin(true, message);
}

function renderSummary(state, totals) {
  const regionCount = state.health.filter(getLeader).length;
  const figures = [
    ["Accepted a second", formatNumber(totals.acceptedRate)],
    ["Refused a second", formatNumber(totals.refusedRate)],
    ["Answer time, p99", totals.p99Ms == null ? "–" : `≤ ${formatNumber(totals.p99Ms, 1)} ms`],
    ["Regions deciding", `${regionCount} of ${state.region_names.length}`],
    ["Nodes up", `${state.nodes.filter((node) => node.state === "up").length} of ${state.nodes.length}`],
  ];
  if (state.is_training_enabled) {
    const fallbackCount = addValues(state.sites.map((counts) => counts?.fallback_site_count ?? 0));
    const prefix = state.sites.includes(null) ? "≥ " : "";
    figures.push(["Latest model", formatNumber(state.rounds?.latest_model_round)]);
    figures.push(["Sites on fallback", prefix + formatNumber(fallbackCount)]);
  }
  const createFigure = ([name, value]) => createHtml("div", {}, createLabel("muted", name), createHtml("strong", {}, value));
  replaceContent("summary", ...figures.map(createFigure));
}

function renderState(state) {
  showLogin(false);
  clearTimeout(staleTimer);
  staleTimer = setTimeout(markStale, STALE_MS, "the dashboard's server does not answer");
  document.querySelector("main").classList.remove("stale");
  showHealth(...describeHealth(state));
  replaceContent("status", `Updated ${new Date(state.time_ms).toISOString().slice(11, 19)} UTC`);
  renderSummary(state, renderService(state, previousState));
  renderMap(state);
  renderLines(state);
  renderTraining(state);
  previousState = state;
}

async function refreshState() {
  const token = sessionStorage.getItem(TOKEN_KEY);
  if (!token) return showLogin(true);
  if (!/^[\w.-]+$/.test(token)) return logOut("This is not a token. Paste the whole output of the command.");
  try {
    const response = await fetch("state", { headers: { authorization: `Bearer ${token}` }, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) });
    const body = await response.json();
    if (token !== sessionStorage.getItem(TOKEN_KEY)) return;
    if ([401, 403].includes(response.status)) return logOut(body.detail);
    if (!response.ok) throw new Error(body.detail);
    renderState(body);
  } catch (error) {
    markStale(error.message);
  }
  clearTimeout(refreshTimer);
  refreshTimer = setTimeout(refreshState, REFRESH_MS);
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
const linkedToken = new URLSearchParams(location.hash.slice(1)).get("token");
history.replaceState(null, "", location.pathname);
if (linkedToken) logIn(linkedToken);
else refreshState();
