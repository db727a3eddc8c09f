#include "transaction/participant/access/increment_writer.h"

#include <algorithm>

#include "transaction/participant/access/row_history.h"
#include "transaction/participant/access/row_lockers.h"
#include "transaction/participant/spill/spill_writer.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

// New increments can keep an outcome ambiguous forever. After this many waits the statement takes
// the exclusive lock, whose queue is fair.
constexpr int kMaxAmbiguousWaitCount = 16;
// Bounds the memory behind a prepared increment whose home shard is unavailable.
constexpr size_t kMaxUnmergedIncrementCount = size_t{1} << 16;

size_t sum_value_sizes(const Row& row) {
  size_t byte_count = 0;
  for (const Value& value : row) byte_count += value.get_memory_size();
  return byte_count;
}

// Returns whether it has locked the row exclusively, which no transaction had locked for a change.
Task<bool> try_lock_free_row(Locker& locker, const RequestTarget& target, RowIdView row_id) {
  const RowTable& rows = target.primary->get_locks().get_rows();
  if (!target.primary->get_spills().is_empty())
    co_await locker.wait_for_spilled_locks(target, row_id, {kEscrowLock});
  // The transaction can have loaded the row from its own spill.
  if (const auto row = rows.find(row_id);
      row != rows.end() &&
      (row->second.lock.is_held_by(*target.transaction) ||
       row->second.lock.find_holder(get_conflicting_modes(kNoKeyUpdateLock)) != nullptr)) {
    co_return false;
  }
  co_return co_await locker.acquire_row_lock(target, row_id.first, row_id.second,
                                             {kNoKeyUpdateLock, LockWaitPolicy::kSkipLocked}) !=
      nullptr;
}

// Whether the row that the statement has read no longer has its key, which another row can have.
Task<bool> has_row_ended(RequestContext& context, const RequestTarget& target, HistoryQuery query) {
  co_return (co_await read_row_history(context, target, query)).end_timestamp != 0;
}

}  // namespace

Task<bool> IncrementWriter::increment_row(ShardId shard_id, RelationId relation_id,
                                          std::string_view key, const Row& missing_values,
                                          IncrementCallback decide_increment) {
  if (!can_buffer_increments()) co_return false;
  const RequestTarget& target = context_.get_target(shard_id);
  ShardTransaction& transaction = *target.transaction;
  LockTable& locks = target.primary->get_locks();
  const HistoryQuery query{{relation_id, key}, context_.get_snapshot()};
  for (int wait_count = 0;; ++wait_count) {
    context_.check_target(target);
    // Increments cannot spill.
    if (is_memory_exhausted(context_.environment, transaction) &&
        !locks.is_row_held_by(transaction, {relation_id, key})) {
      if (!context_.is_repeatable_read()) co_return false;
      if (co_await try_lock_free_row(locker_, target, {relation_id, key})) {
        const RowVersion newest = co_await context_.read_newest_version(target, relation_id, key);
        if (!newest.value || newest.commit_timestamp <= context_.get_snapshot()) co_return false;
        // SERIALIZABLE relies on an exclusively locked row being unchanged.
        if (!context_.request.reports_reads()) {
          if (can_have_history(target, query) && co_await has_row_ended(context_, target, query))
            co_return false;
          const RowVersion seen =
              co_await context_.read_version(target, relation_id, key, context_.get_snapshot());
          co_return seen.value.has_value() &&
              write_increment(target, locks.open_row(relation_id, key), *newest.value, *seen.value,
                              missing_values, decide_increment);
        }
        // The lock then gives 40001, which a client retries, instead of 53200 for the increment.
        if (transaction.memory_charge.is_near_limit()) co_return false;
        locks.release_row_lock(transaction, locks.open_row(relation_id, key));
      }
    }
    if (!target.primary->get_spills().is_empty())
      co_await locker_.wait_for_spilled_locks(target, {relation_id, key}, {kEscrowLock});
    const auto row = locks.open_row(relation_id, key);
    RowEntry& entry = row->second;
    const LockModes held_modes = entry.lock.get_modes(transaction);
    const auto record_lock = [&] { transaction.locks.rows.push_back(row); };
    co_await locker_.acquire_lock(target, entry.lock, &row->first, {kEscrowLock}, record_lock);
    if (entry.is_writer(transaction)) {
      if (entry.writes.empty() || !context_.is_repeatable_read()) co_return false;
      const RowEntry::Write& write = entry.writes.back();
      if (!write.value || !write.snapshot_value ||
          write.command_id >= context_.request.command_id())
        co_return false;
      co_return write_increment(target, row, *write.value, *write.snapshot_value, missing_values,
                                decide_increment);
    }
    const bool has_ended =
        can_have_history(target, query) && co_await has_row_ended(context_, target, query);
    co_await load_escrow_row(target, row);
    const IncrementAction action = has_ended ? IncrementAction::kLockExclusively
                                             : try_increment(target, row, decide_increment);
    if (action == IncrementAction::kApply) {
      entry.escrow->set_missing_values(missing_values);
      validator_.record_increment(target, relation_id, key);
      if ((held_modes & ~get_mode_bit(kEscrowLock)) != 0) record_row_write(context_, target, entry);
      co_return true;
    }

    // Two statements that kept an unused escrow lock and then upgraded it would deadlock.
    locks.restore_row_lock(transaction, row, held_modes);
    if (action == IncrementAction::kLockExclusively || wait_count == kMaxAmbiguousWaitCount) {
      co_return false;
    }
    // Another transaction's increment keeps `entry` alive. The mode makes all increments blockers.
    LockWaiter waiter(transaction, entry.lock, kShareLock, record_lock);
    entry.escrow->enqueue_waiter(waiter);
    co_await locker_.wait_for_lock(target, waiter);
  }
}

