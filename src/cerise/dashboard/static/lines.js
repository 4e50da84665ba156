// The coming hours of each line direction and interface, and its free capacity at a selected time.

import { createChart, createHtml, createLabel, createSvg, formatTime, replaceContent } from "./elements.js";
import { HOUR_MS, computeFreePower, describePeak, findPeriod, formatPeriod, formatPower, listBlockedPeriods, listLimits, mergePeriods } from "./loads.js";

const INTERVAL_MS = 300_000;
const MAX_HORIZON_MS = 48 * HOUR_MS;
const PLOT_HEIGHT = 44;
const MAX_NOTE_COUNT = 5;
const [horizonInput, timeInput, dateInput] = ["horizon", "time", "date-time"].map((id) => document.getElementById(id));
// Null follows the current interval.
let selectedMs = null;
// Whether the field holds a time outside the booking horizon.
let isTimeInvalid = false;
let shownState = null;

function getRange() {
  const startMs = shownState.directions[0]?.periods[0].start_ms ?? shownState.time_ms - (shownState.time_ms % INTERVAL_MS);
  const lastMs = startMs + horizonInput.value * HOUR_MS;
  return { startMs, endMs: lastMs + INTERVAL_MS, timeMs: Math.min(Math.max(selectedMs, startMs), lastMs) };
}

// Says what a request at timeMs can get.
function describeFreeCapacity(direction, timeMs) {
  const { line, obstacle, members } = direction;
  if (obstacle) return createHtml("p", { class: "bad" }, `Takes no shifts: ${obstacle.cause}`);
  const [period, { name: interfaceName, freeKw }] = [findPeriod(line, timeMs), computeFreePower(direction, timeMs)];
  const { sharing, time_ms: nowMs } = shownState;
  const hasShares = timeMs > nowMs + sharing.beyond_hours * HOUR_MS;
  const shares = [["an operator", sharing.operator_percent], ["a site", members ? 100 : sharing.site_percent]]
    .filter(([, percent]) => hasShares && percent < 100)
    .map(([holder, percent]) => `${holder}'s share is ${formatPower(Math.floor((period.limit_kw * percent) / 100))} MW`);
  const quotas = Object.entries(line.quota_kw_by_operator).map(([name, quotaKw]) => `${name}'s quota is ${formatPower(quotaKw)} MW`);
  const free = `${formatPower(freeKw)} MW free at ${formatTime(timeMs, nowMs)}${interfaceName ? `, limited by ${interfaceName}` : ""}`;
  return createHtml("p", {}, [free, ...(freeKw ? [...shares, ...quotas] : [])].join("; "));
}

// Lists each closure, and each limit if it changes, in the order of time.
function listNotes(direction) {
  const { line } = direction;
  const limits = mergePeriods(line, "limit_kw").map((period) => {
    const text = `limit ${formatPower(period.limit_kw)} MW ${formatPeriod(period, line)}`;
    return period.limit_kw ? ["muted", text] : ["bad", `${text}, nothing fits`];
  });
  const closures = mergePeriods(line, "closed")
    .filter((period) => period.closed)
    .map((period) => ["bad", `closed ${formatPeriod(period, line)}`]);
  const blocked = listBlockedPeriods(direction).map((period) => ["bad", `interface ${period.name} ${period.text} ${formatPeriod(period, line)}`]);
  return [closures, blocked, limits.length > 1 ? limits : []].flatMap((notes) => {
    const omittedCount = notes.splice(MAX_NOTE_COUNT).length;
    if (omittedCount) notes.push(["muted", `and ${omittedCount} more; see cerise line schedule and show`]);
    return notes.map(([className, text]) => createHtml("p", { class: className }, text));
  });
}

