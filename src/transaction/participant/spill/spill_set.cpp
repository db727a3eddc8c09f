#include "transaction/participant/spill/spill_set.h"

#include <algorithm>
#include <functional>

#include "common/check.h"
#include "transaction/participant/state/row_write_codec.h"

namespace tessera {
namespace {

// After compression.
constexpr size_t kTombstoneOverhead = 8;

using Ranges = absl::btree_map<std::string, std::string>;

// Returns the first range that ends after `key`.
Ranges::const_iterator find_range(const Ranges& ranges, std::string_view key) {
  const auto next = ranges.upper_bound(absl::string_view(key.data(), key.size()));
  return next != ranges.begin() && key < std::prev(next)->second ? std::prev(next) : next;
}

void extend_range(Ranges& ranges, const std::string& key) {
  if (ranges.empty()) {
    ranges.emplace(key, key + '\0');
  } else if (key < ranges.begin()->first) {
    ranges = {{key, ranges.begin()->second}};
  } else if (key >= ranges.begin()->second) {
    ranges.begin()->second.assign(key).push_back('\0');
  }
}

void remove_range(Ranges& ranges, const std::string& start, const std::string& end) {
  for (auto range = find_range(ranges, start); range != ranges.end() && range->first < end;
       range = find_range(ranges, start)) {
    const auto [old_start, old_end] = *range;
    ranges.erase(range);
    if (old_start < start) ranges.emplace(old_start, start);
    if (end < old_end) ranges.emplace(end, old_end);
  }
}

}  // namespace

const Spill::Relation* Spill::find_relation(RelationId relation_id) const {
  const auto relation = relations.find(relation_id);
  return relation == relations.end() ? nullptr : &relation->second;
}

bool Spill::contains_key(RelationId relation_id, std::string_view key) const {
  const Relation* relation = find_relation(relation_id);
  if (relation == nullptr) return false;
  const auto range = find_range(relation->ranges, key);
  return range != relation->ranges.end() && range->first <= key;
}

std::optional<KeyRange> Spill::find_written_range(RelationId relation_id,
                                                  const KeyRange& range) const {
  const auto relation = relations.find(relation_id);
  if (relation == relations.end() || !relation->second.has_writes) return std::nullopt;
  const auto found = find_range(relation->second.ranges, range.start);
  if (found == relation->second.ranges.end()) return std::nullopt;
  const std::string& start = std::max(range.start, found->first);
  if (!range.contains_key(start)) return std::nullopt;
  if (range.is_single_key) return KeyRange{start, start + '\0'};
  return KeyRange{start, range.end.empty() ? found->second : std::min(range.end, found->second)};
}

bool Spill::can_have_writes(RelationId relation_id, std::span<const KeyRange> ranges) const {
  return std::ranges::any_of(ranges, [&](const KeyRange& range) {
    return find_written_range(relation_id, range).has_value();
  });
}

void SpillSet::add_rows(const proto::ShardEntry& entry) {
  const SpillId id = entry.spill().spill_id();
  Spill& spill = spills_[id];
  spill.transaction_id = entry.transaction_id();
  for (const proto::RowWrite& row : entry.spill().rows()) {
    Spill::Relation& relation = spill.relations[row.relation_id()];
    extend_range(relation.ranges, row.key());
    relation.has_writes |= !row.is_lock_only();
    spill.has_spilled_rows = relation.has_spilled_rows = true;
    store_->write_version({id, shard_id_}, make_spill_key(row.relation_id(), row.key()),
                          entry.timestamp(), row.value());
  }
  // The next timestamp is reserved for a purge.
  max_timestamp_ = std::max(max_timestamp_, entry.timestamp() + 1);
  if (entry.spill().pending_rows().empty()) return;
  if (!std::exchange(spill.has_pending_versions, true)) update_pending_writers();
  for (const proto::RowWrite& row : entry.spill().pending_rows()) {
    Spill::Relation& relation = spill.relations[row.relation_id()];
    extend_range(relation.ranges, row.key());
    relation.has_writes = relation.has_pending_versions = true;
    store_->write_pending_version({row.relation_id(), shard_id_}, row.key(), entry.timestamp(),
                                  row.value(),
                                  {.kind = static_cast<VersionKind>(row.kind()),
                                   .pending_tag = {id, row.command_id(), row.level()}});
    spill.purge_size += row.key().size() + kTombstoneOverhead;
  }
  reserve_purge_space();
}

void SpillSet::reserve_purge_space() {
  uint64_t byte_count = 0;
  for (const auto& [id, spill] : spills_) byte_count += spill.purge_size;
  store_->reserve_purge_space(shard_id_, byte_count);
}

void SpillSet::update_pending_writers() {
  absl::erase_if(dropped_spills_, [this](const auto& entry) {
    return entry.second.expiry_timestamp <= store_->get_garbage_collection_horizon();
  });
  PendingWriters writers;
  for (const Spills* spills : {&spills_, &dropped_spills_}) {
    for (const auto& [id, spill] : *spills) {
      if (!spill.has_pending_versions) continue;
      writers[id] = {spill.commit_timestamp,
                     std::bind_front(&UndoneLevels::contains_level, spill.undone_levels),
                     spills == &spills_ ? kMaxTimestamp : spill.expiry_timestamp};
    }
  }
  store_->set_pending_writers(shard_id_, std::move(writers));
  reserve_purge_space();
}

void SpillSet::apply_write_set(const proto::WriteSet& write_set, Timestamp commit_timestamp) {
  const SpillId id = write_set.spill_id();
  const auto found = spills_.find(id);
  TESSERA_CHECK(found != spills_.end(), "shard {} has no spill {} to commit", shard_id_, id);
  Spill& spill = found->second;
  for (const proto::RowWrite& row : write_set.rows()) {
    if (row.is_lock_only() || !spill.contains_key(row.relation_id(), row.key()) ||
        !spill.relations.at(row.relation_id()).has_spilled_rows) {
      continue;
    }
    proto::SpilledRow empty_row;
    empty_row.set_key(row.key());
    store_->write_version({id, shard_id_}, make_spill_key(row.relation_id(), row.key()),
                          commit_timestamp, empty_row.SerializeAsString());
  }
  if (!write_set.has_undone_levels()) return;
  spill.commit_timestamp = commit_timestamp;
  spill.undone_levels = UndoneLevels(write_set.undone_levels());
  absl::erase_if(spill.relations, [](const auto& entry) { return !entry.second.has_writes; });
  if (!spill.has_pending_versions) return;
  update_pending_writers();
  for (const auto& [relation_id, relation] : spill.relations) {
    if (!relation.has_pending_versions) continue;
    for (const auto& [start, end] : relation.ranges)
      store_->invalidate_cached_rows({relation_id, shard_id_}, {start, end});
  }
}

void SpillSet::merge_rows(const proto::SpillBatch& batch) {
  const auto found = spills_.find(batch.spill_id());
  if (found == spills_.end()) return;
  Spill& spill = found->second;
  const RelationId relation_id = batch.relation_id();
  const auto relation = spill.relations.find(relation_id);
  if (relation == spill.relations.end()) return;
  // A merged row has the same index entry as its pending version, and adds the write history. So
  // its entry must be the last one.
  for (const std::string& key : batch.indexed_keys()) {
    if (spill.contains_key(relation_id, key))
      store_->index_version({relation_id, shard_id_}, key, spill.commit_timestamp);
  }
  for (const proto::RowWrite& row : batch.rows()) {
    // Batches can overlap, and a row that has been merged can have a newer version.
    if (!spill.contains_key(relation_id, row.key())) continue;
    store_->write_version({relation_id, shard_id_}, row.key(), spill.commit_timestamp,
                          get_written_value(row), get_version_header(row));
  }
  for (const proto::SpillBatch::PurgedVersion& version : batch.purged_versions()) {
    store_->write_pending_version(
        {relation_id, shard_id_}, version.key(), version.timestamp() + 1, std::nullopt,
        {.kind = VersionKind::kInsertion, .pending_tag = {batch.spill_id()}});
  }
  remove_range(relation->second.ranges, batch.start_key(), batch.end_key());
  if (relation->second.ranges.empty()) spill.relations.erase(relation);
}

void SpillSet::drop_spill(const proto::SpillBatch& batch) {
  const SpillId id = batch.spill_id();
  const auto found = spills_.find(id);
  if (found == spills_.end()) return;
  Spill& spill = found->second;
  const auto needs_purge = [](const auto& entry) { return entry.second.has_pending_versions; };
  if (!spill.is_committed() && std::ranges::any_of(spill.relations, needs_purge)) return;
  if (spill.has_spilled_rows) store_->drop_table({id, shard_id_});
  spill.relations.clear();
  spill.expiry_timestamp = batch.expiry_timestamp();
  if (spill.has_pending_versions) dropped_spills_.emplace(id, std::move(spill));
  spills_.erase(found);
  update_pending_writers();
}

void SpillSet::drop_relation(RelationId relation_id) {
  for (auto& [id, spill] : spills_) spill.relations.erase(relation_id);
}

const Spill* SpillSet::find_spill(SpillId id) const {
  const auto found = spills_.find(id);
  return found == spills_.end() ? nullptr : &found->second;
}

SpillSet::SpillIds SpillSet::list_spills(RelationId relation_id, std::string_view key) const {
  SpillIds ids;
  for (const auto& [id, spill] : spills_) {
    if (spill.contains_key(relation_id, key)) ids.push_back(id);
  }
  return ids;
}

void SpillSet::save_state(proto::SavedShardState& state) const {
  state.set_max_spill_timestamp(max_timestamp_);
  const auto save_spill = [&](SpillId id, const Spill& spill) {
    proto::SavedSpill& saved = *state.add_spills();
    saved.set_has_pending_versions(spill.has_pending_versions);
    saved.set_lacks_spilled_rows(!spill.has_spilled_rows);
    saved.set_expiry_timestamp(spill.expiry_timestamp);
    saved.set_spill_id(id);
    saved.set_transaction_id(spill.transaction_id);
    saved.set_commit_timestamp(spill.commit_timestamp);
    spill.undone_levels.save_levels(*saved.mutable_undone_levels());
    for (const auto& [relation_id, relation] : spill.relations) {
      for (const auto& [start, end] : relation.ranges) {
        proto::SavedSpill::Range& range = *saved.add_ranges();
        range.set_relation_id(relation_id);
        range.set_start_key(start);
        range.set_end_key(end);
        range.set_has_writes(relation.has_writes);
        range.set_has_pending_versions(relation.has_pending_versions);
        range.set_lacks_spilled_rows(!relation.has_spilled_rows);
      }
    }
  };
  for (const auto& [id, spill] : spills_) save_spill(id, spill);
  for (const auto& [id, spill] : dropped_spills_) {
    if (spill.expiry_timestamp > store_->get_garbage_collection_horizon()) save_spill(id, spill);
  }
}

void SpillSet::restore_state(const proto::SavedShardState& state) {
  spills_.clear();
  dropped_spills_.clear();
  max_timestamp_ = state.max_spill_timestamp();
  for (const proto::SavedSpill& saved : state.spills()) {
    Spill& spill = (saved.expiry_timestamp() == 0 ? spills_ : dropped_spills_)[saved.spill_id()];
    spill.has_pending_versions = saved.has_pending_versions();
    spill.has_spilled_rows = !saved.lacks_spilled_rows();
    spill.expiry_timestamp = saved.expiry_timestamp();
    spill.transaction_id = saved.transaction_id();
    spill.commit_timestamp = saved.commit_timestamp();
    spill.undone_levels = UndoneLevels(saved.undone_levels());
    for (const proto::SavedSpill::Range& range : saved.ranges()) {
      Spill::Relation& relation = spill.relations[range.relation_id()];
      relation.ranges.emplace(range.start_key(), range.end_key());
      relation.has_writes = range.has_writes();
      relation.has_pending_versions = range.has_pending_versions();
      relation.has_spilled_rows = !range.lacks_spilled_rows();
    }
  }
  update_pending_writers();
}

}  // namespace tessera
