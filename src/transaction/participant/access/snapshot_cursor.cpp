#include "transaction/participant/access/snapshot_cursor.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "transaction/participant/spill/spill_overlay.h"

namespace tessera {
namespace {

constexpr size_t kBatchSize = size_t{256} << 10;
constexpr size_t kMaxRangesPerBatch = 256;
constexpr size_t kMaxLookupCount = 32;

// Whether the transaction has spilled, and has written to a table that `request` reads as empty.
// merge_own_writes would miss such rows.
bool can_have_spilled_rows(const RequestTarget& target, const proto::ExecuteRequest& request) {
  return target.transaction && target.transaction->spill &&
         std::ranges::any_of(request.empty_relation_ids(), [&](RelationId relation_id) {
           return target.transaction->locks.find_relation_lock(relation_id) != nullptr;
         });
}

}  // namespace

Task<bool> SnapshotCursor::read_rows(size_t max_row_count, RowBuffer& rows) {
  rows.clear_rows();
  const bool has_only_own_rows = context_.hides_stored_rows(relation_id_);
  if (has_only_own_rows) {
    if (context_.request.has_locking() || can_have_spilled_rows(target_, context_.request)) {
      throw SqlError(SqlState::kSerializationFailure,
                     "could not serialize access: a table was created after the snapshot");
    }
    if (!target_.transaction || !target_.transaction->writes.has_changes()) co_return false;
  }
  if (!is_stable_) {
    co_await reader_.stabilize_ranges(target_, relation_id_, ranges_);
    is_stable_ = true;
  }
  const size_t end_index = std::min(ranges_.size(), range_index_ + kMaxRangesPerBatch);
  while (range_index_ < end_index) {
    KeyRange& range = ranges_[range_index_];
    const size_t row_count = std::max<size_t>(1, max_row_count - rows.get_row_count());
    const bool has_own_writes = target_.transaction && target_.transaction->writes.has_changes();
    if (const size_t key_count = std::min({end_index - range_index_, row_count, kMaxLookupCount});
        key_count > 1 && !has_own_writes && read_cached_keys(range_index_ + key_count, rows)) {
      if (rows.get_row_count() >= max_row_count || rows.get_byte_count() >= kBatchSize) break;
      continue;
    }
    RowBuffer stored_rows;
    std::optional<std::string> remainder;
    if (!has_only_own_rows)
      remainder = co_await read_stored_rows(range, row_count, has_own_writes ? stored_rows : rows);
    context_.check_target(target_);
    if (has_own_writes) {
      remainder = merge_own_writes(range, stored_rows, std::move(remainder), row_count, rows);
    }
    if (context_.request.reports_reads()) {
      reader_.validator_.record_read(
          target_, relation_id_,
          remainder && !range.is_single_key ? KeyRange{range.start, *remainder} : range);
    }
    if (remainder) {
      range.start = std::move(*remainder);
      break;
    }
    ++range_index_;
    if (rows.get_row_count() >= max_row_count || rows.get_byte_count() >= kBatchSize) break;
  }
  has_found_row_ |= rows.get_row_count() > 0;
  if (!has_only_own_rows && !has_found_row_ && range_index_ == ranges_.size() &&
      target_.has_only_stored_rows)
    co_await reader_.record_empty_read(target_, relation_id_);
  // Readers take no relation lock, so the rows can have been dropped during the read.
  context_.check_target(target_);
  if (!target_.has_only_stored_rows || context_.have_shards_changed())
    reader_.relations_.check_relation_version(target_, /*has_started=*/true);
  co_return range_index_ < ranges_.size();
}

// The rows of a stopped primary can be outside the store.
bool SnapshotCursor::read_cached_keys(size_t end_index, RowBuffer& rows) {
  const ShardParticipant& primary = *target_.primary;
  if (!are_keys_cached_ || primary.is_stopped() || !primary.get_spills().is_empty()) return false;
  absl::InlinedVector<RowLookup, kMaxLookupCount> lookups;
  for (size_t index = range_index_; index < end_index && ranges_[index].is_single_key; ++index)
    lookups.push_back({primary.get_shard_id(), ranges_[index].start});
  if (lookups.empty()) return false;
  context_.environment.store.find_cached_rows(relation_id_, context_.get_snapshot(), lookups);
  for (const RowLookup& lookup : lookups) {
    are_keys_cached_ = lookup.is_answered;
    if (!lookup.is_answered) break;
    if (lookup.value) rows.append_row(lookup.key, *lookup.value);
    if (!context_.request.has_locking()) {
      context_.environment.hot_keys.count_access(HotKeySampler::Access::kRead, lookup.shard_id,
                                                 relation_id_, lookup.key);
    }
    reader_.validator_.record_read(target_, relation_id_, ranges_[range_index_++]);
  }
  return lookups.front().is_answered;
}

Task<std::optional<std::string>> SnapshotCursor::read_stored_rows(const KeyRange& range,
                                                                  size_t max_row_count,
                                                                  RowBuffer& rows) {
  if (range.is_single_key && !context_.request.has_locking()) {
    context_.environment.hot_keys.count_access(
        HotKeySampler::Access::kRead, target_.primary->get_shard_id(), relation_id_, range.start);
  }
  if (!target_.primary->get_spills().is_empty())
    return read_with_spills(context_, target_, relation_id_, range, max_row_count, rows);
  return target_.primary->read_stored_rows(relation_id_, range, context_.get_snapshot(),
                                           max_row_count, rows);
}

std::optional<std::string> SnapshotCursor::merge_own_writes(const KeyRange& range,
                                                            const RowBuffer& stored_rows,
                                                            std::optional<std::string> remainder,
                                                            size_t max_row_count,
                                                            RowBuffer& rows) const {
  size_t stored_index = 0;
  const auto has_stored_row = [&] { return stored_index < stored_rows.get_row_count(); };
  const auto copy_stored_row = [&] {
    rows.append_row(stored_rows.get_key(stored_index), stored_rows.get_value(stored_index));
    ++stored_index;
  };

  const RowTable& table = target_.primary->get_locks().get_rows();
  size_t own_row_count = 0;
  for (auto row = table.lower_bound(RowIdView(relation_id_, range.start)); row != table.end();
       ++row) {
    const auto& [relation_id, key] = row->first;
    if (relation_id != relation_id_ || !range.contains_key(key) ||
        (remainder && key >= *remainder)) {
      break;
    }
    if (!row->second.lock.is_held_by(*target_.transaction)) continue;
    const uint32_t command_id = context_.request.command_id();
    const auto* write = row->second.find_write_before(*target_.transaction, command_id);
    const Increment* total =
        write == nullptr && row->second.escrow
            ? row->second.escrow->find_total_before(target_.transaction->id, command_id)
            : nullptr;
    if (write == nullptr && total == nullptr) continue;

    while (has_stored_row() && stored_rows.get_key(stored_index) < key) copy_stored_row();
    if (own_row_count >= max_row_count ||
        (own_row_count > 0 && rows.get_byte_count() >= 2 * kBatchSize)) {
      return key;
    }
    if (has_stored_row() && stored_rows.get_key(stored_index) == key) {
      if (total != nullptr) {
        rows.append_row(
            key, row->second.escrow->add_to_version(stored_rows.get_value(stored_index), *total));
      } else if (row->second.prior_deletion == RowEntry::Deletion::kAfterSnapshot) {
        rows.append_row(key, stored_rows.get_value(stored_index));
      }
      ++stored_index;
    }
    if (write != nullptr && write->value) {
      const bool uses_snapshot_value = write->snapshot_value && context_.is_repeatable_read();
      rows.append_row(key, uses_snapshot_value ? *write->snapshot_value : *write->value);
    }
    ++own_row_count;
  }
  while (has_stored_row()) copy_stored_row();
  return remainder;
}

}  // namespace tessera
