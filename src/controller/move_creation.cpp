#include "controller/move_creation.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "controller/move_planner.h"
#include "metadata/admin_client.h"
#include "storage/compaction_limits.h"

namespace tessera {
namespace {

using proto::ShardMove;

class EvacuationPlanner {
 public:
  EvacuationPlanner(StateChange& change, Duration replacement_delay) : change_(change) {
    for (const auto& [id, node] : change.next.nodes) {
      if (get_node_role(node) != NodeRole::kWorker || node.is_removed()) continue;
      if (!node.is_alive() &&
          (node.is_abandoned() || change.monitor.get_heartbeat_age(node) >= replacement_delay)) {
        lost_ids_.insert(id);
      }
      if (node.is_draining() || lost_ids_.contains(id)) leaving_ids_.insert(id);
      if (accepts_replicas(node, change.monitor)) ++accepting_count_;
    }
  }

  void plan_moves() {
    discard_queued_moves();
    if (leaving_ids_.empty() ||
        std::ranges::none_of(change_.next.shards,
                             [this](const auto& shard) { return needs_move(shard); })) {
      return;
    }
    Balancer balancer = create_balancer(change_.next, change_.monitor, change_.loads);
    const size_t previous_count = change_.next.active_moves.size();
    for (const ShardId shard_id : balancer.get_shard_order()) {
      if (needs_move(change_.next.shards[shard_id])) plan_move(balancer, shard_id);
    }
    if (const size_t count = change_.next.active_moves.size() - previous_count; count > 0) {
      spdlog::info("moving {} shards off {} lost and {} other draining workers", count,
                   lost_ids_.size(), leaving_ids_.size() - lost_ids_.size());
    }
  }

 private:
  template <typename NodeIds>
  [[nodiscard]] bool has_lost_worker(const NodeIds& node_ids) const {
    return std::ranges::any_of(node_ids, [this](NodeId id) { return lost_ids_.contains(id); });
  }

  // A repair does not wait for other moves, and does not start after its worker has returned.
  void discard_queued_moves() {
    for (auto& [shard_id, move] : change_.next.active_moves) {
      if (move.phase() != ShardMove::QUEUED) continue;
      if (move.reason() == ShardMove::REPLACEMENT) {
        if (has_lost_worker(move.old_replicas())) continue;
        cancel_move(change_, move, "the lost worker has returned");
      } else if (has_lost_worker(move.old_replicas()) &&
                 (move.reason() == ShardMove::REBALANCE || is_balancing_move(move) ||
                  move.reason() == ShardMove::ZONE_SPREAD ||
                  move.reason() == ShardMove::REPLICA_COUNT)) {
        cancel_move(change_, move, "a replica of the shard has to be replaced first");
      }
    }
  }

  // The copy needs a serving primary.
  [[nodiscard]] bool needs_move(const proto::ClusterShardRecord& shard) const {
    const auto leaving_count = std::ranges::count_if(
        shard.replicas(), [this](NodeId id) { return leaving_ids_.contains(id); });
    return leaving_count > 0 && accepting_count_ > shard.replicas_size() - leaving_count &&
           shard.added_replica_count() == 0 && !change_.next.active_moves.contains(shard.id()) &&
           change_.monitor.is_serving(change_.get_node(shard.primary()), shard);
  }

  void plan_move(Balancer& balancer, ShardId shard_id) {
    const std::span<const NodeId> replicas = get_replicas(change_.next.shards[shard_id]);
    bool has_replacement = false;
    // If targets are scarce, lost replicas get them.
    for (const bool is_lost : {true, false}) {
      for (const NodeId id : replicas) {
        if (!leaving_ids_.contains(id) || lost_ids_.contains(id) != is_lost) continue;
        has_replacement |= balancer.replace_replica(shard_id, id);
      }
    }
    if (!has_replacement) return;
    enqueue_move(
        change_,
        create_move(shard_id, has_lost_worker(replicas) ? ShardMove::REPLACEMENT : ShardMove::DRAIN,
                    replicas, balancer.get_replicas(shard_id),
                    get_shard_size(change_.loads, shard_id)));
  }

