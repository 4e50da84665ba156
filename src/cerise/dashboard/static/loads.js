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

// Returns how long the region takes to commit an entry, or 0 if that is unknown. The median of its
// replicas' times also holds while leaders come and go.
export function getCommitMs(state, regionIndex) {
  const health = state.health[regionIndex];
  const times = (health?.replicas ?? []).flatMap((each) => each?.commit_ms ?? []).sort((first, second) => first - second);
  return Math.max(getLeader(health)?.commit_ms ?? 0, times[times.length >> 1] ?? 0);
}

// A slow region takes half of the time that a vote may take.
export function isSlow(state, regionIndex) {
  return 2 * getCommitMs(state, regionIndex) >= state.prepare_timeout_ms;
}

// Whether the region's votes are late, however near the source is.
export function isStalled(state, regionIndex) {
  return getCommitMs(state, regionIndex) >= state.prepare_timeout_ms;
}

// Whether a vote of the stream's peer takes longer than its source waits.
export function isVoteLate(state, stream) {
  return stream.round_trip_ms + getCommitMs(state, stream.peer_region) >= state.prepare_timeout_ms;
}

// Returns why the direction takes no shifts at any time, as a map label and a sentence, or null.
function findObstacle(state, source, destination, line) {
  const [leader, peerLeader] = [source, destination].map((name) => getLeader(state.health[state.region_names.indexOf(name)]));
  const stream = leader?.streams.find((each) => state.region_names[each.peer_region] === destination);
  if (line?.unconfirmed) return { label: "unconfirmed", cause: "its limits are unconfirmed" };
  const stalledName = [source, destination].find((name) => isStalled(state, state.region_names.indexOf(name)));
  if (stalledName) return { label: "no shifts", cause: `${stalledName} is too slow` };
  if (stream && !isStreamUsable(stream)) return { label: "no shifts", cause: `${destination} is unreachable` };
  if (stream && isVoteLate(state, stream)) return { label: "no shifts", cause: `the votes of ${destination} arrive too late` };
  if (leader?.rejection_cause) return { label: "no shifts", cause: `${source} rejects requests` };
  // Without free disk, a region does not vote on the shifts of its peers either.
  if (peerLeader?.rejection_cause === "disk_full") return { label: "no shifts", cause: `${destination} is low on disk` };
  return null;
}

// Returns the interfaces that the direction counts toward. `line` is undefined if one cannot be read.
function listInterfaces(state, lineName, source) {
  return state.interfaces.flatMap(([name, , members]) =>
    members
      .filter((member) => member.line === lineName && member.source === source)
      .map(({ weight }) => ({ name, weight, line: state.directions.find((each) => each.line === name) })),
  );
}

function findInterfaceObstacle(interfaces) {
  const unconfirmed = interfaces.find((each) => each.line?.unconfirmed);
  if (unconfirmed) return { label: "unconfirmed", cause: `the limits of interface ${unconfirmed.name} are unconfirmed` };
  const unread = interfaces.find((each) => !each.line);
  return unread ? { label: "no shifts", cause: `interface ${unread.name} cannot be read` } : null;
}

export function findPeriod(line, timeMs) {
  return line.periods.find((each) => timeMs < each.end_ms) ?? line.periods.at(-1);
}

// Returns the power that fits at timeMs, and the name of the interface that lowers it, if one does.
export function computeFreePower({ line, interfaces = [] }, timeMs) {
  return interfaces
    .map(({ name, weight, line }) => ({ name, freeKw: Math.floor(findPeriod(line, timeMs).free_kw / weight) }))
    .reduce((least, each) => (each.freeKw < least.freeKw ? each : least), { freeKw: findPeriod(line, timeMs).free_kw });
}

// Returns the periods in which an interface of the direction is closed or full, with that word as `text`.
export function listBlockedPeriods({ interfaces = [] }) {
  return interfaces.flatMap(({ name, weight, line }) => {
    const periods = line?.periods.map((each) => ({ ...each, name, text: each.closed ? "closed" : each.free_kw < weight ? "full" : "" }));
    return periods ? mergePeriods({ periods }, "text").filter((each) => each.text) : [];
  });
}

export function listDirections(state) {
  return state.line_ends.flatMap(([name, first, second]) => {
    const parallelNames = state.line_ends
      .filter(([, ...ends]) => ends.includes(first) && ends.includes(second))
      .map(([other]) => other);
    return [[first, second], [second, first]].map(([source, destination]) => {
      const line = state.directions.find((each) => each.line === name && each.source === source);
      const [title, interfaces] = [`${source} → ${destination} (${name})`, listInterfaces(state, name, source)];
      const obstacle = findObstacle(state, source, destination, line) ?? findInterfaceObstacle(interfaces);
      return { name, source, destination, title, line, obstacle, interfaces, parallelNames };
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
export function describeNextHour(direction) {
  const { line, obstacle, interfaces = [] } = direction;
  if (!line) return { ratio: 0, className: "muted", text: "unknown" };
  const [current] = line.periods;
  const endMs = current.start_ms + HOUR_MS;
  const peak = describePeak(line, endMs);
  const problem =
    (peak.isOverLimit && peak.text) || obstacle?.label || (current.closed && "closed") || (current.limit_kw === 0 && "nothing fits");
  if (problem) return { ...peak, className: "bad", text: problem };
  const blocked = listBlockedPeriods(direction).filter((each) => each.start_ms < endMs && each.end_ms > current.start_ms);
  const blockedNow = blocked.find((each) => each.start_ms <= current.start_ms);
  if (blockedNow) return { ...peak, className: "bad", text: `interface ${blockedNow.text}` };
  const isClosing = line.periods.some((each) => each.start_ms < endMs && (each.closed || each.limit_kw === 0));
  const isInterfaceTight = blocked.length || interfaces.some((each) => describePeak(each.line, endMs).className !== "load");
  return isClosing || isInterfaceTight ? { ...peak, className: "warning" } : peak;
}
