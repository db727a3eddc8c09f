#include "transaction/participant/spill/spill_loader.h"

#include <absl/cleanup/cleanup.h>
#include <absl/hash/hash.h>

#include "common/check.h"
#include "transaction/participant/spill/spill_scan.h"
#include "transaction/participant/state/row_write_codec.h"

namespace tessera {
namespace {

// A row with more writes is likely to be written again soon.
constexpr size_t kMaxColdWriteCount = 8;

// To the undo log, this is a newly acquired lock. A rollback can release it, because the spill
// keeps the row.
void restore_row(LockTable& locks, ShardTransaction& transaction, RowIdView row_id,
                 proto::SpilledRow spilled_row) {
  const auto row = locks.open_row(row_id.first, row_id.second);
  RowEntry& entry = row->second;
  TESSERA_CHECK(entry.lock.restore_holder(transaction, get_lock_modes(spilled_row)),
                "a spilled row lock of transaction {} has a conflict", transaction.id);
  transaction.locks.rows.push_back(row);
  entry.lock.get_locker_state(transaction) = decode_locker_state(spilled_row.locker_state());
  if (spilled_row.is_speculative_lock()) transaction.requests.add_speculative_lock(entry.lock);
  transaction.spill->resident_rows[&entry].Swap(spilled_row.mutable_grants());
  if (!entry.is_writer(transaction)) return;
  entry.prior_deletion = static_cast<RowEntry::Deletion>(spilled_row.prior_deletion());
  const proto::SpilledRow::TentativeGrant& grant = spilled_row.tentative_grant();
  entry.tentative_grant = {grant.command_id(), static_cast<LockModes>(grant.prior_modes()),
                           static_cast<LockModes>(grant.granted_modes())};
  const auto record_bytes = [&](size_t byte_count) {
    transaction.writes.record_write(byte_count);
    transaction.spill->kept_memory_size += byte_count * ShardTransaction::kCopyCount;
    transaction.spill->loaded_memory_size += byte_count * ShardTransaction::kCopyCount;
  };
  for (const proto::UncommittedWrite& write : spilled_row.writes()) {
    entry.writes.push_back(decode_write(write));
    const size_t byte_count = row_id.second.size() + entry.writes.back().count_bytes();
    record_bytes(byte_count);
    if (entry.writes.size() > kMaxColdWriteCount)
      transaction.spill->hot_memory_size += byte_count * ShardTransaction::kCopyCount;
  }
  for (const proto::UncommittedSuccessor& successor : spilled_row.successors()) {
    entry.successors.push_back(decode_successor(successor));
    record_bytes(successor.key().size());
  }
}

// Records whether another transaction has locked a restored row during its spilled lock, without
// updating it. The committed spills must have been merged for that row.
Task<> restore_other_locker(RequestContext& context, const RequestTarget& target,
                            RowIdView row_id) {
  ShardTransaction& transaction = *target.transaction;
  const auto shared = transaction.spill->shared_row_hashes.extract(absl::HashOf(row_id));
  if (shared.empty()) co_return;
  const auto& [relation_id, key] = row_id;
  const RowVersion newest = co_await context.read_newest_version(target, relation_id, key);
  LockTable& locks = target.primary->get_locks();
  if (newest.commit_timestamp > shared.mapped() || !locks.is_row_held_by(transaction, row_id))
    co_return;
  Lock& lock = locks.open_row(relation_id, key)->second.lock;
  // A writer that still has its lock is recorded when it releases it.
  if (shared.mapped() == kMaxTimestamp || lock.find_holder(RowEntry::kWriteModes) == nullptr)
    lock.get_locker_state(transaction).has_other_locker = true;
}

// A row of the spill's own relation includes the write of the key's pending version.
Task<std::optional<proto::SpilledRow>> read_spilled_row(RequestContext& context,
                                                        const RequestTarget& target, SpillId id,
                                                        RowIdView row_id) {
  const auto& [relation_id, key] = row_id;
  ShardParticipant& primary = *target.primary;
  const auto has_flag = [&](bool Spill::Relation::* flag) {
    const Spill* spill = primary.get_spills().find_spill(id);
    const Spill::Relation* relation = spill ? spill->find_relation(relation_id) : nullptr;
    return relation != nullptr && relation->*flag;
  };
  if (has_flag(&Spill::Relation::has_spilled_rows)) {
    const std::string spill_key = make_spill_key(relation_id, key);
    const RowVersion version = co_await context.read_newest_version(target, id, spill_key);
    if (version.value) co_return decode_spilled_row(*version.value);
  }
  if (!has_flag(&Spill::Relation::has_pending_versions) || !primary.find_spill_owner(id))
    co_return std::nullopt;
  const KeyRange range{.start = std::string(key), .is_single_key = true};
  SpillScan scan = co_await scan_pending_rows(primary, id, relation_id, range, 1);
  context.check_target(target);
  if (scan.rows.empty()) co_return std::nullopt;
  co_return std::move(scan.rows.front());
}

}  // namespace

Task<std::vector<SpilledLock>> load_spilled_row(RequestContext& context,
                                                const RequestTarget& target, RowIdView row_id) {
  const auto& [relation_id, key] = row_id;
  ShardParticipant& primary = *target.primary;
  ShardTransaction& transaction = *target.transaction;
  std::vector<SpilledLock> spilled_locks;
  const SpillSet::SpillIds ids = primary.get_spills().list_spills(relation_id, key);
  if (ids.empty()) co_return spilled_locks;

  const auto pin = primary.pinned_rows.insert(primary.pinned_rows.end(), row_id);
  const absl::Cleanup unpin_row = [&] { primary.pinned_rows.erase(pin); };
  bool is_restored = false;
  for (const SpillId id : ids) {
    const bool is_own = transaction.spill && transaction.spill->id == id;
    // A pipelined request can also load the row during the read.
    const auto is_loaded = [&] {
      return is_own && primary.get_locks().is_row_held_by(transaction, row_id);
    };
    if (is_loaded()) continue;
    std::optional<proto::SpilledRow> found = co_await read_spilled_row(context, target, id, row_id);
    const Spill* spill = primary.get_spills().find_spill(id);
    if (!found || spill == nullptr || is_loaded()) continue;

    ShardTransactionPointer owner = primary.find_spill_owner(id);
    proto::SpilledRow& row = *found;
    remove_undone_changes(row, owner ? owner->spill->undone_levels : spill->undone_levels);
    if (row.grants().empty()) continue;
    if (is_own) {
      restore_row(primary.get_locks(), transaction, row_id, std::move(row));
      is_restored = true;
    } else if (owner) {
      spilled_locks.push_back({owner, get_lock_modes(row), !row.writes().empty(),
                               owner->spill->rollback_count, row.is_speculative_lock(),
                               decode_locker_state(row.locker_state()).has_explicit_lock()});
    } else if (spill->is_committed() && !row.writes().empty()) {
      co_await primary.get_spill_merger().merge_range(
          relation_id, {.start = std::string(key), .is_single_key = true});
      context.check_target(target);
    }
  }
  if (is_restored && !transaction.spill->shared_row_hashes.empty())
    co_await restore_other_locker(context, target, row_id);
  co_return spilled_locks;
}

}  // namespace tessera
