#include "transaction/participant/access/advisory_locks.h"

#include "transaction/advisory_locks.pb.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

// A running coordinator notices within this time that the primary of a watch has become silent.
constexpr Duration kLossDetectionTimeout = kRpcReceiveTimeout + 1s;
constexpr Epoch kFirstEpoch = 1;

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

void remove_detected_losses(ShardParticipant& primary) {
  auto& losses = primary.get_locks().lost_session_locks;
  const TimePoint now = primary.get_environment().loop.get_time();
  while (!losses.empty() && losses.front().loss_time + kLossDetectionTimeout <= now)
    losses.pop_front();
}

proto::AdvisoryLockGrant make_grant(ShardParticipant& primary, std::string_view key) {
  proto::AdvisoryLockGrant grant;
  grant.set_is_granted(true);
  Duration loss_age = primary.get_epoch() > kFirstEpoch ? primary.get_age() : kLossDetectionTimeout;
  remove_detected_losses(primary);
  for (const LockTable::LostSessionLock& loss : primary.get_locks().lost_session_locks) {
    if (loss.key != key) continue;
    grant.mutable_lost_locks()->add_holder_ids(loss.holder_id);
    loss_age = primary.get_environment().loop.get_time() - loss.loss_time;
  }
  if (loss_age >= kLossDetectionTimeout) return grant;
  grant.mutable_lost_locks()->set_shard_id(primary.get_shard_id());
  grant.mutable_lost_locks()->set_epoch(primary.get_epoch());
  grant.set_detection_timeout_nanoseconds((kLossDetectionTimeout - loss_age).count());
  return grant;
}

}  // namespace

Task<std::string> acquire_advisory_lock(RequestContext& context, Locker& locker) {
  const RequestTarget& target = context.get_targets().front();
  target.transaction->locks.group_id = context.request.locking().lock_group_id();
  const std::string_view input = get_shard_input(context.request, 0);
  if (input.size() < 3 || static_cast<LockMode>(input[0]) > LockMode::kAccessExclusive) {
    throw SqlError(SqlState::kProtocolViolation, "malformed advisory lock request");
  }
  const AnyLockPolicy policy{static_cast<LockMode>(input[0]),
                             static_cast<LockWaitPolicy>(input[1])};
  const std::string_view key = input.substr(3);
  if (co_await locker.acquire_row_lock(target, kAdvisoryLockRelationId, key, policy) == nullptr)
    co_return std::string();
  target.transaction->locks.is_session_lock = input[2] != 0;
  co_return make_grant(*target.primary, key).SerializeAsString();
}

void record_lost_session_lock(ShardParticipant& primary, const ShardTransaction& transaction) {
  if (!transaction.locks.is_session_lock) return;
  remove_detected_losses(primary);
  for (const RowTable::iterator& row : transaction.locks.rows) {
    primary.get_locks().lost_session_locks.push_back({std::string(row->first.second),
                                                      transaction.id,
                                                      primary.get_environment().loop.get_time()});
  }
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
  if (!target.transaction) co_return;
  target.transaction->locks.is_session_lock = true;
  co_await context.wait_until_ended(target, {target.transaction});
}

}  // namespace tessera
