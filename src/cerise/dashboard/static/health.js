// The state of each node, and one statement of the alliance's health.

import { createHtml, createTable, replaceContent } from "./elements.js";
import { describePeak, getLeader, isStreamUsable, listDirections, listLimits } from "./loads.js";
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
  const { faults, isOutage } = assessResponses([...earlierStates, state], regionIndex);
  if (!isDeciding(state.health[regionIndex]) || isOutage) return "bad";
  const isOwn = (node) => node.region_index === regionIndex && ["replica", "gateway"].includes(node.role);
  return faults.length || listFaultyNodes(state).some(isOwn) ? "warning" : "good";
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

function describeAction(replicas) {
  const action = replicas.find((replica) => replica?.action)?.action;
  return action ? ` (${action})` : "";
}

function describePromotion(state, regionIndex) {
  const isStandby = (node) => node.role === "replica" && node.is_standby && node.region_index === regionIndex;
  const canPromote = !state.health[regionIndex]?.has_majority && state.nodes.find(isStandby)?.state === "up";
  return canPromote ? ` (if its replicas are lost, run \`cerise region recover ${state.region_names[regionIndex]}\`)` : "";
}

function listOutages(state, responses) {
  return state.region_names.flatMap((name, index) => {
    const leader = getLeader(state.health[index]);
    if (!leader) {
      const action = describeAction(state.health[index]?.replicas ?? []) || describePromotion(state, index);
      return [`${name} ${describeMissingLeader(state.health[index])}${action}`];
    }
    const peers = leader.streams.filter((stream) => !isStreamUsable(stream) && getLeader(state.health[stream.peer_region]));
    const hasUnconfirmedLine = state.directions.some((each) => each.source === name && each.unconfirmed);
    const cause = REJECTION_CAUSES[leader.rejection_cause] ?? leader.rejection_cause;
    return [
      ...(cause ? [`${name} rejects requests, because ${cause}${describeAction([leader])}`] : []),
      ...(!cause && responses[index].isOutage ? [`${name} turns every request away`] : []),
      ...peers.map((stream) => `${name} cannot reach ${state.region_names[stream.peer_region]}`),
      ...(hasUnconfirmedLine ? [`${name} has unconfirmed lines`] : []),
    ];
  });
}

function listOverloadedLines(state) {
  return listLimits(state).flatMap(({ title, line }) => {
    const peak = line && describePeak(line);
    return peak?.isOverLimit ? [`${title} holds ${peak.power}, ${peak.period}, until its sites acknowledge`] : [];
  });
}

function listRegionFaults(state, responses) {
  const unreadSources = listDirections(state).flatMap(({ source, line }) => (line ? [] : [source]));
  return state.region_names.flatMap((name, index) => {
    if (!isDeciding(state.health[index])) return [];
    return [
      ...(state.health[index].is_standby_leader ? [`${name} runs without redundancy until all its replicas have caught up`] : []),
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
  if (!earlierStates.length) return ["muted", "Every node is up. Counting responses…"];
  return ["good", "Healthy: every node is up, every region decides, and every line is within its limit."];
}

// Returns a class name and a statement. `earlierStates` are those of the recent refreshes, oldest first.
export function describeHealth(state, ...earlierStates) {
  const [className, sentence] = describeFaults(state, earlierStates);
  const names = state.behind_names.join(", ");
  return [className, names ? `${sentence} Behind in the upgrade: ${names}.` : sentence];
}
