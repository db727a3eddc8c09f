#pragma once

#include "sql/executor/execution_context.h"

namespace tessera {

// Applies the DO UPDATE of `insert`, a SpeculativeUpsert, to the row with `key` under a claim.
// `row` is the proposed row. After kApply it is the existing one, without the increment. Any other
// result has had no effect, and kSkip means that no row has the key.
Task<IncrementAction> increment_conflicting_row(const InsertNode& insert, ShardId shard_id,
                                                std::string_view key, Row& row,
                                                ExecutionContext& context);

}  // namespace tessera
