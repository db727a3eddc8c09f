#pragma once

#include <optional>

#include "metadata/cluster_view.h"

// Compares the wall clocks of the nodes, so that one wrong clock does not decide a time.
namespace tessera {

void register_wall_clock_handler(RpcNode& rpc_node);

// Returns how far the median wall clock of the coordinators that answer is ahead of this one's.
Task<Duration> measure_median_clock_offset(RpcNode& rpc_node, const ClusterView& view);

// Returns a wall time that over half of the workers and coordinators that answer have reached, or
// nothing unless two answer.
Task<std::optional<uint64_t>> fetch_majority_wall_time(RpcNode& rpc_node, const ClusterView& view);

}  // namespace tessera
