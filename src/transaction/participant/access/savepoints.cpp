#include "transaction/participant/access/savepoints.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace tessera {
namespace {

constexpr size_t kRowCountPerYield = 1024;
constexpr size_t kMaxSmallUndoRowCount = 16;

// The rows stay in the spill. Their readers ignore what has an undone level.
void undo_spilled_changes(ReadValidator& validator, const RequestTarget& target,
                          const UndoLog::Mark& mark) {
  ShardTransaction& transaction = *target.transaction;
  TransactionSpill& spill = *transaction.spill;
  if (mark.level > spill.max_level) return;
  spill.undone_levels.add_levels(mark.level, transaction.undo_log->level_count);
  ++spill.rollback_count;
  // The client keeps what it has learned under the locks.
  for (const auto& [relation_id, relation] :
       target.primary->get_spills().get_spills().at(spill.id).relations) {
    if (target.primary->get_relation(relation_id).version == 0) continue;
    for (const auto& [start, end] : relation.ranges)
      validator.record_write_dependency(target, relation_id, {start, end});
  }
  // Those that wait for spilled locks look them up again.
  if (const auto lock = std::move(transaction.locks.transaction_lock))
    lock->release_lock(transaction);
}

// Writes are removed before the locks that protect them are downgraded or released.
Task<> undo_changes(RequestContext& context, ReadValidator& validator, const RequestTarget& target,
                    const UndoLog::Mark& mark, bool keeps_locks) {
  ShardTransaction& transaction = *target.transaction;
  UndoLog& log = *transaction.undo_log;
  LockTable& locks = target.primary->get_locks();
  const uint32_t command_id = context.request.locking().savepoint_id();
  if (transaction.spill) undo_spilled_changes(validator, target, mark);
  // The client keeps what it has learned under a lock, or from an increment.
  absl::flat_hash_set<const Lock*> weakened_locks;
  const bool reports_reads = context.request.reports_reads();
  const auto record_read = [&](RowTable::iterator row) {
    const auto& [relation_id, key] = row->first;
    weakened_locks.erase(&row->second.lock);
    if (target.primary->get_relation(relation_id).version == 0) return;
    validator.record_write_dependency(target, relation_id, {.start = key, .is_single_key = true});
  };
  while (log.changed_rows.size() > mark.changed_row_count) {
    RowEntry& row = *log.changed_rows.back();
    log.changed_rows.pop_back();
    row.lock.record_other_locker(transaction);
    while (!row.writes.empty() && row.writes.back().command_id >= command_id) row.writes.pop_back();
    while (!row.successors.empty() && row.successors.back().command_id >= command_id)
      row.successors.pop_back();
    if (row.escrow) {
      row.escrow->undo_increments(transaction.id, command_id);
      if (row.claims) row.claims->remove_claims(transaction.id, command_id);
      row.lock.wake_draining_waiters();
    }
    if (row.escrow && reports_reads) weakened_locks.insert(&row.lock);
    if (log.changed_rows.size() % kRowCountPerYield != 0) continue;
    co_await context.yield_if_needed();
    context.check_target(target);
  }
  // The rollback ends the transaction's window, so lock probes no longer wait for it.
  if (!context.request.locking().has_speculative_increments()) {
    transaction.requests.speculative_locks.clear();
    transaction.requests.has_speculative_locks = false;
  }
  if (keeps_locks) co_return transaction.writes.restore_totals(mark.writes);
  for (; log.upgrades.size() > mark.upgrade_count; log.upgrades.pop_back()) {
    log.upgrades.back().first->downgrade_lock(transaction, log.upgrades.back().second);
    if (reports_reads) weakened_locks.insert(log.upgrades.back().first);
  }
  // The charge lags the last lock, so after a small undo it could grow, which can fail.
  const bool releases_many_rows =
      transaction.locks.rows.size() > mark.row_count + kMaxSmallUndoRowCount;
  while (transaction.locks.rows.size() > mark.row_count) {
    if (reports_reads) record_read(transaction.locks.rows.back());
    if (transaction.spill)
      transaction.spill->resident_rows.erase(&transaction.locks.rows.back()->second);
    locks.release_row_lock(transaction, transaction.locks.rows.back());
    if (transaction.locks.rows.size() % kRowCountPerYield != 0) continue;
    co_await context.yield_if_needed();
    context.check_target(target);
  }
  for (size_t index = transaction.locks.rows.size(); index > 0 && !weakened_locks.empty();
       --index) {
    const auto row = transaction.locks.rows[index - 1];
    if (weakened_locks.contains(&row->second.lock)) record_read(row);
  }
  locks.release_relation_locks(transaction, mark.relation_count);
  log.restore_versions(mark, log.version_changes.size(), transaction.locks.relations);
  log.version_changes.resize(mark.version_change_count);
  transaction.writes.restore_totals(mark.writes);
  if (const auto& spill = transaction.spill)
    spill->kept_memory_size = std::min(spill->kept_memory_size, transaction.get_memory_size());
  if (releases_many_rows)
    transaction.charge_memory(context.environment.store.get_transaction_memory());
}

}  // namespace

// A mark with a higher id belongs to a released savepoint or to a nested statement that has ended.
// The first such mark takes the request's id, because a spill finds a write's level by that id.
void mark_savepoint(RequestContext& context) {
  for (const RequestTarget& target : context.get_targets()) {
    ShardTransaction& transaction = *target.transaction;
    if (!transaction.undo_log) transaction.undo_log = std::make_unique<UndoLog>();
    UndoLog& log = *transaction.undo_log;
    const uint32_t savepoint_id = context.request.locking().savepoint_id();
    if (!log.marks.empty() && log.marks.back().savepoint_id >= savepoint_id) {
      std::ranges::lower_bound(log.marks, savepoint_id, {}, &UndoLog::Mark::savepoint_id)
          ->savepoint_id = savepoint_id;
      continue;
    }
    log.marks.push_back({.savepoint_id = savepoint_id,
                         .level = ++log.level_count,
                         .row_count = transaction.locks.rows.size(),
                         .changed_row_count = log.changed_rows.size(),
                         .upgrade_count = log.upgrades.size(),
                         .writes = transaction.writes.get_totals(),
                         .relation_count = transaction.locks.relations.size(),
                         .version_change_count = log.version_changes.size()});
  }
}

Task<> roll_back_to_savepoint(RequestContext& context, ReadValidator& validator) {
  for (const RequestTarget& target : context.get_targets()) {
    ShardTransaction& transaction = *target.transaction;
    context.check_target(target);
    // The coordinator has canceled the other requests of a failed statement.
    while (transaction.requests.running_count > 1) {
      co_await context.wait_on_queue(transaction.progress);
      context.check_target(target);
    }
    // mark_savepoint has run for this request too, so the mark exists.
    std::vector<UndoLog::Mark>& marks = transaction.undo_log->marks;
    const auto first = std::ranges::lower_bound(marks, context.request.locking().savepoint_id(), {},
                                                &UndoLog::Mark::savepoint_id);
    const UndoLog::Mark mark = *first;
    marks.erase(first, marks.end());
    // A spill has one level for a row's locks and writes. The mark of kept locks serves a later
    // rollback that releases them.
    const bool keeps_locks = context.request.roll_back().keeps_locks() && !transaction.spill;
    if (keeps_locks) marks.push_back(mark);
    if (!keeps_locks) target.primary->record_release();
    co_await undo_changes(context, validator, target, mark, keeps_locks);
  }
}

}  // namespace tessera
