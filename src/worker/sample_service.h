#pragma once

#include "rpc/rpc_node.h"
#include "transaction/participant/shard_set.h"
#include "worker/disk_watchdog.h"

namespace tessera {

// Makes the event loop answer TableSampleRequest. The references must outlive its tasks.
void register_sample_service(RpcNode& rpc_node, DiskWatchdog& watchdog, ShardSet& shards);

}  // namespace tessera
