#pragma once

#include "metadata/cluster_view.h"
#include "transaction/participant/shard_set.h"

namespace tessera {

// Handles the requests of change_messages.proto on one worker event loop. The arguments must
// outlive the loop's run.
void register_change_service(RpcNode& rpc_node, ClusterView& view, ShardSet& shards);

}  // namespace tessera
