#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "metadata/heartbeat.pb.h"

namespace tessera {

// Returns the status from the leading controller, or nullopt if none answers. Blocks.
std::optional<proto::ClusterStatusResponse> fetch_controller_status(
    const std::vector<std::string>& controller_addresses, const std::string& cluster_name);

// Returns why some shard accepts no writes, or an empty string.
std::string describe_unavailability(const std::optional<proto::ClusterStatusResponse>& status);

// Waits until every shard accepts writes and every replica has caught up, so that the cluster
// tolerates the loss of a worker. Returns the unmet condition after `timeout`, or an empty string.
std::string wait_for_replicas(const std::vector<std::string>& controller_addresses,
                              const std::string& cluster_name, std::chrono::seconds timeout);

}  // namespace tessera
