// The state of each node, and one statement of the alliance's health.

import { createLabel } from "./elements.js";

const MAX_NAMED_NODE_COUNT = 8;

export function getLeader(health) {
  return health?.replicas.find((replica) => replica?.is_leader);
}

function getNodeState(node, state) {
  const replica = node.role === "replica" && state.health[node.region_index]?.replicas[node.index];
  if (node.state !== "up") return ["bad", node.state];
  if (!replica) return ["muted", "up"];
  if (replica.is_recovering) return ["warning", "recovering"];
  return replica.is_leader ? ["good", "leader"] : ["muted", "follower"];
}

function listFaultyNodes(state) {
  return state.nodes.filter((node) => ["bad", "warning"].includes(getNodeState(node, state)[0]));
}

export function describeNodes(state, role, regionIndex) {
  const nodes = state.nodes.filter((node) => node.role === role && (regionIndex ?? node.region_index) === node.region_index);
  return nodes.map((node) => createLabel(...getNodeState(node, state)));
}

export function getRegionClass(state, regionIndex) {
  if (!getLeader(state.health[regionIndex])) return "bad";
  const isOwn = (node) => node.region_index === regionIndex && ["replica", "gateway"].includes(node.role);
  return listFaultyNodes(state).some(isOwn) ? "warning" : "good";
}

// Returns a class name and a sentence.
export function describeHealth(state) {
  const outages = state.region_names.flatMap((name, index) => {
    const leader = getLeader(state.health[index]);
    if (!leader) return [`${name} has no ${state.health[index] ? "leader" : "gateway that answers"}`];
    const peers = leader.streams.filter((stream) => !stream.reachable && getLeader(state.health[stream.peer_region]));
    const hasUnconfirmedLine = state.directions.some((each) => each.source === name && each.unconfirmed);
    return [
      ...peers.map((stream) => `${name} cannot reach ${state.region_names[stream.peer_region]}`),
      ...(hasUnconfirmedLine ? [`${name} has unconfirmed lines`] : []),
    ];
  });
  const faults = listFaultyNodes(state).map((node) => `${node.name} is ${getNodeState(node, state)[1]}`);
  const omittedCount = faults.splice(MAX_NAMED_NODE_COUNT).length;
  if (omittedCount) faults.push(`${omittedCount} more nodes have faults`);
  const lastRound = state.rounds?.rounds.find((round) => round.finished_ms);
  if (state.is_training_enabled && !state.rounds) faults.push("the training rounds cannot be read");
  if (lastRound?.phase === "aborted") faults.push(`round ${lastRound.round_number} aborted`);
  if (outages.length) return ["bad", `Outage: ${[...outages, ...faults].join("; ")}.`];
  if (faults.length) return ["warning", `Degraded: every region decides, but ${faults.join("; ")}.`];
  return ["good", "Healthy: every node is up, and every region decides."];
}
