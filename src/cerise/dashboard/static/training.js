// Training rounds, and the sites' use of their models.

import { createHtml, createLabel, createTable, formatNumber, replaceContent } from "./elements.js";

const PHASE_CLASSES = { published: "good", aborted: "bad" };

function describeRound(round, operatorNames) {
  const names = round.contributor_indexes.map((index) => operatorNames[index]);
  const isPublished = round.phase === "published";
  return [
    String(round.round_number),
    createLabel(PHASE_CLASSES[round.phase] ?? "warning", [round.phase, round.abort_reason].filter(Boolean).join(": ")),
    createHtml("span", { title: names.join(", ") }, `${names.length} of ${operatorNames.length}`),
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
  const header = ["Round", "State", "Contributors", "Seal to model", "Precision margin", "Saturated"];
  const rounds = state.rounds?.rounds.map((round) => describeRound(round, state.operator_names));
  replaceContent("rounds", rounds ? createTable(header, rounds) : createLabel("bad", "The aggregators do not answer."));
  const rows = state.sites.map((counts, index) => describeSites(counts, state.operator_names[index]));
  const half = Math.ceil(rows.length / 2);
  const siteHeader = ["Operator", "Latest", "Older", "Fallback", "Silent"];
  replaceContent("sites", ...[rows.slice(0, half), rows.slice(half)].map((part) => createTable(siteHeader, part)));
}
