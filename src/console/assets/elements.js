// Strings only ever become text nodes and attribute values, never markup.

export const getElement = (id) => document.getElementById(id);

export function createElement(tagName, properties, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  element.append(...children);
  return element;
}

export const createLink = (text, onclick) =>
  createElement("button", { className: "link", onclick }, text);

// Each column is [title, function that returns the text or node for a row, class name].
export function renderTable(sectionId, rows, emptyText, columns) {
  const createCell = ([, getContent, className = ""], row) => {
    const cell = createElement("td", { className }, getContent(row) ?? "");
    if (className.includes("long")) cell.title = cell.textContent;
    return cell;
  };
  const content = rows.length === 0
    ? createElement("p", { className: "empty" }, emptyText)
    : createElement("table", {},
      createElement("tr", {}, ...columns.map(([title, , className = ""]) =>
        createElement("th", { className }, title))),
      ...rows.map((row) =>
        createElement("tr", {}, ...columns.map((column) => createCell(column, row)))));
  const container = getElement(sectionId).querySelector(".content");
  // A replacement would discard the focus, the selection, or a click that has begun.
  if (content.isEqualNode(container.firstChild) || container.matches(":active")) return;
  container.replaceChildren(content);
}

export function setSummary(sectionId, text) {
  getElement(sectionId).querySelector(".summary").textContent = text;
}

// `reason` says what the section omits, or is "".
export function setOmission(sectionId, reason) {
  getElement(sectionId).querySelector(".note").textContent = reason && `Incomplete: ${reason}.`;
}

export const formatCount = (count) => Math.round(count).toLocaleString("en-US");

const formatDecimal = (number) => number.toLocaleString("en-US", { maximumSignificantDigits: 3 });

export function formatMilliseconds(milliseconds) {
  if (milliseconds >= 1000) return `${formatDecimal(milliseconds / 1000)} s`;
  return `${formatDecimal(milliseconds)} ms`;
}

export function formatBytes(byteCount) {
  const units = ["B", "kB", "MB", "GB", "TB"];
  const exponent = Math.min(Math.floor(Math.log10(Math.max(byteCount, 1)) / 3), units.length - 1);
  return `${formatDecimal(byteCount / 1000 ** exponent)} ${units[exponent]}`;
}
