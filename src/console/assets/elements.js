// Strings only ever become text nodes and attribute values, never markup.

import { patchChildren } from "./patch.js";

export const getElement = (id) => document.getElementById(id);

// `key` identifies the element among its siblings, for patchChildren.
export function createElement(tagName, { key, ...properties }, ...children) {
  const element = Object.assign(document.createElement(tagName), properties);
  if (key !== undefined) element.dataset.key = key;
  element.append(...children);
  return element;
}

export const createLink = (text, onclick) =>
  createElement("button", { className: "link", onclick }, text);

// Each column is [title, function that returns the text or node for a row, class name].
export function renderTable(sectionId, rows, getRowKey, emptyText, columns) {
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
      ...rows.map((row) => createElement("tr", { key: getRowKey(row) },
        ...columns.map((column) => createCell(column, row)))));
  patchChildren(getElement(sectionId).querySelector(".content"), content);
}

// Sets the text of the section's first element that matches `selector`.
export function setText(sectionId, selector, text) {
  patchChildren(getElement(sectionId).querySelector(selector), text);
}

export const setSummary = (sectionId, text) => setText(sectionId, ".summary", text);

// `reason` says what the section omits, or is "".
export const setOmission = (sectionId, reason) =>
  setText(sectionId, ".note", reason && `Incomplete: ${reason}.`);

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
