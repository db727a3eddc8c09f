#pragma once

#include <chrono>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "metadata/heartbeat.pb.h"
#include "rpc/rpc_node.h"

namespace tessera {

class TlsContext;

// What a command needs to call the controllers of a cluster.
struct ControllerEndpoints {
  std::vector<std::string> addresses;
  std::string cluster_name;
  // Null for a cluster without certificates.
  std::shared_ptr<const TlsContext> tls_context;
};

// Returns the status from the leading controller, or nullopt if none answers. Blocks.
std::optional<proto::ClusterStatusResponse> fetch_controller_status(
    const ControllerEndpoints& controllers);

// Returns the status from the controller at `address`, even from a standby. Blocks.
RpcResult<proto::ClusterStatusResponse> call_controller(const ControllerEndpoints& controllers,
                                                        const std::string& address);

// Returns how many shards accept writes, and which workers the unconfirmed shards wait for.
std::string describe_shards(const proto::ClusterStatusResponse& status);
// Returns why some shard accepts no writes or is unconfirmed, or an empty string.
std::string describe_unavailability(const std::optional<proto::ClusterStatusResponse>& status);

// Waits until each ready node has sent a heartbeat since the call, or is no longer ready. The
// status then has nothing from before the call, such as the last report of a paused worker.
void wait_for_new_heartbeats(const ControllerEndpoints& controllers);

// Waits until every shard accepts writes and every replica has caught up, so that the cluster
// tolerates the loss of a worker. Returns the unmet condition after `timeout`, or an empty string.
std::string wait_for_replicas(const ControllerEndpoints& controllers, std::chrono::seconds timeout);

}  // namespace tessera
