// What the map and the charts say about a line direction.

export const HOUR_MS = 3_600_000;

export function listDirections(state) {
  return state.line_ends.flatMap(([name, first, second]) => {
    const parallelNames = state.line_ends
      .filter(([, ...ends]) => ends.includes(first) && ends.includes(second))
      .map(([other]) => other);
    return [[first, second], [second, first]].map(([source, destination]) => {
      const line = state.directions.find((each) => each.line === name && each.source === source);
      return { name, source, destination, line, parallelNames, isForward: source === first };
    });
  });
}

// A limit of 0 counts as full.
function getRatio(period) {
  return period.limit_kw ? period.reserved_kw / period.limit_kw : 1 + period.reserved_kw;
}

// Describes the fullest period that starts before endMs.
export function describeLoad(line, endMs) {
  const periods = line?.periods.filter((period) => period.start_ms < endMs) ?? [];
  if (!periods.length) return { ratio: 0, className: "muted", text: "unknown" };
  const peak = periods.reduce((best, each) => (getRatio(each) > getRatio(best) ? each : best));
  const ratio = Math.min(getRatio(peak), 1);
  const problem =
    (line.unconfirmed && "unconfirmed") ||
    (peak.reserved_kw > peak.limit_kw && "curtailing") ||
    (periods[0].closed && "closed") ||
    (peak.limit_kw === 0 && "nothing fits");
  if (problem) return { peak, ratio, className: "bad", text: problem };
  const text = `${Math.floor((100 * peak.reserved_kw) / peak.limit_kw)}%`;
  return { peak, ratio, className: ratio >= 0.9 || periods.some((each) => each.closed) ? "warning" : "load", text };
}
