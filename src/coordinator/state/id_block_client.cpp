#include "coordinator/state/id_block_client.h"

#include <algorithm>

#include "transaction/driver/driver_context.h"
#include "transaction/id_block.pb.h"

namespace tessera {
namespace {

constexpr Duration kRequestTimeout = 2s;
constexpr Duration kRetryInterval = 20ms;
constexpr Duration kUsagePollInterval = 1s;
constexpr Duration kFirstBlockPollInterval = 1ms;

// After a restore or a loss of data, transactions up to this block can lack a status.
uint64_t find_lost_id_block(const ClusterMap& map) {
  uint64_t block = map.skipped_id_block;
  for (const auto& [id, node] : map.nodes) block = std::max(block, node.lost_id_block);
  return block;
}

}  // namespace

IdBlockClient::IdBlockClient(EventLoop& loop, ClusterClient& cluster_client)
    : loop_(loop), cluster_client_(cluster_client) {
  cluster_client.add_reporter(
      0, [this](LoopReport& report) { report.is_starting = last_block_ == 0; });
  loop.spawn_task(request_blocks());
}

uint64_t IdBlockClient::get_max_known_block() const {
  return std::max(last_block_.load(), cluster_client_.get_max_known_id_block());
}

Task<> IdBlockClient::wait_for_first_block(EventLoop& loop, const ClusterView& view) const {
  const TimePoint deadline = loop.get_time() + kUnavailableTimeout;
  while (last_block_ == 0 && loop.get_time() < deadline &&
         has_live_majority(view.get_map(), kIdBlockShardId)) {
    co_await loop.sleep_for(kFirstBlockPollInterval);
  }
}

Task<> IdBlockClient::request_blocks() {
  ClusterView& view = cluster_client_.get_view(0);
  while (!view.has_map()) co_await view.wait_for_change();
  // None of the allocator's blocks is below this one.
  uint64_t first_block = 0;
  while (true) {
    const uint64_t lost_block = find_lost_id_block(view.get_map());
    // Once the abandoned worker has been removed from the map, only the skipped blocks show it.
    const bool has_lost_block =
        lost_block >= first_block ||
        cluster_client_.get_max_known_id_block() > first_block + kIdBlockMargin / 2;
    if (!allocator_.needs_block() && !has_lost_block) {
      co_await view.wait_for_change(loop_.get_time() + kUsagePollInterval);
      continue;
    }
    proto::IdBlockRequest request;
    request.set_max_known_block(std::max(cluster_client_.get_max_known_id_block(), lost_block));
    const auto result = co_await view.get_primary_peer(kIdBlockShardId)
                            .call_method<proto::IdBlockResponse>(request, kRequestTimeout);
    if (result.status == RpcStatus::kOk) {
      if (has_lost_block) {
        first_block = result.response.block();
        allocator_.discard_blocks(loop_.generate_random());
      }
      allocator_.add_block(result.response.block());
      last_block_ = result.response.block();
      cluster_client_.request_heartbeat();
    } else {
      co_await view.wait_for_change(loop_.get_time() + kRetryInterval);
    }
  }
}

}  // namespace tessera
