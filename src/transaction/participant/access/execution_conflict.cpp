// The part of Execution that serves INSERT ... ON CONFLICT.

#include "transaction/participant/access/execution.h"

namespace tessera {

Task<std::optional<ConflictingRow>> Execution::find_conflicting_row(ShardId shard_id,
                                                                    RelationId relation_id,
                                                                    std::string_view key,
                                                                    bool locks_existing_row) {
  const Target& target = get_target(shard_id);
  check_target(target);
  ShardTransaction& transaction = *target.transaction;
  LockTable& locks = target.primary->get_locks();

  const auto check_visibility = [&](const RowVersion& version) {
    if (request_.is_repeatable_read() && version.commit_timestamp > snapshot_) {
      throw SqlError(SqlState::kSerializationFailure,
                     "could not serialize access due to concurrent update");
    }
  };

  const auto known = locks.get_rows().find(RowIdView(relation_id, key));
  const bool is_locked = known != locks.get_rows().end();
  const LockModes held_modes = is_locked ? known->second.lock.get_modes(transaction) : 0;
  // A rollback reports only the locks that it releases, and not those that it downgrades.
  if (request_.reports_reads() && (!locks_existing_row || held_modes != 0)) {
    record_read(target, relation_id, {.start = std::string(key), .is_single_key = true});
  }
  const bool can_have_changed =
      (held_modes & (RowEntry::kWriteModes | get_mode_bit(kEscrowLock))) != 0;
  if (!locks_existing_row && is_locked && !can_have_changed && known->second.writes.empty()) {
    // The holders have not deleted the row, so skipping it does not depend on their outcome.
    RowVersion newest = co_await read_newest_version(target, relation_id, key);
    if (newest.value) {
      check_visibility(newest);
      co_return ConflictingRow{std::move(*newest.value)};
    }
  }

  // An upgrade of the transaction's escrow lock would wait for increments, which delete no row.
  if (locks_existing_row || !can_have_changed || !known->second.escrow) {
    co_await acquire_row_lock(target, relation_id, key, {kNoKeyUpdateLock});
  }
  const auto entry = locks.open_row(relation_id, key);
  RowEntry& row = entry->second;
  const uint32_t command_id = request_.command_id();
  if (!row.writes.empty()) {
    const RowEntry::Write& write = row.writes.back();
    if (!write.value) co_return std::nullopt;
    co_return ConflictingRow{*write.value, write.command_id >= command_id};
  }
  RowVersion newest = co_await read_newest_version(target, relation_id, key);
  if (!newest.value) {
    if (newest.commit_timestamp != 0)
      co_await classify_deletion(target, relation_id, key, newest.commit_timestamp, row);
    co_return std::nullopt;
  }
  check_visibility(newest);
  ConflictingRow conflict{std::move(*newest.value)};
  if (row.escrow) {
    conflict.is_written_by_statement = row.escrow->is_incremented_since(transaction.id, command_id);
    if (const Increment* total = row.escrow->find_total_before(transaction.id, command_id)) {
      conflict.value = row.escrow->add_to_version(conflict.value, *total);
    }
  }
  if (!locks_existing_row) locks.restore_row_lock(transaction, entry, held_modes);
  co_return conflict;
}

}  // namespace tessera
