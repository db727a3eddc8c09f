#include "transaction/participant/spill/spill_set.h"

#include <algorithm>

#include "common/check.h"
#include "transaction/participant/state/row_write_codec.h"

namespace tessera {
namespace {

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

bool Spill::contains_key(RelationId relation_id, std::string_view key) const {
  const auto relation = relations.find(relation_id);
  if (relation == relations.end()) return false;
  const auto range = find_range(relation->second.ranges, key);
  return range != relation->second.ranges.end() && range->first <= key;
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
    store_->write_version({id, shard_id_}, make_spill_key(row.relation_id(), row.key()),
                          entry.timestamp(), row.value());
  }
}

void SpillSet::apply_write_set(const proto::WriteSet& write_set, Timestamp commit_timestamp) {
  const SpillId id = write_set.spill_id();
  const auto found = spills_.find(id);
  TESSERA_CHECK(found != spills_.end(), "shard {} has no spill {} to commit", shard_id_, id);
  Spill& spill = found->second;
  for (const proto::RowWrite& row : write_set.rows()) {
    if (row.is_lock_only() || !spill.contains_key(row.relation_id(), row.key())) continue;
    proto::SpilledRow empty_row;
    empty_row.set_key(row.key());
    store_->write_version({id, shard_id_}, make_spill_key(row.relation_id(), row.key()),
                          commit_timestamp, empty_row.SerializeAsString());
  }
  if (!write_set.has_undone_levels()) return;
  spill.commit_timestamp = commit_timestamp;
  spill.undone_levels = UndoneLevels(write_set.undone_levels());
  absl::erase_if(spill.relations, [](const auto& entry) { return !entry.second.has_writes; });
}

void SpillSet::merge_rows(const proto::SpillBatch& batch) {
  const auto found = spills_.find(batch.spill_id());
  if (found == spills_.end()) return;
  Spill& spill = found->second;
  const RelationId relation_id = batch.relation_id();
  const auto relation = spill.relations.find(relation_id);
  if (relation == spill.relations.end()) return;
  for (const proto::RowWrite& row : batch.rows()) {
    // Batches can overlap, and a row that has been merged can have a newer version.
    if (!spill.contains_key(relation_id, row.key())) continue;
    store_->write_version({relation_id, shard_id_}, row.key(), spill.commit_timestamp,
                          get_written_value(row), get_version_header(row));
  }
  remove_range(relation->second.ranges, batch.start_key(), batch.end_key());
  if (relation->second.ranges.empty()) spill.relations.erase(relation);
}

void SpillSet::drop_spill(SpillId id) {
  if (spills_.erase(id) > 0) store_->drop_table({id, shard_id_});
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
  for (const auto& [id, spill] : spills_) {
    proto::SavedSpill& saved = *state.add_spills();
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
      }
    }
  }
}

void SpillSet::restore_state(const proto::SavedShardState& state) {
  spills_.clear();
  for (const proto::SavedSpill& saved : state.spills()) {
    Spill& spill = spills_[saved.spill_id()];
    spill.transaction_id = saved.transaction_id();
    spill.commit_timestamp = saved.commit_timestamp();
    spill.undone_levels = UndoneLevels(saved.undone_levels());
    for (const proto::SavedSpill::Range& range : saved.ranges()) {
      Spill::Relation& relation = spill.relations[range.relation_id()];
      relation.ranges.emplace(range.start_key(), range.end_key());
      relation.has_writes = range.has_writes();
    }
  }
}

}  // namespace tessera
