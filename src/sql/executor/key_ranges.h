#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>
#include <string_view>
#include <utility>
#include <vector>

#include "common/key_range.h"
#include "common/shard_search.h"
#include "sql/executor/execution_context.h"
#include "sql/executor/restrictions.h"

namespace tessera {

// The key ranges that the restrictions of a scan select in one execution. They are sorted and
// disjoint, and can include rows that the filter rejects.
class KeyRangeSelection {
 public:
  // Ranges of the table's rows.
  KeyRangeSelection(const ScanNode& scan, ExecutionContext& context);
  // Ranges of the index entries that start with `entry_tag`.
  KeyRangeSelection(const ScanNode& scan, const IndexAccess& access, char entry_tag,
                    ExecutionContext& context);

  // Whether each range starts with one value for each key column, and has only such keys.
  [[nodiscard]] bool has_all_key_values() const { return has_all_key_values_; }
  [[nodiscard]] std::span<const KeyRange> get_ranges() const { return ranges_; }
  // Whether take_ranges gives each range to only one shard.
  [[nodiscard]] bool has_range_shards() const { return !range_shards_.empty(); }
  // Returns the ranges that can have rows on `shard_id`. Call it once for each shard of a request.
  std::vector<KeyRange> take_ranges(ShardId shard_id);
  // Returns the keys on the request's shards, in order. Requires has_range_shards, and that each
  // range is a single key.
  [[nodiscard]] std::vector<ShardKey> list_single_keys() const;
  // Removes the keys that precede `key` in a direction. One of the ranges contains `key`, and
  // has_range_shards is false.
  void remove_keys_before(const std::string& key, bool is_backward);
  // Returns the ranges for the key values whose indexes are encoded in `input`. The indexes are
  // those of the ranges of a global lookup, which has no partitions.
  [[nodiscard]] std::vector<KeyRange> copy_numbered_ranges(std::string_view input) const;

 private:
  struct KeyColumn {
    // Can be null.
    const ColumnRestriction* restriction;
    TypeId type;
    // Null in a primary key.
    const IndexKey* index_key;
    bool is_distribution_column;
  };
  using KeyColumns = absl::InlinedVector<KeyColumn, 4>;

  // `is_unique` tells that values for all `columns` are a whole key, unless one is NULL.
  void select_ranges(const ScanNode& scan, const KeyColumns& columns, bool is_unique);
  void select_partition_ranges(const ScanNode& scan, const KeyColumns& columns);
  void append_key_columns(const KeyColumns& columns, bool is_unique);
  // Returns those values of a short range of the distribution column that the request's shards
  // can have, or nothing for any other restriction.
  [[nodiscard]] std::optional<ValueList> list_short_range(const KeyColumn& column) const;
  // Extends each range, whose `start` is a key prefix, with each of `values`.
  void append_key_column(std::span<const Value> values, const KeyColumn& column);
  // Gives each range an end. `column` follows the prefix.
  void apply_bounds(const KeyColumn& column);

  ExecutionContext& context_;
  std::vector<KeyRange> ranges_;
  // If not empty: for each range, the only shard that can have its rows, and the range's index.
  std::vector<std::pair<ShardId, size_t>> range_shards_;
  // With `has_all_key_values_`, `ranges_` has the same key values for each of these in turn.
  size_t partition_count_ = 1;
  bool has_all_key_values_ = false;
};

}  // namespace tessera
