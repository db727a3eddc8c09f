#include "transaction/participant/access/relation_checker.h"

#include "transaction/request_shards.h"

namespace tessera {

void RelationChecker::check_relation_version(const RequestTarget& target, bool has_started) const {
  if (std::optional<SqlError> error = find_version_error(target, has_started))
    throw SqlError(*error);
}

Task<> RelationChecker::wait_for_writers(const RequestTarget& target, Locker& locker) {
  co_await wait_for_online_changes(target);
  std::vector<ShardTransactionPointer> writers;
  for (const auto& [id, transaction] : target.primary->get_locks().get_transactions()) {
    const auto* held =
        transaction->locks.find_relation_lock(context_.request.wait_for_writers().table_id());
    // A validated reader relies on later writers to maintain the indexes that it has read.
    if (transaction->reads.is_validated ||
        (held != nullptr &&
         (held->lock->get_modes(*transaction) & get_mode_bit(LockMode::kRowExclusive)) != 0)) {
      writers.push_back(transaction);
    }
  }
  for (const ShardTransactionPointer& writer : writers)
    co_await locker.wait_for_transaction_end(target, writer);
}

ShardState::Relation RelationChecker::get_visible_relation(const RequestTarget& target,
                                                           RelationId relation_id) {
  ShardState::Relation relation = target.primary->get_relation(relation_id);
  if (target.transaction) {
    const auto* lock = target.transaction->locks.find_relation_lock(relation_id);
    if (lock != nullptr && lock->new_version) relation.version = *lock->new_version;
  }
  return relation;
}

std::optional<SqlError> RelationChecker::find_version_error(const RequestTarget& target,
                                                            bool has_started) const {
  std::optional<SqlError> error;
  const auto check_version = [&](RelationId relation_id, uint64_t version) {
    const ShardState::Relation relation = get_visible_relation(target, relation_id);
    const bool accepts_any_version = has_started || version == kAnyRelationVersion;
    if (!is_version_accepted(relation.version, version) &&
        !(accepts_any_version && relation.version != 0)) {
      error = SqlError(SqlState::kStalePlan, "relation {} has version {}, expected {}", relation_id,
                       relation.version & ~kAcceptsPreviousVersion, version);
    } else if (!error && context_.get_snapshot() != 0 &&
               context_.get_snapshot() < relation.creation_timestamp &&
               !context_.hides_stored_rows(relation_id)) {
      error = SqlError(SqlState::kSerializationFailure,
                       "could not serialize access: a table or index was created or rewritten "
                       "after the snapshot")
                  .with_cause(ErrorCause::kOutdatedSnapshot);
      error->cause_data = std::to_string(relation_id);
    }
  };
  check_version(context_.request.relation_id(), context_.request.relation_version());
  for (const auto& relation : context_.request.joined_relations())
    check_version(relation.id(), relation.version());
  return error;
}

// Only a request that disagrees with the shard waits, so that the change stalls no other.
Task<> RelationChecker::wait_for_online_changes(const RequestTarget& target) {
  LockTable& locks = target.primary->get_locks();
  std::vector<ShardTransactionPointer> changes;
  const auto add_change = [&](RelationId relation_id) {
    for (const LockMode mode : {kOnlineChangeLock, kWriteBlockingChangeLock}) {
      if (auto change = locks.find_undecided_change(relation_id, mode))
        changes.push_back(std::move(change));
    }
  };
  add_change(context_.request.relation_id());
  add_change(context_.request.wait_for_writers().table_id());
  for (const auto& relation : context_.request.joined_relations()) add_change(relation.id());
  co_await context_.wait_until_ended(target, std::move(changes));
}

// A locking request has waited for its own relation's lock instead.
std::vector<ShardTransactionPointer> RelationChecker::find_undecided_changes(
    const RequestTarget& target) const {
  std::vector<ShardTransactionPointer> changes;
  const auto add_change = [&](RelationId relation_id) {
    auto change = target.primary->get_locks().find_undecided_change(relation_id);
    if (change) changes.push_back(std::move(change));
  };
  if (!context_.request.has_locking()) add_change(context_.request.relation_id());
  for (const auto& relation : context_.request.joined_relations()) add_change(relation.id());
  return changes;
}

bool RelationChecker::has_version_conflict(const RequestTarget& target) const {
  return !find_undecided_changes(target).empty() ||
         find_version_error(target, /*has_started=*/false);
}

Task<> RelationChecker::wait_for_versions(const RequestTarget& target) {
  co_await context_.wait_until_ended(target, find_undecided_changes(target));
  if (!find_version_error(target, /*has_started=*/false)) co_return;
  co_await wait_for_online_changes(target);
  check_relation_version(target, /*has_started=*/false);
}

}  // namespace tessera
