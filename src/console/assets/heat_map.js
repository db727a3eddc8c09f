import { createElement, formatBytes, formatCount, getElement } from "./elements.js";
import { findUnavailabilityReason } from "./nodes.js";
import { arrangeChildren, patchChildren } from "./patch.js";

// The stops of .gradient in console.css.
const COLORS = [[227, 233, 242], [253, 230, 138], [249, 115, 22], [153, 27, 27]];
const MIN_CELL_WIDTH = 9;
const MIN_COLUMN_COUNT = 32;
const MAX_SPACIOUS_WORKER_COUNT = 12;
// The elements are kept between refreshes, so that a click or a tooltip survives one.
const cellsByShardId = new Map();
const rowsByWorker = new Map();

export const getShardLoad = (shard) => shard.reads + shard.writes;

export const sumLoads = (shards) => shards.reduce((sum, shard) => sum + getShardLoad(shard), 0);

export function describeShard(shard) {
  const load = shard.reads === null ? "Its primary did not report its load."
    : `${formatCount(shard.reads)} reads/s, ${formatCount(shard.writes)} writes/s, ` +
      `${formatBytes(shard.size_bytes)}.`;
  const reason = findUnavailabilityReason(shard);
  const state = reason ? `Unavailable: ${reason}.` : load;
  return `${state} Replicas: ${shard.replica_workers.join(", ")}.`;
}

function computeColor(fraction) {
  const position = fraction * (COLORS.length - 1);
  const index = Math.min(Math.floor(position), COLORS.length - 2);
  const channels = COLORS[index].map((value, channel) =>
    Math.round(value + (COLORS[index + 1][channel] - value) * (position - index)));
  return `rgb(${channels.join(" ")})`;
}

function updateCell(shard, maxLoad, selectShard) {
  if (!cellsByShardId.has(shard.shard_id)) {
    const cell = createElement("div", { onclick: () => selectShard(shard.shard_id) });
    cell.dataset.shardId = shard.shard_id;
    cellsByShardId.set(shard.shard_id, cell);
  }
  const cell = cellsByShardId.get(shard.shard_id);
  cell.className = shard.reads === null ? "cell unknown" : "cell";
  cell.classList.toggle("unavailable", Boolean(findUnavailabilityReason(shard)));
  cell.title = `Shard ${shard.shard_id}: ${describeShard(shard)}`;
  cell.style.backgroundColor = computeColor(getShardLoad(shard) / maxLoad);
  return cell;
}

function updateRow(worker, load, maxWorkerLoad, cells) {
  if (!rowsByWorker.has(worker)) {
    const row = createElement("div", { className: "worker-row" },
      createElement("span", {}, worker), createElement("progress", {}),
      createElement("span", { className: "worker-load" }),
      createElement("div", { className: "cells" }));
    row.dataset.worker = worker;
    rowsByWorker.set(worker, row);
  }
  const row = rowsByWorker.get(worker);
  const [, bar, label, cellList] = row.children;
  bar.value = load / maxWorkerLoad;
  patchChildren(label, `${formatCount(load)}/s`);
  arrangeChildren(cellList, cells);
  return row;
}

// `shardsByWorker` maps each worker's name to the shards whose primary it is.
export function renderHeatMap(shardsByWorker, selectShard) {
  const shardLists = [...shardsByWorker.values()];
  // An even load must not look hot, so the scale reaches at least four times the mean.
  const shards = shardLists.flat();
  const maxLoad = Math.max(1, 4 * sumLoads(shards) / shards.length, ...shards.map(getShardLoad));
  const maxWorkerLoad = Math.max(1, ...shardLists.map(sumLoads));
  const content = getElement("shards").querySelector(".content");
  arrangeChildren(content, [...shardsByWorker].map(([worker, workerShards]) =>
    updateRow(worker, sumLoads(workerShards), maxWorkerLoad,
      workerShards.map((shard) => updateCell(shard, maxLoad, selectShard)))));

  const maxShardCount = Math.max(MIN_COLUMN_COUNT, ...shardLists.map((list) => list.length));
  const width = Math.max(content.querySelector(".cells").clientWidth, MIN_CELL_WIDTH);
  const lineCount = Math.ceil(maxShardCount * MIN_CELL_WIDTH / width);
  content.style.setProperty("--column-count", Math.ceil(maxShardCount / lineCount));
  const isDense = shardsByWorker.size > MAX_SPACIOUS_WORKER_COUNT;
  content.style.setProperty("--cell-height", lineCount > 1 ? "9px" : isDense ? "12px" : "22px");
  content.classList.toggle("dense", isDense);
  getElement("legend-max").textContent = `${formatCount(maxLoad)} requests/s`;
}
