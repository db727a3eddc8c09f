#pragma once

#include "controller/cluster_state.h"

namespace tessera {

// `status` is this controller's. Unless it leads, every gauge becomes 0.
void update_health_metrics(const ClusterState& state, const proto::ClusterStatusResponse& status);

}  // namespace tessera
