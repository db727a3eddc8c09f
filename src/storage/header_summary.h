#pragma once

#include <algorithm>
#include <functional>
#include <string_view>
#include <vector>

#include "storage/mvcc_store.h"

namespace tessera {

// The HeaderBounds of all keys that one event loop has written, in a fixed amount of memory. Keys
// with the same hash share their bounds, which can cause a needless read but no other result.
class HeaderSummary {
 public:
  void record_version(TableShard table, std::string_view key, Timestamp commit_timestamp,
                      const VersionHeader& header, bool is_tombstone) {
    const bool ends_row = header.ends_prior_row(is_tombstone);
    if (!ends_row && !header.has_update_lock && !header.locks_prior_version) return;
    HeaderBounds& bounds = buckets_[get_bucket_index(table, key)];
    Timestamp& bound = ends_row ? bounds.row_end_timestamp : bounds.update_lock_timestamp;
    bound = std::max(bound, commit_timestamp);
  }

  [[nodiscard]] HeaderBounds get_bounds(TableShard table, std::string_view key) const {
    return buckets_[get_bucket_index(table, key)];
  }

 private:
  // A prime, so that every bit of a hash affects the bucket.
  static constexpr size_t kBucketCount = 8191;

  static size_t get_bucket_index(TableShard table, std::string_view key) {
    const size_t table_number = (table.relation_id << kShardIdBitCount) + table.shard_id;
    return (std::hash<std::string_view>()(key) ^ table_number) % kBucketCount;
  }

  std::vector<HeaderBounds> buckets_{kBucketCount};
};

}  // namespace tessera
