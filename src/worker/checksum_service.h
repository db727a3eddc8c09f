#pragma once

#include "replication/hybrid_clock.h"
#include "rpc/rpc_node.h"
#include "storage/mvcc_store.h"

namespace tessera {

// Handles the ReplicaChecksumRequests of one event loop. The arguments must outlive the loop's run.
void register_checksum_service(RpcNode& rpc_node, MvccStore& store, HybridClock& clock);

}  // namespace tessera
