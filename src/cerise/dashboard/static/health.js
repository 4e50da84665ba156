// The state of each node, and one statement of the alliance's health.

import { createHtml, createTable, formatNumber, replaceContent } from "./elements.js";
import { describePeak, getCommitMs, getLeader, isSlow, isStalled, isStreamUsable, isVoteLate, listDirections, listLimits } from "./loads.js";
import { assessResponses } from "./responses.js";

const REJECTION_CAUSES = {
  clock: "its clocks disagree",
  cold_start: "it has restarted, and awaits the other regions",
  disk_full: "its leader's disk is nearly full",
  overloaded: "its leader is overloaded",
  rebuilding: "it is rebuilding its bookings",
  rolled_back: "it has lost log entries",
};

export function isDeciding(health) {
  const leader = getLeader(health);
  return Boolean(leader) && !leader.rejection_cause;
}

function getNodeState(node, state) {
  const health = state.health[node.region_index];
  const replica = node.role === "replica" && health?.replicas[node.index];
  if (node.state !== "up") return [node.state === "low on disk" ? "warning" : "bad", node.state];
  if (node.role === "replica" && node.is_standby && health?.is_standby_leader) return ["warning", "leading alone"];
  if (!replica) return ["muted", "up"];
  if (replica.rejection_cause === "disk_full") return ["warning", "low on disk"];
  if (replica.is_recovering) return ["warning", "recovering"];
  if (replica.has_leader === false && getLeader(health)) return ["warning", "cut off from its leader"];
  return replica.is_leader ? ["good", "leader"] : ["muted", "follower"];
}

function listFaultyNodes(state) {
  return state.nodes.filter((node) => ["bad", "warning"].includes(getNodeState(node, state)[0]));
}

// In the row of a region, a name omits that region.
export function describeNodes(state, role, regionIndex) {
  const nodes = state.nodes.filter((node) => node.role === role && (regionIndex ?? node.region_index) === node.region_index);
  return nodes.map((node) => {
    const [className, text] = getNodeState(node, state);
    const name = regionIndex == null ? node.name : node.name.replace(`${state.region_names[regionIndex]}-`, "");
    const suffix = state.behind_names.includes(node.name) ? " (behind)" : "";
    return createHtml("span", { class: `node ${className}`, title: node.name }, `${name} ${text}${suffix}`);
  });
}

export function getRegionClass(state, earlierStates, regionIndex) {
  const responses = state.region_names.map((_, index) => assessResponses([...earlierStates, state], index));
  const { faults, isOutage, blamedIndexes } = responses[regionIndex];
  const isBlamed = (isOutage && !blamedIndexes.length) || responses.some((each) => each.blamedIndexes.includes(regionIndex));
  const streams = state.health.flatMap((each) => getLeader(each)?.streams ?? []).filter((each) => each.peer_region === regionIndex);
  const isLate = isStalled(state, regionIndex) || (isSlow(state, regionIndex) && streams.some((each) => isVoteLate(state, each)));
  if (!isDeciding(state.health[regionIndex]) || isBlamed || isLate) return "bad";
  const isOwn = (node) => node.region_index === regionIndex && ["replica", "gateway"].includes(node.role);
  const hasLatePeer = getLeader(state.health[regionIndex]).streams.some((each) => isVoteLate(state, each) || !isStreamUsable(each));
  const hasFaultyNode = [...listFaultyNodes(state), ...state.nodes.filter((node) => node.action)].some(isOwn);
  if (faults.length || hasFaultyNode || hasLatePeer || isSlow(state, regionIndex)) return "warning";
  // The first refresh only starts the measurement of commits.
  return earlierStates.length ? "good" : "muted";
}

export function renderVersions(state) {
  const versions = [...new Set(state.nodes.map((node) => node.max_version))].sort((first, second) => (second ?? -1) - (first ?? -1));
  const rows = versions.map((version) => [
    version === 0 ? "before release 0.3.0" : String(version ?? "unknown"),
    state.nodes.filter((node) => node.max_version === version).map((node) => createHtml("span", { class: "node" }, node.name)),
  ]);
  replaceContent("versions", createTable(["Version", "Nodes"], rows));
}

function describeMissingLeader(health) {
  if (!health) return "has no gateway that answers";
  if (!health.has_majority) return "has no majority of its replicas";
  return health.replicas.some(Boolean) ? "has no leader" : "has no gateway that reaches its replicas";
}

