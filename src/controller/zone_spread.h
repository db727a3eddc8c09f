#pragma once

#include "controller/state_change.h"

// While a zone is down, its replicas are replaced in the other zones, one of which then has a
// shard's majority. A shard is concentrated if a zone with an available worker has at least two of
// its replicas fewer than another zone.
namespace tessera {

// Includes the shards whose move is unfinished, and those that no worker has disk space for.
size_t count_concentrated_shards(const ClusterState& state, const NodeMonitor& monitor);

// Enqueues moves that spread the concentrated shards.
void plan_zone_spread(StateChange& change);

}  // namespace tessera
