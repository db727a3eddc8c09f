#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "metadata/cluster_map.h"
#include "rpc/rpc_node.h"

namespace tessera {

// What a shard's primary has measured. See ShardLoadResponse.
struct ShardLoadSample {
  uint64_t size_bytes = 0;
  double reads_per_second = 0;
  double writes_per_second = 0;
};

// Indexed by ShardId. An element is empty if the shard's primary did not answer.
using ShardLoadSamples = std::vector<std::optional<ShardLoadSample>>;

// Asks the live primaries of `map`, which is only read before the first suspension. Any
// `relation_ids` restrict the sizes to those relations.
Task<ShardLoadSamples> fetch_shard_loads(RpcNode& rpc_node, const ClusterMap& map, Duration timeout,
                                         std::vector<RelationId> relation_ids = {});

}  // namespace tessera
