#include "transaction/participant/spill/row_eviction.h"

#include <algorithm>

#include "sql/plan/shard_access.h"
#include "transaction/participant/spill/spill_scan.h"
#include "transaction/participant/state/row_write_codec.h"

namespace tessera {
namespace {

constexpr size_t kBatchSize = size_t{256} << 10;
constexpr size_t kReleasedRowCount = 2048;
// A row with more writes is hot, and would soon be loaded again with all of them.
constexpr size_t kMaxWriteCount = 1000;

size_t count_written_bytes(const ShardTransaction& transaction, const RowTable::value_type& row) {
  if (!row.second.is_writer(transaction)) return 0;
  size_t byte_count = 0;
  for (const RowEntry::Write& write : row.second.writes)
    byte_count += row.first.second.size() + write.count_bytes();
  for (const RowEntry::Successor& successor : row.second.successors)
    byte_count += successor.key ? successor.key->size() : 0;
  return byte_count;
}

// Returns the level of the last mark whose `position` is at most `value`.
template <typename Position>
uint32_t find_level(const ShardTransaction& transaction, Position UndoLog::Mark::* position,
                    Position value) {
  if (!transaction.undo_log) return 0;
  const std::vector<UndoLog::Mark>& marks = transaction.undo_log->marks;
  const auto next = std::ranges::upper_bound(marks, value, {}, position);
  return next == marks.begin() ? 0 : std::prev(next)->level;
}

// Moves the `items` that are not kept to the end, and returns the number of the others. Each mark's
// `item_count` is reduced to the kept items that precede it.
template <typename Item, typename Predicate>
size_t partition_items(std::vector<Item>& items, std::span<UndoLog::Mark> marks,
                       size_t UndoLog::Mark::* item_count, const Predicate& is_kept) {
  size_t kept_count = std::ranges::find_if_not(items, is_kept) - items.begin();
  auto mark = std::ranges::upper_bound(marks, kept_count, {}, item_count);
  for (size_t index = kept_count; index < items.size(); ++index) {
    if (is_kept(items[index])) std::swap(items[kept_count++], items[index]);
    for (; mark != marks.end() && (*mark).*item_count == index + 1; ++mark) {
      (*mark).*item_count = kept_count;
    }
  }
  return kept_count;
}

}  // namespace

RowEviction::RowEviction(ShardParticipant& primary, ShardTransaction& transaction)
    : primary_(primary),
      transaction_(transaction),
      speculative_locks_(transaction.requests.speculative_locks.begin(),
                         transaction.requests.speculative_locks.end()) {
  if (!transaction.spill) {
    transaction.spill = std::make_unique<TransactionSpill>();
    transaction.spill->id = make_spill_id(primary.get_environment().clock.generate_timestamp());
  }
  if (!transaction.undo_log) return;
  const UndoLog& log = *transaction.undo_log;
  transaction.spill->max_level = log.level_count;
  for (size_t index = 0; index < log.upgrades.size(); ++index) {
    upgrades_[log.upgrades[index].first].push_back(
        {find_level(transaction, &UndoLog::Mark::upgrade_count, index),
         log.upgrades[index].second});
  }
}

bool RowEviction::can_evict(const RowTable::value_type& row) const {
  const auto& [row_id, entry] = row;
  const bool has_increment =
      (entry.lock.get_modes(transaction_) & get_mode_bit(kEscrowLock)) != 0 &&
      (!entry.is_writer(transaction_) ||
       (entry.escrow && entry.escrow->has_increment(transaction_.id)));
  return row_id.first != kAdvisoryLockRelationId && !has_increment && !entry.lock.has_waiters() &&
         entry.provisional_versions.empty() && row_id.second.size() <= kMaxSpilledKeySize &&
         entry.writes.size() <= kMaxWriteCount &&
         count_written_bytes(transaction_, row) <= kMaxRowSize;
}

bool RowEviction::try_encode_pending_row(size_t row_index, proto::SpillBatch& batch) const {
  auto& [row_id, entry] = *transaction_.locks.rows[row_index];
  const TransactionSpill& spill = *transaction_.spill;
  // These exclude a key that the spill has had before.
  if (!spill.undone_levels.is_empty() || spill.resident_rows.contains(&entry)) return false;
  // Dropping a spill frees its space at once, and a purge first needs more.
  if (primary_.get_environment().store.is_disk_space_low()) return false;
  if (row_id.first < kFirstUserRelationId ||
      entry.prior_deletion != RowEntry::Deletion::kBeforeSnapshot ||
      entry.lock.get_modes(transaction_) != get_mode_bit(kNoKeyUpdateLock) ||
      entry.writes.size() != 1 || !entry.successors.empty() ||
      entry.tentative_grant.granted_modes != 0 || upgrades_.contains(&entry.lock) ||
      speculative_locks_.contains(&entry.lock) ||
      entry.lock.get_locker_state(transaction_).has_explicit_lock()) {
    return false;
  }
  const RowEntry::Write& write = entry.writes.front();
  const uint32_t level = find_level(transaction_, &UndoLog::Mark::row_count, row_index);
  // A pending version has no write history, by which change feeds would order it after DDL.
  if (!write.value || write.snapshot_value || write.predecessor_key || write.has_update_lock ||
      write.locks_prior_version || write.definition_count != 0 ||
      find_level(transaction_, &UndoLog::Mark::savepoint_id, write.command_id) != level) {
    return false;
  }
  proto::RowWrite& row = *batch.add_pending_rows();
  row.set_relation_id(row_id.first);
  row.set_key(row_id.second);
  row.set_value(*write.value);
  row.set_kind(static_cast<uint32_t>(write.kind));
  row.set_command_id(write.command_id);
  row.set_level(level);
  return true;
}

void RowEviction::encode_row(size_t row_index, proto::SpilledRow& spilled_row) const {
  auto& [row_id, entry] = *transaction_.locks.rows[row_index];
  const TransactionSpill& spill = *transaction_.spill;
  spilled_row.Clear();
  spilled_row.set_key(row_id.second);
  spilled_row.set_is_speculative_lock(speculative_locks_.contains(&entry.lock));
  const auto add_grant = [&](uint32_t level, LockModes modes) {
    if (spill.undone_levels.contains_level(level) || (modes & ~get_lock_modes(spilled_row)) == 0)
      return;
    proto::SpilledRow::Grant& grant = *spilled_row.add_grants();
    grant.set_level(level);
    grant.set_lock_modes(modes);
  };
  if (const auto loaded = spill.resident_rows.find(&entry); loaded != spill.resident_rows.end()) {
    for (const auto& grant : loaded->second) add_grant(grant.level(), grant.lock_modes());
  }
  uint32_t level = find_level(transaction_, &UndoLog::Mark::row_count, row_index);
  if (const auto found = upgrades_.find(&entry.lock); found != upgrades_.end()) {
    for (const Upgrade& upgrade : found->second) {
      add_grant(std::exchange(level, upgrade.level), upgrade.old_modes);
    }
  }
  add_grant(level, entry.lock.get_modes(transaction_));
  encode_locker_state(entry.lock.get_locker_state(transaction_),
                      *spilled_row.mutable_locker_state());

  if (!entry.is_writer(transaction_)) return;
  spilled_row.set_prior_deletion(static_cast<uint32_t>(entry.prior_deletion));
  if (const RowEntry::TentativeGrant& grant = entry.tentative_grant; grant.granted_modes != 0) {
    proto::SpilledRow::TentativeGrant& saved = *spilled_row.mutable_tentative_grant();
    saved.set_command_id(grant.command_id);
    saved.set_prior_modes(grant.prior_modes);
    saved.set_granted_modes(grant.granted_modes);
  }
  const auto set_level = [this](auto* saved, uint32_t command_id) -> auto& {
    saved->set_level(find_level(transaction_, &UndoLog::Mark::savepoint_id, command_id));
    return *saved;
  };
  for (const RowEntry::Write& write : entry.writes)
    encode_write(write, set_level(spilled_row.add_writes(), write.command_id));
  for (const RowEntry::Successor& successor : entry.successors)
    encode_successor(successor, set_level(spilled_row.add_successors(), successor.command_id));
}

size_t RowEviction::append_batch() {
  const std::vector<RowTable::iterator>& rows = transaction_.locks.rows;
  // The first entry creates the spill, even without rows.
  if (row_index_ == rows.size() && last_index_ != 0) return 0;
  ShardEnvironment& environment = primary_.get_environment();
  proto::ShardEntry& entry = environment.entry_buffer;
  entry.Clear();
  entry.set_kind(proto::ShardEntry::SPILL);
  entry.set_transaction_id(transaction_.id);
  entry.set_timestamp(environment.clock.generate_timestamp());
  // For a purge.
  environment.clock.observe_timestamp(entry.timestamp() + 1);
  entry.mutable_spill()->set_spill_id(transaction_.spill->id);
  proto::SpilledRow spilled_row;
  size_t byte_count = sizeof(SpillId);
  for (size_t row_count = 0; row_index_ < rows.size() && byte_count < kBatchSize &&
                             row_count < environment.spill_options.batch_row_count;
       ++row_index_) {
    if (!can_evict(*rows[row_index_])) continue;
    const auto& [row_id, row] = *rows[row_index_];
    logged_locks_.insert(&row.lock);
    ++row_count;
    if (try_encode_pending_row(row_index_, *entry.mutable_spill())) {
      byte_count += row_id.second.size() + row.writes.front().count_bytes();
      continue;
    }
    encode_row(row_index_, spilled_row);
    proto::RowWrite& write = *entry.mutable_spill()->add_rows();
    write.set_relation_id(row_id.first);
    write.set_key(row_id.second);
    write.set_is_lock_only(spilled_row.writes().empty());
    spilled_row.SerializeToString(write.mutable_value());
    byte_count += write.key().size() + write.value().size();
  }
  last_index_ = primary_.append_bulk_entry(entry);
  return byte_count;
}

void RowEviction::detach_rows() {
  // Other transactions that have searched the spills before the entries were applied must find
  // the lock in the lock table.
  RowTable& table = primary_.get_locks().get_rows();
  absl::flat_hash_set<const Lock*> pinned_locks;
  for (const RowIdView row_id : primary_.pinned_rows) {
    if (const auto row = table.find(row_id); row != table.end())
      pinned_locks.insert(&row->second.lock);
  }
  auto& resident_rows = transaction_.spill->resident_rows;
  size_t kept_byte_count = 0;
  for (const auto row : transaction_.locks.rows) {
    const RowEntry& entry = row->second;
    if (logged_locks_.contains(&entry.lock)) {
      if (!entry.lock.has_waiters() && !pinned_locks.contains(&entry.lock)) {
        resident_rows.erase(&entry);
        continue;
      }
      logged_locks_.erase(&entry.lock);
      resident_rows.try_emplace(&entry);
    }
    kept_byte_count += count_written_bytes(transaction_, *row);
  }

  const auto is_kept = [this](const Lock* lock) { return !logged_locks_.contains(lock); };
  auto& speculative_locks = transaction_.requests.speculative_locks;
  speculative_locks.erase(
      std::partition(speculative_locks.begin(), speculative_locks.end(), is_kept),
      speculative_locks.end());
  std::span<UndoLog::Mark> marks;
  if (UndoLog* log = transaction_.undo_log.get()) {
    marks = log->marks;
    log->changed_rows.resize(partition_items(log->changed_rows, marks,
                                             &UndoLog::Mark::changed_row_count,
                                             [&](RowEntry* row) { return is_kept(&row->lock); }));
    log->upgrades.resize(partition_items(log->upgrades, marks, &UndoLog::Mark::upgrade_count,
                                         [&](const auto& item) { return is_kept(item.first); }));
  }
  kept_row_count_ = partition_items(transaction_.locks.rows, marks, &UndoLog::Mark::row_count,
                                    [&](const auto row) { return is_kept(&row->second.lock); });
  transaction_.writes.record_spill(kept_byte_count);
  for (auto mark = marks.rbegin();
       mark != marks.rend() && mark->writes.byte_count > kept_byte_count; ++mark) {
    mark->writes.byte_count = kept_byte_count;
  }
}

bool RowEviction::release_rows() {
  if (!kept_row_count_) detach_rows();
  std::vector<RowTable::iterator>& rows = transaction_.locks.rows;
  for (size_t count = 0; count < kReleasedRowCount && rows.size() > kept_row_count_; ++count) {
    primary_.get_locks().release_row_lock(transaction_, rows.back());
  }
  if (rows.size() > kept_row_count_) return false;
  transaction_.spill->kept_memory_size = transaction_.get_memory_size();
  transaction_.spill->loaded_memory_size = 0;
  transaction_.spill->hot_memory_size = 0;
  return true;
}

}  // namespace tessera
