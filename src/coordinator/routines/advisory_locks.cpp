#include "coordinator/routines/advisory_locks.h"

#include "types/distribution.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

constexpr size_t kMaxSessionLockCount = 16384;

ShardId get_lock_shard(const DistributedTransaction& transaction, const std::string& key) {
  return get_shard_for_value(Value::from_string(key), transaction.get_shard_count());
}

}  // namespace

Task<bool> request_advisory_lock(DistributedTransaction& transaction,
                                 const AdvisoryLocks::LockId& id, bool waits, bool overtakes) {
  const auto& [key, is_shared] = id;
  const LockMode shared_mode = overtakes ? LockMode::kShare : LockMode::kRowShare;
  const std::string policy{
      static_cast<char>(is_shared ? shared_mode : LockMode::kExclusive),
      static_cast<char>(waits ? LockWaitPolicy::kWait : LockWaitPolicy::kSkipLocked)};
  const std::unique_ptr<ShardStream> stream =
      transaction.start_request({.shards = {{get_lock_shard(transaction, key), policy + key}},
                                 .takes_locks = true,
                                 .operation = ShardOperation::kAcquireAdvisoryLock});
  std::string batch;
  co_return co_await stream->read_batch(batch);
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

Task<bool> AdvisoryLocks::acquire_transaction_lock(LockId id, bool waits) {
  if (!portal_number_)
    co_return co_await request_advisory_lock(transaction_.get_distributed_transaction(), id, waits);
  std::pair key(*portal_number_, std::move(id));
  if (portal_locks_.contains(key)) co_return true;
  auto holder = co_await acquire_separate_lock(key.second, waits);
  if (!holder) co_return false;
  portal_locks_.emplace(std::move(key), std::move(holder));
  co_return true;
}

Task<std::unique_ptr<DistributedTransaction>> AdvisoryLocks::acquire_separate_lock(const LockId& id,
                                                                                   bool waits) {
  if (session_locks_.size() + portal_locks_.size() == kMaxSessionLockCount) {
    throw SqlError(SqlState::kProgramLimitExceeded, "a session can hold at most {} advisory locks",
                   kMaxSessionLockCount);
  }
  auto holder = transaction_.get_distributed_transaction().create_lock_holder();
  holder->begin_statement({.lock_timeout = settings_.get_values().lock_timeout});
  transaction_.throw_if_canceled();
  if (!co_await request_advisory_lock(*holder, id, waits)) holder.reset();
  co_return holder;
}

Task<bool> AdvisoryLocks::acquire_session_lock(LockId id, bool waits) {
  if (const auto held = session_locks_.find(id); held != session_locks_.end()) {
    ++held->second.hold_count;
    co_return true;
  }
  SessionLock lock{.hold_count = 1};
  lock.holder = co_await acquire_separate_lock(id, waits);
  if (!lock.holder) co_return false;
  lock.watch =
      lock.holder->start_request({.shards = {{.shard_id = get_lock_shard(*lock.holder, id.first)}},
                                  .operation = ShardOperation::kWatchTransaction});
  session_locks_.emplace(std::move(id), std::move(lock));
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
