#include "transaction/participant/migration/transaction_codec.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "transaction/participant/state/row_write_codec.h"
#include "types/row_codec.h"

namespace tessera {
namespace {

using SavedTransaction = proto::MigratedTransaction;
// The indexes of a transaction's row locks, followed by those of its relation locks.
using LockIndexes = absl::flat_hash_map<const Lock*, uint32_t>;

bool has_increment(const RowEntry& entry, const ShardTransaction& transaction) {
  return entry.escrow && entry.escrow->has_increment(transaction.id);
}

void encode_spill(const TransactionSpill& spill, SavedTransaction::Spill& saved) {
  saved.set_id(spill.id);
  spill.undone_levels.save_levels(*saved.mutable_undone_levels());
  saved.set_max_level(spill.max_level);
  saved.set_kept_memory_size(spill.kept_memory_size);
}

std::unique_ptr<TransactionSpill> decode_spill(const SavedTransaction::Spill& saved) {
  return std::make_unique<TransactionSpill>(
      TransactionSpill{.id = saved.id(),
                       .undone_levels = UndoneLevels(saved.undone_levels()),
                       .max_level = saved.max_level(),
                       .kept_memory_size = saved.kept_memory_size()});
}

void encode_totals(const WriteSet::Totals& totals, SavedTransaction::WriteTotals& saved) {
  saved.set_byte_count(totals.byte_count);
  saved.set_has_changes(totals.has_changes);
  saved.set_has_increments(totals.has_increments);
}

WriteSet::Totals decode_totals(const SavedTransaction::WriteTotals& saved) {
  return {.byte_count = saved.byte_count(),
          .has_changes = saved.has_changes(),
          .has_increments = saved.has_increments()};
}

void encode_relation_lock(const LockSet::RelationLock& held, proto::RelationLock& saved) {
  saved.set_relation_id(held.relation_id);
  if (held.new_version) saved.set_new_version(*held.new_version);
}

LockSet::RelationLock decode_relation_lock(const proto::RelationLock& saved, LockTable& locks) {
  return {saved.relation_id(), &locks.open_relation_lock(saved.relation_id()),
          saved.has_new_version() ? std::optional(saved.new_version()) : std::nullopt};
}

LockIndexes encode_locks(const ShardTransaction& transaction, SavedTransaction& saved) {
  LockIndexes indexes;
  for (const auto& row : transaction.locks.rows) {
    auto& [row_id, entry] = *row;
    indexes.emplace(&entry.lock, indexes.size());
    SavedTransaction::Row& saved_row = *saved.add_rows();
    saved_row.set_relation_id(row_id.first);
    saved_row.set_key(row_id.second);
    saved_row.set_lock_modes(entry.lock.get_modes(transaction));
    encode_locker_state(entry.lock.get_locker_state(transaction),
                        *saved_row.mutable_locker_state());
    if (has_increment(entry, transaction)) {
      entry.escrow->save_increments(transaction.id, *saved_row.mutable_escrow());
      if (entry.claims) entry.claims->save_claim(transaction.id, *saved_row.mutable_escrow());
    }
    if (const auto& spill = transaction.spill; spill && spill->resident_rows.contains(&entry))
      *saved_row.mutable_spill_grants()->mutable_grants() = spill->resident_rows.at(&entry);
    if (!entry.is_writer(transaction)) continue;
    saved_row.set_prior_deletion(static_cast<uint32_t>(entry.prior_deletion));
    for (const RowEntry::Write& write : entry.writes) encode_write(write, *saved_row.add_writes());
    for (const RowEntry::Successor& successor : entry.successors)
      encode_successor(successor, *saved_row.add_successors());
  }
  for (const Lock* lock : transaction.requests.speculative_locks) {
    if (const auto index = indexes.find(lock); index != indexes.end())
      saved.mutable_rows(static_cast<int>(index->second))->set_is_speculative_lock(true);
  }
  for (const LockSet::RelationLock& held : transaction.locks.relations) {
    indexes.emplace(held.lock, indexes.size());
    proto::RelationLock& saved_lock = *saved.add_relations();
    encode_relation_lock(held, saved_lock);
    saved_lock.set_modes(held.lock->get_modes(transaction));
  }
  return indexes;
}

// Returns the locks in the order of LockIndexes.
std::vector<Lock*> restore_locks(const SavedTransaction& saved, ShardTransaction& transaction,
                                 LockTable& locks) {
  std::vector<Lock*> held_locks;
  for (const SavedTransaction::Row& saved_row : saved.rows()) {
    const auto row = locks.open_row(saved_row.relation_id(), saved_row.key());
    RowEntry& entry = row->second;
    transaction.locks.rows.push_back(row);
    held_locks.emplace_back(&entry.lock)->add_holder(transaction, saved_row.lock_modes());
    entry.lock.get_locker_state(transaction) = decode_locker_state(saved_row.locker_state());
    if (saved_row.has_escrow()) {
      if (!entry.escrow)
        entry.escrow = std::make_unique<EscrowRow>(decode_row(saved_row.escrow().committed_row()));
      entry.escrow->restore_increments(transaction.id, saved_row.escrow());
    }
    if (saved_row.escrow().has_claim()) {
      if (!entry.claims) entry.claims = std::make_unique<ClaimSet>();
      entry.claims->restore_claim(transaction.id, saved_row.escrow().claim());
    }
    if (saved_row.is_speculative_lock()) transaction.requests.add_speculative_lock(entry.lock);
    if (saved_row.has_spill_grants())
      transaction.spill->resident_rows[&entry] = saved_row.spill_grants().grants();
    if (!entry.is_writer(transaction)) continue;
    entry.prior_deletion = static_cast<RowEntry::Deletion>(saved_row.prior_deletion());
    for (const auto& write : saved_row.writes()) entry.writes.push_back(decode_write(write));
    for (const auto& successor : saved_row.successors())
      entry.successors.push_back(decode_successor(successor));
  }
  for (const proto::RelationLock& saved_lock : saved.relations()) {
    transaction.locks.relations.push_back(decode_relation_lock(saved_lock, locks));
    held_locks.emplace_back(&locks.open_relation_lock(saved_lock.relation_id()))
        ->add_holder(transaction, saved_lock.modes());
  }
  return held_locks;
}

bool try_encode_undo_log(const UndoLog& log, LockSet::RelationLocks relations,
                         const LockIndexes& indexes, SavedTransaction::UndoLog& saved) {
  // Each saved mark has all of its relations. More than this would not fit in a log entry.
  constexpr size_t kMaxSavedRelationCount = 1 << 20;
  size_t saved_relation_count = 0;
  for (const UndoLog::Mark& mark : log.marks) saved_relation_count += mark.relation_count;
  if (saved_relation_count > kMaxSavedRelationCount) return false;
  saved.set_level_count(log.level_count);
  for (const UndoLog::Mark& mark : log.marks) {
    SavedTransaction::Mark& saved_mark = *saved.add_marks();
    saved_mark.set_savepoint_id(mark.savepoint_id);
    saved_mark.set_level(mark.level);
    saved_mark.set_row_count(mark.row_count);
    saved_mark.set_changed_row_count(mark.changed_row_count);
    saved_mark.set_upgrade_count(mark.upgrade_count);
    encode_totals(mark.writes, *saved_mark.mutable_totals());
  }
  size_t change_count = log.version_changes.size();
  for (int index = saved.marks_size(); index-- > 0;) {
    const UndoLog::Mark& mark = log.marks[index];
    relations.resize(mark.relation_count);
    log.restore_versions(mark, std::exchange(change_count, mark.version_change_count), relations);
    for (const LockSet::RelationLock& held : relations)
      encode_relation_lock(held, *saved.mutable_marks(index)->add_relations());
  }
  for (const RowEntry* row : log.changed_rows) {
    const auto index = indexes.find(&row->lock);
    if (index == indexes.end()) return false;
    saved.add_changed_row_indexes(index->second);
  }
  for (const auto& [lock, modes] : log.upgrades) {
    const auto index = indexes.find(lock);
    if (index == indexes.end()) return false;
    SavedTransaction::LockReference& upgrade = *saved.add_upgrades();
    upgrade.set_index(index->second);
    upgrade.set_modes(modes);
  }
  return true;
}

void restore_undo_log(const SavedTransaction::UndoLog& saved, const std::vector<Lock*>& held_locks,
                      ShardTransaction& transaction, LockTable& locks) {
  transaction.undo_log = std::make_unique<UndoLog>();
  UndoLog& log = *transaction.undo_log;
  log.level_count = saved.level_count();
  for (const SavedTransaction::Mark& mark : saved.marks()) {
    log.marks.push_back({.savepoint_id = mark.savepoint_id(),
                         .level = mark.level(),
                         .row_count = mark.row_count(),
                         .changed_row_count = mark.changed_row_count(),
                         .upgrade_count = mark.upgrade_count(),
                         .writes = decode_totals(mark.totals()),
                         .relation_count = static_cast<size_t>(mark.relations_size()),
                         .version_change_count = log.version_changes.size()});
    size_t relation_index = 0;
    for (const proto::RelationLock& saved_lock : mark.relations()) {
      log.version_changes.push_back(
          {relation_index++, decode_relation_lock(saved_lock, locks).new_version});
    }
  }
  for (const uint32_t index : saved.changed_row_indexes())
    log.changed_rows.push_back(&transaction.locks.rows.at(index)->second);
  for (const SavedTransaction::LockReference& upgrade : saved.upgrades())
    log.upgrades.emplace_back(held_locks.at(upgrade.index()), upgrade.modes());
}

void encode_write_set(const WriteSet& writes, SavedTransaction& saved) {
  encode_totals(writes.get_totals(), *saved.mutable_totals());
  saved.set_has_reused_keys(writes.has_reused_keys());
  saved.set_generated_key_count(writes.get_generated_key_count());
}

void restore_write_set(const SavedTransaction& saved, WriteSet& writes) {
  writes.restore_totals(decode_totals(saved.totals()));
  if (saved.has_reused_keys()) writes.record_reused_key();
  writes.set_generated_key_count(saved.generated_key_count());
}

}  // namespace

bool is_encodable(const ShardTransaction& transaction) {
  const auto is_plain_row = [&](const RowTable::iterator& row) {
    const RowEntry& entry = row->second;
    // A prepared increment could still commit after the row has been encoded.
    const auto is_open = [](const Lock::Holder& holder) {
      return holder.transaction->commit.is_active();
    };
    return entry.provisional_versions.empty() &&
           (!has_increment(entry, transaction) ||
            std::ranges::all_of(entry.lock.get_holders(), is_open));
  };
  // The hashes are valid only in this process.
  return transaction.commit.is_active() &&
         (!transaction.spill || transaction.spill->shared_row_hashes.empty()) &&
         transaction.dependencies.is_empty() && !transaction.reads.is_validated &&
         transaction.reads.ranges.empty() &&
         std::ranges::all_of(transaction.locks.rows, is_plain_row);
}

bool try_encode_transaction(const ShardTransaction& transaction, SavedTransaction& saved) {
  saved.set_transaction_id(transaction.id);
  saved.set_accepted_request_count(transaction.requests.accepted_count);
  saved.set_lock_group_id(transaction.locks.group_id);
  saved.set_has_explicit_lock(transaction.locks.has_explicit_lock);
  saved.set_has_speculative_locks(transaction.requests.has_speculative_locks);
  saved.set_is_internal(transaction.locks.is_internal);
  encode_write_set(transaction.writes, saved);
  if (transaction.spill) encode_spill(*transaction.spill, *saved.mutable_spill());
  const LockIndexes indexes = encode_locks(transaction, saved);
  const LockSet::TentativeLock& tentative_lock = transaction.locks.tentative_lock;
  if (const auto index = indexes.find(tentative_lock.lock); index != indexes.end()) {
    saved.mutable_tentative_lock()->set_index(index->second);
    saved.mutable_tentative_lock()->set_modes(tentative_lock.modes);
  }
  return !transaction.undo_log ||
         try_encode_undo_log(*transaction.undo_log, transaction.locks.relations, indexes,
                             *saved.mutable_undo_log());
}

void restore_transaction(const SavedTransaction& saved, ConnectionId connection_id, TimePoint now,
                         LockTable& locks) {
  ShardTransaction& transaction = *locks.add_transaction(saved.transaction_id(), connection_id);
  transaction.start_time = now;
  transaction.requests.accepted_count = saved.accepted_request_count();
  transaction.locks.group_id = saved.lock_group_id();
  transaction.locks.has_explicit_lock = saved.has_explicit_lock();
  transaction.requests.has_speculative_locks = saved.has_speculative_locks();
  transaction.locks.is_internal = saved.is_internal();
  restore_write_set(saved, transaction.writes);
  if (saved.has_spill()) transaction.spill = decode_spill(saved.spill());
  const std::vector<Lock*> held_locks = restore_locks(saved, transaction, locks);
  if (saved.has_tentative_lock()) {
    transaction.locks.tentative_lock = {held_locks.at(saved.tentative_lock().index()),
                                        static_cast<LockModes>(saved.tentative_lock().modes())};
  }
  if (saved.has_undo_log()) restore_undo_log(saved.undo_log(), held_locks, transaction, locks);
}

}  // namespace tessera
