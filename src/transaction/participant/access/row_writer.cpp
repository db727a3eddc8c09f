#include "transaction/participant/access/row_writer.h"

#include <boost/endian/conversion.hpp>

#include <algorithm>

#include "common/check.h"
#include "transaction/participant/access/row_lockers.h"
#include "transaction/participant/spill/spill_loader.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

// Whether only other transactions hold the user's row, and none of them can have deleted it.
bool is_locked_without_write(const RequestTarget& target, RowIdView row_id) {
  if (row_id.first < kFirstUserRelationId || !target.primary->get_spills().is_empty()) return false;
  const RowTable& rows = target.primary->get_locks().get_rows();
  const auto row = rows.find(row_id);
  return row != rows.end() && row->second.writes.empty() &&
         row->second.provisional_versions.empty() &&
         !row->second.lock.is_held_by(*target.transaction);
}

RowEntry& get_locked_row(const RequestTarget& target, RowIdView row_id) {
  RowEntry& row = target.primary->get_locks().open_row(row_id.first, row_id.second)->second;
  TESSERA_CHECK(row.is_writer(*target.transaction), "write to a row that is not locked");
  return row;
}

// Whether `transaction`, which has no write of `row`, holds kUpdateLock and has no increment
// either.
bool locks_committed_version(const ShardTransaction& transaction, const RowEntry& row) {
  return (row.lock.get_modes(transaction) & get_mode_bit(kUpdateLock)) != 0 &&
         !(row.escrow && row.escrow->is_incremented_since(transaction.id, /*command_id=*/0));
}

// Returns the kind of the version that `row` has after its next write.
VersionKind get_next_kind(const RowEntry& row, bool is_deletion) {
  using enum VersionKind;
  if (row.writes.empty())
    return row.prior_deletion == RowEntry::Deletion::kNone ? kChange : kInsertion;
  const RowEntry::Write& last_write = row.writes.back();
  if (last_write.kind == kInsertion) return kInsertion;
  return is_deletion || last_write.updates_prior_row() ? kChange : kReplacement;
}

// Returns the row after the increments of `transaction`, as a write without a `definition_count`.
RowEntry::Write convert_increments_to_write(const ShardTransaction& transaction,
                                            const EscrowRow& escrow, uint32_t command_id) {
  Row lowest;
  Row highest;
  RowEntry::Write write{.command_id = command_id};
  encode_row(escrow.compute_outcomes(transaction.id, lowest, highest), write.value.emplace());
  return write;
}

}  // namespace

void RowWriter::write_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                          std::optional<std::string> value) {
  const RequestTarget& target = context_.get_target(shard_id);
  context_.check_target(target);
  RowEntry& row = get_locked_row(target, {relation_id, key});
  context_.check_write_is_visible(row);
  if (!value && !row.writes.empty() && row.writes.back().predecessor_key)
    record_successor(target, {relation_id, *row.writes.back().predecessor_key}, std::nullopt);
  buffer_write(target, row, {relation_id, key}, std::move(value));
}

void RowWriter::write_incremented_row(const RequestTarget& target, RowTable::iterator row,
                                      std::string value, std::string snapshot_value) {
  context_.count_written_bytes(target, snapshot_value.size());
  buffer_write(target, row->second, row->first, std::move(value));
  row->second.writes.back().snapshot_value =
      std::make_unique<std::string>(std::move(snapshot_value));
}

Task<bool> RowWriter::insert_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                                 std::string value) {
  const RequestTarget& target = context_.get_target(shard_id);
  context_.check_target(target);
  if (is_locked_without_write(target, {relation_id, key}) &&
      (co_await context_.read_newest_version(target, relation_id, key)).value) {
    validator_.record_write_dependency(target, relation_id,
                                       {.start = std::string(key), .is_single_key = true});
    co_return false;
  }
  RowEntry& row = *co_await locker_.acquire_row_lock(target, relation_id, key, {kNoKeyUpdateLock});
  if (row.writes.empty()) {
    const RowVersion newest = co_await context_.read_newest_version(target, relation_id, key);
    if (newest.value) co_return false;
    row.prior_deletion = std::max(row.prior_deletion, RowEntry::Deletion::kBeforeSnapshot);
    if (newest.commit_timestamp != 0)
      co_await classify_deletion(target, relation_id, key, newest.commit_timestamp, row);
  }
  // A pipelined request of the same transaction can have written the row during the read.
  if (!row.writes.empty() && row.writes.back().value) co_return false;
  buffer_write(target, row, {relation_id, key}, std::move(value));
  co_return true;
}

