#include "controller/replica_count.h"

#include <algorithm>
#include <map>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "common/sql_error.h"
#include "controller/controller.h"
#include "controller/move_creation.h"
#include "controller/move_planner.h"

namespace tessera {
namespace {

using proto::ShardMove;

// Further moves are planned with the free space and the workers of their time.
constexpr int kMaxActiveMoveCount = 256;

class ReplicaCountPlanner {
 public:
  explicit ReplicaCountPlanner(StateChange& change) : change_(change), state_(change.next) {
    for (const proto::ClusterShardRecord& shard : state_.shards) {
      const auto move = state_.active_moves.find(shard.id());
      for (const NodeId id :
           move == state_.active_moves.end() ? shard.replicas() : move->second.new_replicas())
        ++replica_counts_[id];
    }
  }

  // Returns false if the shard has to wait.
  bool try_plan_move(const proto::ClusterShardRecord& shard, int replica_count) {
    const auto is_current = [&](NodeId id) {
      const proto::ClusterNodeRecord& node = change_.get_node(id);
      return change_.monitor.has_reported_on(node, shard.replicas_version()) &&
             change_.monitor.is_caught_up(node, shard.id(), 0s);
    };
    if (!is_shard_movable(change_, shard) || !std::ranges::all_of(shard.replicas(), is_current))
      return false;
    std::vector<NodeId> replicas(shard.replicas().begin(), shard.replicas().end());
    uint64_t size_bytes = 0;
    if (std::ssize(replicas) > replica_count) {
      // The preferred primary stays.
      const NodeId id = std::ranges::max(get_replicas(shard).subspan(1), {}, [&](NodeId candidate) {
        return rank_worker(shard, candidate);
      });
      std::erase(replicas, id);
      --replica_counts_[id];
    } else {
      size_bytes = get_shard_size(change_.loads, shard.id());
      const std::optional<NodeId> id = choose_target(shard, size_bytes);
      if (!id) return false;
      replicas.push_back(*id);
      ++replica_counts_[*id];
      free_space_.at(*id) -= size_bytes;
    }
    enqueue_move(change_, create_move(shard.id(), ShardMove::REPLICA_COUNT, get_replicas(shard),
                                      replicas, size_bytes));
    return true;
  }

 private:
  // Returns the shard's replicas in the worker's zone, and the worker's replicas.
  std::pair<ptrdiff_t, int> rank_worker(const proto::ClusterShardRecord& shard, NodeId worker_id) {
    const std::string& zone = change_.get_node(worker_id).zone();
    return {std::ranges::count_if(shard.replicas(),
                                  [&](NodeId id) { return change_.get_node(id).zone() == zone; }),
            replica_counts_[worker_id]};
  }

  std::optional<NodeId> choose_target(const proto::ClusterShardRecord& shard, uint64_t size_bytes) {
    std::optional<NodeId> target;
    for (const auto& [id, node] : state_.nodes) {
      if (accepts_replicas(node, change_.monitor) && !has_replica(shard, id) &&
          free_space_.at(id) >= size_bytes + kDiskReserveBytes &&
          (!target || rank_worker(shard, id) < rank_worker(shard, *target))) {
        target = id;
      }
    }
    return target;
  }

  StateChange& change_;
  const ClusterState& state_;
  std::map<NodeId, uint64_t> free_space_ =
      compute_free_space(state_, change_.monitor, change_.loads);
  std::map<NodeId, int> replica_counts_;
};

}  // namespace

void validate_replica_count(const StateChange& change, int replica_count) {
  if (replica_count < 1 || std::cmp_greater(replica_count, kMaxReplicaCount)) {
    throw SqlError(SqlState::kInvalidParameterValue, "replica count is {}; expected 1 to {}",
                   replica_count, kMaxReplicaCount);
  }
  const auto worker_count = std::ranges::count_if(change.next.nodes, [&](const auto& entry) {
    return accepts_replicas(entry.second, change.monitor);
  });
  if (std::cmp_less(worker_count, replica_count)) {
    throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                   "cannot place {} replicas of each shard on {} workers", replica_count,
                   worker_count)
        .with_hint("Add workers first. Workers that are down or draining do not count.");
  }
}

uint32_t plan_replica_count_moves(StateChange& change, int replica_count) {
  const ClusterState& state = change.next;
  ReplicaCountPlanner planner(change);
  uint32_t remaining_count = 0;
  auto active_count = std::ranges::count_if(state.active_moves, [](const auto& entry) {
    return entry.second.reason() == ShardMove::REPLICA_COUNT;
  });
  for (const proto::ClusterShardRecord& shard : state.shards) {
    const auto move = state.active_moves.find(shard.id());
    const bool is_changing =
        move != state.active_moves.end() && move->second.reason() == ShardMove::REPLICA_COUNT;
    if (!is_changing && std::ssize(get_old_replicas(shard)) == replica_count) continue;
    ++remaining_count;
    if (active_count < kMaxActiveMoveCount && planner.try_plan_move(shard, replica_count))
      ++active_count;
  }
  return remaining_count;
}

void cancel_replica_count_change(StateChange& change, const std::string& reason) {
  for (auto& [token, operation] : change.next.operations) {
    if (!operation.is_finished() &&
        operation.request().kind() == proto::AdminRequest::SET_REPLICA_COUNT)
      operation.set_error(reason);
  }
  for (auto& [shard_id, move] : change.next.active_moves) {
    if (move.reason() == ShardMove::REPLICA_COUNT &&
        move.new_replicas_size() < move.old_replicas_size())
      cancel_move(change, move, reason);
  }
}

}  // namespace tessera
