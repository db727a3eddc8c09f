#pragma once

#include <array>
#include <limits>

#include "common/ids.h"

namespace tessera {

// As `shard_ids` of acquire_snapshot: selects each shard that has a majority. The snapshot is only
// for get_statement_snapshot. A statement that adopts that view gets 40001 if it uses another
// shard.
inline constexpr std::array kAllAvailableShards{std::numeric_limits<ShardId>::max()};

}  // namespace tessera
