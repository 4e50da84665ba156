// What the gateways' response counters say about a region. A fault is held for HOLD_MS.

import { addValues, formatNumber } from "./elements.js";
import { getLeader, isSlow, isVoteLate, subtractCounters } from "./loads.js";

const HOLD_MS = 15_000;
// Fewer failures are likely one site's invalid requests or lookups.
const MIN_FAILURE_COUNT = 5;
// Reasons that blame the alliance, and not the request or a line's limit.
const REFUSAL_CAUSES = {
  timeout: "another region votes too late",
  region_unreachable: "another region is unreachable",
};
const REJECTION_CAUSES = {
  no_leader: "its region has no leader",
  rebuilding: "its region is rebuilding",
};

// For each assessed state, the indexes of the regions that were in an outage.
const outagesByState = new WeakMap();

// Returns the states that the refresh after `state` compares with, oldest first.
export function retainStates(earlierStates, state) {
  return [...earlierStates.filter((each) => each.time_ms > state.time_ms - HOLD_MS), state];
}

// Returns the gateway's counters between each two consecutive `states` that have its report.
function listIncrements(states, regionIndex, gatewayName) {
  const reports = states.flatMap((each) => each.health[regionIndex]?.gateways.find((gateway) => gateway.gateway_name === gatewayName) ?? []);
  return listDifferences(reports);
}

// Returns the gateway's counters from its own earlier sample until the first of `states`. That
// sample is older than the first state only on a page that has just been opened.
function listMissedIncrements(states, regionIndex, gatewayName) {
  const findReport = (state) => state.health[regionIndex]?.gateways.find((gateway) => gateway.gateway_name === gatewayName);
  const [firstState, latest] = [states.find(findReport), findReport(states.at(-1))];
  const isMissed = latest?.earlier?.age_ms > states.at(-1).time_ms - firstState.time_ms;
  return isMissed ? listDifferences([{ ...latest, ...latest.earlier }, findReport(firstState)]) : [];
}

function listDifferences(reports) {
  return reports.slice(1).map((report, index) => subtractCounters(report, { gateways: [reports[index]] }));
}

export function countRejections(counters) {
  return counters.shedCount + counters.answerCounts.rejected;
}

function countResponses(counters) {
  return counters.shedCount + addValues(Object.values(counters.answerCounts));
}

function countReasons(counters, reasons) {
  return addValues(reasons.map((reason) => counters.reasonCounts[reason] ?? 0));
}

function countOverloadRejections(counters) {
  // Until a gateway counts reasons, it reports only the requests that it sheds.
  return counters.reasonCounts.overloaded ?? counters.shedCount;
}

// Returns the cause of the region's late votes if the state shows one, and the other regions that it blames.
function findDelayCause(state, regionIndex) {
  if (isSlow(state, regionIndex)) return { cause: `${state.region_names[regionIndex]} is slow`, peerIndexes: [] };
  const streams = getLeader(state.health[regionIndex])?.streams ?? [];
  const lacksLeader = (health) => health && !getLeader(health);
  const late = streams.filter((each) => lacksLeader(state.health[each.peer_region]) || isSlow(state, each.peer_region) || isVoteLate(state, each));
  const names = late.map((each) => state.region_names[each.peer_region]);
  return late.length ? { cause: `the votes of ${names.join(" or ")} arrive too late`, peerIndexes: late.map((each) => each.peer_region) } : null;
}

function countFailures(counters) {
  const reasons = Object.keys({ ...REFUSAL_CAUSES, ...REJECTION_CAUSES });
  return countReasons(counters, reasons) + countOverloadRejections(counters) + counters.answerCounts.unknown;
}

function describeGateway(name, increments, delay) {
  const addCounts = (count) => addValues(increments.map(count));
  const describeCount = (count, describe) => (count ? [`${name} ${describe(`${formatNumber(count)} of ${formatNumber(addCounts(countResponses))} requests`)}`] : []);
  const describeReasons = (verb, causes) =>
    Object.entries(causes).flatMap(([reason, cause]) =>
      describeCount(addCounts((each) => countReasons(each, [reason])), (share) => `${verb} ${share}, because ${cause}`),
    );
  return [
    ...(isEveryResponse(increments.map((each) => [countRejections(each), countResponses(each)])) ? [`${name} rejects every request`] : []),
    ...describeCount(addCounts(countOverloadRejections), (share) => `rejects some requests as overload (${share})`),
    ...describeCount(addCounts((each) => each.answerCounts.unknown), (share) => `gets no decision in time for ${share}`),
    ...describeReasons("refused", { ...REFUSAL_CAUSES, ...(delay && { timeout: delay.cause }) }),
    ...describeReasons("rejected", REJECTION_CAUSES),
  ];
}

// `pairs` has a failure count and a response count for each refresh. Returns whether consecutive
// refreshes had MIN_FAILURE_COUNT responses, all of them failures.
function isEveryResponse(pairs) {
  let runCount = 0;
  return pairs.some(([failureCount, responseCount]) => (runCount = failureCount >= responseCount ? runCount + failureCount : 0) >= MIN_FAILURE_COUNT);
}

// Returns the faults of the region's gateways over `states`, whether it has served no request, and
// the other regions that cause that.
export function assessResponses(states, regionIndex) {
  const names = new Set(states.flatMap((each) => each.health[regionIndex]?.gateways.map((gateway) => gateway.gateway_name) ?? []));
  const delay = states.map((each) => findDelayCause(each, regionIndex)).findLast(Boolean);
  const pairs = states.slice(1).map((state, index) => {
    const increments = [...names].flatMap((name) => listIncrements([states[index], state], regionIndex, name));
    return [addValues(increments.map(countFailures)), addValues(increments.map(countResponses))];
  });
  // An outage lasts while only failures follow. At a low rate it would otherwise flicker.
  const hasOnlyFailures = pairs.some(([failureCount]) => failureCount > 0) && pairs.every(([failureCount, responseCount]) => failureCount >= responseCount);
  const isOutage = isEveryResponse(pairs) || (hasOnlyFailures && Boolean(outagesByState.get(states.at(-2))?.has(regionIndex)));
  if (isOutage) outagesByState.set(states.at(-1), new Set(outagesByState.get(states.at(-1))).add(regionIndex));
  const listAllIncrements = (name) => [listMissedIncrements, listIncrements].flatMap((list) => list(states, regionIndex, name));
  return { faults: [...names].flatMap((name) => describeGateway(name, listAllIncrements(name), delay)), isOutage, blamedIndexes: isOutage ? (delay?.peerIndexes ?? []) : [] };
}
