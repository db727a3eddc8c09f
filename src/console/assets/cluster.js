// The panels of nodes, shards and moves, and the dialog that moves a shard.

import { runStatement } from "./api.js";
import {
  createElement, createLink, formatBytes, formatCount, getElement, renderTable, setOmission,
  setSummary,
} from "./elements.js";
import { describeShard, getShardLoad, renderHeatMap, sumLoads } from "./heat_map.js";

const HOT_SHARD_COUNT = 8;
const QUERY_CANCELED = "57014";
let nodes = [];
// Indexed by shard id.
let shards = [];
let canMoveShards = false;

export function setMovePermission(isPermitted) {
  canMoveShards = isPermitted;
}

function groupShardsByWorker() {
  const workers = nodes.filter((node) => node.role === "worker");
  const groups = new Map(workers.map((node) => [node.name, []]));
  for (const shard of shards) {
    if (!groups.has(shard.primary_worker)) groups.set(shard.primary_worker, []);
    groups.get(shard.primary_worker).push(shard);
  }
  return new Map([...groups].sort(([left], [right]) =>
    left.localeCompare(right, "en", { numeric: true })));
}

function getNodeState(node) {
  if (!node.is_alive) return "down";
  if (node.is_suspected) return "suspected";
  return node.is_draining ? "draining" : "";
}

const isHealthy = (node) => getNodeState(node) === "";

export function renderNodes(rows) {
  nodes = rows;
  setSummary("nodes", `${nodes.filter((node) => node.is_alive).length} of ${nodes.length} alive`);
  const hasDeadCoordinator = nodes.some((node) => node.role === "coordinator" && !node.is_alive);
  setOmission("statements", hasDeadCoordinator ? "a coordinator is down" : "");
  const sortedNodes = [...nodes.filter((node) => !isHealthy(node)), ...nodes.filter(isHealthy)];
  getElement("nodes").querySelector(".content").replaceChildren(...sortedNodes.map((node) => {
    const state = getNodeState(node);
    const title = `${node.role} at ${node.address}${node.zone ? ` in zone ${node.zone}` : ""}`;
    return createElement("span", { className: `node ${state}`, title },
      state === "" ? node.name : `${node.name}: ${state}`);
  }));
}

export const createShardLink = (shardId) => createLink(shardId, () => openMoveDialog(shardId));

export function renderShards(rows) {
  shards = rows;
  setSummary("shards", `${formatCount(shards.length)} shards; select one to move it`);
  const silentCount = shards.filter((shard) => shard.reads === null).length;
  for (const sectionId of ["hot_shards", "hot_keys", "prepared_xacts", "lock_waits"]) {
    setOmission(sectionId, silentCount > 0 ? `${silentCount} of the shards did not report` : "");
  }
  renderHeatMap(groupShardsByWorker(), openMoveDialog);
  const hotShards = shards.filter((shard) => getShardLoad(shard) > 0)
    .sort((left, right) => getShardLoad(right) - getShardLoad(left)).slice(0, HOT_SHARD_COUNT);
  renderTable("hot_shards", hotShards, "No shard has had requests recently.", [
    ["Shard", (shard) => createShardLink(shard.shard_id)],
    ["Primary", (shard) => shard.primary_worker, "long"],
    ["Size", (shard) => formatBytes(shard.size_bytes), "number"],
    ["Reads/s", (shard) => formatCount(shard.reads), "number"],
    ["Writes/s", (shard) => formatCount(shard.writes), "number"],
  ]);
}

// The error stays until it is dismissed, also when other actions follow.
function showActionError(text) {
  const line = createElement("p", { className: "error" }, `${text} `,
    createLink("Dismiss", () => line.remove()));
  getElement("action-errors").append(line);
}

// Reports the outcome above the list of moves.
async function runAction(description, name, ...parameters) {
  const result = getElement("action-result");
  const showResult = (text) => result.replaceChildren(`${description}: ${text}`);
  showResult("requested.");
  result.scrollIntoView({ block: "nearest" });
  try {
    await runStatement(name, ...parameters);
    showResult("done.");
  } catch (error) {
    // The statement timeout ends only the wait.
    if (error.sqlstate === QUERY_CANCELED) return showResult("see the list for its progress.");
    result.replaceChildren();
    showActionError(`${description}: ${error.message}`);
  }
}

function openMoveDialog(shardId) {
  const shard = shards[shardId];
  if (shard === undefined) return;
  const groups = groupShardsByWorker();
  const targets = nodes
    .filter((node) => node.role === "worker" && isHealthy(node) && node.name !== shard.primary_worker)
    .map(({ name }) => ({ name, load: sumLoads(groups.get(name)) }))
    .sort((left, right) => left.load - right.load);
  getElement("move-title").textContent = `Shard ${shardId} on ${shard.primary_worker}`;
  getElement("move-details").textContent = describeShard(shard);
  const targetList = getElement("move-target");
  targetList.replaceChildren(...targets.map(({ name, load }) => {
    const cost = shard.replica_workers.includes(name) ? "has a replica" : "needs a copy";
    return new Option(`${name}: ${formatCount(load)} requests/s, ${cost}`, name);
  }));
  getElement("move-error").textContent = canMoveShards ? "" : "Only a superuser can move shards.";
  getElement("move-submit").disabled = !canMoveShards;
  const dialog = getElement("move-dialog");
  getElement("move-close").onclick = () => dialog.close();
  dialog.querySelector("form").onsubmit = (event) => {
    event.preventDefault();
    dialog.close();
    const worker = targetList.value;
    runAction(`Move of shard ${shardId} to ${worker}`, "move_shard", shardId, worker);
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
  const createCancelLink = (move) => createLink("Cancel", () =>
    runAction(`Cancellation of the move of shard ${move.shard_id}`, "cancel_move", move.shard_id));
  renderTable("moves", moves, "No recent moves.", [
    ["Shard", (move) => createShardLink(move.shard_id)],
    ["From", (move) => move.source_workers],
    ["To", (move) => move.target_workers],
    ["Phase", (move) => move.phase],
    ["Progress", describeProgress, "long"],
    ["", (move) => canMoveShards && !move.is_finished ? createCancelLink(move) : ""],
  ]);
}