// Names each node's action. Of those that differ only in the node's directory, one is enough.
function listActions(state) {
  const nodeByAction = new Map();
  for (const node of state.nodes.filter((each) => each.action)) {
    const group = node.role === "replica" ? node.region_index : node.role;
    // `this member` and `this machine` are another one on each node.
    const key = /\bthis (member|machine|replica)/.test(node.action) ? node.name : `${group} ${node.action.replace(/`cerise node [^`]*`/g, "")}`;
    if (!nodeByAction.has(key)) nodeByAction.set(key, node);
  }
  return [...nodeByAction.values()].map((node) => `On ${node.name}: ${node.action}.`);
}

// A region without a gateway may still have all of its replicas, and then needs no recovery.
function describePromotion(state, regionIndex) {
  const replicas = state.nodes.filter((node) => node.role === "replica" && node.region_index === regionIndex);
  const [standby, voters] = [replicas.find((node) => node.is_standby), replicas.filter((node) => !node.is_standby)];
  const runningCount = voters.filter((node) => !["down", "unreachable"].includes(node.state)).length;
  const hasMajority = state.health[regionIndex]?.has_majority ?? 2 * runningCount > voters.length;
  return !hasMajority && standby?.state === "up" ? ` (start its replicas or, if they are lost, run ${state.recovery_commands[regionIndex]})` : "";
}

function describeSlowRegion(state, regionIndex) {
  const [commitMs, timeoutMs] = [getCommitMs(state, regionIndex), state.prepare_timeout_ms].map((each) => formatNumber(each));
  return `${state.region_names[regionIndex]} is slow: its commits take ${commitMs} ms, and a vote may take ${timeoutMs} ms (check its replicas' disks and load)`;
}

function describeFailingRegion(state, name, { blamedIndexes }) {
  const blamedNames = blamedIndexes.map((index) => state.region_names[index]).join(" or ");
  return blamedNames ? `${blamedNames} delays every request from ${name} beyond its deadline` : `${name} turns every request away`;
}

function describeStream(state, source, stream) {
  const peer = state.region_names[stream.peer_region];
  // A stalled peer has its own statement, and is the cause of its late acknowledgements.
  if (!getLeader(state.health[stream.peer_region]) || isStalled(state, stream.peer_region)) return [];
  if (!isStreamUsable(stream)) return [`${source} cannot reach ${peer}`];
  return isVoteLate(state, stream) ? [`the votes of ${peer} reach ${source} too late, with a round trip of ${formatNumber(stream.round_trip_ms)} ms`] : [];
}

function listOutages(state, responses) {
  return state.region_names.flatMap((name, index) => {
    const leader = getLeader(state.health[index]);
    const slowness = isStalled(state, index) ? [describeSlowRegion(state, index)] : [];
    if (!leader) return [...slowness, `${name} ${describeMissingLeader(state.health[index])}${describePromotion(state, index)}`];
    const commands = state.directions.filter((each) => each.source === name && each.unconfirmed).map((each) => each.confirm_command);
    const cause = REJECTION_CAUSES[leader.rejection_cause] ?? leader.rejection_cause;
    return [
      ...(cause ? [`${name} rejects requests, because ${cause}`] : []),
      ...slowness,
      ...(!cause && responses[index].isOutage ? [describeFailingRegion(state, name, responses[index])] : []),
      ...leader.streams.flatMap((stream) => describeStream(state, name, stream)),
      ...(commands.length ? [`${name} has unconfirmed lines (their owners check the limits, and run ${commands.join(", ")})`] : []),
    ];
  });
}

function listOverloadedLines(state) {
  return listLimits(state).flatMap(({ title, line }) =>
    [false, true].flatMap((isCapped) => {
      const periods = line?.periods.map((each) => (each.capped === isCapped ? each : { ...each, reserved_kw: 0 }));
      const peak = periods && describePeak({ periods });
      const outcome = isCapped ? "over a cap that lets its shifts run" : "until its sites acknowledge";
      return peak?.isOverLimit ? [`${title} holds ${peak.power}, ${peak.period}, ${outcome}`] : [];
    }),
  );
}

function listRegionFaults(state, responses) {
  const unreadSources = listDirections(state).flatMap(({ source, line }) => (line ? [] : [source]));
  return state.region_names.flatMap((name, index) => {
    if (!isDeciding(state.health[index])) return [];
    return [
      ...(state.health[index].is_standby_leader ? [`${name} runs without redundancy until all its replicas have caught up`] : []),
      ...(isSlow(state, index) && !isStalled(state, index) ? [describeSlowRegion(state, index)] : []),
      ...responses[index].faults,
      ...(unreadSources.includes(name) ? [`the lines from ${name} cannot be read`] : []),
    ];
  });
}

function listTrainingFaults(state) {
  if (!state.rounds) return state.is_training_enabled ? ["the training rounds cannot be read"] : [];
  const lastRound = state.rounds.rounds.find((round) => round.finished_ms);
  return lastRound?.phase === "aborted" ? [`round ${lastRound.round_number} aborted`] : [];
}

function describeFaults(state, earlierStates) {
  const responses = state.region_names.map((_, index) => assessResponses([...earlierStates, state], index));
  const [outages, overloads] = [listOutages(state, responses), listOverloadedLines(state)];
  const nodeFaults = listFaultyNodes(state).map((node) => `${node.name} is ${getNodeState(node, state)[1]}`);
  const faults = [...listRegionFaults(state, responses), ...nodeFaults, ...listTrainingFaults(state)];
  const causes = [...outages, ...overloads, ...faults].join("; ");
  if (outages.length) return ["bad", `Outage: ${causes}.`];
  if (overloads.length) return ["bad", `Over the limit: ${causes}.`];
  if (faults.length) return ["warning", `Degraded: every region decides, but ${causes}.`];
  if (listActions(state).length) return ["warning", "Degraded: every region decides, but a node needs its administrator."];
  if (!earlierStates.length) return ["muted", "Every node is up. Counting responses…"];
  return ["good", "Healthy: every node is up, every region decides, and every line is within its limit."];
}

// Returns a class name and a statement. `earlierStates` are those of the recent refreshes, oldest first.
export function describeHealth(state, ...earlierStates) {
  const [className, sentence] = describeFaults(state, earlierStates);
  const names = state.behind_names.join(", ");
  return [className, [sentence, ...listActions(state), ...(names ? [`Behind in the upgrade: ${names}.`] : [])].join(" ")];
}
