#include "changes/change_service.h"

#include "changes/shard_changes.h"
#include "changes/shard_resolution.h"
#include "changes/slot_lag_clock.h"

namespace tessera {
namespace {

constexpr Duration kRetentionInterval = 1s;

template <typename Request>
Task<> send_changes(RpcNode& rpc_node, ShardSet& shards, Request request, RpcCaller caller) {
  try {
    rpc_node.send_response(caller, co_await read_changes(shards, request));
  } catch (const SqlError& error) {
    rpc_node.send_error(caller, error);
  }
}

template <typename Request>
void register_change_reader(RpcNode& rpc_node, ShardSet& shards) {
  rpc_node.register_handler<Request>([&](Request request, RpcCaller caller) {
    rpc_node.get_loop().spawn_task(send_changes(rpc_node, shards, std::move(request), caller));
  });
}

// The coordinators take turns, because one that is alive can still be cut off from some workers.
void notify_coordinator(RpcNode& rpc_node, const ClusterMap& map, size_t turn_number) {
  std::vector<const NodeInfo*> coordinators;
  for (const auto& [id, node] : map.nodes) {
    if (node.role == NodeRole::kCoordinator && node.is_alive) coordinators.push_back(&node);
  }
  if (coordinators.empty()) return;
  rpc_node.get_peer(coordinators[turn_number % coordinators.size()]->rpc_address, 0)
      .send_message(proto::ChangeRetentionNotice());
}

Task<> maintain_retention(RpcNode& rpc_node, ClusterView& view, ShardSet& shards) {
  EventLoop& loop = rpc_node.get_loop();
  ChangeRetention& retention = shards.get_environment().change_retention;
  for (size_t turn_number = 0;; ++turn_number) {
    if (retention.captures.empty()) co_await retention.capture_started.wait_for_notification(loop);
    co_await loop.sleep_for(kRetentionInterval);
    for (const auto& [shard_id, capture] : retention.captures) capture->drop_expired_relations();
    if (view.has_map() && shards.find_primary(0))
      notify_coordinator(rpc_node, view.get_map(), turn_number);
  }
}

}  // namespace

void register_change_service(RpcNode& rpc_node, ClusterView& view, ShardSet& shards) {
  rpc_node.register_handler<proto::ResolvedTimestampRequest>(
      [&](const proto::ResolvedTimestampRequest& request, RpcCaller caller) {
        rpc_node.send_response(caller, resolve_shards(shards, request));
      });
  register_change_reader<proto::ChangeBatchRequest>(rpc_node, shards);
  register_change_reader<proto::ChangePageRequest>(rpc_node, shards);
  register_change_reader<proto::RowExportRequest>(rpc_node, shards);
  register_change_reader<proto::NonemptyShardRequest>(rpc_node, shards);
  rpc_node.register_handler<proto::ChangeRetentionRequest>(
      [&, lag_clock = std::make_shared<SlotLagClock>()](
          const proto::ChangeRetentionRequest& request, RpcCaller caller) {
        ShardEnvironment& environment = shards.get_environment();
        Timestamp& consumed = environment.change_retention.consumed_timestamp;
        consumed = std::max(consumed, request.consumed_timestamp());
        proto::ChangeRetentionResponse response;
        response.set_wall_time(lag_clock->sample_time(environment.loop.get_wall_time(),
                                                      environment.clock.generate_timestamp(),
                                                      environment.loop.get_time()));
        response.set_is_disk_space_low(environment.store.is_disk_space_low());
        rpc_node.send_response(caller, response);
      });
  rpc_node.get_loop().spawn_task(maintain_retention(rpc_node, view, shards));
}

}  // namespace tessera
