#pragma once

#include <cstdint>

#include "metadata/cluster_map.h"

namespace tessera {

// Returns the shard that the random number `random` selects, or the next one with a live majority.
inline ShardId choose_live_shard(const ClusterMap& map, uint64_t random) {
  ShardId shard_id = random % map.shards.size();
  for (size_t count = 1; count < map.shards.size() && !has_live_majority(map, shard_id); ++count)
    shard_id = (shard_id + 1) % map.shards.size();
  return shard_id;
}

}  // namespace tessera
