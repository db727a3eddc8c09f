// The part of Execution that rolls back to savepoints.

#include <algorithm>

#include "transaction/participant/access/execution.h"

namespace tessera {
namespace {

using UndoLog = ShardTransaction::UndoLog;

constexpr size_t kRowCountPerYield = 1024;

}  // namespace

// A mark with a higher id belongs to a released savepoint, and also serves the enclosing ones.
void Execution::mark_savepoint() {
  for (const Target& target : targets_) {
    ShardTransaction& transaction = *target.transaction;
    if (!transaction.undo_log) transaction.undo_log = std::make_unique<UndoLog>();
    UndoLog& log = *transaction.undo_log;
    if (!log.marks.empty() && log.marks.back().savepoint_id >= request_.savepoint_id()) continue;
    log.marks.push_back({.savepoint_id = request_.savepoint_id(),
                         .row_count = transaction.rows.size(),
                         .changed_row_count = log.changed_rows.size(),
                         .upgrade_count = log.upgrades.size(),
                         .key_operation_count = transaction.key_changes.get_operation_count(),
                         .written_byte_count = transaction.written_byte_count,
                         .has_writes = transaction.has_writes,
                         .has_increments = transaction.has_increments,
                         .relation_locks = transaction.relation_locks});
  }
}

Task<> Execution::roll_back_to_savepoint() {
  for (const Target& target : targets_) {
    ShardTransaction& transaction = *target.transaction;
    check_target(target);
    // The coordinator has canceled the other requests of a failed statement.
    while (transaction.running_request_count > 1) {
      co_await wait_on_queue(transaction.ended);
      check_target(target);
    }
    // mark_savepoint has run for this request too, so the mark exists.
    std::vector<UndoLog::Mark>& marks = transaction.undo_log->marks;
    const auto first =
        std::ranges::lower_bound(marks, request_.savepoint_id(), {}, &UndoLog::Mark::savepoint_id);
    const UndoLog::Mark mark = std::move(*first);
    marks.erase(first, marks.end());
    co_await undo_changes(target, mark);
  }
}

// Writes are removed before the locks that protect them are downgraded or released.
Task<> Execution::undo_changes(const Target& target, const UndoLog::Mark& mark) {
  ShardTransaction& transaction = *target.transaction;
  UndoLog& log = *transaction.undo_log;
  LockTable& locks = target.primary->get_locks();
  const uint32_t command_id = request_.savepoint_id();
  while (log.changed_rows.size() > mark.changed_row_count) {
    RowEntry& row = *log.changed_rows.back();
    log.changed_rows.pop_back();
    while (!row.writes.empty() && row.writes.back().command_id >= command_id) row.writes.pop_back();
    if (row.escrow) row.escrow->undo_increments(transaction.id, command_id);
    if (log.changed_rows.size() % kRowCountPerYield != 0) continue;
    co_await time_slice_.yield_if_expired();
    check_target(target);
  }
  for (; log.upgrades.size() > mark.upgrade_count; log.upgrades.pop_back()) {
    log.upgrades.back().first->downgrade_lock(transaction, log.upgrades.back().second);
  }
  while (transaction.rows.size() > mark.row_count) {
    // The client keeps what it has learned under the lock.
    const auto& [relation_id, key] = transaction.rows.back()->first;
    if (request_.reports_reads() && target.primary->get_relation(relation_id).version != 0) {
      record_read(target, relation_id, {.start = key, .is_single_key = true});
    }
    locks.release_row_lock(transaction, transaction.rows.back());
    if (transaction.rows.size() % kRowCountPerYield != 0) continue;
    co_await time_slice_.yield_if_expired();
    check_target(target);
  }
  locks.release_relation_locks(transaction, mark.relation_locks.size());
  transaction.relation_locks = mark.relation_locks;
  transaction.key_changes.truncate_operations(mark.key_operation_count);
  transaction.written_byte_count = mark.written_byte_count;
  transaction.has_writes = mark.has_writes;
  transaction.has_increments = mark.has_increments;
}

}  // namespace tessera
