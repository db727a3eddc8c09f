#include "controller/move_planner.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <vector>

#include "controller/abandonment.h"
#include "controller/balancer.h"
#include "controller/move_creation.h"
#include "metadata/admin_client.h"

namespace tessera {
namespace {

using proto::ShardMove;
using NodeIds = google::protobuf::RepeatedField<uint32_t>;

// A move outlasts a restart of its target that takes less than this.
constexpr Duration kTargetTimeout = 10s;
// A worker is the source or target of up to kMinMoveCapacity moves of any size, and of up to
// kMaxMoveCapacity while they copy less than kCopyCapacityBytes in all.
constexpr int kMinMoveCapacity = 2;
constexpr uint64_t kCopyCapacityBytes = uint64_t{256} << 20;
constexpr size_t kMoveHistorySize = 1000;

bool contains_id(const NodeIds& node_ids, NodeId node_id) {
  return std::ranges::count(node_ids, node_id) > 0;
}

class MovePlanner {
 public:
  explicit MovePlanner(StateChange& change) : change_(change), state_(change.next) {}

  void advance_moves() {
    roll_back_unrecorded_moves();
    std::vector<ShardMove*> moves;
    for (auto& [shard_id, move] : state_.active_moves) moves.push_back(&move);
    // Started moves come first, so that the capacity in use is known. Then come the urgent ones.
    std::ranges::sort(moves, {}, [](const ShardMove* move) {
      return std::tuple(move->phase() == ShardMove::QUEUED,
                        move->reason() != ShardMove::REPLACEMENT,
                        move->reason() != ShardMove::REQUEST, move->id());
    });
    for (ShardMove* move : moves) {
      proto::ClusterShardRecord& shard = state_.shards[move->shard_id()];
      if (advance_move(*move, shard)) {
        finish_move(change_, shard.id());
      } else if (move->phase() == ShardMove::COPYING ||
                 (move->phase() == ShardMove::TRANSFERRING &&
                  !change_.monitor.is_transfer_blocked(change_.get_node(shard.primary()), shard))) {
        use_capacity(*move, shard);
      }
    }
  }

 private:
  struct WorkerUsage {
    int move_count = 0;
    uint64_t byte_count = 0;
  };

  void roll_back_unrecorded_moves() {
    for (const proto::ClusterShardRecord& shard : state_.shards) {
      if (shard.added_replica_count() == 0 || state_.active_moves.contains(shard.id())) continue;
      ShardMove move = create_move(shard.id(), ShardMove::RECOVERY, get_old_replicas(shard),
                                   get_replicas(shard), 0);
      move.set_phase(ShardMove::ROLLING_BACK);
      move.set_start_time(change_.wall_time);
      move.set_error("the metadata store has lost the move's record");
      enqueue_move(change_, std::move(move));
    }
  }

  // Returns true if the move has ended.
  bool advance_move(ShardMove& move, proto::ClusterShardRecord& shard) {
    if (has_only_abandoned_sources(shard)) {
      revoke_rollback(move);
    } else if (move.error().empty() && move.phase() != ShardMove::REMOVING) {
      move.set_error(find_failure(move, shard));
    }
    if (!move.error().empty()) {
      if (move.phase() == ShardMove::QUEUED) return true;
      set_phase(move, ShardMove::ROLLING_BACK);
      if (shard.added_replica_count() == 0) return has_placed_members(shard);
      if (can_roll_back(move, shard)) set_replicas(shard, move.old_replicas(), 0);
      return false;
    }
    // Abandoned replicas would otherwise replace the missing one that has the later commits.
    if (!change_.monitor.get_term_reports().is_confirmed(state_, shard)) return false;
    const std::vector<NodeId> added_ids = subtract_nodes(move.new_replicas(), move.old_replicas());
    if (move.phase() == ShardMove::QUEUED) {
      if (has_capacity(move, shard) && can_start(move, shard)) start_move(move, shard, added_ids);
    } else if (move.phase() == ShardMove::COPYING) {
      if (are_members(added_ids, shard) && !has_uninformed_majority(shard))
        set_phase(move, ShardMove::TRANSFERRING);
    } else if (move.phase() == ShardMove::REMOVING) {
      return has_placed_members(shard);
    }
    const bool keeps_replicas =
        std::ranges::is_permutation(move.old_replicas(), move.new_replicas());
    if (move.phase() == ShardMove::TRANSFERRING && are_members(added_ids, shard) &&
        (!move.transfers_primary() || shard.primary() == move.new_replicas(0)) &&
        (keeps_replicas || can_serve_alone(move.new_replicas(), shard))) {
      set_replicas(shard, move.new_replicas(), 0);
      set_phase(move, ShardMove::REMOVING);
      return keeps_replicas;
    }
    return false;
  }

