// The part of Execution that serves advisory locks. Each is the lock of a row that never exists.

#include "transaction/participant/execution.h"

namespace tessera {
namespace {

constexpr RelationId kAdvisoryLockRelationId = kFirstUserRelationId - 1;

}  // namespace

Task<bool> Execution::acquire_advisory_lock() {
  const Target& target = targets_.front();
  target.transaction->family_id = request_.family_id();
  const std::string_view input = request_.shards(0).input();
  if (input.size() < 2 || static_cast<LockMode>(input[0]) > LockMode::kAccessExclusive) {
    throw SqlError(SqlState::kProtocolViolation, "malformed advisory lock request");
  }
  const LockPolicy policy{static_cast<LockMode>(input[0]), static_cast<LockWaitPolicy>(input[1])};
  co_return co_await acquire_row_lock(target, kAdvisoryLockRelationId, input.substr(2), policy) !=
      nullptr;
}

Task<> Execution::watch_transaction() {
  const Target& target = targets_.front();
  if (target.transaction) co_await wait_until_ended(target, {target.transaction});
}

}  // namespace tessera
