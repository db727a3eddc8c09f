#include "transaction/participant/access/row_rechecker.h"

#include "common/recheck_error.h"

namespace tessera {

Task<LockedRow> RowRechecker::lock_row(ShardId shard_id, RelationId relation_id,
                                       std::string_view key, LockPolicy policy) {
  const RequestTarget& target = context_.get_target(shard_id);
  const bool accepts_provisional_version = provisional_.accepts_versions(policy.mode);
  const RowEntry* row = co_await locker_.acquire_row_lock(target, relation_id, key, policy,
                                                          accepts_provisional_version);
  if (row == nullptr) co_return LockedRow{.state = LockedRow::State::kSkipped};
  const bool is_provisional = accepts_provisional_version && !row->provisional_versions.empty();
  const TransactionId id = target.transaction->id;
  if (row->escrow && row->escrow->is_incremented_since(id, context_.request.command_id())) {
    co_return LockedRow{.state = LockedRow::State::kSkipped};
  }
  // The key also identifies a row that another transaction has deleted.
  if (row->prior_deletion == RowEntry::Deletion::kAfterSnapshot && context_.is_repeatable_read()) {
    throw SqlError(SqlState::kSerializationFailure,
                   "could not serialize access due to concurrent delete");
  }
  const bool is_written = !row->writes.empty() && row->is_writer(*target.transaction) &&
                          row->writes.back().command_id >= context_.request.command_id();
  if (is_written && row->writes.back().snapshot_value)
    co_return LockedRow{.state = LockedRow::State::kSkipped};
  if (policy.mode != kKeyShareLock) context_.check_write_is_visible(*row);
  const auto unchanged_state =
      is_written ? LockedRow::State::kSkipped : LockedRow::State::kUnchanged;
  // A cursor that ignores pending changes can have missed versions at or below the snapshot.
  const Timestamp seen_timestamp =
      reader_.scans_outdated_versions() || is_provisional ? 0 : context_.get_snapshot();
  if (row->find_write_before(*target.transaction, context_.request.command_id()) != nullptr ||
      target.primary->get_state().get_max_timestamp() <= seen_timestamp) {
    co_return LockedRow{.state = unchanged_state};
  }

  RowVersion newest = co_await (
      is_provisional ? provisional_.read_provisional_version(target, relation_id, key, *row)
                     : context_.read_newest_version(target, relation_id, key));
  // Garbage collection can have removed a deletion, with its timestamp.
  if (newest.value && newest.commit_timestamp <= seen_timestamp)
    co_return LockedRow{.state = unchanged_state};
  const KeyChangeHistory& history = target.primary->get_key_changes();
  const bool knows_writer_locks =
      history.knows_exclusive_writes_after(relation_id, context_.get_snapshot());
  // As in PostgreSQL, an update that held kUpdateLock counts as a change of the key. The catalog
  // locks its rows in order to read their newest versions.
  if (policy.mode == kKeyShareLock && newest.value &&
      !history.find_change(relation_id, key, context_.get_snapshot()) &&
      (relation_id < kFirstUserRelationId ||
       (history.is_complete_after(relation_id, context_.get_snapshot()) &&
        !history.has_exclusive_write_after(relation_id, key, context_.get_snapshot()))) &&
      (context_.is_repeatable_read() || (!is_written && relation_id >= kFirstUserRelationId))) {
    RowVersion seen =
        co_await context_.read_version(target, relation_id, key, context_.get_snapshot());
    co_return LockedRow{
        .state = context_.is_repeatable_read() ? LockedRow::State::kConflictIfKeyChanged
                                               : LockedRow::State::kUpdatedIfKeyChanged,
        .value = std::move(*newest.value),
        .snapshot_value = std::move(seen.value).value_or(""),
        .is_writer_lock_unknown = !context_.is_repeatable_read() && !knows_writer_locks};
  }
  if (context_.is_repeatable_read()) {
    throw SqlError(SqlState::kSerializationFailure,
                   "could not serialize access due to concurrent {}",
                   newest.value ? "update" : "delete");
  }
  LockedRow result = co_await follow_key_changes(target, relation_id, key, row, policy);
  if (result.state == LockedRow::State::kSkipped) co_return result;
  if (result.new_key)
    newest = co_await context_.read_newest_version(target, relation_id, *result.new_key);
  if (!newest.value) co_return LockedRow{.state = LockedRow::State::kSkipped};
  if (result.new_key)
    row = &target.primary->get_locks().open_row(relation_id, *result.new_key)->second;
  const Increment* total =
      row->escrow ? row->escrow->find_total_before(id, context_.request.command_id()) : nullptr;
  result.value = total != nullptr ? row->escrow->add_to_version(*newest.value, *total)
                                  : std::move(*newest.value);
  co_return result;
}

Task<LockedRow> RowRechecker::follow_key_changes(const RequestTarget& target,
                                                 RelationId relation_id, std::string_view key,
                                                 const RowEntry* row, LockPolicy policy) {
  const KeyChangeHistory& history = target.primary->get_key_changes();
  LockedRow result{.state = LockedRow::State::kUpdated};
  for (Timestamp timestamp = context_.get_snapshot(); row != nullptr;) {
    if (!history.is_complete_after(relation_id, timestamp)) {
      throw make_recheck_error(
          "The row to be locked may have been replaced, or received another primary key.");
    }
    // A change is recorded before its locks are released, so none can be missing for a locked key.
    auto change = history.find_change(relation_id, key, timestamp);
    if (!change && (row->writes.empty() || !row->is_writer(*target.transaction))) co_return result;
    if (!change || !change->new_key) break;
    if (change->new_key == kRelocatedKey) {
      throw make_recheck_error("The row to be locked has been moved to another shard.");
    }
    timestamp = change->commit_timestamp;
    key = result.new_key.emplace(std::move(*change->new_key));
    row = co_await locker_.acquire_row_lock(target, relation_id, key, policy);
  }
  co_return LockedRow{.state = LockedRow::State::kSkipped};
}

}  // namespace tessera
