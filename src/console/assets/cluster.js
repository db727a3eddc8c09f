// The panels of shards and moves, and the dialog that moves a shard.

import { cancelMove, moveShard } from "./actions.js";
import {
  createElement, createLink, formatBytes, formatCount, getElement, renderTable, setOmission,
  setSummary, setText,
} from "./elements.js";
import { describeShard, getShardLoad, renderHeatMap, sumLoads } from "./heat_map.js";
import { findUnavailabilityReason, getNodeState, getWorkers, isHealthy } from "./nodes.js";

const HOT_SHARD_COUNT = 8;
const MAX_LISTED_SHARD_COUNT = 32;
// Indexed by shard id.
let shards = [];
let canMoveShards = false;
// The shard of the move dialog.
let selectedShardId = null;

export function setMovePermission(isPermitted) {
  canMoveShards = isPermitted;
}

function groupShardsByWorker() {
  const groups = new Map(getWorkers().map((node) => [node.name, []]));
  for (const shard of shards) {
    if (!groups.has(shard.primary_worker)) groups.set(shard.primary_worker, []);
    groups.get(shard.primary_worker).push(shard);
  }
  return new Map([...groups].sort(([left], [right]) =>
    left.localeCompare(right, "en", { numeric: true })));
}

export const createShardLink = (shardId) => createLink(shardId, () => openMoveDialog(shardId));

function describeUnavailableShards() {
  const shardIds = shards.filter(findUnavailabilityReason).map((shard) => shard.shard_id);
  if (shardIds.length === 0) return "";
  const omittedCount = shardIds.length - MAX_LISTED_SHARD_COUNT;
  return `${formatCount(shardIds.length)} of ${formatCount(shards.length)} shards unavailable: ` +
    shardIds.slice(0, MAX_LISTED_SHARD_COUNT).join(", ") +
    (omittedCount > 0 ? ` and ${formatCount(omittedCount)} more` : "");
}

export function renderShards(rows) {
  shards = rows;
  setText("shards", ".alert", describeUnavailableShards());
  setSummary("shards", `${formatCount(shards.length)} shards; select one to move it`);
  const silentCount = shards.filter((shard) => shard.reads === null).length;
  for (const sectionId of ["hot_shards", "hot_keys", "prepared_xacts", "lock_waits"]) {
    setOmission(sectionId, silentCount > 0 ? `${silentCount} of the shards did not report` : "");
  }
  renderHeatMap(groupShardsByWorker(), openMoveDialog);
  if (getElement("move-dialog").open) renderMoveDialog();
  const hotShards = shards.filter((shard) => getShardLoad(shard) > 0)
    .sort((left, right) => getShardLoad(right) - getShardLoad(left)).slice(0, HOT_SHARD_COUNT);
  renderTable("hot_shards", hotShards, (shard) => shard.shard_id,
    "No shard has had requests recently.", [
    ["Shard", (shard) => createShardLink(shard.shard_id)],
    ["Primary", (shard) => shard.primary_worker, "long"],
    ["Size", (shard) => formatBytes(shard.size_bytes), "number"],
    ["Reads/s", (shard) => formatCount(shard.reads), "number"],
    ["Writes/s", (shard) => formatCount(shard.writes), "number"],
  ]);
}

// Returns null if the worker has not reported the load of all its shards.
const findWorkerLoad = (workerShards) =>
  workerShards.some((shard) => shard.reads === null) ? null : sumLoads(workerShards);

function describeTarget(shard, name, load) {
  if (name === shard.primary_worker) return "is the primary";
  const node = getWorkers().find((worker) => worker.name === name);
  if (node === undefined) return "removed";
  if (!isHealthy(node)) return getNodeState(node);
  const cost = shard.replica_workers.includes(name) ? "has a replica" : "needs a copy";
  return `${load === null ? "load unknown" : `${formatCount(load)} requests/s`}, ${cost}`;
}

// Listed targets keep their positions, so that the selected one never changes by itself.
function renderMoveDialog() {
  const shard = shards[selectedShardId];
  const groups = groupShardsByWorker();
  const getLoad = (name) => findWorkerLoad(groups.get(name) ?? []);
  const getRank = (name) => getLoad(name) ?? Number.MAX_VALUE;
  getElement("move-title").textContent = `Shard ${shard.shard_id} on ${shard.primary_worker}`;
  getElement("move-details").textContent = describeShard(shard);
  const targetList = getElement("move-target");
  const listedNames = new Set([...targetList.options].map((option) => option.value));
  targetList.append(...getWorkers().filter(isHealthy).map((node) => node.name)
    .filter((name) => name !== shard.primary_worker && !listedNames.has(name))
    .sort((left, right) => getRank(left) - getRank(right))
    .map((name) => new Option("", name)));
  for (const option of targetList.options) {
    option.text = `${option.value}: ${describeTarget(shard, option.value, getLoad(option.value))}`;
  }
}

function openMoveDialog(shardId) {
  if (shards[shardId] === undefined) return;
  selectedShardId = shardId;
  const targetList = getElement("move-target");
  targetList.replaceChildren();
  renderMoveDialog();
  getElement("move-error").textContent = canMoveShards ? "" : "Only a superuser can move shards.";
  getElement("move-submit").disabled = !canMoveShards;
  const dialog = getElement("move-dialog");
  getElement("move-close").onclick = () => dialog.close();
  dialog.querySelector("form").onsubmit = (event) => {
    event.preventDefault();
    dialog.close();
    moveShard(shardId, targetList.value);
  };
  dialog.showModal();
}

function describeProgress(move) {
  if (move.is_finished) return move.error;
  if (move.phase !== "copying") return "";
  return createElement("span", {},
    createElement("progress", { value: move.copied_bytes / Math.max(move.size_bytes, 1) }),
    ` ${formatBytes(move.copied_bytes)} of ${formatBytes(move.size_bytes)},` +
    ` lag ${formatCount(move.lag_entries)}`);
}

export function renderMoves(moves) {
  setSummary("moves", `${formatCount(moves[0]?.active_count ?? 0)} in progress`);
  const createCancelLink = (move) => createLink("Cancel", () => cancelMove(move.shard_id));
  renderTable("moves", moves, (move) => move.move_id, "No recent moves.", [
    ["Shard", (move) => createShardLink(move.shard_id)],
    ["From", (move) => move.source_workers],
    ["To", (move) => move.target_workers],
    ["Phase", (move) => move.phase],
    ["Progress", describeProgress, "long"],
    ["", (move) => canMoveShards && !move.is_finished ? createCancelLink(move) : ""],
  ]);
}
