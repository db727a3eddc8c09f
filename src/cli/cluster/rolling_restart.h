#pragma once

#include <chrono>

#include "cli/cluster/cluster_layout.h"

namespace tessera {

// Restarts each controller, worker and coordinator of a running cluster with this binary. A node
// stops only while all replicas have caught up. Throws std::runtime_error if this binary does not
// support the cluster version, or a step takes over `timeout`. The caller holds the directory's
// lock.
void restart_nodes_in_turn(const ClusterLayout& layout, std::chrono::seconds timeout);

}  // namespace tessera
