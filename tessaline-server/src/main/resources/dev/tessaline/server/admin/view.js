// Formats quantities and builds elements. Text from a node is only ever appended as a text node, never parsed as HTML.

const BYTE_UNITS = ["B", "kB", "MB", "GB", "TB", "PB"];
export const NO_VALUE = "–";

// No quantity above zero is rounded to zero.
export const formatNumber = (value) => value.toLocaleString("en", value < 10 ? { maximumSignificantDigits: 2 } : { maximumFractionDigits: 0 });
export const formatPercentage = (fraction) => `${formatNumber(fraction * 100)}%`;
export const formatMillis = (millis) => `${formatNumber(millis)} ms`;
export const formatOptional = (value, format) => (value == null ? NO_VALUE : format(value));

export function formatBytes(sizeBytes) {
  const unitIndex = Math.floor(Math.log10(Math.max(1, sizeBytes)) / 3);
  return `${formatNumber(sizeBytes / 1000 ** unitIndex)} ${BYTE_UNITS[unitIndex]}`;
}

export function formatSeconds(seconds) {
  const minutes = Math.floor(seconds / 60);
  if (minutes >= 60) return `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
  return minutes < 2 ? `${seconds} s` : `${minutes} min`;
}

export const getElement = (id) => document.getElementById(id);

export function createElement(tagName, properties, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

export const createLabel = (text, className) => createElement("span", { className: `label ${className}` }, text);
export const createNote = (...content) => createElement("p", { className: "secondary" }, ...content);

// Elements are changed in place, so that a refresh keeps the focus, the scroll position and a selection of unchanged text.
function patchChildren(parent, children) {
  children.forEach((child, index) => {
    const present = parent.childNodes[index];
    if (!present) parent.append(child);
    else if (present.isEqualNode(child)) return;
    else if (present instanceof Element && present.nodeName === child.nodeName) patchElement(present, child);
    else present.replaceWith(child);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

function patchElement(present, next) {
  present.getAttributeNames().filter((name) => !next.hasAttribute(name)).forEach((name) => present.removeAttribute(name));
  for (const { name, value } of next.attributes) present.setAttribute(name, value);
  patchChildren(present, [...next.childNodes]);
}

export function updateChildren(id, ...children) {
  patchChildren(getElement(id), [...createElement("div", {}, ...children).childNodes]);
}

// A narrow screen shows each row as a card, in which data-title labels the cells.
export function createTable(columns, rows) {
  const createRow = (tagName, getContent) => createElement("tr", {}, ...columns.map((column) => {
    const content = getContent(column);
    const cell = createElement(tagName, { className: `${column.className ?? ""} ${content === NO_VALUE ? "empty" : ""}` }, content);
    cell.dataset.title = column.title;
    return cell;
  }));
  return createElement("table", {},
    createElement("thead", {}, createRow("th", (column) => column.title)),
    createElement("tbody", {}, ...rows.map((row) => createRow("td", (column) => column.getCell(row)))));
}

// Both coordinates of each point are in [0, 1].
export function createSparkline(points) {
  const [chart, line] = ["svg", "polyline"].map((tagName) => document.createElementNS("http://www.w3.org/2000/svg", tagName));
  chart.setAttribute("viewBox", "0 0 1 1");
  chart.setAttribute("preserveAspectRatio", "none");
  chart.ariaHidden = "true";
  line.setAttribute("points", points.map(([x, y]) => `${x},${1 - y}`).join(" "));
  chart.append(line);
  return chart;
}
