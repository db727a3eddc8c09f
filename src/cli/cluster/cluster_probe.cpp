#include "cli/cluster/cluster_probe.h"

#include <stdexcept>

#include "cli/cluster/node_process.h"
#include "cli/cluster/port_allocator.h"
#include "cli/controller_probe.h"
#include "metadata/http_client.h"

namespace tessera {
namespace {

constexpr auto kProbeTimeout = std::chrono::seconds(1);

}  // namespace

bool is_node_healthy(const LocalNode& node) {
  try {
    HttpClient client(format_loopback_address(node.http_port), kProbeTimeout);
    return client.send_get("/health").status_code == 200;
  } catch (const std::runtime_error&) {
    return false;
  }
}

std::optional<proto::ClusterStatusResponse> fetch_cluster_status(const ClusterLayout& layout) {
  std::vector<std::string> addresses;
  for (const LocalNode& controller : layout.find_nodes(kControllerRole)) {
    if (!find_running_pid(layout, controller)) continue;
    addresses.push_back(format_loopback_address(controller.internal_port));
  }
  return fetch_controller_status(addresses, layout.cluster_name);
}

}  // namespace tessera
