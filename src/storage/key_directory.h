#pragma once

#include <absl/container/btree_set.h>

#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/shard_search.h"

namespace tessera {

// The keys of one relation's current rows on the shards of one event loop, in one order. It tells a
// read of many shards which of them to visit (journal/all-shard-reads.md).
class KeyDirectory {
 public:
  // From now on, record_version must get each write to the shard.
  void track_shard(ShardId shard_id);
  // record_version has got the newest version of each row of a tracked shard.
  void mark_complete(ShardId shard_id) { shards_[shard_id].is_complete = true; }
  // The shard's keys remain, and only cause needless visits.
  void forget_shard(ShardId shard_id);
  // Has no effect unless the shard is tracked. The versions of one key must come in order.
  void record_version(ShardId shard_id, std::string_view key, Timestamp commit_timestamp,
                      bool is_deletion);

  // `shard_ids` are ascending.
  [[nodiscard]] ShardMatches search_shards(const ShardSearch& search,
                                           std::span<const ShardId> shard_ids,
                                           Timestamp snapshot) const;
  [[nodiscard]] bool is_tracked(ShardId shard_id) const {
    return shard_id < shards_.size() && shards_[shard_id].is_tracked;
  }
  [[nodiscard]] size_t get_tracked_count() const { return tracked_count_; }
  [[nodiscard]] size_t get_key_count() const { return entries_.size(); }
  [[nodiscard]] size_t get_memory_size() const {
    return entry_byte_count_ + shards_.capacity() * sizeof(Shard);
  }

 private:
  struct Shard {
    // An older snapshot can see rows whose keys have been removed.
    Timestamp deletion_timestamp = 0;
    bool is_tracked = false;
    bool is_complete = false;
  };
  using Entry = std::pair<std::string, ShardId>;
  using EntryView = std::pair<std::string_view, ShardId>;
  struct EntryOrder {
    using is_transparent = void;
    bool operator()(EntryView left, EntryView right) const { return left < right; }
  };

  absl::btree_set<Entry, EntryOrder> entries_;
  size_t entry_byte_count_ = 0;
  // Indexed by ShardId.
  std::vector<Shard> shards_;
  size_t tracked_count_ = 0;
};

}  // namespace tessera