  // True if only the targets of the move of `shard` have its data, so that no rollback can end.
  [[nodiscard]] bool has_only_abandoned_sources(const proto::ClusterShardRecord& shard) const {
    return shard.added_replica_count() > 0 &&
           std::ranges::all_of(get_old_replicas(shard),
                               [&](NodeId id) { return change_.get_node(id).is_abandoned(); });
  }

  void revoke_rollback(ShardMove& move) {
    move.clear_error();
    move.clear_is_canceled();
    if (move.phase() == ShardMove::ROLLING_BACK) set_phase(move, ShardMove::COPYING);
  }

  // Returns the workers that get a replica or the primary.
  static std::vector<NodeId> list_targets(const ShardMove& move) {
    std::vector<NodeId> targets = subtract_nodes(move.new_replicas(), move.old_replicas());
    if (move.transfers_primary() && contains_id(move.old_replicas(), move.new_replicas(0))) {
      targets.push_back(move.new_replicas(0));
    }
    return targets;
  }

  // True if `target` is dead, and the primary has lost its quorum because a replica that stays is
  // dead too. Only that primary can return to the old members, so this must precede a failover.
  [[nodiscard]] bool is_blocking_target(const ShardMove& move,
                                        const proto::ClusterShardRecord& shard,
                                        const proto::ClusterNodeRecord& target) const {
    const auto is_dead_stayer = [&](NodeId id) {
      return !change_.get_node(id).is_alive() && contains_id(move.new_replicas(), id);
    };
    return !target.is_alive() && shard.added_replica_count() > 0 &&
           !contains_id(move.old_replicas(), target.id()) &&
           std::ranges::any_of(move.old_replicas(), is_dead_stayer) &&
           change_.monitor.is_stalled(change_.get_node(shard.primary()), shard.id(), 0s);
  }

  // Returns why `move` cannot complete, or an empty string.
  [[nodiscard]] std::string find_failure(const ShardMove& move,
                                         const proto::ClusterShardRecord& shard) const {
    if (move.phase() == ShardMove::QUEUED &&
        !std::ranges::equal(move.old_replicas(), shard.replicas())) {
      return "the shard's placement has changed";
    }
    for (const NodeId id : list_targets(move)) {
      const proto::ClusterNodeRecord& node = change_.get_node(id);
      const bool is_copy_target =
          move.phase() != ShardMove::TRANSFERRING && !contains_id(move.old_replicas(), id);
      if (change_.monitor.get_heartbeat_age(node) >= kTargetTimeout ||
          is_blocking_target(move, shard, node)) {
        return fmt::format(R"(worker "{}" is down)", node.name());
      }
      if (change_.monitor.is_persistently_suspected(node)) {
        return fmt::format(R"(worker "{}" is slow or unreachable)", node.name());
      }
      const proto::ClusterNodeRecord& primary = change_.get_node(shard.primary());
      if (const auto* progress = change_.monitor.find_progress(primary, shard);
          progress != nullptr && progress->unreachable_target() == id) {
        return fmt::format(R"(worker "{}" cannot reach worker "{}")", primary.name(), node.name());
      }
      if (is_copy_target && node.is_draining()) {
        return fmt::format(R"(worker "{}" is draining)", node.name());
      }
      const bool awaits_primary =
          move.transfers_primary() && id == move.new_replicas(0) && id != shard.primary();
      if ((is_copy_target && change_.monitor.is_responsive(node) &&
           change_.monitor.get_free_byte_count(node) < kDiskReserveBytes / 2) ||
          ((awaits_primary || move.phase() == ShardMove::QUEUED) &&
           change_.monitor.is_disk_full(node, 0s))) {
        return fmt::format(R"(worker "{}" has run out of disk space)", node.name());
      }
    }
    return "";
  }

  // A serving primary has the shard's log, so a placement never consists of empty replicas only.
  [[nodiscard]] bool can_start(const ShardMove& move,
                               const proto::ClusterShardRecord& shard) const {
    return find_members(shard) != nullptr &&
           std::ranges::all_of(list_targets(move), [&](NodeId id) {
             return change_.monitor.accepts_primaries(change_.get_node(id));
           });
  }

