#include "storage/key_directory.h"

#include <algorithm>
#include <limits>

namespace tessera {
namespace {

// Includes the free slots of the tree's nodes.
size_t estimate_entry_size(std::string_view key) {
  constexpr size_t kSlotSize = 60;
  constexpr size_t kMaxInlineKeySize = 15;
  return kSlotSize + (key.size() > kMaxInlineKeySize ? key.size() + 16 : 0);
}

}  // namespace

void KeyDirectory::track_shard(ShardId shard_id) {
  if (shard_id >= shards_.size()) shards_.resize(shard_id + 1);
  if (!std::exchange(shards_[shard_id].is_tracked, true)) ++tracked_count_;
}

void KeyDirectory::forget_shard(ShardId shard_id) {
  if (!is_tracked(shard_id)) return;
  shards_[shard_id] = {};
  --tracked_count_;
}

void KeyDirectory::record_version(ShardId shard_id, std::string_view key,
                                  Timestamp commit_timestamp, bool is_deletion) {
  if (!is_tracked(shard_id)) return;
  const EntryView entry(key, shard_id);
  const auto position = entries_.lower_bound(entry);
  const bool is_present = position != entries_.end() && EntryView(*position) == entry;
  if (is_deletion) {
    Timestamp& deletion_timestamp = shards_[shard_id].deletion_timestamp;
    deletion_timestamp = std::max(deletion_timestamp, commit_timestamp);
    if (!is_present) return;
    entries_.erase(position);
    entry_byte_count_ -= estimate_entry_size(key);
  } else if (!is_present) {
    entries_.insert(position, Entry(key, shard_id));
    entry_byte_count_ += estimate_entry_size(key);
  }
}

ShardMatches KeyDirectory::search_shards(const ShardSearch& search,
                                         std::span<const ShardId> shard_ids,
                                         Timestamp snapshot) const {
  ShardMatches matches;
  if (entries_.empty() && tracked_count_ == 0) return matches;
  size_t key_count = 0;
  for (size_t number = 0; number < search.ranges.size() && !matches.stop_key; ++number) {
    const KeyRange& range =
        search.ranges[search.is_backward ? search.ranges.size() - 1 - number : number];
    if (!range.contains_key(range.start)) continue;
    auto first = entries_.lower_bound(EntryView(range.start, 0));
    auto last =
        range.is_single_key
            ? entries_.upper_bound(EntryView(range.start, std::numeric_limits<ShardId>::max()))
        : range.end.empty() ? entries_.end()
                            : entries_.lower_bound(EntryView(range.end, 0));
    while (first != last) {
      const auto& [key, shard_id] = *(search.is_backward ? --last : first++);
      if (++key_count > search.max_key_count) {
        matches.stop_key = key;
        break;
      }
      const auto found = std::ranges::lower_bound(shard_ids, shard_id);
      if (found != shard_ids.end() && *found == shard_id)
        matches.indexes.push_back(found - shard_ids.begin());
    }
  }
  for (size_t index = 0; index < shard_ids.size(); ++index) {
    const ShardId shard_id = shard_ids[index];
    if (shard_id >= shards_.size() || !shards_[shard_id].is_complete ||
        snapshot < shards_[shard_id].deletion_timestamp) {
      matches.indexes.push_back(index);
    }
  }
  matches.is_complete = !matches.stop_key;
  return matches;
}

}  // namespace tessera
