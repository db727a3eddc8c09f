#pragma once

#include "cli/cluster/cluster_layout.h"
#include "cli/controller_probe.h"

namespace tessera {

// True if `node` answers /health with 200 within a short timeout.
bool is_node_healthy(const LocalNode& node);

ControllerEndpoints load_controller_endpoints(const ClusterLayout& layout);

}  // namespace tessera
