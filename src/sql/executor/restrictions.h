#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <vector>

#include "common/key_range.h"
#include "sql/executor/execution_context.h"

// Turns the restrictions of a scan into the shards and key ranges to read.
namespace tessera {

using ShardList = absl::InlinedVector<ShardId, 2>;

// Returns the restriction of `scan` for the column `column_index`, or nullptr.
const ColumnRestriction* find_restriction(const ScanNode& scan, uint32_t column_index);

// Whether `restriction`, which can be nullptr, lists the column's values rather than bounds.
bool is_equality(const ColumnRestriction* restriction);

// Returns the shard that stores `row`. Its distribution value can be NULL.
ShardId get_row_shard(const RelationDescriptor& relation, std::span<const Value> row,
                      uint32_t shard_count);

// Returns a shard that has `relation`.
ShardId get_first_shard(const RelationDescriptor& relation);

// Returns the shards that can have rows for `scan`, in ascending order. If there are none, returns
// one anyway, which checks the relation's version and produces the aggregates of no rows.
// A restriction that uses a subquery or a variable is ignored unless `has_subquery_results`.
ShardList select_shards(const ScanNode& scan, ExecutionContext& context,
                        bool has_subquery_results = true);

// The key ranges of a scan on the shards of one request.
class KeyRangeSelection {
 public:
  KeyRangeSelection(const ScanNode& scan, ExecutionContext& context);
  // Returns sorted, disjoint ranges, possibly none. Call it once for each shard of the request.
  std::vector<KeyRange> take_ranges(ShardId shard_id);

 private:
  void select_ranges(const ScanNode& scan);
  // Extends each range, whose `start` is a key prefix, with each of `values`.
  void append_key_column(std::span<const Value> values, bool is_distribution_column);
  void apply_bounds(const ColumnRestriction* restriction, TypeId column_type);

  ExecutionContext& context_;
  std::vector<KeyRange> ranges_;
  // If not empty: for each range, the only shard that can have its rows, and the range's index.
  std::vector<std::pair<ShardId, size_t>> range_shards_;
};

}  // namespace tessera
