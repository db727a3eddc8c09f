#include "coordinator/routines/advisory_locks.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <ranges>

#include "coordinator/routines/lost_session_locks.h"
#include "transaction/advisory_locks.pb.h"
#include "types/distribution.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

constexpr size_t kMaxSessionLockCount = 16384;

ShardId get_lock_shard(const DistributedTransaction& transaction, const std::string& key) {
  return get_shard_for_value(Value::from_string(key), transaction.get_shard_count());
}

Task<proto::AdvisoryLockGrant> request_lock(DistributedTransaction& transaction,
                                            const AdvisoryLocks::LockId& id, bool waits,
                                            bool is_session_lock = false, bool overtakes = false) {
  const auto& [key, is_shared] = id;
  const LockMode shared_mode = overtakes ? LockMode::kShare : LockMode::kRowShare;
  const std::string policy{
      static_cast<char>(is_shared ? shared_mode : LockMode::kExclusive),
      static_cast<char>(waits ? LockWaitPolicy::kWait : LockWaitPolicy::kSkipLocked),
      static_cast<char>(is_session_lock)};
  const std::unique_ptr<ShardStream> stream =
      transaction.start_request({.shards = {{get_lock_shard(transaction, key), policy + key}},
                                 .takes_locks = true,
                                 .operation = ShardOperation::kAcquireAdvisoryLock});
  std::string batch;
  proto::AdvisoryLockGrant grant;
  const bool has_batch = co_await stream->read_batch(batch);
  if (has_batch && !grant.ParseFromString(batch))
    throw SqlError(SqlState::kProtocolViolation, "malformed grant of an advisory lock");
  co_return grant;
}

}  // namespace

Task<bool> request_advisory_lock(DistributedTransaction& transaction,
                                 const AdvisoryLocks::LockId& id, bool waits, bool overtakes) {
  co_return (co_await request_lock(transaction, id, waits, /*is_session_lock=*/false, overtakes))
      .is_granted();
}

std::string encode_advisory_key(uint32_t database_oid, std::span<const Value> numbers) {
  std::string key;
  encode_value(Value::from_integer(database_oid), key);
  encode_row(numbers, key);
  return key;
}

std::pair<uint32_t, Row> decode_advisory_key(std::string_view key) {
  const auto database_oid = static_cast<uint32_t>(decode_value(key).get_integer());
  return {database_oid, decode_row(key)};
}

SqlError AdvisoryLocks::make_lost_lock_error() {
  return SqlError(SqlState::kAdminShutdown,
                  "terminating connection because a session-level advisory lock was lost")
      .with_detail("The lock's shard has changed its primary or become unreachable.");
}

bool AdvisoryLocks::has_session_lock(const proto::LostSessionLocks& locks) const {
  return std::ranges::any_of(session_locks_ | std::views::values, [&](const SessionLock& lock) {
    if (lock.shard_id != locks.shard_id()) return false;
    const Epoch epoch = lock.holder->get_participant_epoch(lock.shard_id);
    return (epoch != 0 && epoch < locks.epoch()) ||
           std::ranges::count(locks.holder_ids(), lock.holder->get_transaction_id()) > 0;
  });
}

Task<bool> AdvisoryLocks::accept_grant(proto::AdvisoryLockGrant grant, bool waits) {
  if (grant.has_lost_locks()) {
    co_await wait_for_former_holders(loop_, transaction_, grant,
                                     waits ? settings_.get_values().lock_timeout : Duration());
  }
  co_return grant.is_granted();
}

Task<bool> AdvisoryLocks::acquire_transaction_lock(LockId id, bool waits) {
  if (!portal_number_) {
    co_return co_await accept_grant(
        co_await request_lock(transaction_.get_distributed_transaction(), id, waits), waits);
  }
  std::pair key(*portal_number_, std::move(id));
  if (portal_locks_.contains(key)) co_return true;
  auto holder = create_holder();
  if (!co_await accept_grant(co_await request_lock(*holder, key.second, waits), waits))
    co_return false;
  portal_locks_.emplace(std::move(key), std::move(holder));
  co_return true;
}

std::unique_ptr<DistributedTransaction> AdvisoryLocks::create_holder() {
  if (session_locks_.size() + portal_locks_.size() == kMaxSessionLockCount) {
    throw SqlError(SqlState::kProgramLimitExceeded, "a session can hold at most {} advisory locks",
                   kMaxSessionLockCount);
  }
  auto holder = transaction_.get_distributed_transaction().create_lock_holder();
  holder->begin_statement({.lock_timeout = settings_.get_values().lock_timeout});
  transaction_.throw_if_canceled();
  return holder;
}

Task<bool> AdvisoryLocks::acquire_session_lock(LockId id, bool waits) {
  DistributedTransaction& transaction = transaction_.get_distributed_transaction();
  if (const auto held = session_locks_.find(id); held != session_locks_.end()) {
    // After a pause of this process, the statement can precede the report of the loss.
    co_await transaction.verify_advisory_locks();
    ++held->second.hold_count;
    co_return true;
  }
  // The entry precedes the grant, which can arrive after a successor has asked for lost locks.
  SessionLock pending_lock{.shard_id = get_lock_shard(transaction, id.first),
                           .holder = create_holder()};
  const auto entry = session_locks_.emplace(std::move(id), std::move(pending_lock)).first;
  SessionLock& lock = entry->second;
  const absl::Cleanup remove_unless_held = [&] {
    if (lock.hold_count == 0) session_locks_.erase(entry);
  };
  proto::AdvisoryLockGrant grant =
      co_await request_lock(*lock.holder, entry->first, waits, /*is_session_lock=*/true);
  if (!grant.is_granted()) co_return false;
  transaction.set_lost_lock_handler(lost_lock_handler);
  lock.watch = lock.holder->start_request(
      {.shards = {{.shard_id = lock.shard_id}}, .operation = ShardOperation::kWatchTransaction});
  co_await accept_grant(std::move(grant), waits);
  lock.hold_count = 1;
  co_return true;
}

Task<bool> AdvisoryLocks::release_session_lock(LockId id) {
  const auto held = session_locks_.find(id);
  if (held == session_locks_.end()) co_return false;
  if (--held->second.hold_count > 0) co_return true;
  SessionLock lock = std::move(session_locks_.extract(held).mapped());
  lock.watch.reset();
  // Unlike an abort, this waits for the shard, and fails if it has lost the lock.
  try {
    co_await lock.holder->commit_transaction();
  } catch (const SqlError& error) {
    // The unknown outcome is not that of the client's transaction.
    if (error.sqlstate != SqlState::kTransactionResolutionUnknown) throw;
    throw SqlError(SqlState::kSerializationFailure,
                   "could not confirm the release of an advisory lock: its shard lost its primary");
  }
  co_return true;
}

Task<> AdvisoryLocks::release_session_locks() {
  while (!session_locks_.empty()) {
    session_locks_.begin()->second.hold_count = 1;
    co_await release_session_lock(session_locks_.begin()->first);
  }
}

}  // namespace tessera
