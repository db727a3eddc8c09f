#pragma once

#include <memory>
#include <vector>

#include "sql/plan/shard_access.h"

namespace tessera {

// Like ShardAccess::open_cursor, but with `is_backward` the rows are in the reverse order.
std::unique_ptr<RowCursor> open_directed_cursor(ShardAccess& access, ShardId shard_id,
                                                RelationId relation_id,
                                                std::vector<KeyRange> ranges, bool is_backward);

}  // namespace tessera
