#include "controller/admin_service.h"

#include <algorithm>
#include <memory>

#include "controller/move_creation.h"
#include "controller/zone_spread.h"
#include "metadata/admin_client.h"

namespace tessera {
namespace {

using proto::AdminRequest;
using proto::ShardMove;

constexpr Duration kLoadRefreshInterval = 5s;
constexpr Duration kLoadTimeout = 2s;

}  // namespace

AdminService::AdminService(RpcNode& rpc_node, const ClusterState& state, const NodeMonitor& monitor,
                           std::function<bool()> can_respond, std::function<void()> request_change)
    : rpc_node_(rpc_node),
      state_(state),
      monitor_(monitor),
      can_respond_(std::move(can_respond)),
      request_change_(std::move(request_change)) {
  rpc_node.register_handler<AdminRequest>([this](AdminRequest request, RpcCaller caller) {
    handle_request(std::move(request), caller);
  });
  rpc_node.get_loop().spawn_task(refresh_loads_for_evacuations());
}

void AdminService::handle_request(AdminRequest request, RpcCaller caller) {
  if (!can_respond_()) {
    rpc_node_.send_response(caller, proto::AdminResponse());
  } else if (request.kind() == AdminRequest::LIST_MOVES) {
    std::vector<ShardMove> moves(state_.finished_moves.begin(), state_.finished_moves.end());
    for (const auto& [shard_id, move] : state_.active_moves) moves.push_back(move);
    std::ranges::sort(moves, {}, &ShardMove::id);
    for (ShardMove& move : moves) move = add_progress(std::move(move));
    rpc_node_.send_response(caller, describe_moves(std::move(moves)));
  } else if (state_.operations.contains(request.token()) || must_wait(request)) {
    rpc_node_.send_response(caller, describe_operation(request.token()));
  } else {
    rpc_node_.get_loop().spawn_task(prepare_request(std::move(request), caller));
  }
}

// Avoids the measurement and the plan for a request that start_operation would postpone.
bool AdminService::must_wait(const AdminRequest& request) const {
  if (request.kind() == AdminRequest::REBALANCE) return has_unfinished_rebalance(state_);
  return request.kind() == AdminRequest::MOVE_SHARD && std::in_range<ShardId>(request.shard_id()) &&
         state_.active_moves.contains(request.shard_id());
}

Task<> AdminService::prepare_request(AdminRequest request, RpcCaller caller) {
  const AdminRequest::Kind kind = request.kind();
  const bool needs_plan = kind == AdminRequest::REBALANCE || kind == AdminRequest::PLAN_REBALANCE;
  if (kind == AdminRequest::MOVE_SHARD) {
    if (static_cast<uint64_t>(request.shard_id()) < state_.shards.size()) {
      co_await refresh_loads(state_.shards[request.shard_id()].primary());
    }
  } else if (kind != AdminRequest::CANCEL_MOVE && kind != AdminRequest::CANCEL_ALL_MOVES &&
             kind != AdminRequest::ABANDON_WORKER) {
    co_await refresh_loads();
  }
  const auto moves = std::make_shared<std::vector<ShardMove>>();
  if (needs_plan && can_respond_() && !state_.shards.empty()) {
    co_await rpc_node_.get_loop().run_blocking(
        BlockingPool::kBackground,
        [moves, balancer = create_balancer(state_, monitor_, loads_)]() mutable {
          *moves = plan_rebalance(balancer);
        });
  }
  if (!can_respond_()) {
    rpc_node_.send_response(caller, proto::AdminResponse());
  } else if (kind == AdminRequest::PLAN_REBALANCE) {
    rpc_node_.send_response(caller, describe_moves(std::move(*moves)));
  } else {
    batch_.operations.push_back({.request = request, .planned_moves = std::move(*moves)});
    batch_.callers.push_back(caller);
    request_change_();
  }
}

void AdminService::respond_to_batch(const Batch& batch) {
  for (size_t index = 0; index < batch.callers.size(); ++index) {
    const PendingOperation& pending = batch.operations[index];
    if (pending.refusal) {
      rpc_node_.send_error(batch.callers[index], *pending.refusal);
    } else {
      rpc_node_.send_response(batch.callers[index], describe_operation(pending.request.token()));
    }
  }
}

Task<> AdminService::refresh_loads(NodeId worker_id) {
  ClusterMap map;
  apply_map_delta(build_map_delta(state_, 0), map);
  for (auto& [id, node] : map.nodes) node.is_alive &= worker_id == 0 || id == worker_id;
  const ShardLoadSamples loads = co_await fetch_shard_loads(rpc_node_, map, kLoadTimeout);
  loads_.resize(loads.size());
  for (size_t index = 0; index < loads.size(); ++index) {
    if (loads[index]) loads_[index] = loads[index];
  }
}

Task<> AdminService::refresh_loads_for_evacuations() {
  while (true) {
    co_await rpc_node_.get_loop().sleep_for(kLoadRefreshInterval);
    const auto needs_evacuation = [this](const proto::ClusterShardRecord& shard) {
      return std::ranges::any_of(shard.replicas(), [this](NodeId id) {
        return !accepts_replicas(state_.nodes.at(id), monitor_);
      });
    };
    if (can_respond_() && (std::ranges::any_of(state_.shards, needs_evacuation) ||
                           count_concentrated_shards(state_, monitor_) > 0)) {
      co_await refresh_loads();
    }
  }
}

proto::AdminResponse AdminService::describe_operation(uint64_t token) const {
  proto::AdminResponse response;
  response.set_is_leader(true);
  response.set_map_version(state_.version);
  response.set_cluster_version(encode_cluster_version(state_.cluster_version));
  const auto operation = state_.operations.find(token);
  if (operation == state_.operations.end()) return response;
  *response.mutable_operation() = operation->second;
  response.mutable_operation()->clear_canceled_move_ids();
  for (const auto& [shard_id, move] : state_.active_moves) {
    if (move.operation_token() != token || move.phase() == ShardMove::QUEUED) continue;
    response.set_copied_byte_count(response.copied_byte_count() +
                                   add_progress(move).copied_byte_count());
    response.set_copy_size_bytes(response.copy_size_bytes() + move.size_bytes());
  }
  return response;
}

proto::AdminResponse AdminService::describe_moves(std::vector<ShardMove> moves) const {
  proto::AdminResponse response = describe_operation(0);
  response.mutable_operation()->set_is_finished(true);
  for (ShardMove& move : moves) *response.add_moves() = std::move(move);
  for (const auto& [id, node] : state_.nodes) response.add_node_names(node.name());
  return response;
}

ShardMove AdminService::add_progress(ShardMove move) const {
  if (move.phase() == ShardMove::QUEUED || is_move_finished(move)) return move;
  const proto::ClusterShardRecord& shard = state_.shards[move.shard_id()];
  if (const auto* progress = monitor_.find_progress(state_.nodes.at(shard.primary()), shard)) {
    move.set_copied_byte_count(std::max(move.copied_byte_count(), progress->copied_byte_count()));
    move.set_lag_entry_count(progress->lag_entry_count());
  }
  return move;
}

}  // namespace tessera
