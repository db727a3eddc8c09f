#pragma once

#include <memory>
#include <optional>
#include <queue>
#include <string>
#include <string_view>
#include <vector>

#include "sql/executor/index/index_entries.h"
#include "sql/executor/key_ranges.h"

namespace tessera {

// Opens the cursors over table rows that one execution of a Scan reads. The arguments of the
// constructor outlive it, and it outlives its cursors.
class ScanCursors {
 public:
  ScanCursors(const ScanNode& scan, ExecutionContext& context);

  // The most rows that the scan may output for one shard.
  [[nodiscard]] uint64_t get_shard_row_limit() const { return shard_row_limit_; }
  // Returns the index in ShardAccess::get_shards of the next shard to read, or nothing at the end.
  // It omits shards that are known to have no row for the scan. Call it on the event loop.
  std::optional<size_t> take_next_shard();
  // False implies that take_next_shard returns nothing.
  [[nodiscard]] bool has_more_shards() const {
    return !is_order_complete_ || next_position_ < shard_order_.size();
  }
  // Returns null if the shard has no row for the scan.
  std::unique_ptr<RowCursor> open_shard_cursor(size_t shard_index);
  // Call it for each row that a scan with ScanNode::shard_row_limit outputs. Once it has output
  // that many, later cursors skip the rows that all of those precede.
  void record_output_row(std::string_view key, std::string_view stored_row);

 private:
  struct ScanOrder {
    bool operator()(const std::string& left, const std::string& right) const {
      return is_backward ? right < left : left < right;
    }
    bool is_backward;
  };

  [[nodiscard]] RelationId get_read_relation_id() const;
  void extend_shard_order();
  // Removes the keys that follow all of `first_keys_`, once there are enough of those.
  void apply_row_limit(std::vector<KeyRange>& ranges) const;
  std::vector<KeyRange> take_ranges(size_t shard_index);
  std::unique_ptr<RowCursor> open_range_cursor(size_t shard_index);

  const ScanNode& scan_;
  ExecutionContext& context_;
  bool reads_index_;
  KeyRangeSelection key_ranges_;
  uint64_t shard_row_limit_;
  // The keys or index entries of the first output rows in the scan's order, the last on top.
  std::priority_queue<std::string, std::vector<std::string>, ScanOrder> first_keys_;
  // The results of take_next_shard, as far as they are known.
  absl::InlinedVector<size_t, 1> shard_order_;
  size_t next_position_ = 0;
  bool is_order_complete_ = false;
  // See open_skipping_cursor.
  bool is_skipping_worthwhile_ = true;
};

}  // namespace tessera
