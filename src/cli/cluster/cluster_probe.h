#pragma once

#include <optional>

#include "cli/cluster/cluster_layout.h"
#include "metadata/heartbeat.pb.h"

namespace tessera {

// True if `node` answers /health with 200 within a short timeout.
bool is_node_healthy(const LocalNode& node);

// Returns the status from the leading controller, or nullopt if none answers.
std::optional<proto::ClusterStatusResponse> fetch_cluster_status(const ClusterLayout& layout);

}  // namespace tessera
