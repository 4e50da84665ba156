// The state of each node, and one statement of the alliance's health.

import { createHtml } from "./elements.js";
import { describePeak, getLeader, isStreamUsable, listDirections } from "./loads.js";

const MAX_NAMED_COUNT = 8;
const REJECTION_CAUSES = {
  clock: "its clocks disagree",
  disk_full: "its leader's disk is nearly full",
  overloaded: "its leader is overloaded",
  rebuilding: "it is rebuilding its bookings",
};

export function isDeciding(health) {
  const leader = getLeader(health);
  return Boolean(leader) && !leader.rejection_cause;
}

function getNodeState(node, state) {
  const replica = node.role === "replica" && state.health[node.region_index]?.replicas[node.index];
  if (node.state !== "up") return ["bad", node.state];
  if (!replica) return ["muted", "up"];
  if (replica.rejection_cause === "disk_full") return ["warning", "low on disk"];
  if (replica.is_recovering) return ["warning", "recovering"];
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

export function getRegionClass(state, regionIndex) {
  if (!isDeciding(state.health[regionIndex])) return "bad";
  const isOwn = (node) => node.region_index === regionIndex && ["replica", "gateway"].includes(node.role);
  return listFaultyNodes(state).some(isOwn) ? "warning" : "good";
}

function limitCauses(causes, description) {
  const omittedCount = causes.length - MAX_NAMED_COUNT;
  return omittedCount > 1 ? [...causes.slice(0, MAX_NAMED_COUNT), `${omittedCount} more ${description}`] : causes;
}

function listOutages(state) {
  return state.region_names.flatMap((name, index) => {
    const leader = getLeader(state.health[index]);
    if (!leader) return [`${name} has no ${state.health[index] ? "leader" : "gateway that answers"}`];
    const peers = leader.streams.filter((stream) => !isStreamUsable(stream) && getLeader(state.health[stream.peer_region]));
    const hasUnconfirmedLine = state.directions.some((each) => each.source === name && each.unconfirmed);
    const cause = REJECTION_CAUSES[leader.rejection_cause] ?? leader.rejection_cause;
    return [
      ...(cause ? [`${name} rejects requests, because ${cause}`] : []),
      ...peers.map((stream) => `${name} cannot reach ${state.region_names[stream.peer_region]}`),
      ...(hasUnconfirmedLine ? [`${name} has unconfirmed lines`] : []),
    ];
  });
}

function listOverloadedLines(state) {
  const causes = listDirections(state).flatMap(({ title, line }) => {
    const peak = line && describePeak(line);
    return peak?.isOverLimit ? [`${title} holds ${peak.power}, ${peak.period}, until its sites acknowledge`] : [];
  });
  return limitCauses(causes, "lines are over their limits");
}

function listRegionFaults(state, previous) {
  const unreadSources = listDirections(state).flatMap(({ source, line }) => (line ? [] : [source]));
  return state.region_names.flatMap((name, index) => {
    const [health, previousHealth] = [state.health[index], previous?.health[index]];
    if (!isDeciding(health)) return [];
    const isShedding = health.gateway_name === previousHealth?.gateway_name && health.shed_count > previousHealth.shed_count;
    return [
      ...(isShedding ? [`${name} rejects some requests as overload`] : []),
      ...(unreadSources.includes(name) ? [`the lines from ${name} cannot be read`] : []),
    ];
  });
}

function listTrainingFaults(state) {
  if (!state.rounds) return state.is_training_enabled ? ["the training rounds cannot be read"] : [];
  const lastRound = state.rounds.rounds.find((round) => round.finished_ms);
  return lastRound?.phase === "aborted" ? [`round ${lastRound.round_number} aborted`] : [];
}

function describeFaults(state, previous) {
  const [outages, overloads] = [listOutages(state), listOverloadedLines(state)];
  const nodeFaults = listFaultyNodes(state).map((node) => `${node.name} is ${getNodeState(node, state)[1]}`);
  const faults = [...listRegionFaults(state, previous), ...limitCauses(nodeFaults, "nodes have faults"), ...listTrainingFaults(state)];
  const causes = [...outages, ...overloads, ...faults].join("; ");
  if (outages.length) return ["bad", `Outage: ${causes}.`];
  if (overloads.length) return ["bad", `Over the limit: ${causes}.`];
  if (faults.length) return ["warning", `Degraded: every region decides, but ${causes}.`];
  return ["good", "Healthy: every node is up, every region decides, and every line is within its limit."];
}

// Returns a class name and a statement. `previous` is the state of the refresh before, or null.
export function describeHealth(state, previous) {
  const [className, sentence] = describeFaults(state, previous);
  const names = limitCauses(state.behind_names, "nodes").join(", ");
  return [className, names ? `${sentence} Behind in the upgrade: ${names}.` : sentence];
}
