#pragma once

#include <chrono>

#include "cli/cluster/cluster_layout.h"

namespace tessera {

// Records `layout`, starts its nodes that are down, and returns their number once every node is
// ready and every shard accepts writes. On failure it stops the nodes that it started and throws
// std::runtime_error that names the cause. The caller holds the lock of the directory.
size_t launch_cluster(ClusterLayout& layout, std::chrono::seconds timeout);

// Stops `node` gracefully, starts it with this binary, and returns once the cluster is ready.
// Throws std::runtime_error that names the cause.
void restart_node(const ClusterLayout& layout, const LocalNode& node, std::chrono::seconds timeout);

}  // namespace tessera
