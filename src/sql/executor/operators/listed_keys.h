#pragma once

#include <memory>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "sql/plan/shard_access.h"

namespace tessera {

// A queue of keys on several shards, whose rows a scan reads without a cursor for each shard
// (journal/listed-keys.md). A key need not exist.
class ListedKeys {
 public:
  // With `index_id`, the keys are those of that index's entries, and their shards have no reused
  // keys.
  ListedKeys(ShardAccess& access, RelationId table_id, std::optional<RelationId> index_id)
      : access_(access), table_id_(table_id), index_id_(index_id) {}

  // Replaces the queue with a copy of `keys`.
  void assign_keys(std::span<const ShardKey> keys);
  [[nodiscard]] size_t get_key_count() const { return shard_ids_.size() - first_index_; }
  [[nodiscard]] std::string_view get_key(size_t index) const {
    return keys_.get_key(first_index_ + index);
  }
  [[nodiscard]] ShardId get_shard_id(size_t index) const {
    return shard_ids_[first_index_ + index];
  }
  // Returns the number of lookups so far that have needed a cursor.
  [[nodiscard]] size_t get_miss_count() const { return miss_count_; }

  // Removes between 1 and `max_key_count` keys, and appends their table rows to `rows` and the
  // shards of those to `row_shard_ids`.
  Task<> read_rows(size_t max_key_count, RowBuffer& rows, std::vector<ShardId>& row_shard_ids);

 private:
  // More lookups than this gain nothing from overlapping.
  static constexpr size_t kMaxGroupSize = 32;

  // Like read_rows, but stops at the first key that needs a cursor. Returns false there.
  bool read_cached_rows(size_t key_count, RowBuffer& rows, std::vector<ShardId>& row_shard_ids);

  ShardAccess& access_;
  RelationId table_id_;
  std::optional<RelationId> index_id_;
  RowBuffer keys_;
  // Parallel to `keys_`.
  std::vector<ShardId> shard_ids_;
  size_t first_index_ = 0;
  // The lookups after an unanswered one are repeated, so this shrinks with each miss.
  size_t group_size_ = kMaxGroupSize;
  size_t miss_count_ = 0;
};

// Appends the rows of `key` to `rows`.
Task<> read_key(ShardAccess& access, ShardId shard_id, RelationId relation_id, std::string_view key,
                RowBuffer& rows);

// Reads the keys of the shards below `end_shard_id`, which are the first ones in `keys`. Each read
// replaces `row_shard_ids` with the shards of its rows. The arguments outlive the result.
std::unique_ptr<RowCursor> open_listed_cursor(ListedKeys& keys, ShardId end_shard_id,
                                              std::vector<ShardId>& row_shard_ids);

}  // namespace tessera