bool IncrementWriter::write_increment(const RequestTarget& target, RowTable::iterator row,
                                      std::string_view value, std::string_view snapshot_value,
                                      const Row& missing_values,
                                      IncrementCallback decide_increment) {
  const Row current = decode_row(value);
  EscrowOutcomes outcomes{current, current, current, /*is_snapshot_retained=*/true};
  Increment increment;
  if (decide_increment(outcomes, increment) != IncrementAction::kApply) return false;
  EscrowRow escrow(current);
  escrow.set_missing_values(missing_values);
  writer_.write_incremented_row(target, row, escrow.add_to_version(value, increment),
                                escrow.add_to_version(snapshot_value, increment));
  return true;
}

Task<> IncrementWriter::load_escrow_row(const RequestTarget& target, RowTable::iterator row) {
  auto& [row_id, entry] = *row;
  if (!entry.provisional_versions.empty())
    co_await provisional_.wait_for_provisional_versions(target, entry);
  if (entry.escrow) co_return;
  // Without an EscrowRow no increment is pending, so the store has every committed one.
  // An abort during the read erases `row`. The read then throws, but has used the key until then.
  const std::string key = row_id.second;
  const RowVersion newest = co_await context_.read_newest_version(target, row_id.first, key);
  if (!entry.escrow && newest.value) {
    entry.escrow = std::make_unique<EscrowRow>(decode_row(*newest.value));
  }
}

IncrementAction IncrementWriter::try_increment(const RequestTarget& target, RowTable::iterator row,
                                               IncrementCallback decide_increment) {
  ShardTransaction& transaction = *target.transaction;
  EscrowRow* escrow = row->second.escrow.get();
  if (escrow == nullptr ||
      escrow->is_incremented_since(transaction.id, context_.request.command_id())) {
    return IncrementAction::kLockExclusively;
  }
  EscrowOutcomes outcomes{.is_snapshot_retained = context_.is_repeatable_read()};
  outcomes.current = escrow->compute_outcomes(transaction.id, outcomes.lowest, outcomes.highest);
  Increment increment;
  IncrementAction action = IncrementAction::kLockExclusively;
  try {
    action = decide_increment(outcomes, increment);
  } catch (const SqlError&) {
    // The error reveals a value that can be newer than the snapshot, and that no validation covers.
    // Under the exclusive lock, SERIALIZABLE gets either the snapshot's error or 40001.
    if (!context_.request.reports_reads()) throw;
  }
  if (action != IncrementAction::kApply) return action;
  return buffer_increment(target, row, outcomes, increment) ? action
                                                            : IncrementAction::kLockExclusively;
}

bool IncrementWriter::buffer_increment(const RequestTarget& target, RowTable::iterator row,
                                       const EscrowOutcomes& outcomes, const Increment& increment) {
  ShardTransaction& transaction = *target.transaction;
  const auto& [relation_id, key] = row->first;
  if (target.primary->get_state().get_increments().count_unmerged_increments(relation_id, key) >=
      kMaxUnmergedIncrementCount) {
    return false;
  }
  EscrowRow* escrow = row->second.escrow.get();
  // The log and the IncrementMerger each hold a copy of the row and of the increment.
  const size_t row_size = key.size() + sum_value_sizes(outcomes.current) +
                          sum_value_sizes(increment) - increment.size() * sizeof(Value);
  // The logged row and the transaction's total can each be as large as the bounds.
  if (row_size + sum_value_sizes(outcomes.lowest) + sum_value_sizes(outcomes.highest) >
      kMaxRowSize / 2) {
    return false;
  }
  RequestContext::check_disk_space(target, relation_id);
  context_.count_written_bytes(target, 2 * row_size);
  if (!escrow->add_pending_increment(transaction.id, context_.request.command_id(), increment)) {
    return false;
  }
  if (transaction.undo_log) transaction.undo_log->changed_rows.push_back(&row->second);
  transaction.writes.record_increment();
  return true;
}

}  // namespace tessera
