#pragma once

#include "metadata/cluster_client.h"
#include "metadata/cluster_view.h"
#include "replication/hybrid_clock.h"
#include "rpc/rpc_node.h"
#include "storage/mvcc_store.h"
#include "worker/disk_watchdog.h"

namespace tessera {

// Makes event loop `loop_index` of `loop_count` answer VacuumRequest. The references must outlive
// the loop's work.
void register_vacuum_handler(RpcNode& rpc_node, DiskWatchdog& watchdog,
                             const ClusterClient& cluster_client, const ClusterView& cluster_view,
                             MvccStore& store, HybridClock& clock, size_t loop_index,
                             size_t loop_count);

}  // namespace tessera
