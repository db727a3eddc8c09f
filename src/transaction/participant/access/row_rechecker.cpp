#include "transaction/participant/access/row_rechecker.h"

#include "common/recheck_error.h"
#include "transaction/participant/access/row_lockers.h"
#include "transaction/participant/spill/spill_loader.h"

namespace tessera {
namespace {

[[noreturn]] void throw_concurrent_change(bool is_deleted) {
  throw SqlError(SqlState::kSerializationFailure, "could not serialize access due to concurrent {}",
                 is_deleted ? "delete" : "update");
}

LockedRow skip_written_row() {
  return {.state = LockedRow::State::kSkipped, .is_written_by_statement = true};
}

LockModes get_held_modes(const RequestTarget& target, RowIdView row_id) {
  const RowTable& rows = target.primary->get_locks().get_rows();
  const auto row = rows.find(row_id);
  return row == rows.end() ? 0 : row->second.lock.get_modes(*target.transaction);
}

// Whether another transaction can hold the key of `query` for a later row. Such a lock must not
// block or hide the requested row, so the caller reads the history before it locks the key.
bool can_be_locked_for_later_row(const RequestTarget& target, const HistoryQuery& query) {
  if (query.row_id.first < kFirstUserRelationId ||
      target.primary->get_state().get_max_timestamp() <= query.start_timestamp ||
      !can_have_history(target, query))
    return false;
  const RowTable& rows = target.primary->get_locks().get_rows();
  const auto row = rows.find(query.row_id);
  return row == rows.end() ? !target.primary->get_spills().is_empty()
                           : !row->second.is_writer(*target.transaction);
}

// Unlocks a key that the requested row has lost, because another row can have or get it. Does
// nothing unless `row` is the only lock after the transaction's first `prior_lock_count`.
void release_former_key(const RequestTarget& target, const RowEntry& row, size_t prior_lock_count) {
  ShardTransaction& transaction = *target.transaction;
  if (transaction.spill || transaction.requests.running_count != 1 ||
      transaction.locks.rows.size() != prior_lock_count + 1)
    return;
  const auto last_row = transaction.locks.rows.back();
  // The catalog locks keys whether or not they have a row.
  if (&last_row->second == &row && last_row->first.first >= kFirstUserRelationId)
    target.primary->get_locks().release_row_lock(transaction, last_row);
}

}  // namespace

bool RowRechecker::revise_tentative_lock(const RequestTarget& target, RowIdView row_id,
                                         RowLockMode mode) {
  context_.check_target(target);
  ShardTransaction& transaction = *target.transaction;
  LockTable& locks = target.primary->get_locks();
  const LockModes held_modes = get_held_modes(target, row_id);
  if (held_modes == 0 || (get_mode_bit(mode) & RowEntry::kWriteModes) == 0) return false;
  const auto row = locks.open_row(row_id.first, row_id.second);
  RowEntry& entry = row->second;
  if (entry.tentative_grant.granted_modes != held_modes) return false;
  const RowEntry::TentativeGrant grant = std::exchange(entry.tentative_grant, {});
  if (grant.command_id != context_.request.command_id() ||
      (!entry.writes.empty() && entry.writes.back().command_id >= grant.command_id)) {
    return false;
  }
  if (mode == kNoKeyUpdateLock) {
    entry.lock.downgrade_lock(transaction, grant.prior_modes | get_mode_bit(mode));
    return false;
  }
  // Waiting for a KEY SHARE holder under the weaker lock would deadlock if that updates the row.
  // A spill would keep that lock anyway.
  if (entry.lock.get_holders().size() == 1 || transaction.spill) return false;
  if (grant.prior_modes == 0 && transaction.undo_log)
    transaction.undo_log->remove_upgrades(entry.lock);
  locks.restore_row_lock(transaction, row, grant.prior_modes);
  return true;
}

Task<LockedRow> RowRechecker::lock_row(ShardId shard_id, RelationId relation_id,
                                       std::string_view key, RowLockPolicy policy) {
  const RequestTarget& target = context_.get_target(shard_id);
  const bool accepts_provisional_version = provisional_.accepts_versions(policy.mode);
  ShardTransaction& transaction = *target.transaction;
  const bool uses_held_modes = are_locks_tentative_ || transaction.locks.has_tentative_rows;
  if (uses_held_modes && transaction.spill)
    co_await load_spilled_row(context_, target, {relation_id, key});
  LockModes prior_modes = 0;
  // A version above this is newer than the one from which the statement has computed the row.
  Timestamp release_timestamp = kMaxTimestamp;
  if (are_locks_tentative_) {
    prior_modes = get_held_modes(target, {relation_id, key});
  } else if (uses_held_modes && revise_tentative_lock(target, {relation_id, key}, policy.mode)) {
    release_timestamp = target.primary->get_state().get_max_timestamp();
  }
  const HistoryQuery query{{relation_id, key},
                           context_.get_snapshot(),
                           /*includes_update_locks=*/policy.mode == kKeyShareLock &&
                               relation_id >= kFirstUserRelationId};
  RowHistory history;
  context_.check_target(target);
  if (can_be_locked_for_later_row(target, query)) {
    history = co_await read_row_history(context_, target, query);
    if (history.end_timestamp != 0) {
      if (context_.is_repeatable_read()) throw_concurrent_change(!history.successor_key);
      co_return co_await lock_moved_row(target, relation_id, policy, std::move(history),
                                        release_timestamp);
    }
  }
  const size_t prior_lock_count = transaction.locks.rows.size();
  RowEntry* row = co_await locker_.acquire_row_lock(
      target, relation_id, key, {policy.mode, policy.wait_policy}, accepts_provisional_version);
  if (row == nullptr) co_return LockedRow{.state = LockedRow::State::kSkipped};
  record_lock_request(context_, target, *row, policy.mode);
  if (are_locks_tentative_ && row->lock.get_modes(transaction) != prior_modes) {
    row->tentative_grant = {context_.request.command_id(), prior_modes,
                            row->lock.get_modes(transaction)};
    transaction.locks.has_tentative_rows = true;
  }
  const bool is_provisional = accepts_provisional_version && !row->provisional_versions.empty();
  const TransactionId id = target.transaction->id;
  if (const uint32_t nested_id = context_.request.command_id() + 1;
      (row->escrow && row->escrow->is_incremented_since(id, nested_id)) ||
      (!row->writes.empty() && row->is_writer(*target.transaction) &&
       row->writes.back().command_id >= nested_id)) {
    co_return LockedRow{.state = LockedRow::State::kSkipped,
                        .is_written_by_nested_statement = true};
  }
  if (row->escrow && row->escrow->is_incremented_since(id, context_.request.command_id()))
    co_return skip_written_row();
  // The key also identifies a row that another transaction has deleted.
  if (row->prior_deletion == RowEntry::Deletion::kAfterSnapshot && context_.is_repeatable_read()) {
    const auto* write = row->find_write_before(transaction, context_.request.command_id());
    if (write == nullptr || write != &row->writes.back() || !write->value)
      throw_concurrent_change(/*is_deleted=*/true);
    LockedRow result{.state = LockedRow::State::kReusedKey, .value = std::string(*write->value)};
    RowVersion seen =
        co_await context_.read_version(target, relation_id, key, context_.get_snapshot());
    if (!seen.value) throw_concurrent_change(/*is_deleted=*/true);
    result.snapshot_value = std::move(*seen.value);
    co_return result;
  }
  const bool is_written = !row->writes.empty() && row->is_writer(*target.transaction) &&
                          row->writes.back().command_id >= context_.request.command_id();
  if (is_written && row->writes.back().snapshot_value) co_return skip_written_row();
  if (policy.mode != kKeyShareLock) context_.check_write_is_visible(*row);
  const auto unchanged_state =
      is_written ? LockedRow::State::kSkipped : LockedRow::State::kUnchanged;
  // A cursor that ignores pending changes can have missed versions at or below the snapshot.
  const Timestamp seen_timestamp =
      reader_.scans_outdated_versions() || is_provisional ? 0 : context_.get_snapshot();
  if (row->find_write_before(*target.transaction, context_.request.command_id()) != nullptr ||
      target.primary->get_state().get_max_timestamp() <= seen_timestamp) {
    co_return LockedRow{.state = unchanged_state, .is_written_by_statement = is_written};
  }

  RowVersion newest = co_await (
      is_provisional ? provisional_.read_provisional_version(target, relation_id, key, *row)
                     : context_.read_newest_version(target, relation_id, key));
  // Garbage collection can have removed a deletion, with its timestamp.
  if (newest.value && newest.commit_timestamp <= seen_timestamp)
    co_return LockedRow{.state = unchanged_state, .is_written_by_statement = is_written};
  // REPEATABLE READ fails after any change, unless it only needs the key.
  const bool needs_history =
      !context_.is_repeatable_read() || (policy.mode == kKeyShareLock && newest.value);
  if (needs_history && can_have_history(target, query))
    history = co_await read_row_history(context_, target, query);
  // As in PostgreSQL, an update that held kUpdateLock counts as a change of the key. The catalog
  // locks its rows in order to read their newest versions.
  if (policy.mode == kKeyShareLock && newest.value && history.end_timestamp == 0 &&
      !history.has_update_lock_write &&
      (context_.is_repeatable_read() || (!is_written && relation_id >= kFirstUserRelationId))) {
    RowVersion seen =
        co_await context_.read_version(target, relation_id, key, context_.get_snapshot());
    co_return LockedRow{.state = context_.is_repeatable_read()
                                     ? LockedRow::State::kConflictIfKeyChanged
                                     : LockedRow::State::kUpdatedIfKeyChanged,
                        .value = std::move(*newest.value),
                        .snapshot_value = std::move(seen.value).value_or("")};
  }
  if (context_.is_repeatable_read()) throw_concurrent_change(!newest.value);
  if (history.end_timestamp == 0)
    co_return build_updated_row(target, *row, std::move(newest), release_timestamp);
  release_former_key(target, *row, prior_lock_count);
  co_return co_await lock_moved_row(target, relation_id, policy, std::move(history),
                                    release_timestamp);
}

Task<LockedRow> RowRechecker::lock_moved_row(const RequestTarget& target, RelationId relation_id,
                                             RowLockPolicy policy, RowHistory history,
                                             Timestamp release_timestamp) {
  while (history.successor_key) {
    const std::string key = std::move(*history.successor_key);
    if (key == kRelocatedKey)
      throw make_recheck_error("The row to be locked has been moved to another shard.");
    const HistoryQuery query{{relation_id, key}, history.end_timestamp};
    history = {};
    if (can_be_locked_for_later_row(target, query)) {
      history = co_await read_row_history(context_, target, query);
      if (history.end_timestamp != 0) continue;
    }
    const size_t prior_lock_count = target.transaction->locks.rows.size();
    RowEntry* row = co_await locker_.acquire_row_lock(target, relation_id, key,
                                                      {policy.mode, policy.wait_policy});
    if (row == nullptr) break;
    record_lock_request(context_, target, *row, policy.mode);
    if (can_have_history(target, query))
      history = co_await read_row_history(context_, target, query);
    if (history.end_timestamp == 0) {
      RowVersion newest = co_await context_.read_newest_version(target, relation_id, key);
      LockedRow result = build_updated_row(target, *row, std::move(newest), release_timestamp);
      result.new_key = key;
      co_return result;
    }
    release_former_key(target, *row, prior_lock_count);
  }
  co_return LockedRow{.state = LockedRow::State::kSkipped};
}

LockedRow RowRechecker::build_updated_row(const RequestTarget& target, const RowEntry& row,
                                          RowVersion newest, Timestamp release_timestamp) const {
  if (!row.writes.empty() && row.is_writer(*target.transaction)) return skip_written_row();
  if (!newest.value) return {.state = LockedRow::State::kSkipped};
  if (newest.commit_timestamp > release_timestamp)
    throw make_recheck_error("The row has changed since its new values were computed.");
  const Increment* total = row.escrow ? row.escrow->find_total_before(target.transaction->id,
                                                                      context_.request.command_id())
                                      : nullptr;
  return {.state = LockedRow::State::kUpdated,
          .value = total != nullptr ? row.escrow->add_to_version(*newest.value, *total)
                                    : std::move(*newest.value)};
}

}  // namespace tessera
