#include "metadata/wall_clocks.h"

#include <algorithm>

#include "metadata/wall_clocks.pb.h"
#include "runtime/task_group.h"

namespace tessera {
namespace {

constexpr Duration kWallTimeTimeout = 250ms;

// Adds the offset closest to 0 that the response allows.
Task<> measure_clock_offset(RpcPeer& peer, std::vector<Duration>& offsets) {
  const EventLoop& loop = peer.get_loop();
  const uint64_t start_time = loop.get_wall_time();
  const proto::WallTimeRequest request;
  const auto result = co_await peer.call_method<proto::WallTimeResponse>(request, kWallTimeTimeout);
  if (result.error) co_return;
  const uint64_t time = result.response.wall_time();
  const uint64_t own_time = std::min(std::max(time, start_time), loop.get_wall_time());
  offsets.emplace_back(static_cast<int64_t>(time - own_time));
}

// Returns the sorted offsets of the coordinators, and with `includes_workers` of the workers.
Task<std::vector<Duration>> measure_clock_offsets(RpcNode& rpc_node, const ClusterView& view,
                                                  bool includes_workers) {
  std::vector<Duration> offsets;
  TaskGroup calls(rpc_node.get_loop());
  for (const auto& [id, node] : view.get_map().nodes) {
    if (node.is_alive && (node.role == NodeRole::kCoordinator ||
                          (includes_workers && node.role == NodeRole::kWorker)))
      calls.start_task(measure_clock_offset(rpc_node.get_peer(node.rpc_address, 0), offsets));
  }
  co_await calls.wait_for_tasks();
  std::ranges::sort(offsets);
  co_return offsets;
}

}  // namespace

void register_wall_clock_handler(RpcNode& rpc_node) {
  rpc_node.register_handler<proto::WallTimeRequest>(
      [&rpc_node](const proto::WallTimeRequest& /*request*/, RpcCaller caller) {
        proto::WallTimeResponse response;
        response.set_wall_time(rpc_node.get_loop().get_wall_time());
        rpc_node.send_response(caller, response);
      });
}

Task<Duration> measure_median_clock_offset(RpcNode& rpc_node, const ClusterView& view) {
  const std::vector<Duration> offsets =
      co_await measure_clock_offsets(rpc_node, view, /*includes_workers=*/false);
  if (offsets.empty()) co_return Duration::zero();
  co_return (offsets[(offsets.size() - 1) / 2] + offsets[offsets.size() / 2]) / 2;
}

Task<std::optional<uint64_t>> fetch_majority_wall_time(RpcNode& rpc_node, const ClusterView& view) {
  const std::vector<Duration> offsets =
      co_await measure_clock_offsets(rpc_node, view, /*includes_workers=*/true);
  if (offsets.size() < 2) co_return std::nullopt;
  co_return rpc_node.get_loop().get_wall_time() + offsets[(offsets.size() - 1) / 2].count();
}

}  // namespace tessera
