#pragma once

#include <cstdint>
#include <vector>

#include "metadata/cluster_map.h"

namespace tessera {

// A worker's shards have their other replicas on this many workers, if the cluster is large enough.
// A larger value spreads a failover wider, and makes replication batches smaller.
inline constexpr size_t kScatterWidth = 6;

// Returns the replicas of each shard, preferred primary first. Every range of consecutive shards,
// and so every event loop, is balanced across the workers. A shard's replicas are in as many zones
// as possible, which takes priority over balance. The result depends only on the workers' ids,
// names and zones. Requires workers.size() >= replica_count.
std::vector<std::vector<NodeId>> place_shards(std::vector<NodeInfo> workers, uint32_t shard_count,
                                              uint32_t replica_count);

}  // namespace tessera
