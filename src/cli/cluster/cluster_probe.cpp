#include "cli/cluster/cluster_probe.h"

#include <stdexcept>

#include "cli/cluster/port_allocator.h"
#include "cli/tls_options.h"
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

ControllerEndpoints load_controller_endpoints(const ClusterLayout& layout) {
  std::vector<std::string> addresses;
  for (const LocalNode& controller : layout.find_nodes(kControllerRole)) {
    addresses.push_back(format_loopback_address(controller.internal_port));
  }
  return {std::move(addresses), layout.cluster_name,
          layout.has_certificates() ? load_tls_context(layout.get_tls_directory()) : nullptr};
}

}  // namespace tessera
