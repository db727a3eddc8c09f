#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <string>
#include <string_view>
#include <utility>

#include "storage/mvcc_store.h"

namespace tessera {

// For each table on each shard, at most one bounded key range in which the newest version of every
// row is a tombstone. Scans skip it, so the head of a queue is found in constant time.
class DeletedRanges {
 public:
  // No version from `start_key` up to `end_key` is above `newest_timestamp`. The keys extend the
  // table's range if they start within it or at its end, and otherwise replace it.
  void add_range(TableShard table, const std::string& start_key, const std::string& end_key,
                 Timestamp newest_timestamp) {
    Range& range = ranges_[{table.shard_id, table.relation_id}];
    if (start_key < range.start_key || start_key > range.end_key) range = {.start_key = start_key};
    range.end_key = std::max(range.end_key, end_key);
    range.newest_timestamp = std::max(range.newest_timestamp, newest_timestamp);
  }

  // Returns a key after `key` before which `snapshot` sees no row from `key` on, or null.
  [[nodiscard]] const std::string* find_end_key(TableShard table, std::string_view key,
                                                Timestamp snapshot) {
    const Range* range = find_range(table, key);
    return range != nullptr && range->newest_timestamp <= snapshot ? &range->end_key : nullptr;
  }

  // Every change of rows must be reported by one of these three.
  void record_write(TableShard table, std::string_view key) {
    if (Range* range = find_range(table, key)) range->end_key = key;
  }
  void erase_table(TableShard table) { ranges_.erase({table.shard_id, table.relation_id}); }
  void erase_shard(ShardId shard_id) {
    absl::erase_if(ranges_, [&](const auto& entry) { return entry.first.first == shard_id; });
  }

 private:
  struct Range {
    std::string start_key;
    std::string end_key;
    Timestamp newest_timestamp = 0;
  };

  Range* find_range(TableShard table, std::string_view key) {
    if (ranges_.empty()) return nullptr;
    const auto entry = ranges_.find({table.shard_id, table.relation_id});
    if (entry == ranges_.end()) return nullptr;
    return key >= entry->second.start_key && key < entry->second.end_key ? &entry->second : nullptr;
  }

  absl::flat_hash_map<std::pair<ShardId, RelationId>, Range> ranges_;
};

}  // namespace tessera
