#pragma once

#include "rpc/rpc_node.h"
#include "transaction/participant/shard_set.h"

namespace tessera {

// Serves ReceiptRequest and ReleaseRequest.
void register_receipt_handlers(RpcNode& rpc_node, ShardSet& shards);

}  // namespace tessera
