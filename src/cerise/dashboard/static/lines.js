// Each line direction's coming hours, and its free capacity at a selected time.

import { createChart, createHtml, createLabel, createSvg, formatNumber, formatTime, replaceContent } from "./elements.js";
import { HOUR_MS, describeLoad, listDirections } from "./loads.js";

const INTERVAL_MS = 300_000;
const PLOT_HEIGHT = 44;
const [horizonInput, timeInput] = ["horizon", "time"].map((id) => document.getElementById(id));
// Null follows the current interval.
let selectedMs = null;
let shownState = null;

function getRange() {
  const startMs = shownState.directions[0]?.periods[0].start_ms ?? shownState.time_ms - (shownState.time_ms % INTERVAL_MS);
  const lastMs = startMs + horizonInput.value * HOUR_MS;
  return { startMs, endMs: lastMs + INTERVAL_MS, timeMs: Math.min(Math.max(selectedMs, startMs), lastMs) };
}

function formatPower(powerKw) {
  return formatNumber(powerKw / 1000, 3);
}

function formatPeriod(period, line) {
  const start = formatTime(period.start_ms, shownState.time_ms);
  const isOpenEnded = period.end_ms === line.periods.at(-1).end_ms;
  return isOpenEnded ? `from ${start}` : `${start} to ${formatTime(period.end_ms, period.start_ms)}`;
}

function mergePeriods(periods) {
  const merged = [];
  for (const { start_ms, end_ms } of periods) {
    if (merged.at(-1)?.end_ms === start_ms) merged.at(-1).end_ms = end_ms;
    else merged.push({ start_ms, end_ms });
  }
  return merged;
}

function drawHours({ name, source, destination, line }, { startMs, endMs, timeMs }) {
  const title = `${source} → ${destination} (${name})`;
  const load = describeLoad(line, endMs);
  if (!load.peak) return createChart(title, createLabel("bad", "region does not answer"), PLOT_HEIGHT);
  const periods = line.periods.filter((period) => period.start_ms < endMs);
  const topKw = Math.max(1, ...periods.flatMap((each) => [each.limit_kw, each.reserved_kw]));
  const getX = (ms) => (100 * (Math.min(ms, endMs) - startMs)) / (endMs - startMs);
  const traceSteps = (field) =>
    periods.map((each) => `V${PLOT_HEIGHT - ((PLOT_HEIGHT - 2) * each[field]) / topKw}H${getX(each.end_ms)}`).join("");
  const blocked = [["closed", (each) => each.closed], ["limit 0 MW", (each) => each.limit_kw === 0]].flatMap(
    ([text, isBlocked]) => mergePeriods(line.periods.filter(isBlocked)).map((period) => ({ ...period, text })),
  );
  const origin = `M0 ${PLOT_HEIGHT}`;
  const note = `${formatPower(load.peak.reserved_kw)} of ${formatPower(load.peak.limit_kw)} MW, ${load.text}`;
  const figure = createChart(
    title,
    createLabel(load.className, load.peak.reserved_kw ? `${note}, ${formatPeriod(load.peak, line)}` : note),
    PLOT_HEIGHT,
    ...blocked.map((each) => createSvg("path", { class: "blocked", d: `M${getX(each.start_ms)} 0V${PLOT_HEIGHT}H${getX(each.end_ms)}V0Z` })),
    createSvg("path", { class: `area ${load.className}`, d: `${origin}${traceSteps("reserved_kw")}V${PLOT_HEIGHT}Z` }),
    createSvg("path", { class: "limit", d: traceSteps("limit_kw").replace("V", "M0 ") }),
    createSvg("path", { class: "cursor", d: `M${getX(timeMs + INTERVAL_MS / 2)} 0V${PLOT_HEIGHT}` }),
  );
  const ticks = [];
  const stepMs = Math.ceil(horizonInput.value / 4) * HOUR_MS;
  for (let ms = Math.ceil(startMs / stepMs) * stepMs; ms < endMs; ms += stepMs) {
    const x = `${getX(ms)}%`;
    ticks.push(createSvg("line", { x1: x, x2: x, y1: 0, y2: 4 }));
    if (Math.abs(getX(ms) - 50) < 43) ticks.push(createSvg("text", { x, y: 15 }, formatTime(ms, ms)));
  }
  const selected = line.periods.find((period) => timeMs < period.end_ms) ?? line.periods.at(-1);
  figure.append(
    createSvg("svg", { class: "ticks", height: 17 }, ...ticks),
    createHtml("p", {}, `${formatPower(selected.free_kw)} MW free at ${formatTime(timeMs, shownState.time_ms)}`),
    ...blocked.map((each) => createHtml("p", { class: "bad" }, `${each.text} ${formatPeriod(each, line)}`)),
  );
  return figure;
}

export function renderLines(state = shownState) {
  shownState = state;
  const range = getRange();
  timeInput.max = (range.endMs - range.startMs) / INTERVAL_MS - 1;
  timeInput.value = (range.timeMs - range.startMs) / INTERVAL_MS;
  replaceContent("selected-time", formatTime(range.timeMs, state.time_ms));
  replaceContent("lines", ...listDirections(state).map((direction) => drawHours(direction, range)));
}

function selectInterval(index) {
  selectedMs = index > 0 ? getRange().startMs + index * INTERVAL_MS : null;
  renderLines();
}

horizonInput.addEventListener("change", () => renderLines());
timeInput.addEventListener("input", () => selectInterval(Number(timeInput.value)));
document.getElementById("lines").addEventListener("click", (event) => {
  const box = event.target.closest(".chart")?.getBoundingClientRect();
  if (box) selectInterval(Math.floor(((event.clientX - box.left) / box.width) * (Number(timeInput.max) + 1)));
});
