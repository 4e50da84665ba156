// The map, and each line direction's coming hours.

import { createChart, createLabel, createSvg, formatNumber, replaceContent } from "./elements.js";
import { getLeader } from "./service.js";

const INTERVALS_PER_HOUR = 12;
const NODE_RADIUS = 32;
const PLOT_HEIGHT = 40;

function getReservedKw(interval) {
  return interval.booked_kw + interval.held_kw;
}

function describeLoad(line, intervals) {
  if (!line) return { ratio: 0, className: "muted", text: "unknown" };
  const ratio = Math.max(...intervals.map((each) => getReservedKw(each) / (each.limit_kw || 1)));
  if (line.unconfirmed) return { ratio: Math.min(ratio, 1), className: "bad", text: "unconfirmed" };
  if (intervals.some((each) => each.pending)) return { ratio: 1, className: "bad", text: "curtailing" };
  if (intervals.some((each) => each.closed)) return { ratio, className: "bad", text: "closed" };
  return { ratio, className: ratio >= 0.9 ? "warning" : "load", text: `${Math.floor(100 * ratio)}%` };
}

function listDirections(state) {
  return state.line_ends.flatMap(([name, first, second]) =>
    [[first, second], [second, first]].map(([source, destination]) => {
      const line = state.lines?.lines.find((each) => each.line === name && each.source === source);
      return { name, source, destination, line };
    }),
  );
}

// A region that has lines to most others goes in the middle, and the rest on an ellipse.
function placeRegions(state) {
  const names = state.region_names;
  const listNeighbors = (name) =>
    state.line_ends.flatMap(([, first, second]) => (first === name ? [second] : second === name ? [first] : []));
  const hub = names.length > 4 && names.find((name) => listNeighbors(name).length > 0.6 * names.length);
  const ring = [];
  const remaining = new Set(names.filter((name) => name !== hub));
  while (remaining.size) {
    // Taking the least connected neighbor first avoids most crossings.
    const neighbors = listNeighbors(ring.at(-1)).filter((name) => remaining.has(name));
    neighbors.sort((first, second) => listNeighbors(first).length - listNeighbors(second).length);
    const next = neighbors[0] ?? [...remaining][0];
    ring.push(next);
    remaining.delete(next);
  }
  const positions = new Map(hub ? [[hub, [320, 165]]] : []);
  ring.forEach((name, index) => {
    const angle = (2 * Math.PI * index) / ring.length - (ring.length > 2 ? Math.PI / 2 : Math.PI);
    positions.set(name, [320 + 280 * Math.cos(angle), 165 + 130 * Math.sin(angle)]);
  });
  return positions;
}

// Each direction is drawn as the half of the line that leaves its source.
function drawDirection({ name, source, destination, line }, positions) {
  const [[x1, y1], [endX, endY]] = [positions.get(source), positions.get(destination)];
  const length = Math.hypot(endX - x1, endY - y1);
  const getPoint = (distance) => [x1 + ((endX - x1) * distance) / length, y1 + ((endY - y1) * distance) / length];
  const load = describeLoad(line, line?.intervals.slice(0, INTERVALS_PER_HOUR));
  const [x2, y2] = getPoint(length / 2 - 2);
  const [x, y] = getPoint((length / 2 + NODE_RADIUS) / 2);
  return createSvg(
    "g",
    { class: load.className },
    createSvg("title", {}, `${name}: ${source} to ${destination}`),
    createSvg("line", { x1, y1, x2, y2, "stroke-width": 1.5 + 5 * load.ratio }),
    createSvg("text", { class: "load-label", x, y }, load.text),
  );
}

function drawRegion(name, health, [x, y]) {
  const isComplete = health?.replicas.every((replica) => replica && !replica.is_recovering);
  return createSvg(
    "g",
    { class: !getLeader(health) ? "bad" : isComplete ? "good" : "warning" },
    createSvg("circle", { cx: x, cy: y, r: NODE_RADIUS }),
    createSvg("text", { x, y }, name),
  );
}

function drawHours({ name, source, destination, line }) {
  const title = `${source} → ${destination}`;
  if (!line) return createChart(title, createLabel("bad", "region does not answer"), PLOT_HEIGHT + 12);
  const intervals = line.intervals;
  const topKw = Math.max(1, ...intervals.flatMap((each) => [each.limit_kw, getReservedKw(each)]));
  const width = 288 / intervals.length;
  const traceSteps = (getKw) =>
    intervals.map((each, index) => `V${PLOT_HEIGHT - ((PLOT_HEIGHT - 2) * getKw(each)) / topKw}H${(index + 1) * width}`).join("");
  const start = `M0 ${PLOT_HEIGHT}`;
  const hourLabels = intervals.flatMap((each, index) =>
    each.start.slice(14, 16) === "00" && index < intervals.length - 6
      ? [createSvg("text", { x: index * width, y: PLOT_HEIGHT + 10 }, each.start.slice(11, 16))]
      : [],
  );
  const load = describeLoad(line, intervals);
  const peak = intervals.reduce((best, each) => (getReservedKw(each) > getReservedKw(best) ? each : best));
  const note = `${formatNumber(getReservedKw(peak) / 1000, 1)} of ${formatNumber(peak.limit_kw / 1000, 1)} MW, ${load.text}`;
  return createChart(
    title,
    createLabel(load.className, note),
    PLOT_HEIGHT + 12,
    createSvg("title", {}, `${name}, owned by ${line.owner}. Times are UTC.`),
    createSvg("path", { class: "axis", d: `${start}H288` }),
    createSvg("path", { class: `area ${load.className}`, d: `${start}${traceSteps(getReservedKw)}V${PLOT_HEIGHT}Z` }),
    createSvg("path", { class: "limit", d: traceSteps((each) => each.limit_kw).replace("V", "M0 ") }),
    ...hourLabels,
  );
}

export function renderLines(state) {
  const directions = listDirections(state);
  const positions = placeRegions(state);
  const map = createSvg(
    "svg",
    { viewBox: "0 0 640 330", role: "img", "aria-label": "Regions and lines" },
    ...directions.map((direction) => drawDirection(direction, positions)),
    ...state.region_names.map((name, index) => drawRegion(name, state.health[index], positions.get(name))),
  );
  replaceContent("map", map);
  replaceContent("lines", ...directions.map(drawHours));
}
