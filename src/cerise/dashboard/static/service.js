// Decision rate, latency and replica health. Rates are differences between two refreshes.

import { addValues, createChart, createLabel, createSvg, createTable, formatNumber, replaceContent } from "./elements.js";
import { describeNodes } from "./health.js";
import { getLeader, isStreamUsable, subtractCounters } from "./loads.js";
import { countRejections } from "./responses.js";

const HISTORY_LENGTH = 60;
const samples = [];

// Returns the upper bound of the bucket that holds the 99th percentile, or null without answers.
function computeP99Ms(histograms, boundsSeconds) {
  const counts = [...boundsSeconds, Infinity].map((_, index) => addValues(histograms.map((each) => each[index])));
  let remaining = 0.99 * addValues(counts);
  if (remaining === 0) return null;
  const index = counts.findIndex((count) => (remaining -= count) <= 0);
  return 1000 * (boundsSeconds[index] ?? Infinity);
}

export function formatResponseTime(p99Ms, state) {
  if (p99Ms == null) return "–";
  const maxMs = 1000 * state.latency_bounds_seconds.at(-1);
  return p99Ms > maxMs ? `> ${formatNumber(maxMs)} ms` : `≤ ${formatNumber(p99Ms, 1)} ms`;
}

// Returns null if no value is known.
function addKnownValues(values) {
  return values.some((value) => value != null) ? addValues(values) : null;
}

function measureRegion(health, previous, elapsedSeconds) {
  const [leader, previousLeader] = [getLeader(health), getLeader(previous)];
  const computeRate = (name) =>
    leader && previousLeader ? Math.max(0, leader[name] - previousLeader[name]) / elapsedSeconds : null;
  const increments = (health?.gateways ?? []).flatMap((gateway) => subtractCounters(gateway, previous) ?? []);
  return {
    acceptedRate: computeRate("accepted_count"),
    refusedRate: computeRate("refused_count"),
    rejectedRate: addKnownValues(increments.map((each) => countRejections(each) / elapsedSeconds)),
    histograms: increments.map((each) => each.latencyCounts),
  };
}

function describeStreams(health, names) {
  const problems = (getLeader(health)?.streams ?? [])
    .filter((stream) => !isStreamUsable(stream))
    .map((stream) => createLabel("bad", `${names[stream.peer_region]} ${stream.halted ? "halted" : "unreachable"}`));
  return problems.length || !getLeader(health) ? problems : "all";
}

function drawHistory(title, values, unit) {
  const top = Math.max(1, ...values.filter(Number.isFinite));
  const offset = HISTORY_LENGTH - values.length;
  const points = values.flatMap((value, index) =>
    value == null ? [] : [`${(100 * (offset + index)) / (HISTORY_LENGTH - 1)},${62 - 60 * Math.min(value / top, 1)}`],
  );
  return createChart(
    title,
    createLabel("muted", `0 to ${formatNumber(top)}${unit}`),
    64,
    createSvg("polyline", { class: "curve load", points: points.join(" ") }),
  );
}

// Returns the alliance's totals.
export function renderService(state, previous) {
  const elapsedSeconds = (state.time_ms - previous?.time_ms) / 1000;
  const bounds = state.latency_bounds_seconds;
  const regions = state.health.map((health, index) => measureRegion(health, previous?.health[index], elapsedSeconds));
  const totals = {
    acceptedRate: addKnownValues(regions.map((each) => each.acceptedRate)),
    refusedRate: addKnownValues(regions.map((each) => each.refusedRate)),
    rejectedRate: addKnownValues(regions.map((each) => each.rejectedRate)),
    p99Ms: computeP99Ms(regions.flatMap((each) => each.histograms), bounds),
  };
  if (previous) samples.push(totals);
  samples.splice(0, samples.length - HISTORY_LENGTH);
  replaceContent(
    "history",
    drawHistory("Decisions a second", samples.map((each) => addKnownValues([each.acceptedRate, each.refusedRate])), ""),
    drawHistory("Answer time, p99", samples.map((each) => each.p99Ms && Math.min(each.p99Ms, 1000 * bounds.at(-1))), " ms"),
  );
  const rows = state.region_names.map((name, index) => {
    const [health, region] = [state.health[index], regions[index]];
    return [
      name,
      describeNodes(state, "replica", index),
      describeNodes(state, "gateway", index),
      describeStreams(health, state.region_names),
      formatNumber(region.acceptedRate),
      formatNumber(region.refusedRate),
      formatNumber(region.rejectedRate),
      formatResponseTime(computeP99Ms(region.histograms, bounds), state),
    ];
  });
  replaceContent("regions", createTable(["Region", "Replicas", "Gateways", "Peers", "Accepted/s", "Refused/s", "Rejected/s", "p99"], rows));
  return totals;
}
