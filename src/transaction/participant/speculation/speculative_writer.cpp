#include "transaction/participant/speculation/speculative_writer.h"

#include <absl/container/btree_map.h>

#include <algorithm>

namespace tessera {
namespace {

// The log has no claims, so those of a transaction that a new primary has restored are unknown.
bool has_restored_holder(const Lock& lock) {
  return std::ranges::any_of(lock.get_holders(), [](const Lock::Holder& holder) {
    return holder.transaction->commit.is_restored();
  });
}

void remove_increments(const RequestTarget& target, RowTable::iterator row) {
  ShardTransaction& transaction = *target.transaction;
  RowEntry& entry = row->second;
  entry.claims->remove_claims(transaction.id);
  // The write of an earlier upgrade discards the EscrowRow.
  if (entry.escrow) entry.escrow->release_increments(transaction.id);
  target.primary->get_locks().restore_row_lock(
      transaction, row, entry.lock.get_modes(transaction) & ~get_mode_bit(kEscrowLock));
}

}  // namespace

bool SpeculativeWriter::can_speculate() {
  if (!context_.request.run_program().allows_speculation() || context_.get_targets().size() != 1) {
    return false;
  }
  if (!increments_.can_buffer_increments()) return false;
  const RequestTarget& target = context_.get_targets().front();
  return !target.primary->get_locks().get_hot_rows().is_empty() ||
         target.transaction->writes.has_increments();
}

bool SpeculativeWriter::has_claim(ShardId shard_id, RowIdView row_id) {
  const RequestTarget& target = context_.get_target(shard_id);
  if (!target.transaction || !target.transaction->writes.has_increments()) return false;
  const RowTable& rows = target.primary->get_locks().get_rows();
  const auto row = rows.find(row_id);
  return row != rows.end() && row->second.claims &&
         row->second.claims->find_first_command(target.transaction->id);
}

Task<LockedRow> SpeculativeWriter::skip_row() {
  co_return LockedRow{.state = LockedRow::State::kSkipped};
}

Task<bool> SpeculativeWriter::try_increment(std::string_view key, const Row& missing_values,
                                            SpeculationCallback decide_increment) {
  const RequestTarget& target = context_.get_targets().front();
  context_.check_target(target);
  ShardTransaction& transaction = *target.transaction;
  LockTable& locks = target.primary->get_locks();
  const RowIdView row_id(context_.request.relation_id(), key);
  if (!locks.get_hot_rows().admit_increment(row_id, context_.environment.loop.get_time()) &&
      !has_claim(target.primary->get_shard_id(), row_id)) {
    co_return false;
  }
  if (!target.primary->get_spills().is_empty())
    co_await locker_.wait_for_spilled_locks(target, row_id, {kEscrowLock});
  const auto row = locks.open_row(row_id.first, key);
  RowEntry& entry = row->second;
  const LockModes held_modes = entry.lock.get_modes(transaction);
  if ((held_modes & get_conflicting_modes(kEscrowLock)) != 0) co_return false;
  // An upgrade after a foreign key check would pass the queue, and a stream of them would starve
  // it.
  if (held_modes == get_mode_bit(kKeyShareLock) && entry.lock.has_waiters() &&
      entry.lock.find_holder(get_mode_bit(kEscrowLock)) != nullptr) {
    co_return false;
  }

  locker_.record_contention(target, row);
  const auto record_lock = [&] { transaction.locks.rows.push_back(row); };
  transaction.requests.add_speculative_lock(entry.lock);
  co_await locker_.acquire_lock(target, entry.lock, &row->first, {kEscrowLock}, record_lock);
  co_await increments_.load_escrow_row(target, row);
  has_incremented_ = try_add_increment(target, row, decide_increment);
  if (has_incremented_) {
    entry.escrow->set_missing_values(missing_values);
  } else {
    locks.restore_row_lock(transaction, row, held_modes);
  }
  co_return has_incremented_;
}

bool SpeculativeWriter::try_add_increment(const RequestTarget& target, RowTable::iterator row,
                                          SpeculationCallback decide_increment) {
  RowEntry& entry = row->second;
  if (!entry.escrow || has_restored_holder(entry.lock)) return false;
  const TransactionId id = target.transaction->id;
  EscrowOutcomes outcomes;
  outcomes.current = entry.escrow->compute_outcomes(id, outcomes.lowest, outcomes.highest);
  Increment increment;
  SpeculationClaim claim;
  if (!decide_increment(outcomes, increment, claim) ||
      !increments_.buffer_increment(target, row, outcomes, increment)) {
    return false;
  }
  if (!entry.claims) entry.claims = std::make_unique<ClaimSet>();
  const uint32_t command_id = context_.request.command_id();
  if (entry.claims->try_add_claim(id, command_id, claim, *entry.escrow)) return true;
  entry.escrow->undo_increments(id, command_id);
  // The caller can release the lock, which can destroy `entry`.
  if (const auto& log = target.transaction->undo_log) log->changed_rows.pop_back();
  return false;
}

Task<> SpeculativeWriter::withdraw_increments() {
  const RequestTarget* first_target = nullptr;
  RowTable::iterator first_row;
  for (size_t index = 0; index < context_.get_targets().size(); ++index) {
    const RequestTarget& target = context_.get_targets()[index];
    context_.check_target(target);
    absl::btree_map<uint32_t, RowTable::iterator> rows_by_command;
    for (const auto row : target.transaction->locks.rows) {
      if (!row->second.claims) continue;
      if (const auto command_id = row->second.claims->find_first_command(target.transaction->id)) {
        rows_by_command.emplace(*command_id, row);
      }
    }
    for (const auto& [command_id, row] : rows_by_command) {
      if (first_target == nullptr && !get_shard_input(context_.request, index).empty()) {
        first_target = &target;
        first_row = row;
      } else {
        remove_increments(target, row);
      }
    }
  }
  if (first_target == nullptr) co_return;
  co_await upgrade_lock(*first_target, first_row->second.lock);
  remove_increments(*first_target, first_row);
}

// The upgrade precedes all requests of transactions that are no holders, so none of them can use up
// what the increment has reserved.
Task<> SpeculativeWriter::upgrade_lock(const RequestTarget& target, Lock& lock) {
  const auto record_lock = [] {};
  LockWaiter waiter(*target.transaction, lock, kNoKeyUpdateLock, record_lock);
  lock.enqueue_waiter(waiter);
  lock.suspend_holder(*target.transaction);
  try {
    co_await locker_.wait_for_lock(target, waiter);
  } catch (const SqlError&) {
    // A suspended holder must not outlive its request.
    target.primary->abort_transaction(*target.transaction);
    throw;
  }
}

}  // namespace tessera