  void start_move(ShardMove& move, proto::ClusterShardRecord& shard,
                  const std::vector<NodeId>& added_ids) {
    move.set_start_time(change_.wall_time);
    set_phase(move, added_ids.empty() ? ShardMove::TRANSFERRING : ShardMove::COPYING);
    if (added_ids.empty()) return;
    NodeIds replicas = shard.replicas();
    replicas.Add(added_ids.begin(), added_ids.end());
    set_replicas(shard, replicas, added_ids.size());
    for (const NodeId id : subtract_nodes(move.old_replicas(), move.new_replicas()))
      shard.add_leaving_replicas(id);
  }

  [[nodiscard]] bool has_capacity(const ShardMove& move, const proto::ClusterShardRecord& shard) {
    const bool is_paced = move.reason() == ShardMove::REBALANCE || is_balancing_move(move) ||
                          move.reason() == ShardMove::DRAIN ||
                          move.reason() == ShardMove::ZONE_SPREAD ||
                          move.reason() == ShardMove::REPLICA_COUNT;
    const auto is_free = [&](NodeId id) {
      const WorkerUsage& usage = usages_[id];
      if (is_paced && usage.move_count >= change_.monitor.get_move_capacity(change_.get_node(id)))
        return false;
      return usage.move_count < kMinMoveCapacity ||
             (usage.move_count < kMaxMoveCapacity &&
              usage.byte_count + get_copy_size(move) <= kCopyCapacityBytes);
    };
    return is_free(shard.primary()) && std::ranges::all_of(list_targets(move), is_free);
  }

  void use_capacity(const ShardMove& move, const proto::ClusterShardRecord& shard) {
    std::vector<NodeId> worker_ids = list_targets(move);
    worker_ids.push_back(shard.primary());
    for (const NodeId id : worker_ids) {
      ++usages_[id].move_count;
      usages_[id].byte_count += get_copy_size(move);
    }
  }

  static uint64_t get_copy_size(const ShardMove& move) {
    return std::ranges::is_permutation(move.old_replicas(), move.new_replicas())
               ? 0
               : move.size_bytes();
  }

  [[nodiscard]] const NodeIds* find_members(const proto::ClusterShardRecord& shard) const {
    const proto::ClusterNodeRecord& primary = change_.get_node(shard.primary());
    if (!change_.monitor.is_serving(primary, shard)) return nullptr;
    const proto::ShardProgressReport* progress = change_.monitor.find_progress(primary, shard);
    return progress == nullptr ? &shard.replicas() : &progress->members();
  }

  [[nodiscard]] bool are_members(const std::vector<NodeId>& node_ids,
                                 const proto::ClusterShardRecord& shard) const {
    const NodeIds* members = find_members(shard);
    return members != nullptr &&
           std::ranges::all_of(node_ids, [&](NodeId id) { return contains_id(*members, id); });
  }

  // A majority of the old replicas that is unaware of the move can renew the membership lease of a
  // coordinator that is unaware too.
  [[nodiscard]] bool has_uninformed_majority(const proto::ClusterShardRecord& shard) const {
    const auto is_uninformed = [&](NodeId id) {
      const proto::ClusterNodeRecord& node = change_.get_node(id);
      return !node.is_abandoned() &&
             !change_.monitor.has_reported_on(node, shard.replicas_version());
    };
    const std::span<const NodeId> replicas = get_old_replicas(shard);
    return std::ranges::count_if(replicas, is_uninformed) * 2 > std::ssize(replicas);
  }

  // True once the log has no member outside the placement.
  [[nodiscard]] bool has_placed_members(const proto::ClusterShardRecord& shard) const {
    const NodeIds* members = find_members(shard);
    return members != nullptr && subtract_nodes(*members, shard.replicas()).empty();
  }

  // True if `replicas` include the primary, and a majority of those that are not abandoned are
  // caught-up members. Only then may other replicas leave the placement.
  [[nodiscard]] bool can_serve_alone(const NodeIds& replicas,
                                     const proto::ClusterShardRecord& shard) const {
    const NodeIds* members = find_members(shard);
    return members != nullptr && contains_id(replicas, shard.primary()) &&
           std::ranges::count_if(
               replicas,
               [&](NodeId id) {
                 return contains_id(*members, id) &&
                        change_.monitor.is_caught_up(change_.get_node(id), shard.id(), 0s);
               }) * 2 >
               std::ranges::count_if(
                   replicas, [&](NodeId id) { return !change_.get_node(id).is_abandoned(); });
  }

