#pragma once

#include "rpc/rpc_node.h"
#include "transaction/participant/shard_set.h"

namespace tessera {

// Handles the ReplicaChecksumRequests of one event loop. The arguments must outlive the loop's run.
void register_checksum_service(RpcNode& rpc_node, ShardSet& shards);

}  // namespace tessera
