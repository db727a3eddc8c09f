#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "sql/executor/key_ranges.h"

namespace tessera {

// Opens the cursors over table rows that one execution of a Scan reads. The arguments of the
// constructor outlive it, and it outlives its cursors.
class ScanCursors {
 public:
  ScanCursors(const ScanNode& scan, ExecutionContext& context);

  // Whether this execution needs the order of the scan.
  [[nodiscard]] bool is_ordered() const { return is_ordered_; }
  // Returns the index in ShardAccess::get_shards of the next shard to read, or nothing at the end.
  // It omits shards that are known to have no row for the scan. Call it on the event loop.
  std::optional<size_t> take_next_shard();
  // False implies that take_next_shard returns nothing.
  [[nodiscard]] bool has_more_shards() const {
    return !has_selected_shards_ || next_position_ < shard_indexes_.size();
  }
  // Returns null if the shard has no row for the scan.
  std::unique_ptr<RowCursor> open_shard_cursor(size_t shard_index);
  // The same, but an index scan's cursor returns the entries.
  std::unique_ptr<RowCursor> open_key_cursor(size_t shard_index);
  // Returns the distinct shards that can have the first `key_count` keys. The result is complete or
  // has a stop key.
  [[nodiscard]] ShardMatches search_shards(size_t key_count) const;
  // Returns the id of the index, or else of the table.
  [[nodiscard]] RelationId get_read_relation_id() const;

 private:
  void select_shards();
  std::vector<KeyRange> take_ranges(size_t shard_index);

  const ScanNode& scan_;
  ExecutionContext& context_;
  bool is_ordered_;
  bool reads_index_;
  KeyRangeSelection key_ranges_;
  // The results of take_next_shard.
  absl::InlinedVector<size_t, 1> shard_indexes_;
  size_t next_position_ = 0;
  bool has_selected_shards_ = false;
  // See open_skipping_cursor.
  bool is_skipping_worthwhile_ = true;
};

}  // namespace tessera
