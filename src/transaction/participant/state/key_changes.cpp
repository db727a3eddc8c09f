#include "transaction/participant/state/key_changes.h"

#include <algorithm>
#include <utility>

namespace tessera {
namespace {

// Per shard. It holds about 500 updates of short keys.
constexpr size_t kMaxHistorySize = size_t{192} << 10;
constexpr size_t kEntryOverheadSize = 160;
constexpr size_t kMaxIncompleteRelationCount = 256;

}  // namespace

void PendingKeyChanges::record_move(RelationId relation_id, std::string_view old_key,
                                    std::string_view new_key) {
  operations_.emplace_back(Key(relation_id, old_key), new_key);
  successors_.try_emplace(Key(relation_id, new_key));
  Key original(relation_id, old_key);
  if (auto moved = original_keys_.extract(original)) {
    original.second = std::move(moved.mapped());
  } else if (successors_.contains(original)) {
    // The transaction inserted this row, so no other snapshot has seen it.
    return;
  }
  original_keys_[Key(relation_id, new_key)] = original.second;
  successors_[std::move(original)] = new_key;
}

void PendingKeyChanges::record_reinsertion(RelationId relation_id, std::string_view key) {
  if (successors_.try_emplace(Key(relation_id, key)).second) {
    operations_.emplace_back(Key(relation_id, key), key);
  }
}

void PendingKeyChanges::record_deletion(RelationId relation_id, std::string_view key) {
  if (original_keys_.empty()) return;
  if (auto moved = original_keys_.extract(Key(relation_id, key))) {
    operations_.emplace_back(Key(relation_id, key), std::nullopt);
    successors_[Key(relation_id, std::move(moved.mapped()))].reset();
  }
}

void PendingKeyChanges::mark_unknown(std::span<const RelationId> relation_ids) {
  is_unknown_ |= relation_ids.empty();
  unknown_relations_.insert(relation_ids.begin(), relation_ids.end());
  discarded_count_ += relation_ids.size();
}

std::set<RelationId> PendingKeyChanges::list_relations() const {
  std::set<RelationId> relation_ids = unknown_relations_;
  for (const auto& [key, new_key] : operations_) relation_ids.insert(key.first);
  return relation_ids;
}

void PendingKeyChanges::limit_operations() {
  if (operations_.size() <= kMaxHistorySize / kEntryOverheadSize) return;
  unknown_relations_ = list_relations();
  discarded_count_ += operations_.size();
  truncate_operations(0);
}

void PendingKeyChanges::truncate_operations(size_t operation_count) {
  if (operation_count == get_operation_count()) return;
  auto operations = std::exchange(operations_, {});
  successors_.clear();
  original_keys_.clear();
  operations.resize(operation_count - std::min(operation_count, discarded_count_));
  for (const Operation& operation : operations) replay_operation(operation);
}

void PendingKeyChanges::replay_operation(const Operation& operation) {
  const auto& [key, new_key] = operation;
  if (new_key == key.second) {
    record_reinsertion(key.first, key.second);
  } else if (new_key) {
    record_move(key.first, key.second, *new_key);
  } else {
    record_deletion(key.first, key.second);
  }
}

void HistoryHorizons::raise_all_horizons(Timestamp timestamp) {
  common_horizon_ = std::max(common_horizon_, timestamp);
}

void HistoryHorizons::raise_horizon(RelationId relation_id, Timestamp timestamp) {
  Timestamp& horizon = relation_horizons_[relation_id];
  horizon = std::max(horizon, timestamp);
  if (relation_horizons_.size() <= kMaxIncompleteRelationCount) return;
  const auto oldest = std::ranges::min_element(relation_horizons_, {},
                                               [](const auto& entry) { return entry.second; });
  raise_all_horizons(oldest->second);
  relation_horizons_.erase(oldest);
}

Timestamp HistoryHorizons::get_horizon(RelationId relation_id) const {
  const auto found = relation_horizons_.find(relation_id);
  return found == relation_horizons_.end() ? common_horizon_
                                           : std::max(common_horizon_, found->second);
}

size_t KeyChangeHistory::get_entry_size(const Changes::value_type& entry) {
  return kEntryOverheadSize + std::get<std::string>(entry.first).size() +
         (entry.second ? entry.second->size() : 0);
}

void KeyChangeHistory::add_changes(const PendingKeyChanges& changes, Timestamp commit_timestamp) {
  if (changes.is_unknown()) mark_incomplete(commit_timestamp);
  for (const RelationId relation_id : changes.get_unknown_relations())
    mark_relation_incomplete(relation_id, commit_timestamp);
  if (changes.get_successors().size() > kMaxHistorySize / kEntryOverheadSize) {
    for (const auto& [key, new_key] : changes.get_successors())
      mark_relation_incomplete(key.first, commit_timestamp);
    return;
  }
  for (const auto& [key, new_key] : changes.get_successors()) {
    const auto [entry, is_new] =
        changes_.try_emplace({key.first, key.second, commit_timestamp}, new_key);
    if (!is_new) continue;
    eviction_order_.push_back(entry);
    byte_count_ += get_entry_size(*entry);
  }
  while (byte_count_ > kMaxHistorySize) {
    const auto oldest = eviction_order_.front();
    mark_relation_incomplete(std::get<0>(oldest->first), std::get<2>(oldest->first));
    byte_count_ -= get_entry_size(*oldest);
    changes_.erase(oldest);
    eviction_order_.pop_front();
  }
}

void KeyChangeHistory::add_exclusive_write(RelationId relation_id, std::string_view key,
                                           Timestamp commit_timestamp) {
  exclusive_writes_.push_back({relation_id, std::string(key), commit_timestamp});
  exclusive_write_byte_count_ += kEntryOverheadSize + key.size();
  while (exclusive_write_byte_count_ > kMaxHistorySize) {
    const ExclusiveWrite& oldest = exclusive_writes_.front();
    mark_exclusive_writes_unknown(oldest.relation_id, oldest.commit_timestamp);
    exclusive_write_byte_count_ -= kEntryOverheadSize + oldest.key.size();
    exclusive_writes_.pop_front();
  }
}

bool KeyChangeHistory::has_exclusive_write_after(RelationId relation_id, std::string_view key,
                                                 Timestamp timestamp) const {
  return std::ranges::any_of(exclusive_writes_, [&](const ExclusiveWrite& write) {
    return write.commit_timestamp > timestamp && write.relation_id == relation_id &&
           write.key == key;
  });
}

void KeyChangeHistory::mark_exclusive_writes_unknown(Timestamp timestamp) {
  exclusive_write_horizons_.raise_all_horizons(timestamp);
}

void KeyChangeHistory::mark_exclusive_writes_unknown(RelationId relation_id, Timestamp timestamp) {
  exclusive_write_horizons_.raise_horizon(relation_id, timestamp);
}

bool KeyChangeHistory::knows_exclusive_writes_after(RelationId relation_id,
                                                    Timestamp timestamp) const {
  return timestamp >= exclusive_write_horizons_.get_horizon(relation_id);
}

void KeyChangeHistory::mark_incomplete(Timestamp timestamp) {
  change_horizons_.raise_all_horizons(timestamp);
}

void KeyChangeHistory::mark_relation_incomplete(RelationId relation_id, Timestamp timestamp) {
  change_horizons_.raise_horizon(relation_id, timestamp);
}

bool KeyChangeHistory::is_complete_after(RelationId relation_id, Timestamp timestamp) const {
  return timestamp >= change_horizons_.get_horizon(relation_id);
}

std::optional<KeyChangeHistory::Change> KeyChangeHistory::find_change(RelationId relation_id,
                                                                      std::string_view key,
                                                                      Timestamp timestamp) const {
  if (changes_.empty()) return std::nullopt;
  const auto next = changes_.upper_bound({relation_id, std::string(key), timestamp});
  if (next == changes_.end()) return std::nullopt;
  const auto& [next_relation_id, next_key, commit_timestamp] = next->first;
  if (next_relation_id != relation_id || next_key != key) return std::nullopt;
  return Change{commit_timestamp, next->second};
}

}  // namespace tessera