Task<bool> RowWriter::move_row(ShardId shard_id, RelationId relation_id, std::string_view old_key,
                               std::string_view new_key, std::string value) {
  if (!co_await insert_row(shard_id, relation_id, new_key, std::move(value))) co_return false;
  const RequestTarget& target = context_.get_target(shard_id);
  std::optional<std::string> original_key = vacate_key(target, {relation_id, old_key}, new_key);
  RowEntry::Write& write = get_locked_row(target, {relation_id, new_key}).writes.back();
  if (original_key == new_key) {
    write.kind = VersionKind::kChange;
    write.has_update_lock = true;
  } else if (original_key) {
    context_.count_written_bytes(target, original_key->size());
    write.predecessor_key = std::make_unique<std::string>(std::move(*original_key));
  }
  co_return true;
}

void RowWriter::delete_relocated_row(ShardId shard_id, RelationId relation_id,
                                     std::string_view key) {
  vacate_key(context_.get_target(shard_id), {relation_id, key}, kRelocatedKey);
}

std::optional<std::string> RowWriter::vacate_key(const RequestTarget& target, RowIdView row_id,
                                                 std::string_view new_key) {
  context_.check_target(target);
  RowEntry& row = get_locked_row(target, row_id);
  context_.check_write_is_visible(row);
  std::optional<std::string> original_key;
  if (row.writes.empty() || row.writes.back().updates_prior_row()) {
    original_key = row_id.second;
  } else if (row.writes.back().predecessor_key) {
    original_key = *row.writes.back().predecessor_key;
  }
  buffer_write(target, row, row_id, std::nullopt);
  if (original_key) {
    record_successor(target, {row_id.first, *original_key},
                     original_key == new_key ? std::nullopt : std::optional(new_key));
  }
  return original_key;
}

void RowWriter::record_successor(const RequestTarget& target, RowIdView original_row_id,
                                 std::optional<std::string_view> successor_key) {
  RowEntry& row = get_locked_row(target, original_row_id);
  context_.count_written_bytes(target, successor_key.value_or("").size());
  // Only a rollback to a savepoint can need an earlier successor.
  if (row.successors.empty() ||
      row.successors.back().command_id < context_.request.locking().savepoint_id()) {
    row.successors.push_back({.command_id = context_.request.command_id()});
    if (const auto& log = target.transaction->undo_log) log->changed_rows.push_back(&row);
  }
  row.successors.back().key = successor_key;
}

Task<> RowWriter::overwrite_row(ShardId shard_id, RelationId relation_id, std::string_view key,
                                std::optional<std::string> value, bool is_absent) {
  const RequestTarget& target = context_.get_target(shard_id);
  RowEntry& row = *co_await locker_.acquire_row_lock(target, relation_id, key, {kNoKeyUpdateLock});
  if (is_absent && row.writes.empty())
    row.prior_deletion = std::max(row.prior_deletion, RowEntry::Deletion::kBeforeSnapshot);
  buffer_write(target, row, {relation_id, key}, std::move(value));
}

Task<std::optional<std::string>> RowWriter::lock_newest_row(ShardId shard_id,
                                                            RelationId relation_id,
                                                            std::string_view key) {
  const RequestTarget& target = context_.get_target(shard_id);
  const RowEntry& row =
      *co_await locker_.acquire_row_lock(target, relation_id, key, {kNoKeyUpdateLock});
  if (!row.writes.empty()) co_return row.writes.back().value;
  RowVersion newest = co_await context_.read_newest_version(target, relation_id, key);
  co_return std::move(newest.value);
}

