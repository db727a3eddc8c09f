#pragma once

#include <absl/container/btree_set.h>

#include <array>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "common/shard_search.h"
#include "storage/key_head.h"

namespace tessera {

// The keys of one relation's current rows on the shards of one event loop, in one order. It tells a
// read of many shards which keys to look up (journal/all-shard-reads.md).
class KeyDirectory {
 public:
  // From now on, record_version must get each write to the shard.
  void track_shard(ShardId shard_id);
  // record_version has got the newest version of each row of a tracked shard.
  void mark_complete(ShardId shard_id) { is_complete_[shard_id] = true; }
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
  };
  // The first bytes of a key, zero-padded. They decide most comparisons, and hold a short key.
  using Head = std::array<char, 24>;
  struct Position {
    Position(std::string_view position_key, ShardId position_shard_id);
    [[nodiscard]] std::string_view get_key() const { return key; }

    Head head{};
    std::string_view key;
    ShardId shard_id;
  };
  struct Entry {
    explicit Entry(const Position& position);
    [[nodiscard]] std::string_view get_key() const {
      return {long_key ? long_key.get() : head.data(), key_size};
    }

    Head head;
    uint32_t key_size;
    ShardId shard_id;
    // Null if `head` has the whole key.
    std::unique_ptr<char[]> long_key;
  };
  struct EntryOrder {
    using is_transparent = void;
    bool operator()(const auto& left, const auto& right) const {
      const auto get_head = [](const Head& head) { return KeyHead<3>({head.data(), head.size()}); };
      const std::strong_ordering order = get_head(left.head).compare_to(get_head(right.head));
      if (std::is_neq(order)) return std::is_lt(order);
      return std::pair(left.get_key(), left.shard_id) < std::pair(right.get_key(), right.shard_id);
    }
  };

  static size_t estimate_entry_size(std::string_view key);

  absl::btree_set<Entry, EntryOrder> entries_;
  size_t entry_byte_count_ = 0;
  // Indexed by ShardId.
  std::vector<Shard> shards_;
  // Parallel to `shards_`, which most searches then need not read.
  std::vector<bool> is_complete_;
  Timestamp max_deletion_timestamp_ = 0;
  size_t tracked_count_ = 0;
};

}  // namespace tessera
