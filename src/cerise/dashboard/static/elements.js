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
  const createCell = (cell, index) => createHtml("td", { "data-label": header[index] }, ...[cell ?? "–"].flat().flatMap((part) => [part, " "]));
  const headerRow = createHtml("tr", {}, ...header.map((name) => createHtml("th", {}, name)));
  return createHtml("table", {}, headerRow, ...rows.map((row) => createHtml("tr", {}, ...row.map(createCell))));
}

// The x coordinates of `shapes` are percentages of the width.
export function createChart(title, note, height, ...shapes) {
  const attributes = { class: "chart", height, viewBox: `0 0 100 ${height}`, preserveAspectRatio: "none", role: "img", "aria-label": title };
  const caption = createHtml("figcaption", {}, createHtml("span", {}, title), note);
  return createHtml("figure", {}, caption, createSvg("svg", attributes, ...shapes));
}

// Changes only what differs, which keeps selected text, focus and a touch in progress.
function updateChildren(parent, children) {
  children.forEach((child, index) => {
    const current = parent.childNodes[index];
    if (!current) parent.append(child);
    else if (current.nodeName !== child.nodeName) current.replaceWith(child);
    else if (!current.isEqualNode(child)) updateNode(current, child);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

function updateNode(current, next) {
  if (current.nodeType === Node.TEXT_NODE) {
    current.data = next.data;
    return;
  }
  for (const name of current.getAttributeNames()) if (!next.hasAttribute(name)) current.removeAttribute(name);
  for (const { name, value } of next.attributes) current.setAttribute(name, value);
  updateChildren(current, [...next.childNodes]);
}

export function replaceContent(id, ...children) {
  updateChildren(document.getElementById(id), [...createHtml("div", {}, ...children).childNodes]);
}

// Returns the UTC time of day, with the weekday if the day is not that of referenceMs.
export function formatTime(timeMs, referenceMs) {
  const [text, reference] = [timeMs, referenceMs].map((each) => new Date(each).toUTCString());
  return (text.slice(0, 16) === reference.slice(0, 16) ? "" : `${text.slice(0, 3)} `) + text.slice(17, 22);
}

export function formatNumber(value, digitCount = 0) {
  return value == null ? "–" : value.toLocaleString("en", { maximumFractionDigits: digitCount });
}

export function addValues(values) {
  return values.reduce((total, value) => total + value, 0);
}
