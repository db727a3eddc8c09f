#pragma once

#include <span>
#include <vector>

#include "controller/balancer.h"
#include "controller/state_change.h"

// Decides which moves are needed. move_planner.h carries them out.
namespace tessera {

// True if `node` is a responsive worker that is not draining.
bool accepts_replicas(const proto::ClusterNodeRecord& node, const NodeMonitor& monitor);
// False also if a replica is lost or draining, whose replacement needs the shard's only move.
bool is_shard_movable(const StateChange& change, const proto::ClusterShardRecord& shard);

// Returns the free disk space of each worker, less the copies that unfinished moves will add,
// and less the growth of its compaction reserve if further copies use the rest.
std::map<NodeId, uint64_t> compute_free_space(const ClusterState& state, const NodeMonitor& monitor,
                                              const ShardLoadSamples& loads);

// Returns the size in `loads`, or 0.
uint64_t get_shard_size(const ShardLoadSamples& loads, ShardId shard_id);

// Returns a model of the placement that `state` has once its moves are done.
Balancer create_balancer(const ClusterState& state, const NodeMonitor& monitor,
                         const ShardLoadSamples& loads);

// Runs the rebalance of `balancer` and returns its moves, without ids. This can take seconds.
std::vector<proto::ShardMove> plan_rebalance(Balancer& balancer);

// Returns the moves that turn the original placement of `balancer` into its current one.
std::vector<proto::ShardMove> list_planned_moves(const Balancer& balancer,
                                                 proto::ShardMove::Reason reason);

inline bool is_balancing_move(const proto::ShardMove& move) {
  return move.reason() == proto::ShardMove::HOT_WORKER ||
         move.reason() == proto::ShardMove::DISK_SPACE;
}

// False if `move` was planned for an earlier state that differs from `state`.
bool is_move_applicable(const ClusterState& state, const proto::ShardMove& move);

// Returns a move without an id. It transfers the primary if the preferred one changes. Automatic
// balancing leaves that to a failback, which aborts no transaction.
proto::ShardMove create_move(ShardId shard_id, proto::ShardMove::Reason reason,
                             std::span<const NodeId> old_replicas,
                             std::span<const NodeId> new_replicas, uint64_t size_bytes);

// Gives `move` an id and records it. Requires that its shard has no unfinished move.
void enqueue_move(StateChange& change, proto::ShardMove move);

// Enqueues moves off the workers that are draining or have been silent for `replacement_delay`.
void plan_evacuations(StateChange& change, Duration replacement_delay);

}  // namespace tessera
