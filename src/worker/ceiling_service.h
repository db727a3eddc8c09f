#pragma once

#include "metadata/cluster_view.h"
#include "rpc/rpc_node.h"
#include "transaction/participant/shard_set.h"

namespace tessera {

// Handles the ShardCeilingRequests of one event loop. The arguments must outlive the loop's run.
void register_ceiling_service(RpcNode& rpc_node, const ClusterView& cluster_view, ShardSet& shards);

}  // namespace tessera