  // A takeover can need a vote from the whole placement, so dead targets leave it even if the shard
  // is not served. The old replicas must have accepted this placement, unless it is confirmed: if
  // it comes from outdated metadata, a change would make it override the newer ones for which they
  // deleted their data.
  [[nodiscard]] bool can_roll_back(const ShardMove& move,
                                   const proto::ClusterShardRecord& shard) const {
    if (can_serve_alone(move.old_replicas(), shard)) return true;
    // The targets can have the only copies, and would delete them.
    if (std::ranges::all_of(move.old_replicas(),
                            [&](NodeId id) { return is_lost_replica(change_, shard, id); }))
      return false;
    const auto informed_count = std::ranges::count_if(move.old_replicas(), [&](NodeId id) {
      return change_.monitor.has_reported_on(change_.get_node(id), shard.version());
    });
    const bool is_accepted = informed_count == move.old_replicas_size() ||
                             (informed_count * 2 > move.old_replicas_size() &&
                              change_.monitor.get_term_reports().is_confirmed(state_, shard));
    return is_accepted && contains_id(move.old_replicas(), shard.primary()) &&
           std::ranges::none_of(subtract_nodes(shard.replicas(), move.old_replicas()),
                                [&](NodeId id) { return change_.get_node(id).is_alive(); });
  }

  void set_phase(ShardMove& move, ShardMove::Phase phase) {
    if (move.phase() == phase) return;
    move.set_phase(phase);
    change_.is_changed = true;
    spdlog::debug("move {} of shard {} is {}", move.id(), move.shard_id(),
                  ShardMove::Phase_Name(phase));
  }

  void set_replicas(proto::ClusterShardRecord& shard, const NodeIds& replicas, size_t added_count) {
    *shard.mutable_replicas() = replicas;
    shard.set_added_replica_count(added_count);
    shard.clear_leaving_replicas();
    shard.set_replicas_version(state_.version);
    change_.mark_changed(shard);
  }

  StateChange& change_;
  ClusterState& state_;
  std::map<NodeId, WorkerUsage> usages_;
};

}  // namespace

void record_move_progress(StateChange& change) {
  for (auto& [shard_id, move] : change.next.active_moves) {
    const proto::ClusterShardRecord& shard = change.next.shards[shard_id];
    const auto* progress = change.monitor.find_progress(change.get_node(shard.primary()), shard);
    if (progress == nullptr || shard.added_replica_count() == 0) continue;
    move.set_copied_byte_count(std::max(move.copied_byte_count(), progress->copied_byte_count()));
  }
}

void advance_moves(StateChange& change) { MovePlanner(change).advance_moves(); }

void cancel_move(StateChange& change, ShardMove& move, const std::string& reason) {
  if (!move.error().empty() || move.phase() == ShardMove::REMOVING) return;
  move.set_error(reason);
  move.set_is_canceled(true);
  change.is_changed = true;
}

void finish_move(StateChange& change, ShardId shard_id) {
  ClusterState& state = change.next;
  ShardMove move = std::move(state.active_moves.extract(shard_id).mapped());
  move.set_end_time(change.wall_time);
  move.set_phase(ShardMove::DONE);
  std::string error;
  if (!move.error().empty()) {
    move.set_phase(move.is_canceled() ? ShardMove::CANCELED : ShardMove::FAILED);
    error = fmt::format("the move of shard {} {}: {}", shard_id,
                        move.is_canceled() ? "was canceled" : "has failed", move.error());
    spdlog::info("{}", error);
  }
  if (const auto entry = state.operations.find(move.operation_token());
      entry != state.operations.end()) {
    proto::AdminOperation& operation = entry->second;
    operation.set_finished_move_count(operation.finished_move_count() + 1);
    if (operation.error().empty()) operation.set_error(error);
  }
  state.finished_moves.push_back(std::move(move));
  if (state.finished_moves.size() > kMoveHistorySize) state.finished_moves.pop_front();
  change.is_changed = true;
}

NodeId choose_move_primary(const StateChange& change, const ShardMove& move,
                           const proto::ClusterShardRecord& shard) {
  const bool is_rolling_back = move.phase() == ShardMove::ROLLING_BACK;
  // A new primary would start the copy again.
  if (move.phase() == ShardMove::COPYING) return shard.primary();
  if (!is_rolling_back && move.transfers_primary()) return move.new_replicas(0);
  const NodeIds& replicas = is_rolling_back ? move.old_replicas() : move.new_replicas();
  if (contains_id(replicas, shard.primary())) return shard.primary();
  if (contains_id(replicas, shard.transfer_target()) &&
      change.monitor.is_responsive(change.get_node(shard.transfer_target()))) {
    return shard.transfer_target();
  }
  return std::ranges::max(replicas, {}, [&](NodeId id) {
    const proto::ClusterNodeRecord& node = change.get_node(id);
    return std::pair(change.monitor.is_caught_up(node, shard.id(), 0s),
                     change.monitor.accepts_primaries(node));
  });
}

}  // namespace tessera
