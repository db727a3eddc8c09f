#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "sql/executor/index/inverted_search.h"
#include "sql/executor/key_ranges.h"
#include "sql/executor/operators/listed_keys.h"

namespace tessera {

// Opens the cursors over table rows that one execution of a Scan reads. The arguments of the
// constructor outlive it, and it outlives its cursors.
class ScanCursors {
 public:
  ScanCursors(const ScanNode& scan, ExecutionContext& context);

  // Whether this execution needs the order of the scan.
  [[nodiscard]] bool is_ordered() const { return is_ordered_; }
  // An unordered scan reads the shards in order, so that another run can continue it
  // (ReadPosition). It omits those that are known to have no row. Call these two on the event loop.
  //
  // Returns a cursor for the listed keys before the next unlisted shard, or null if there are
  // none. Each of its reads replaces `row_shard_ids` with the shards of its rows.
  std::unique_ptr<RowCursor> open_listed_cursor(std::vector<ShardId>& row_shard_ids);
  // After a null cursor: returns the index in ShardAccess::get_shards of the next unlisted shard,
  // or nothing at the end.
  std::optional<size_t> take_next_shard();
  // False implies that those two return nothing.
  [[nodiscard]] bool has_more_shards() const {
    return !has_selected_shards_ || next_position_ < shard_indexes_.size() ||
           (listed_keys_ && listed_keys_->get_key_count() > 0);
  }
  // Returns null if the shard has no row for the scan.
  std::unique_ptr<RowCursor> open_shard_cursor(size_t shard_index);
  // The same, but an index scan's cursor returns the entries.
  std::unique_ptr<RowCursor> open_key_cursor(size_t shard_index);
  // Searches for about `key_count` keys, or with 0 leaves all shards unlisted. The result is
  // complete or has a stop key, and its unlisted shards are distinct and ascending.
  [[nodiscard]] ShardMatches search_shards(size_t key_count) const;
  // Makes later searches and cursors start at `key`, in the scan's direction.
  void skip_to_key(const std::string& key) {
    key_ranges_.remove_keys_before(key, scan_.is_backward);
  }
  [[nodiscard]] std::unique_ptr<ListedKeys> create_listed_keys() const;
  // Whether a search would have saved most of the work of a shard's cursor, which has returned
  // `row_count` rows. A plain cursor without rows reports that by itself.
  [[nodiscard]] bool was_cursor_avoidable(size_t row_count) const;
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
  // Null unless inverted indexes narrow the ranges.
  std::unique_ptr<InvertedSearch> inverted_search_;
  // Null if no key has been listed.
  std::unique_ptr<ListedKeys> listed_keys_;
  // The results of take_next_shard.
  absl::InlinedVector<size_t, 1> shard_indexes_;
  size_t next_position_ = 0;
  bool has_selected_shards_ = false;
  // See open_skipping_cursor.
  bool is_skipping_worthwhile_ = true;
};

}  // namespace tessera
