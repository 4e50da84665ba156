// What the token's operator can book between each pair of regions.

import { createLabel, createTable, replaceContent } from "./elements.js";
import { formatPower } from "./loads.js";

export function renderCapacity({ region_names: names, bookable_kw: rows }) {
  const describeCell = (source, destination) => {
    const powerKw = rows[source]?.[destination];
    if (source === destination) return null;
    if (powerKw === undefined) return createLabel("muted", "unknown");
    return createLabel(powerKw ? "" : "bad", formatPower(powerKw));
  };
  const cells = names.map((name, source) => [name, ...names.map((_, destination) => describeCell(source, destination))]);
  replaceContent("bookable", createTable(["From", ...names.map((name) => `To ${name}`)], cells));
}
