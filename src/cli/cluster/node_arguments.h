#pragma once

#include <string>
#include <vector>

#include "cli/cluster/cluster_layout.h"

namespace tessera {

// Returns the command line that runs `node`, starting with the path of the program. Throws
// std::runtime_error if it needs etcd and that is not installed.
std::vector<std::string> build_node_command(const ClusterLayout& layout, const LocalNode& node);

}  // namespace tessera
