#pragma once

#include <string>
#include <utility>
#include <vector>

#include "sql/executor/execution_context.h"

// A request to several shards locks its rows in no defined order. After a deadlock, these functions
// precede it, and lock its rows in primary key order. They do nothing for too many rows, or if the
// request might not lock all of them.
namespace tessera {

// Also for an INSERT. Locking in order costs up to one round trip for each row.
inline constexpr size_t kMaxOrderedRowCount = 4096;

// The key of a row, and its shard.
using RowLocation = std::pair<std::string, ShardId>;

// `node` is a Gather, which will run on `shards`. The statement has acquired its snapshot.
Task<> lock_scanned_rows_in_order(const PlanNode& node, std::vector<ShardInput> shards,
                                  ExecutionContext& context);
// `node` is a KeyedGather, which will run for `rows`.
Task<> lock_input_rows_in_order(const PlanNode& node, std::vector<RowLocation> rows,
                                ExecutionContext& context);

}  // namespace tessera
