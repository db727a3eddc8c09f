#pragma once

#include <memory>
#include <span>

#include "sql/plan/shard_access.h"

namespace tessera {

// Like ShardAccess::open_cursor, for many ascending `ranges` of which a shard has few, such as the
// keys of a join. It reads from the first to the last and discards the keys between them. If those
// turn out to be many, it clears `is_worthwhile` and looks up each remaining range. The arguments
// outlive the result.
std::unique_ptr<RowCursor> open_skipping_cursor(ShardAccess& access, ShardId shard_id,
                                                RelationId relation_id,
                                                std::span<const KeyRange> ranges,
                                                bool& is_worthwhile);

}  // namespace tessera
