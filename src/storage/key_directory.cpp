#include "storage/key_directory.h"

#include <algorithm>

namespace tessera {

KeyDirectory::Position::Position(std::string_view position_key, ShardId position_shard_id)
    : key(position_key), shard_id(position_shard_id) {
  key.copy(head.data(), head.size());
}

KeyDirectory::Entry::Entry(const Position& position)
    : head(position.head), key_size(position.key.size()), shard_id(position.shard_id) {
  if (key_size <= head.size()) return;
  long_key = std::make_unique<char[]>(key_size);
  position.key.copy(long_key.get(), key_size);
}

// Includes the free slots of the tree's nodes.
size_t KeyDirectory::estimate_entry_size(std::string_view key) {
  constexpr size_t kSlotSize = 60;
  return kSlotSize + (key.size() > sizeof(Head) ? key.size() + 16 : 0);
}

void KeyDirectory::track_shard(ShardId shard_id) {
  if (shard_id >= shards_.size()) {
    shards_.resize(shard_id + 1);
    is_complete_.resize(shard_id + 1);
  }
  if (!std::exchange(shards_[shard_id].is_tracked, true)) ++tracked_count_;
}

void KeyDirectory::forget_shard(ShardId shard_id) {
  if (!is_tracked(shard_id)) return;
  shards_[shard_id] = {};
  is_complete_[shard_id] = false;
  --tracked_count_;
}

void KeyDirectory::record_version(ShardId shard_id, std::string_view key,
                                  Timestamp commit_timestamp, bool is_deletion) {
  if (!is_tracked(shard_id)) return;
  const Position entry(key, shard_id);
  const auto position = entries_.lower_bound(entry);
  const bool is_present = position != entries_.end() && !EntryOrder()(entry, *position);
  if (is_deletion) {
    Timestamp& deletion_timestamp = shards_[shard_id].deletion_timestamp;
    deletion_timestamp = std::max(deletion_timestamp, commit_timestamp);
    max_deletion_timestamp_ = std::max(max_deletion_timestamp_, commit_timestamp);
    if (!is_present) return;
    entries_.erase(position);
    entry_byte_count_ -= estimate_entry_size(key);
  } else if (!is_present) {
    entries_.insert(position, Entry(entry));
    entry_byte_count_ += estimate_entry_size(key);
  }
}

ShardMatches KeyDirectory::search_shards(const ShardSearch& search,
                                         std::span<const ShardId> shard_ids,
                                         Timestamp snapshot) const {
  ShardMatches matches;
  if (entries_.empty() && tracked_count_ == 0) return matches;
  size_t key_count = 0;
  std::string_view previous_key;
  for (size_t number = 0; number < search.ranges.size() && !matches.stop_key; ++number) {
    const KeyRange& range =
        search.ranges[search.is_backward ? search.ranges.size() - 1 - number : number];
    auto position = !search.is_backward   ? entries_.lower_bound(Position(range.start, 0))
                    : range.is_single_key ? entries_.lower_bound(Position(range.start + '\0', 0))
                    : range.end.empty()   ? entries_.end()
                                          : entries_.lower_bound(Position(range.end, 0));
    const auto end_position = search.is_backward ? entries_.begin() : entries_.end();
    while (position != end_position) {
      const Entry& entry = *(search.is_backward ? --position : position++);
      const std::string_view key = entry.get_key();
      if (!range.contains_key(key)) break;
      if (++key_count > search.max_key_count && (key_count == 1 || key != previous_key)) {
        matches.stop_key = key;
        break;
      }
      previous_key = key;
      if (const std::optional<size_t> index = find_shard_index(shard_ids, entry.shard_id))
        matches.keys.push_back({*index, key});
    }
  }
  const bool has_later_deletion = snapshot < max_deletion_timestamp_;
  const size_t known_shard_count = is_complete_.size();
  for (size_t index = 0; index < shard_ids.size(); ++index) {
    const ShardId shard_id = shard_ids[index];
    if (shard_id >= known_shard_count || !is_complete_[shard_id] ||
        (has_later_deletion && snapshot < shards_[shard_id].deletion_timestamp)) {
      matches.unlisted_indexes.push_back(index);
    }
  }
  matches.is_complete = !matches.stop_key;
  return matches;
}

}  // namespace tessera
