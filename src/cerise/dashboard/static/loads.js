// What the banner, the map and the charts say about a line direction.

import { formatNumber, formatTime } from "./elements.js";

export const HOUR_MS = 3_600_000;

export function getLeader(health) {
  return health?.has_majority ? health.replicas.find((replica) => replica?.is_leader) : undefined;
}

// Returns the gateway's counters since `previous`, the region's health at the refresh before, or null.
export function subtractCounters(gateway, previous) {
  const before = previous?.gateways.find((each) => each.gateway_name === gateway.gateway_name);
  if (!before) return null;
  // The counters restart with the gateway.
  const subtract = (count, earlierCount) => Math.max(0, count - earlierCount);
  const subtractByName = (field) => Object.fromEntries(Object.entries(gateway[field]).map(([name, count]) => [name, subtract(count, before[field][name] ?? 0)]));
  return {
    shedCount: subtract(gateway.shed_count, before.shed_count),
    answerCounts: subtractByName("answer_counts"),
    reasonCounts: subtractByName("reason_counts"),
    latencyCounts: gateway.latency_counts.map((count, index) => subtract(count, before.latency_counts[index])),
  };
}

export function isStreamUsable(stream) {
  return stream.reachable && !stream.halted;
}

// Returns why the direction takes no shifts at any time, as a map label and a sentence, or null.
function findObstacle(state, source, destination, line) {
  const [leader, peerLeader] = [source, destination].map((name) => getLeader(state.health[state.region_names.indexOf(name)]));
  const stream = leader?.streams.find((each) => state.region_names[each.peer_region] === destination);
  if (line?.unconfirmed) return { label: "unconfirmed", cause: "its limits are unconfirmed" };
  if (stream && !isStreamUsable(stream)) return { label: "no shifts", cause: `${destination} is unreachable` };
  if (leader?.rejection_cause) return { label: "no shifts", cause: `${source} rejects requests` };
  // Without free disk, a region does not vote on the shifts of its peers either.
  if (peerLeader?.rejection_cause === "disk_full") return { label: "no shifts", cause: `${destination} is low on disk` };
  return null;
}

export function listDirections(state) {
  return state.line_ends.flatMap(([name, first, second]) => {
    const parallelNames = state.line_ends
      .filter(([, ...ends]) => ends.includes(first) && ends.includes(second))
      .map(([other]) => other);
    return [[first, second], [second, first]].map(([source, destination]) => {
      const line = state.directions.find((each) => each.line === name && each.source === source);
      const [title, obstacle] = [`${source} → ${destination} (${name})`, findObstacle(state, source, destination, line)];
      return { name, source, destination, title, line, obstacle, parallelNames };
    });
  });
}

// Returns the directions, and then the interfaces in the same form.
export function listLimits(state) {
  const interfaces = state.interfaces.map(([name, source, members]) => {
    const line = state.directions.find((each) => each.line === name);
    const title = `${name} (interface ${members[0].source === source ? "from" : "into"} ${source})`;
    return { name, source, title, line, members, obstacle: findObstacle(state, source, source, line) };
  });
  return [...listDirections(state), ...interfaces];
}

// Joins consecutive periods that agree in `fields`.
export function mergePeriods(line, ...fields) {
  const merged = [];
  for (const period of line.periods) {
    if (merged.length && fields.every((field) => merged.at(-1)[field] === period[field])) merged.at(-1).end_ms = period.end_ms;
    else merged.push({ ...period });
  }
  return merged;
}

export function formatPower(powerKw) {
  return formatNumber(powerKw / 1000, 3);
}

export function formatPeriod(period, line) {
  const { start_ms: nowMs } = line.periods[0];
  const start = period.start_ms === nowMs ? "now" : formatTime(period.start_ms, nowMs);
  const isOpenEnded = period.end_ms === line.periods.at(-1).end_ms;
  return isOpenEnded ? `from ${start}` : `${start} to ${formatTime(period.end_ms, period.start_ms)}`;
}

// A period without a limit or a booking ranks last, and a booking above a limit of 0 first.
function getRatio(period) {
  return period.limit_kw ? period.reserved_kw / period.limit_kw : period.reserved_kw ? Infinity : -1;
}

// Describes the fullest period that starts before endMs. Of equally full ones, the lowest limit counts.
export function describePeak(line, endMs = Infinity) {
  const peak = mergePeriods(line, "limit_kw", "reserved_kw", "capped")
    .filter((period) => period.start_ms < endMs)
    .reduce((best, each) => ((getRatio(each) - getRatio(best) || best.limit_kw - each.limit_kw) > 0 ? each : best));
  const ratio = Math.min(Math.max(getRatio(peak), 0), 1);
  const isOverLimit = peak.reserved_kw > peak.limit_kw;
  const problem = (isOverLimit && (peak.capped ? "over its cap" : "curtailing")) || (peak.limit_kw === 0 && "nothing fits");
  return {
    ratio,
    isOverLimit,
    className: problem ? "bad" : ratio >= 0.9 ? "warning" : "load",
    text: problem || `${Math.floor((100 * peak.reserved_kw) / peak.limit_kw)}%`,
    power: `${formatPower(peak.reserved_kw)} of ${formatPower(peak.limit_kw)} MW`,
    period: formatPeriod(peak, line),
  };
}

// Describes the current interval and the next 11, like `cerise line list`.
export function describeNextHour({ line, obstacle }) {
  if (!line) return { ratio: 0, className: "muted", text: "unknown" };
  const [current] = line.periods;
  const endMs = current.start_ms + HOUR_MS;
  const peak = describePeak(line, endMs);
  const problem =
    (peak.isOverLimit && peak.text) || obstacle?.label || (current.closed && "closed") || (current.limit_kw === 0 && "nothing fits");
  if (problem) return { ...peak, className: "bad", text: problem };
  const isClosing = line.periods.some((each) => each.start_ms < endMs && (each.closed || each.limit_kw === 0));
  return isClosing ? { ...peak, className: "warning" } : peak;
}
