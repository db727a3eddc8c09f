#include "cli/controller_probe.h"

#include "rpc/rpc_node.h"
#include "runtime/process_runtime.h"

namespace tessera {
namespace {

constexpr auto kStatusTimeout = 1000ms;

Task<> query_controllers(ProcessRuntime& runtime, RpcNode& rpc_node,
                         const std::vector<std::string>& addresses,
                         std::optional<proto::ClusterStatusResponse>& status) {
  const proto::ClusterStatusRequest request;
  for (const std::string& address : addresses) {
    auto result = co_await rpc_node.get_peer(address, 0)
                      .call_method<proto::ClusterStatusResponse>(request, kStatusTimeout);
    if (result.status == RpcStatus::kOk && result.response.is_leader()) {
      status = std::move(result.response);
      break;
    }
  }
  runtime.request_stop();
}

}  // namespace

std::optional<proto::ClusterStatusResponse> fetch_controller_status(
    const std::vector<std::string>& controller_addresses, const std::string& cluster_name) {
  std::optional<proto::ClusterStatusResponse> status;
  const auto runtime = create_process_runtime({.should_handle_signals = false});
  const auto rpc_server = create_rpc_server(*runtime, "", cluster_name);
  runtime->get_loop(0).spawn_task(
      query_controllers(*runtime, rpc_server->get_node(0), controller_addresses, status));
  runtime->run_loops();
  return status;
}

}  // namespace tessera
