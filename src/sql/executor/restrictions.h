#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <optional>
#include <vector>

#include "sql/executor/execution_context.h"

// Turns the restrictions of a scan into values and into the shards to read.
namespace tessera {

using ShardList = absl::InlinedVector<ShardId, 2>;

// Returns the restriction of `scan` for the column `column_index`, or nullptr.
const ColumnRestriction* find_restriction(const ScanNode& scan, uint32_t column_index);

// Whether `restriction`, which can be nullptr, lists the column's values rather than bounds.
bool is_equality(const ColumnRestriction* restriction);

// Whether its values are those of a subquery or of a join's key set.
bool is_key_set(const ColumnRestriction& restriction);
// Like is_equality, but false for a key set that is unrestricted or very large in this execution.
bool has_values(const ColumnRestriction* restriction, const ExecutionContext& context);

using ValueList = absl::InlinedVector<Value, 2>;

// Returns the distinct values of `column_type` that satisfy `restriction`, in ascending order.
ValueList evaluate_equal_values(const ColumnRestriction& restriction, TypeId column_type,
                                ExecutionContext& context);

// Whether a conjunct of `condition` rejects every row. Such a conjunct can guard the value of a
// restriction, as in `$1 <> 0 AND id = 10 / $1`, so an error in that value must not be raised.
bool is_never_true(const ExpressionPtr& condition, ExecutionContext& context);

// Returns the shard that stores `row`. Its distribution value can be NULL.
ShardId get_row_shard(const RelationDescriptor& relation, std::span<const Value> row,
                      uint32_t shard_count);

// Returns a shard that has `relation`.
ShardId get_first_shard(const RelationDescriptor& relation);

// False if select_shards returns all shards of the relation, whatever the parameters are.
bool can_omit_shards(const ScanNode& scan);

// Returns the shards that can have rows for `scan`, in ascending order. If there are none, returns
// one anyway, which checks the relation's version and produces the aggregates of no rows.
ShardList select_shards(const ScanNode& scan, ExecutionContext& context);

// Returns the values between the bounds of `restriction`, which can be null, if it is a range of at
// most `max_value_count` integers.
std::optional<ValueList> list_range_values(const ColumnRestriction* restriction, TypeId column_type,
                                           size_t max_value_count, ExecutionContext& context);

}  // namespace tessera
