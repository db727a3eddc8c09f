#pragma once

#include <string>
#include <vector>

#include "cli/cluster/cluster_layout.h"

namespace tessera {

// True if `node` answers /health with 200 within a short timeout.
bool is_node_healthy(const LocalNode& node);

std::vector<std::string> list_controller_addresses(const ClusterLayout& layout);

}  // namespace tessera
