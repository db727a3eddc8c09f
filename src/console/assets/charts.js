import {
  createElement, formatCount, formatMilliseconds, getElement, setOmission,
} from "./elements.js";

const MARGIN = { left: 56, right: 4, top: 6, bottom: 18 };
const SUMMARY_SECOND_COUNT = 5;

const formatTime = (row) => new Date(row.time * 1000).toLocaleTimeString("en-GB");

function createShape(tagName, attributes, text = "") {
  const shape = document.createElementNS("http://www.w3.org/2000/svg", tagName);
  for (const [name, value] of Object.entries(attributes)) shape.setAttribute(name, value);
  shape.textContent = text;
  return shape;
}

// An axis has ascending ticks, and a function that maps their range to the range from 0 to 1.
function createLinearAxis(values) {
  const maxValue = Math.max(2, ...values);
  const power = 10 ** Math.floor(Math.log10(maxValue));
  const limit = [1, 2, 3, 4, 6, 8, 10].find((factor) => factor * power >= maxValue) * power;
  return { ticks: [0, limit / 2, limit], scaleValue: (value) => value / limit };
}

// On a linear axis, one slow second would flatten the latency of all others.
function createLogarithmicAxis(values) {
  const MIN_VALUE = 0.1;
  const computeExponent = (value) => Math.log10(Math.max(value, MIN_VALUE));
  const first = Math.floor(computeExponent(Math.min(1, ...values)));
  const last = Math.ceil(computeExponent(Math.max(10, ...values)));
  return {
    ticks: Array.from({ length: last - first + 1 }, (_, index) => 10 ** (first + index)),
    scaleValue: (value) => (computeExponent(value) - first) / (last - first),
  };
}

// `series` maps a column of `rows` to the class name of its line. NULL interrupts a line.
function drawChart(svg, rows, series, createAxis, formatValue) {
  const { width, height } = svg.getBoundingClientRect();
  const values = Object.keys(series).flatMap((column) => rows.map((row) => row[column]));
  const { ticks, scaleValue } = createAxis(values.filter((value) => value !== null));
  const getX = (index) =>
    MARGIN.left + (width - MARGIN.left - MARGIN.right) * index / (rows.length - 1);
  const getY = (value) =>
    MARGIN.top + (height - MARGIN.top - MARGIN.bottom) * (1 - scaleValue(value));
  const shapes = [];
  for (const value of ticks) {
    const y = getY(value);
    shapes.push(
      createShape("line", { x1: MARGIN.left, x2: width - MARGIN.right, y1: y, y2: y }),
      createShape("text", { x: MARGIN.left - 6, y: y + 4, "text-anchor": "end" },
        formatValue(value)));
  }
  const labelInterval = rows.length > 120 ? 60 : 15;
  rows.forEach((row, index) => {
    if (row.time % labelInterval !== 0 || getX(index) > width - 28) return;
    shapes.push(createShape("text", { x: getX(index), y: height - 3, "text-anchor": "middle" },
      formatTime(row)));
  });
  for (const [column, className] of Object.entries(series)) {
    const commands = rows.map((row, index) => {
      if (row[column] === null) return "";
      const point = `${getX(index).toFixed(1)} ${getY(row[column]).toFixed(1)}`;
      return (rows[index - 1]?.[column] ?? null) === null ? `M${point}h0` : `L${point}`;
    });
    shapes.push(createShape("path", { d: commands.join(""), class: className }));
  }
  svg.replaceChildren(...shapes);
}

const countSuccesses = (row) => row.xact_count - row.failed_count;

function describeOmission(rows) {
  const lastRow = rows.findLast((row) => !row.is_complete);
  if (lastRow === undefined) return "";
  if (lastRow === rows.at(-1)) return "not every coordinator has reported";
  return `a coordinator started at ${formatTime(lastRow)}, and has no earlier figures`;
}

// `allRows` has one row for each second, the oldest first.
export function renderThroughput(allRows) {
  const MIN_SECOND_COUNT = 60;
  const firstIndex = Math.max(allRows.findIndex((row) => row.xact_count > 0), 0);
  const rows = allRows.slice(Math.min(firstIndex, allRows.length - MIN_SECOND_COUNT));
  const countRows = rows.map((row) => ({
    time: row.time,
    complete: row.is_complete ? countSuccesses(row) : null,
    incomplete: row.is_complete ? null : countSuccesses(row),
    failed: row.failed_count || null,
  }));
  drawChart(getElement("throughput-chart"), countRows,
    { incomplete: "gray", failed: "red", complete: "blue" }, createLinearAxis, formatCount);
  setOmission("throughput", describeOmission(rows));
  drawChart(getElement("latency-chart"), rows, { p99_ms: "orange", p50_ms: "blue" },
    createLogarithmicAxis, formatMilliseconds);

  const recentRows = rows.slice(-SUMMARY_SECOND_COUNT);
  const computeRate = (getCount) =>
    recentRows.reduce((sum, row) => sum + getCount(row), 0) / recentRows.length;
  const failureRate = Math.ceil(computeRate((row) => row.failed_count));
  const createFigure = (className, text) => createElement("span", { className }, text);
  getElement("throughput-summary").replaceChildren(
    createFigure("blue", `${formatCount(computeRate(countSuccesses))} transactions/s`),
    failureRate > 0 ? createFigure("red", `${formatCount(failureRate)} failures/s`) : "");
  const lastRow = recentRows.findLast((row) => row.xact_count > 0);
  getElement("latency-summary").replaceChildren(...lastRow === undefined ? [] : [
    createFigure("blue", `p50 ${formatMilliseconds(lastRow.p50_ms)}`),
    createFigure("orange", `p99 ${formatMilliseconds(lastRow.p99_ms)}`)]);
}
