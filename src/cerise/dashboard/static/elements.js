// Builds DOM nodes. Strings always become text nodes, never markup.

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children);
  return element;
}

export function createHtml(tag, attributes, ...children) {
  return fillElement(document.createElement(tag), attributes, children);
}

export function createSvg(tag, attributes, ...children) {
  const element = document.createElementNS("http://www.w3.org/2000/svg", tag);
  return fillElement(element, attributes, children);
}

export function createLabel(className, text) {
  return createHtml("span", { class: className }, text);
}

export function createTable(header, rows) {
  const createRow = (tag, cells) =>
    createHtml("tr", {}, ...cells.map((cell) => createHtml(tag, {}, ...[cell ?? "–"].flat())));
  return createHtml("table", {}, createRow("th", header), ...rows.map((row) => createRow("td", row)));
}

export function createChart(title, note, height, ...shapes) {
  const attributes = { class: "chart", viewBox: `0 0 288 ${height}`, role: "img", "aria-label": title };
  const caption = createHtml("figcaption", {}, createHtml("span", {}, title), note);
  return createHtml("figure", {}, caption, createSvg("svg", attributes, ...shapes));
}

export function replaceContent(id, ...children) {
  document.getElementById(id).replaceChildren(...children);
}

export function formatNumber(value, digitCount = 0) {
  return value == null ? "–" : value.toLocaleString("en", { maximumFractionDigits: digitCount });
}

export function addValues(values) {
  return values.reduce((total, value) => total + value, 0);
}
