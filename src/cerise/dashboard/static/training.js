// Training rounds, and the sites' use of their models.

import { createLabel, createTable, formatNumber, formatTime, replaceContent } from "./elements.js";
import { describeNodes } from "./health.js";

const PHASE_CLASSES = { published: "good", aborted: "bad" };

function describeRound(round, operators, state) {
  const missing = operators.filter((node) => !round.contributor_indexes.includes(node.index));
  const isPublished = round.phase === "published";
  return [
    String(round.round_number),
    formatTime(round.opened_ms, state.time_ms),
    createLabel(PHASE_CLASSES[round.phase] ?? "warning", [round.phase, round.abort_reason].filter(Boolean).join(": ")),
    `${round.contributor_indexes.length} of ${round.contributor_indexes.length + missing.length}`,
    missing.map((node) => state.operator_names[node.index]).join(", ") || null,
    isPublished ? `${formatNumber((round.finished_ms - round.sealed_ms) / 1000, 2)} s` : null,
    round.precision_margin_bits == null ? null : `${formatNumber(round.precision_margin_bits, 1)} bits`,
    formatNumber(round.saturated_count),
  ];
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

export function renderTraining(state) {
  for (const id of ["rounds-panel", "sites-panel"]) document.getElementById(id).hidden = !state.is_training_enabled;
  const operators = state.nodes.filter((node) => node.role === "operator");
  replaceContent("aggregators", "Aggregators: ", ...describeNodes(state, "aggregator").flatMap((label) => [label, " "]));
  const header = ["Round", "Opened", "State", "Contributors", "Missing", "Seal to model", "Precision margin", "Saturated"];
  const rounds = state.rounds?.rounds.map((round) => describeRound(round, operators, state));
  replaceContent("rounds", rounds ? createTable(header, rounds) : createLabel("bad", "No gateway can read the rounds."));
  const rows = state.sites.map((counts, index) => describeSites(counts, state.operator_names[operators[index].index]));
  const half = Math.ceil(rows.length / 2);
  const siteHeader = ["Operator", "Latest", "Older", "Fallback", "Silent"];
  replaceContent("sites", ...[rows.slice(0, half), rows.slice(half)].map((part) => createTable(siteHeader, part)));
}
