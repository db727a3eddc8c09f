#include "transaction/participant/speculation/increment_withdrawal.h"

#include <absl/container/btree_map.h>

#include <algorithm>

#include "common/speculative_lock_error.h"

namespace tessera {
namespace {

void remove_increments(const RequestTarget& target, RowTable::iterator row) {
  ShardTransaction& transaction = *target.transaction;
  RowEntry& entry = row->second;
  entry.claims->remove_claims(transaction.id);
  // When the transaction has this row's exclusive lock, it has those of all earlier statements.
  auto& speculative_locks = transaction.requests.speculative_locks;
  speculative_locks.erase(std::ranges::remove(speculative_locks, &entry.lock).begin(),
                          speculative_locks.end());
  // The write of an earlier upgrade discards the EscrowRow.
  if (entry.escrow) entry.escrow->release_increments(transaction.id);
  target.primary->get_locks().restore_row_lock(
      transaction, row, entry.lock.get_modes(transaction) & ~get_mode_bit(kEscrowLock));
}

// The upgrade precedes all requests of transactions that are no holders, so none of them can use up
// what the increment has reserved.
Task<> upgrade_escrow_lock(Locker& locker, const RequestTarget& target, Lock& lock) {
  const auto record_lock = [] {};
  LockWaiter waiter(*target.transaction, lock, kNoKeyUpdateLock, record_lock);
  lock.enqueue_waiter(waiter);
  lock.suspend_holder(*target.transaction);
  try {
    co_await locker.wait_for_lock(target, waiter);
  } catch (const SqlError&) {
    // A suspended holder must not outlive its request.
    target.primary->abort_transaction(*target.transaction);
    throw;
  }
}

}  // namespace

bool has_speculative_increment(RequestContext& context, ShardId shard_id, RowIdView row_id) {
  const RequestTarget& target = context.get_target(shard_id);
  if (!target.transaction || !target.transaction->writes.has_increments()) return false;
  const RowTable& rows = target.primary->get_locks().get_rows();
  const auto row = rows.find(row_id);
  return row != rows.end() && row->second.claims &&
         row->second.claims->find_speculative_command(target.transaction->id);
}

Task<LockedRow> skip_incremented_row(const RequestContext& context) {
  if (context.request.locking().has_hidden_increments()) throw make_rerun_error();
  co_return LockedRow{.state = LockedRow::State::kSkipped};
}

Task<> withdraw_increments(RequestContext& context, Locker& locker) {
  const RequestTarget* first_target = nullptr;
  RowTable::iterator first_row;
  for (size_t index = 0; index < context.get_targets().size(); ++index) {
    const RequestTarget& target = context.get_targets()[index];
    context.check_target(target);
    absl::btree_map<uint32_t, RowTable::iterator> rows_by_command;
    for (const auto row : target.transaction->locks.rows) {
      if (!row->second.claims) continue;
      if (const auto command_id =
              row->second.claims->find_speculative_command(target.transaction->id)) {
        rows_by_command.emplace(*command_id, row);
      }
    }
    for (const auto& [command_id, row] : rows_by_command) {
      if (first_target == nullptr && !get_shard_input(context.request, index).empty()) {
        first_target = &target;
        first_row = row;
      } else {
        remove_increments(target, row);
      }
    }
  }
  if (first_target == nullptr) co_return;
  co_await upgrade_escrow_lock(locker, *first_target, first_row->second.lock);
  remove_increments(*first_target, first_row);
}

}  // namespace tessera
