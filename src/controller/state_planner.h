#pragma once

#include <optional>

#include "controller/cluster_state.h"
#include "controller/controller.h"
#include "controller/node_monitor.h"

namespace tessera {

// Returns the successor of `state` that the heartbeats in `monitor` call for, or nullopt if nothing
// needs to change. It covers registration, liveness, the initial placement, the appointment of
// primaries, id blocks, and recovery from outdated metadata. It performs no I/O.
std::optional<ClusterState> plan_next_state(const ClusterState& state, const NodeMonitor& monitor,
                                            const BootstrapOptions& bootstrap);

}  // namespace tessera
