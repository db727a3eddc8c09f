#pragma once

#include <map>

#include "controller/node_monitor.h"

// A stopping worker's primaries go to other replicas by cutovers, and the worker waits for that.
namespace tessera {

// Returns the caught-up replica with the fewest `primary_counts`, or 0 if no replica could serve
// `shard` at once without the stopping workers.
NodeId choose_successor(const ClusterState& state, const NodeMonitor& monitor,
                        const proto::ClusterShardRecord& shard,
                        const std::map<NodeId, int>& primary_counts);

// True if the stopping `worker_id` has a primary to hand over, or is part of a majority until
// another replica has caught up.
bool is_handover_pending(const ClusterState& state, const NodeMonitor& monitor, NodeId worker_id);

}  // namespace tessera
