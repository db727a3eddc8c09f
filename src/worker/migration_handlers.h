#pragma once

#include "transaction/participant/shard_set.h"

namespace tessera {

// Serves AdoptRequest and ForwardedAbortRequest.
void register_migration_handlers(RpcNode& rpc_node, ShardSet& shards);

}  // namespace tessera
