// The panels of keys, transactions and statements.

import { createShardLink } from "./cluster.js";
import {
  createElement, formatCount, formatMilliseconds, renderTable, setSummary,
} from "./elements.js";

// Recovery settles a prepared transaction after about this long.
const WARNING_AGE_SECONDS = 1;

const createAge = (seconds) => createElement(
  "span", { className: seconds >= WARNING_AGE_SECONDS ? "warning" : "" },
  formatMilliseconds(seconds * 1000));

function describeTotal(rows) {
  const totalCount = rows[0]?.total_count ?? 0;
  return totalCount > rows.length ? `the oldest of ${formatCount(totalCount)}` : "";
}

export function renderHotKeys(keys) {
  renderTable("hot_keys", keys, (key) => [key.schemaname, key.relname, key.key, key.shard_id],
    "No key has been used repeatedly in the last seconds.", [
    ["Relation", (key) => (key.schemaname === "public" ? "" : `${key.schemaname}.`) + key.relname,
      "long"],
    ["Key", (key) => key.key ?? "not shown", "wrapped code"],
    ["Shard", (key) => createShardLink(key.shard_id), "number"],
    ["Reads/s", (key) => formatCount(key.reads_per_second), "number"],
    ["Locks/s", (key) => formatCount(key.locks_per_second), "number"],
    ["Waits/s", (key) => formatCount(key.waits_per_second), "number"],
    ["Advice", (key) => [key.suggestion, key.advice].filter(Boolean).join("\n"), "wrapped"],
  ]);
}

export function renderPreparedTransactions(rows) {
  setSummary("prepared_xacts", describeTotal(rows));
  renderTable("prepared_xacts", rows, (row) => row.xact_id, "No transaction is prepared.", [
    ["Transaction", (row) => row.xact_id],
    ["Shards", (row) => row.shard_ids.join(", "), "long"],
    ["Coordinator", (row) => row.has_coordinator ? "connected" : "lost"],
    ["Age", (row) => createAge(row.age), "number"],
  ]);
}

const describeLock = (wait) => [wait.relation, wait.key].filter(Boolean).join(" ") ||
  "an advisory lock, the catalog, or a table of another database";

function describeBlocker(wait) {
  if (wait.blocking_pid === null) return `transaction ${wait.blocking_xact_id}`;
  return [wait.blocking_pid, wait.blocking_state].filter(Boolean).join(", ");
}

export function renderLockWaits(waits) {
  setSummary("lock_waits", describeTotal(waits));
  renderTable("lock_waits", waits, (wait) => wait.xact_id, "No transaction waits for a lock.", [
    ["Wait", (wait) => createAge(wait.age), "number"],
    ["Lock", describeLock, "wrapped code"],
    ["Shard", (wait) => createShardLink(wait.shard_id), "number"],
    ["Other shards", (wait) => wait.wait_count > 1 ? wait.wait_count - 1 : "", "number"],
    ["Waiter", (wait) => wait.pid],
    ["Its statement", (wait) => wait.query, "long code"],
    ["Blocker", describeBlocker],
    ["Its last statement", (wait) => wait.blocking_query, "long code"],
  ]);
}

export function renderStatements(rows) {
  renderTable("statements", rows, (row) => row.query, "No statement has run.", [
    ["Statement", (row) => row.query, "long code"],
    ["Calls", (row) => formatCount(row.calls), "number"],
    ["Total", (row) => formatMilliseconds(row.total_exec_time), "number"],
    ["Mean", (row) => formatMilliseconds(row.mean_exec_time), "number"],
    ["Maximum", (row) => formatMilliseconds(row.max_exec_time), "number"],
    ["On all workers", (row) => formatCount(row.all_worker_calls), "number"],
    ["Suggested index", (row) => row.suggested_index ?? "", "long code"],
  ]);
}
