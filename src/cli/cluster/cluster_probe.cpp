#include "cli/cluster/cluster_probe.h"

#include <stdexcept>

#include "cli/cluster/node_process.h"
#include "cli/cluster/port_allocator.h"
#include "metadata/http_client.h"
#include "rpc/rpc_node.h"
#include "runtime/process_runtime.h"

namespace tessera {
namespace {

constexpr auto kProbeTimeout = 1000ms;

Task<> query_controllers(ProcessRuntime& runtime, RpcNode& rpc_node, std::vector<uint16_t> ports,
                         std::optional<proto::ClusterStatusResponse>& status) {
  const proto::ClusterStatusRequest request;
  for (const uint16_t port : ports) {
    auto result = co_await rpc_node.get_peer(format_loopback_address(port), 0)
                      .call_method<proto::ClusterStatusResponse>(request, kProbeTimeout);
    if (result.status == RpcStatus::kOk && result.response.is_leader()) {
      status = std::move(result.response);
      break;
    }
  }
  runtime.request_stop();
}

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
  std::vector<uint16_t> ports;
  for (const LocalNode& controller : layout.find_nodes(kControllerRole)) {
    if (find_running_pid(layout, controller)) ports.push_back(controller.internal_port);
  }
  std::optional<proto::ClusterStatusResponse> status;
  const auto runtime = create_process_runtime({.should_handle_signals = false});
  const auto rpc_server = create_rpc_server(*runtime, "", layout.cluster_name);
  runtime->get_loop(0).spawn_task(
      query_controllers(*runtime, rpc_server->get_node(0), std::move(ports), status));
  runtime->run_loops();
  return status;
}

}  // namespace tessera
