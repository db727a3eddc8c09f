#pragma once

#include <memory>
#include <vector>

#include "sql/executor/execution_context.h"

namespace tessera {

// Returns a cursor over the rows of `scan` whose local entries in ScanNode::index are in `ranges`,
// in the order of those entries. `scan` and `access` outlive it.
std::unique_ptr<RowCursor> open_index_cursor(const ScanNode& scan, ShardId shard_id,
                                             std::vector<KeyRange> ranges, ShardAccess& access);

}  // namespace tessera