  StateChange& change_;
  std::set<NodeId> lost_ids_;
  // Lost or draining.
  std::set<NodeId> leaving_ids_;
  int accepting_count_ = 0;
};

// A worker's compaction reserve grows with its table files, up to at most kMaxCompactionBytes.
// Returns `free_byte_count` less that growth for the copies that fit above kDiskReserveBytes.
uint64_t subtract_reserve_growth(uint64_t free_byte_count, uint64_t stored_byte_count) {
  const uint64_t usable_count = free_byte_count - std::min(free_byte_count, kDiskReserveBytes);
  const uint64_t max_growth =
      kMaxCompactionBytes - std::min(kMaxCompactionBytes, stored_byte_count);
  return free_byte_count - std::min(usable_count / 2, max_growth);
}

}  // namespace

bool accepts_replicas(const proto::ClusterNodeRecord& node, const NodeMonitor& monitor) {
  return get_node_role(node) == NodeRole::kWorker && !node.is_removed() && !node.is_draining() &&
         node.is_alive() && monitor.is_responsive(node) && !monitor.is_persistently_suspected(node);
}

bool is_shard_movable(const StateChange& change, const proto::ClusterShardRecord& shard) {
  return shard.added_replica_count() == 0 && !change.next.active_moves.contains(shard.id()) &&
         change.monitor.is_serving(change.get_node(shard.primary()), shard) &&
         std::ranges::all_of(shard.replicas(), [&](NodeId id) {
           return accepts_replicas(change.get_node(id), change.monitor);
         });
}

std::map<NodeId, uint64_t> compute_free_space(const ClusterState& state, const NodeMonitor& monitor,
                                              const ShardLoadSamples& loads) {
  std::map<NodeId, uint64_t> stored_sizes;
  for (const proto::ClusterShardRecord& shard : state.shards) {
    for (const NodeId id : get_old_replicas(shard))
      stored_sizes[id] += get_shard_size(loads, shard.id());
  }
  std::map<NodeId, uint64_t> free_space;
  for (const auto& [id, node] : state.nodes)
    free_space[id] = subtract_reserve_growth(monitor.get_free_byte_count(node), stored_sizes[id]);
  for (const auto& [shard_id, move] : state.active_moves) {
    if (move.phase() != ShardMove::QUEUED && move.phase() != ShardMove::COPYING) continue;
    for (const NodeId id : subtract_nodes(move.new_replicas(), move.old_replicas())) {
      free_space[id] -= std::min(free_space[id], move.size_bytes());
    }
  }
  return free_space;
}

uint64_t get_shard_size(const ShardLoadSamples& loads, ShardId shard_id) {
  return shard_id < loads.size() ? loads[shard_id].value_or(ShardLoadSample()).size_bytes : 0;
}

Balancer create_balancer(const ClusterState& state, const NodeMonitor& monitor,
                         const ShardLoadSamples& loads) {
  const std::map<NodeId, uint64_t> free_space = compute_free_space(state, monitor, loads);
  std::vector<BalancerWorker> workers;
  for (const auto& [id, node] : state.nodes) {
    if (get_node_role(node) != NodeRole::kWorker) continue;
    workers.push_back({.id = id,
                       .zone = node.zone(),
                       .accepts_replicas = accepts_replicas(node, monitor),
                       .free_byte_count = free_space.at(id)});
  }
  std::vector<BalancerShard> shards;
  for (const proto::ClusterShardRecord& shard : state.shards) {
    const auto move = state.active_moves.find(shard.id());
    const bool is_moving = move != state.active_moves.end();
    const auto& replicas = is_moving ? get_final_replicas(move->second) : shard.replicas();
    const auto load = shard.id() < loads.size() ? loads[shard.id()] : std::nullopt;
    shards.push_back({.replicas = {replicas.begin(), replicas.end()},
                      .load = load.value_or(ShardLoadSample()),
                      .is_pinned = is_moving || shard.added_replica_count() > 0});
  }
  return {workers, std::move(shards)};
}

std::vector<ShardMove> plan_rebalance(Balancer& balancer) {
  balancer.rebalance_shards();
  return list_planned_moves(balancer, ShardMove::REBALANCE);
}

std::vector<ShardMove> list_planned_moves(const Balancer& balancer, ShardMove::Reason reason) {
  std::vector<ShardMove> moves;
  for (const ShardId shard_id : balancer.get_shard_order()) {
    const BalancerShard& original = balancer.get_original_shards()[shard_id];
    const std::vector<NodeId> replicas = balancer.get_replicas(shard_id);
    if (replicas.front() == original.replicas.front() &&
        std::ranges::is_permutation(replicas, original.replicas)) {
      continue;
    }
    moves.push_back(
        create_move(shard_id, reason, original.replicas, replicas, original.load.size_bytes));
  }
  return moves;
}

ShardMove create_move(ShardId shard_id, ShardMove::Reason reason,
                      std::span<const NodeId> old_replicas, std::span<const NodeId> new_replicas,
                      uint64_t size_bytes) {
  ShardMove move;
  move.set_shard_id(shard_id);
  move.set_reason(reason);
  move.mutable_old_replicas()->Add(old_replicas.begin(), old_replicas.end());
  move.mutable_new_replicas()->Add(new_replicas.begin(), new_replicas.end());
  move.set_transfers_primary(old_replicas.front() != new_replicas.front() &&
                             !is_balancing_move(move));
  move.set_size_bytes(size_bytes);
  return move;
}

bool is_move_applicable(const ClusterState& state, const ShardMove& move) {
  return !state.active_moves.contains(move.shard_id()) &&
         std::ranges::equal(move.old_replicas(), state.shards[move.shard_id()].replicas()) &&
         std::ranges::all_of(move.new_replicas(), [&](NodeId id) {
           return state.nodes.contains(id) && !state.nodes.at(id).is_removed();
         });
}

void enqueue_move(StateChange& change, ShardMove move) {
  move.set_id(++change.next.max_move_id);
  const ShardId shard_id = move.shard_id();
  change.next.active_moves[shard_id] = std::move(move);
  change.is_changed = true;
}

void plan_evacuations(StateChange& change, Duration replacement_delay) {
  EvacuationPlanner(change, replacement_delay).plan_moves();
}

}  // namespace tessera
