#pragma once

#include "rpc/rpc_node.h"
#include "transaction/participant/shard_set.h"

namespace tessera {

// Serves the requests of transaction/monitoring.proto from `shards`.
void register_monitoring_handlers(RpcNode& rpc_node, ShardSet& shards);

}  // namespace tessera