function drawHours(direction, { startMs, endMs, timeMs }) {
  const { title, source, line } = direction;
  if (!line) return createChart(title, createLabel("bad", `${source} does not answer`), PLOT_HEIGHT);
  const peak = describePeak(line, endMs);
  const periods = line.periods.filter((period) => period.start_ms < endMs);
  const topKw = Math.max(1, ...periods.flatMap((each) => [each.limit_kw, each.reserved_kw]));
  const getX = (ms) => (100 * (Math.min(ms, endMs) - startMs)) / (endMs - startMs);
  const traceSteps = (field) =>
    periods.map((each) => `V${PLOT_HEIGHT - ((PLOT_HEIGHT - 2) * each[field]) / topKw}H${getX(each.end_ms)}`).join("");
  const blocked = periods.filter((each) => each.closed || each.limit_kw === 0 || direction.obstacle);
  blocked.push(...listBlockedPeriods(direction).filter((each) => each.start_ms < endMs));
  const origin = `M0 ${PLOT_HEIGHT}`;
  const note = [peak.power, line.unconfirmed ? "unconfirmed" : peak.text, peak.period].join(", ");
  const figure = createChart(
    title,
    createLabel(direction.obstacle ? "bad" : peak.className, note),
    PLOT_HEIGHT,
    ...blocked.map((each) => createSvg("path", { class: "blocked", d: `M${getX(each.start_ms)} 0V${PLOT_HEIGHT}H${getX(each.end_ms)}V0Z` })),
    createSvg("path", { class: `area ${peak.className}`, d: `${origin}${traceSteps("reserved_kw")}V${PLOT_HEIGHT}Z` }),
    createSvg("path", { class: "limit", d: traceSteps("limit_kw").replace("V", "M0 ") }),
    createSvg("path", { class: "cursor", d: `M${getX(timeMs + INTERVAL_MS / 2)} 0V${PLOT_HEIGHT}` }),
  );
  const ticks = [];
  const stepMs = Math.ceil(horizonInput.value / 4) * HOUR_MS;
  for (let ms = Math.ceil(startMs / stepMs) * stepMs; ms < endMs; ms += stepMs) {
    const x = `${getX(ms)}%`;
    ticks.push(createSvg("line", { x1: x, x2: x, y1: 0, y2: 4 }));
    if (Math.abs(getX(ms) - 50) < 41) ticks.push(createSvg("text", { x, y: 15 }, formatTime(ms, 0)));
  }
  figure.append(createSvg("svg", { class: "ticks", height: 17 }, ...ticks), ...(isTimeInvalid ? [] : [describeFreeCapacity(direction, timeMs)]), ...listNotes(direction));
  const terms = direction.members?.map((each) => `${each.weight === 1 ? "" : `${each.weight} × `}${each.line}`);
  if (terms) figure.append(createHtml("p", { class: "muted" }, terms.join(" + ")));
  return figure;
}

export function renderLines(state = shownState) {
  shownState = state;
  const range = getRange();
  timeInput.max = (range.endMs - range.startMs) / INTERVAL_MS - 1;
  timeInput.value = (range.timeMs - range.startMs) / INTERVAL_MS;
  const formatField = (timeMs) => new Date(timeMs).toISOString().slice(0, 16);
  const [min, max] = [range.startMs, range.startMs + MAX_HORIZON_MS].map(formatField);
  // Changing the field would discard what is being typed or picked.
  if (document.activeElement !== dateInput && !isTimeInvalid) Object.assign(dateInput, { min, max, value: formatField(range.timeMs) });
  replaceContent("time-error", isTimeInvalid ? `Choose a time from ${min} to ${max} UTC.`.replace(/(?<=\d)T/g, " ") : "");
  replaceContent("lines", ...listLimits(state).map((direction) => drawHours(direction, range)));
}

function selectInterval(index) {
  isTimeInvalid = false;
  selectedMs = index > 0 ? getRange().startMs + index * INTERVAL_MS : null;
  renderLines();
}

horizonInput.addEventListener("change", () => renderLines());
timeInput.addEventListener("input", () => selectInterval(Number(timeInput.value)));
dateInput.addEventListener("input", () => {
  // The number of a datetime-local field reads its text as UTC.
  const timeMs = dateInput.valueAsNumber;
  if (Number.isNaN(timeMs)) return selectInterval(0);
  const { startMs } = getRange();
  isTimeInvalid = timeMs < startMs || timeMs >= startMs + MAX_HORIZON_MS + INTERVAL_MS;
  if (isTimeInvalid) return renderLines();
  if (timeMs >= getRange().endMs) horizonInput.value = "48";
  selectInterval(Math.floor((timeMs - startMs) / INTERVAL_MS));
});
document.getElementById("lines").addEventListener("click", (event) => {
  const box = event.target.closest(".chart")?.getBoundingClientRect();
  if (box) selectInterval(Math.floor(((event.clientX - box.left) / box.width) * (Number(timeInput.max) + 1)));
});
