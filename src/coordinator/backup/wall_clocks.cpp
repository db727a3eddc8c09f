#include "coordinator/backup/wall_clocks.h"

#include <algorithm>

#include "coordinator/backup/backup_messages.pb.h"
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

}  // namespace

void register_wall_clock_handler(LoopContext& loop) {
  loop.rpc_node.register_handler<proto::WallTimeRequest>(
      [&loop](const proto::WallTimeRequest& /*request*/, RpcCaller caller) {
        proto::WallTimeResponse response;
        response.set_wall_time(loop.event_loop.get_wall_time());
        loop.rpc_node.send_response(caller, response);
      });
}

Task<Duration> measure_median_clock_offset(LoopContext& loop) {
  std::vector<Duration> offsets;
  TaskGroup calls(loop.event_loop);
  for (const auto& [id, node] : loop.cluster_view.get_map().nodes) {
    if (node.role == NodeRole::kCoordinator && node.is_alive)
      calls.start_task(measure_clock_offset(loop.rpc_node.get_peer(node.rpc_address, 0), offsets));
  }
  co_await calls.wait_for_tasks();
  if (offsets.empty()) co_return Duration::zero();
  std::ranges::sort(offsets);
  co_return (offsets[(offsets.size() - 1) / 2] + offsets[offsets.size() / 2]) / 2;
}

}  // namespace tessera
