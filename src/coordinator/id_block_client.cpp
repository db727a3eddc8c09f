#include "coordinator/id_block_client.h"

#include "transaction/id_block.pb.h"

namespace tessera {
namespace {

constexpr Duration kRequestTimeout = 2s;
constexpr Duration kRetryInterval = 20ms;
constexpr Duration kUsagePollInterval = 1s;

}  // namespace

IdBlockClient::IdBlockClient(EventLoop& loop, ClusterClient& cluster_client)
    : loop_(loop), cluster_client_(cluster_client) {
  cluster_client.add_reporter(0, [this](LoopReport& report) { report.is_starting = !has_block_; });
  loop.spawn_task(request_blocks());
}

Task<> IdBlockClient::request_blocks() {
  ClusterView& view = cluster_client_.get_view(0);
  while (!view.has_map()) co_await view.wait_for_change();
  while (true) {
    while (!allocator_.needs_block()) co_await loop_.sleep_for(kUsagePollInterval);
    proto::IdBlockRequest request;
    request.set_max_known_block(cluster_client_.get_max_known_id_block());
    const auto result = co_await view.get_primary_peer(kIdBlockShardId)
                            .call_method<proto::IdBlockResponse>(request, kRequestTimeout);
    if (result.status == RpcStatus::kOk) {
      allocator_.add_block(result.response.block());
      has_block_ = true;
      cluster_client_.request_heartbeat();
    } else {
      co_await view.wait_for_change(loop_.get_time() + kRetryInterval);
    }
  }
}

}  // namespace tessera
