#pragma once

#include <optional>
#include <string>
#include <vector>

#include "metadata/heartbeat.pb.h"

namespace tessera {

// Returns the status from the leading controller, or nullopt if none answers. Blocks.
std::optional<proto::ClusterStatusResponse> fetch_controller_status(
    const std::vector<std::string>& controller_addresses, const std::string& cluster_name);

}  // namespace tessera
