#pragma once

#include <memory>

#include "sql/executor/execution_context.h"

namespace tessera {

// Reads the rows to which `entries` of the index of `scan` lead, in that order. It can add rows
// that the scan's filter rejects. `entries` has not returned a row yet.
std::unique_ptr<RowCursor> open_index_cursor(const ScanNode& scan, ShardId shard_id,
                                             std::unique_ptr<RowCursor> entries,
                                             ExecutionContext& context);

}  // namespace tessera
