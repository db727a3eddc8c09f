#include "transaction/participant/access/advisory_locks.h"

#include "types/row_codec.h"

namespace tessera {
namespace {

// Returns the transactions in the input of the request's shard with `index`.
std::vector<ShardTransactionPointer> find_holders(RequestContext& context, size_t index) {
  const RequestTarget& target = context.get_targets()[index];
  context.check_target(target);
  std::vector<ShardTransactionPointer> holders;
  for (std::string_view input = get_shard_input(context.request, index); !input.empty();) {
    const auto holder_id = static_cast<TransactionId>(decode_value(input).get_integer());
    holders.push_back(target.primary->get_locks().find_transaction(holder_id));
    if (!holders.back()) {
      throw SqlError(SqlState::kSerializationFailure,
                     "could not serialize access: shard {} lost a lock of the session",
                     context.get_shard_ids()[index])
          .with_detail("The shard has changed its primary or lost its connection to the session.");
    }
  }
  return holders;
}

}  // namespace

Task<bool> acquire_advisory_lock(RequestContext& context, Locker& locker) {
  const RequestTarget& target = context.get_targets().front();
  target.transaction->locks.group_id = context.request.locking().lock_group_id();
  const std::string_view input = get_shard_input(context.request, 0);
  if (input.size() < 2 || static_cast<LockMode>(input[0]) > LockMode::kAccessExclusive) {
    throw SqlError(SqlState::kProtocolViolation, "malformed advisory lock request");
  }
  const AnyLockPolicy policy{static_cast<LockMode>(input[0]),
                             static_cast<LockWaitPolicy>(input[1])};
  co_return co_await locker.acquire_row_lock(target, kAdvisoryLockRelationId, input.substr(2),
                                             policy) != nullptr;
}

void inherit_advisory_locks(RequestContext& context) {
  for (size_t index = 0; index < context.get_targets().size(); ++index) {
    const std::vector<ShardTransactionPointer> holders = find_holders(context, index);
    ShardTransaction& new_holder = *context.get_targets()[index].transaction;
    new_holder.locks.group_id = context.request.locking().lock_group_id();
    for (const ShardTransactionPointer& holder : holders) {
      for (const RowTable::iterator& row : holder->locks.rows) {
        Lock& lock = row->second.lock;
        if (!lock.is_held_by(new_holder)) new_holder.locks.rows.push_back(row);
        lock.restore_holder(new_holder, lock.get_modes(*holder));
      }
    }
  }
}

void verify_advisory_locks(RequestContext& context) {
  for (size_t index = 0; index < context.get_targets().size(); ++index)
    find_holders(context, index);
}

Task<> watch_transaction(RequestContext& context) {
  const RequestTarget& target = context.get_targets().front();
  if (target.transaction) co_await context.wait_until_ended(target, {target.transaction});
}

}  // namespace tessera
