#pragma once

#include <memory>
#include <vector>

#include "sql/executor/operators/scan_cursors.h"

namespace tessera {

// Reads the rows of all shards of the request in the order of `scan`. Each read_rows replaces
// `row_shard_ids` with the shard of each row. The arguments outlive the result. See
// journal/ordered-reads.md.
std::unique_ptr<RowCursor> open_merging_cursor(const ScanNode& scan, ScanCursors& cursors,
                                               std::vector<ShardId>& row_shard_ids,
                                               ExecutionContext& context);

}  // namespace tessera
