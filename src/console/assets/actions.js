// Runs the statements that change the cluster, and reports their outcomes above the list of moves.

import { QUERY_CANCELED, runStatement } from "./api.js";
import { createElement, createLink, getElement } from "./elements.js";

// Connection failures, timeouts, shutdowns and internal errors can follow a delivered request.
const UNKNOWN_OUTCOME_PATTERN = /^(08|40003|57|XX)/;

// The error stays until it is dismissed, also when other actions follow.
function showActionError(text) {
  const line = createElement("p", { className: "error" }, `${text} `,
    createLink("Dismiss", () => line.remove()));
  getElement("action-errors").append(line);
}

// `isInProgress` tells from a row of "moves" that a controller has recorded the action.
async function runAction(description, name, parameters, isInProgress) {
  const result = getElement("action-result");
  const showResult = (text) => result.replaceChildren(`${description}: ${text}`);
  showResult("requested.");
  result.scrollIntoView({ block: "nearest" });
  try {
    await runStatement(name, ...parameters);
    showResult("done.");
  } catch ({ sqlstate, message }) {
    let cause = message;
    // The statement timeout ends only the wait.
    if (sqlstate === QUERY_CANCELED) {
      const moves = await runStatement("moves").catch(() => []);
      if (moves.some(isInProgress)) return showResult("see the list for its progress.");
      cause = "no controller has confirmed the request";
    }
    result.replaceChildren();
    const isUnknown = sqlstate === undefined || UNKNOWN_OUTCOME_PATTERN.test(sqlstate);
    showActionError(`${description}: ` + (isUnknown
      ? `the outcome is unknown (${cause.trim()}). It can still happen, so check the list of ` +
        "moves once it is current."
      : cause));
  }
}

export const moveShard = (shardId, worker) =>
  runAction(`Move of shard ${shardId} to ${worker}`, "move_shard", [shardId, worker], (move) =>
    move.shard_id === shardId && move.new_primary_worker === worker && !move.is_finished);

export const cancelMove = (shardId) =>
  runAction(`Cancellation of the move of shard ${shardId}`, "cancel_move", [shardId], (move) =>
    move.shard_id === shardId && move.phase === "rolling back");
