// Training rounds, and the sites' use of their models.

import { createLabel, createTable, formatNumber, formatTime, replaceContent } from "./elements.js";
import { describeNodes } from "./health.js";

const PHASE_CLASSES = { published: "good", aborted: "bad" };

// Names the operators that are not in the round's sum, or that made it fail.
function describeOperators(round, absentIndexes, state) {
  const getName = (index) => state.operator_names[index] ?? `operator${index}`;
  const isEmpty = !round.contributor_indexes.length && !Object.keys(round.refusals).length;
  const missingNames = round.sealed_ms || round.finished_ms ? absentIndexes.filter((index) => !(index in round.refusals)).map(getName) : [];
  // If nothing arrived, the aggregators are as likely a cause as all of the operators.
  const missingText = isEmpty ? "No contribution arrived." : `Missing: ${missingNames.join(", ")}.`;
  const faultyIndex = round.faulty_operator_index;
  const labels = [
    ...(faultyIndex == null ? [] : [createLabel("bad", `${getName(faultyIndex)} is the likely cause of the failed openings.`)]),
    ...Object.entries(round.refusals).map(([index, reason]) => createLabel("warning", `Refused ${getName(index)}: ${reason}.`)),
    ...(missingNames.length ? [missingText] : []),
  ];
  return labels.length ? labels : null;
}

function describeRound(round, state) {
  const absentIndexes = state.trainer_indexes.filter((index) => !round.contributor_indexes.includes(index));
  const isPublished = round.phase === "published";
  return [
    String(round.round_number),
    formatTime(round.opened_ms, state.time_ms),
    createLabel(PHASE_CLASSES[round.phase] ?? "warning", [round.phase, round.abort_reason].filter(Boolean).join(": ")),
    `${round.contributor_indexes.length} of ${round.contributor_indexes.length + absentIndexes.length}`,
    describeOperators(round, absentIndexes, state),
    isPublished ? `${formatNumber((round.finished_ms - round.sealed_ms) / 1000, 2)} s` : null,
    round.precision_margin_bits == null ? null : `${formatNumber(round.precision_margin_bits, 1)} bits`,
    formatNumber(round.saturated_count),
  ];
}

function describeLearning({ rounds }) {
  if (rounds.last_learned_ms == null) return "The model has not learned yet.";
  const time = new Date(rounds.last_learned_ms).toISOString().slice(0, 16).replace("T", " ");
  return `Last learned: ${time} UTC (round ${rounds.last_learned_round}).`;
}

function describeSites(counts, name) {
  if (!counts) return [name, createLabel("bad", "unknown"), null, null, null];
  const fallbackCount = counts.fallback_site_count;
  return [
    name,
    formatNumber(counts.current_site_count),
    formatNumber(counts.behind_site_count),
    createLabel(fallbackCount ? "warning" : "", formatNumber(fallbackCount)),
    formatNumber(counts.silent_site_count),
  ];
}

export function isOwnOperatorTraining(state) {
  return state.trainer_indexes.includes(state.operator_names.indexOf(state.own_operator_name));
}

export function renderTraining(state) {
  document.getElementById("rounds-panel").hidden = !state.is_training_enabled;
  document.getElementById("sites-panel").hidden = !isOwnOperatorTraining(state);
  replaceContent("aggregators", "Aggregators: ", ...describeNodes(state, "aggregator").flatMap((label) => [label, " "]));
  replaceContent("last-learned", state.rounds ? describeLearning(state) : "");
  const header = ["Round", "Opened", "State", "Contributors", "Notes", "Seal to model", "Precision margin", "Saturated"];
  const rounds = state.rounds?.rounds.map((round) => describeRound(round, state));
  replaceContent("rounds", rounds ? createTable(header, rounds) : createLabel("bad", "No gateway can read the rounds."));
  const siteHeader = ["Operator", "Latest", "Older", "Fallback", "Silent"];
  replaceContent("sites", createTable(siteHeader, [describeSites(state.sites, state.own_operator_name)]));
}
