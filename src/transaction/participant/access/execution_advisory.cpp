// The part of Execution that serves advisory locks. Each is the lock of a row that never exists.

#include "transaction/participant/access/execution.h"
#include "types/row_codec.h"

namespace tessera {

Task<bool> Execution::acquire_advisory_lock() {
  const Target& target = targets_.front();
  target.transaction->lock_group_id = request_.lock_group_id();
  const std::string_view input = request_.shards(0).input();
  if (input.size() < 2 || static_cast<LockMode>(input[0]) > LockMode::kAccessExclusive) {
    throw SqlError(SqlState::kProtocolViolation, "malformed advisory lock request");
  }
  const LockPolicy policy{static_cast<LockMode>(input[0]), static_cast<LockWaitPolicy>(input[1])};
  co_return co_await acquire_row_lock(target, kAdvisoryLockRelationId, input.substr(2), policy) !=
      nullptr;
}

void Execution::inherit_advisory_locks() {
  for (size_t index = 0; index < targets_.size(); ++index) {
    const Target& target = targets_[index];
    check_target(target);
    ShardTransaction& new_holder = *target.transaction;
    new_holder.lock_group_id = request_.lock_group_id();
    for (std::string_view input = request_.shards(static_cast<int>(index)).input();
         !input.empty();) {
      const auto holder_id = static_cast<TransactionId>(decode_value(input).get_integer());
      const ShardTransactionPointer holder =
          target.primary->get_locks().find_transaction(holder_id);
      if (!holder) {
        throw SqlError(
            SqlState::kSerializationFailure,
            "could not commit: shard {} lost a session-level advisory lock of the session",
            shard_ids_[index]);
      }
      for (const RowTable::iterator& row : holder->rows) {
        Lock& lock = row->second.lock;
        if (!lock.is_held_by(new_holder)) new_holder.rows.push_back(row);
        lock.restore_holder(new_holder, lock.get_modes(*holder));
      }
    }
  }
}

Task<> Execution::watch_transaction() {
  const Target& target = targets_.front();
  if (target.transaction) co_await wait_until_ended(target, {target.transaction});
}

}  // namespace tessera
