// The map of regions and lines. It is drawn in screen pixels, so its text keeps its size.

import { createSvg, replaceContent } from "./elements.js";
import { getRegionClass } from "./health.js";
import { describeNextHour, listDirections } from "./loads.js";

const NODE_RADIUS = 28;
const MARGIN = NODE_RADIUS + 4;
const HEIGHT = 360;
const PARALLEL_LINE_GAP = 34;

// A region that has lines to most others goes in the middle, and the rest on an ellipse.
function placeRegions(state, width, height) {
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
  const positions = new Map(hub ? [[hub, [width / 2, height / 2]]] : []);
  ring.forEach((name, index) => {
    const angle = (2 * Math.PI * index) / ring.length - (ring.length > 2 ? Math.PI / 2 : Math.PI);
    positions.set(name, [width / 2 + (width / 2 - MARGIN) * Math.cos(angle), height / 2 + (height / 2 - MARGIN) * Math.sin(angle)]);
  });
  return positions;
}

// Each direction is an arrow from its source to the middle of the line.
function drawDirection(direction, state, positions) {
  const { name, source, destination, parallelNames } = direction;
  // Parallel lines must agree on this, in whichever order they declare their regions.
  const isForward = source < destination;
  const [[startX, startY], [endX, endY]] = [positions.get(source), positions.get(destination)];
  const length = Math.hypot(endX - startX, endY - startY);
  const [unitX, unitY] = [(endX - startX) / length, (endY - startY) / length];
  const offset = PARALLEL_LINE_GAP * (parallelNames.indexOf(name) - (parallelNames.length - 1) / 2) * (isForward ? 1 : -1);
  const getPoint = (along, across = 0) => [
    startX + unitX * along - unitY * (offset + across),
    startY + unitY * along + unitX * (offset + across),
  ];
  const load = describeNextHour(direction);
  const tip = length / 2 - 1;
  const [[x, y], [nameX, nameY]] = [getPoint((tip - 9 + NODE_RADIUS) / 2), getPoint(tip)];
  const hasName = isForward && parallelNames.length > 1;
  return createSvg(
    "g",
    { class: load.className },
    createSvg("title", {}, `${name}: ${source} to ${destination}`),
    createSvg("polyline", { points: [[startX, startY], getPoint(NODE_RADIUS), getPoint(tip - 8)].join(" "), "stroke-width": 1.5 + 4 * load.ratio }),
    createSvg("polygon", { points: [getPoint(tip), getPoint(tip - 9, 6), getPoint(tip - 9, -6)].join(" ") }),
    createSvg("text", { class: "load-label", x, y }, load.text),
    ...(hasName ? [createSvg("text", { class: "load-label muted", x: nameX, y: nameY - 14 + (offset * Math.abs(unitY)) / 2 }, name)] : []),
  );
}

export function renderMap(state, earlierStates) {
  const width = document.getElementById("map").clientWidth;
  const positions = placeRegions(state, width, HEIGHT);
  const drawRegion = (name, index) => {
    const [x, y] = positions.get(name);
    const circle = createSvg("circle", { cx: x, cy: y, r: NODE_RADIUS });
    return createSvg("g", { class: getRegionClass(state, earlierStates, index) }, circle, createSvg("text", { x, y }, name));
  };
  const map = createSvg(
    "svg",
    { height: HEIGHT, role: "img", "aria-label": "Regions and lines" },
    ...listDirections(state).map((direction) => drawDirection(direction, state, positions)),
    ...state.region_names.map(drawRegion),
  );
  replaceContent("map", map);
  // A name's width is known only once it is in the document.
  for (const label of document.querySelectorAll("#map circle + text")) {
    const halfWidth = label.getComputedTextLength() / 2 + 1;
    label.setAttribute("x", Math.max(halfWidth, Math.min(width - halfWidth, label.getAttribute("x"))));
  }
}