Task<std::optional<ConflictingRow>> RowWriter::find_conflicting_row(ShardId shard_id,
                                                                    RelationId relation_id,
                                                                    std::string_view key,
                                                                    bool locks_existing_row) {
  const RequestTarget& target = context_.get_target(shard_id);
  context_.check_target(target);
  ShardTransaction& transaction = *target.transaction;
  LockTable& locks = target.primary->get_locks();

  const auto check_visibility = [&](const RowVersion& version) {
    if (context_.is_repeatable_read() && version.commit_timestamp > context_.get_snapshot()) {
      throw SqlError(SqlState::kSerializationFailure,
                     "could not serialize access due to concurrent update");
    }
  };

  std::vector<SpilledLock> spilled_locks;
  if (!target.primary->get_spills().is_empty())
    spilled_locks = co_await load_spilled_row(context_, target, {relation_id, key});
  const auto known = locks.get_rows().find(RowIdView(relation_id, key));
  const bool has_entry = known != locks.get_rows().end();
  const bool is_locked = has_entry || !spilled_locks.empty();
  const bool is_written = (has_entry && !known->second.writes.empty()) ||
                          std::ranges::any_of(spilled_locks, &SpilledLock::has_write);
  const LockModes held_modes = has_entry ? known->second.lock.get_modes(transaction) : 0;
  // A rollback reports only the locks that it releases, and not those that it downgrades.
  if (context_.request.reports_reads() && (!locks_existing_row || held_modes != 0)) {
    validator_.record_write_probe(target, relation_id, key);
  }
  const bool can_have_changed =
      (held_modes & (RowEntry::kWriteModes | get_mode_bit(kEscrowLock))) != 0;
  if (!locks_existing_row && is_locked && !can_have_changed && !is_written) {
    // The holders have not deleted the row, so skipping it does not depend on their outcome.
    RowVersion newest = co_await context_.read_newest_version(target, relation_id, key);
    if (newest.value) {
      check_visibility(newest);
      co_return ConflictingRow{std::move(*newest.value)};
    }
  }

  // An upgrade of the transaction's escrow lock would wait for increments, which delete no row.
  if (locks_existing_row || !can_have_changed || !known->second.escrow) {
    co_await locker_.acquire_row_lock(target, relation_id, key, {kNoKeyUpdateLock});
  }
  const auto entry = locks.open_row(relation_id, key);
  RowEntry& row = entry->second;
  const uint32_t command_id = context_.request.command_id();
  if (!row.writes.empty()) {
    context_.check_write_is_visible(row);
    const RowEntry::Write& write = row.writes.back();
    if (!write.value) co_return std::nullopt;
    if (locks_existing_row) record_conflict_lock(context_, target, row);
    co_return ConflictingRow{*write.value, write.command_id >= command_id,
                             write.command_id > command_id};
  }
  RowVersion newest = co_await context_.read_newest_version(target, relation_id, key);
  if (!newest.value) {
    row.prior_deletion = std::max(row.prior_deletion, RowEntry::Deletion::kBeforeSnapshot);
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
  if (locks_existing_row) {
    record_conflict_lock(context_, target, row);
  } else {
    locks.restore_row_lock(transaction, entry, held_modes);
  }
  co_return conflict;
}

void RowWriter::release_unused_lock(ShardId shard_id, RelationId relation_id,
                                    std::string_view key) {
  const RequestTarget& target = context_.get_target(shard_id);
  context_.check_target(target);
  ShardTransaction& transaction = *target.transaction;
  LockTable& locks = target.primary->get_locks();
  const auto row = locks.get_rows().find(RowIdView(relation_id, key));
  if (row == locks.get_rows().end() || !row->second.writes.empty()) return;
  if (transaction.spill && transaction.spill->resident_rows.contains(&row->second)) return;
  validator_.record_write_probe(target, relation_id, key);
  // A savepoint refers to the locks that precede it by their number.
  const auto& log = transaction.undo_log;
  const size_t kept_count = log ? log->count_marked_rows() : 0;
  const auto end = transaction.locks.rows.rend() - static_cast<ptrdiff_t>(kept_count);
  if (std::find(transaction.locks.rows.rbegin(), end, row) != end) {
    if (log) log->remove_upgrades(row->second.lock);
    locks.release_row_lock(transaction, row);
  }
}

Task<> RowWriter::wait_for_entry_owner(ShardId shard_id, RelationId index_id,
                                       std::string_view entry_key) {
  const RequestTarget& target = context_.get_target(shard_id);
  context_.check_target(target);
  ShardTransaction& transaction = *target.transaction;
  LockTable& locks = target.primary->get_locks();
  co_await load_spilled_row(context_, target, {index_id, entry_key});
  if (locks.is_row_held_by(transaction, {index_id, entry_key})) co_return;
  const RowVersion entry = co_await context_.read_newest_version(target, index_id, entry_key);
  if (!entry.value) co_return;

  const RelationId table_id = context_.request.relation_id();
  const RowIdView row_id(table_id, index_id == table_id ? entry_key : *entry.value);
  const std::vector<SpilledLock> spilled_locks =
      co_await load_spilled_row(context_, target, row_id);
  bool has_other_writer = std::ranges::any_of(spilled_locks, &SpilledLock::has_write);
  LockModes held_modes = 0;
  if (const auto row = locks.get_rows().find(row_id); row != locks.get_rows().end()) {
    has_other_writer |= !row->second.writes.empty() && !row->second.is_writer(transaction);
    held_modes = row->second.lock.get_modes(transaction);
  }
  if (!has_other_writer) co_return;
  co_await locker_.acquire_row_lock(target, row_id.first, row_id.second, {kShareLock});
  locks.restore_row_lock(transaction, locks.open_row(row_id.first, row_id.second), held_modes);
}

std::string RowWriter::generate_row_key(ShardId shard_id) {
  ShardTransaction& transaction = *context_.get_target(shard_id).transaction;
  std::string key(kGeneratedKeySize, '\0');
  auto* bytes = reinterpret_cast<unsigned char*>(key.data());
  boost::endian::store_big_u64(bytes, transaction.id);
  // Each shard counts by itself, and a concurrent distribution takes keys to other shards.
  const uint64_t shard_bits = uint64_t{shard_id} << (64 - kShardIdBitCount);
  boost::endian::store_big_u64(bytes + sizeof(uint64_t),
                               shard_bits | transaction.writes.generate_row_number());
  return key;
}

Task<> RowWriter::classify_deletion(const RequestTarget& target, RelationId relation_id,
                                    std::string_view key, Timestamp deletion_timestamp,
                                    RowEntry& row) {
  if (!context_.is_repeatable_read() || deletion_timestamp <= context_.get_snapshot()) co_return;
  const RowVersion seen =
      co_await context_.read_version(target, relation_id, key, context_.get_snapshot());
  if (!seen.value) co_return;
  row.prior_deletion = RowEntry::Deletion::kAfterSnapshot;
  target.transaction->writes.record_reused_key();
}

void RowWriter::buffer_write(const RequestTarget& target, RowEntry& row, RowIdView row_id,
                             std::optional<std::string> value) {
  const auto& [relation_id, key] = row_id;
  const size_t row_size = key.size() + (value ? value->size() : 0);
  check_write_size(key.size(), row_size);
  if (value) {
    RequestContext::check_disk_space(target, relation_id);
  } else if (target.transaction->spill) {
    RequestContext::check_disk_space(target, relation_id, DiskWriteKind::kSpilledDeletion);
  }
  RowEntry::Write write{.command_id = context_.request.command_id(), .value = std::move(value)};
  // Index entries have no identity of their own.
  if (relation_id == context_.request.relation_id()) {
    write.kind = get_next_kind(row, /*is_deletion=*/!write.value);
    if (relation_id >= kFirstUserRelationId)
      write.definition_count = context_.request.locking().definition_count();
    const bool has_update_mode = record_row_write(context_, target, row);
    if (write.updates_prior_row()) {
      const bool is_first = row.writes.empty();
      write.has_update_lock = has_update_mode || (!is_first && row.writes.back().has_update_lock);
      write.locks_prior_version = is_first ? locks_committed_version(*target.transaction, row)
                                           : row.writes.back().locks_prior_version;
    }
  }
  if (write.value && !row.writes.empty() && row.writes.back().predecessor_key) {
    write.predecessor_key = std::make_unique<std::string>(*row.writes.back().predecessor_key);
  }
  context_.count_written_bytes(target, key.size() + write.count_bytes());
  if (!row.writes.empty() && row.writes.back().command_id == write.command_id) {
    row.writes.back() = std::move(write);
    return;
  }
  // Increments precede the transaction's DDL, so a change feed sends them apart from `write`.
  if (write.definition_count != 0 && row.writes.empty() && row.escrow &&
      row.escrow->has_increment(target.transaction->id)) {
    RowEntry::Write increments =
        convert_increments_to_write(*target.transaction, *row.escrow, write.command_id);
    context_.count_written_bytes(target, key.size() + increments.count_bytes());
    row.writes.push_back(std::move(increments));
  }
  row.writes.push_back(std::move(write));
  if (const auto& log = target.transaction->undo_log) log->changed_rows.push_back(&row);
}

}  // namespace tessera
