#include "controller/admin_operations.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "controller/abandonment.h"
#include "controller/coordinator_exit.h"
#include "controller/move_creation.h"
#include "controller/move_planner.h"
#include "controller/replica_count.h"
#include "controller/upgrades.h"
#include "metadata/admin_client.h"
#include "metadata/id_block_allocator.h"
#include "replication/protocol_constants.h"

namespace tessera {
namespace {

using proto::AdminOperation;
using proto::AdminRequest;
using proto::ClusterNodeRecord;
using proto::ShardMove;

// A client has to see the end of its operation before this many others have ended.
constexpr size_t kOperationHistorySize = 1000;
constexpr int kMaxUnfinishedOperationCount = 1000;
constexpr size_t kMaxRemovedNodeCount = 100;

ClusterNodeRecord* find_node(ClusterState& state, const std::string& name) {
  const auto entry = state.nodes.find(derive_node_id(name));
  const bool is_found =
      entry != state.nodes.end() && entry->second.name() == name && !entry->second.is_removed();
  return is_found ? &entry->second : nullptr;
}

// Returns the number of shards that are placed on `node_id`, or are being moved off or onto it.
uint32_t count_shards_on(const ClusterState& state, NodeId node_id) {
  return std::ranges::count_if(state.shards, [&](const proto::ClusterShardRecord& shard) {
    const auto move = state.active_moves.find(shard.id());
    return std::ranges::count(shard.replicas(), node_id) > 0 ||
           (move != state.active_moves.end() &&
            (std::ranges::count(move->second.old_replicas(), node_id) > 0 ||
             std::ranges::count(move->second.new_replicas(), node_id) > 0));
  });
}

// Returns the primary, unless replacing another replica by `target` spreads the shard more evenly
// over the zones.
NodeId choose_replaced_replica(const ClusterState& state, const proto::ClusterShardRecord& shard,
                               const ClusterNodeRecord& target) {
  return std::ranges::max(shard.replicas(), {}, [&](NodeId replaced_id) {
    const std::string& zone = state.nodes.at(replaced_id).zone();
    const auto zone_replica_count = std::ranges::count_if(
        shard.replicas(), [&](NodeId id) { return state.nodes.at(id).zone() == zone; });
    return std::pair(zone_replica_count + (target.zone() == zone ? 1 : 0),
                     replaced_id == shard.primary());
  });
}

bool is_evacuation(const AdminRequest& request) {
  return request.kind() == AdminRequest::DRAIN_WORKER ||
         request.kind() == AdminRequest::REMOVE_NODE;
}

// Each method throws SqlError before it changes anything.
class OperationStarter {
 public:
  OperationStarter(StateChange& change, PendingOperation& pending)
      : change_(change), state_(change.next), pending_(pending), request_(pending.request) {}

  void start_operation() {
    if (state_.shards.empty()) {
      throw SqlError(SqlState::kObjectNotInPrerequisiteState, "the shards have not been placed");
    }
    if (is_over_limit() || !apply_request()) return;
    *operation_.mutable_request() = request_;
    state_.operations[request_.token()] = std::move(operation_);
    change_.is_changed = true;
  }

 private:
  // The operations that end others are exempt.
  [[nodiscard]] bool is_over_limit() const {
    return (request_.kind() == AdminRequest::MOVE_SHARD || is_evacuation(request_)) &&
           std::ranges::count_if(state_.operations, [](const auto& entry) {
             return !entry.second.is_finished();
           }) >= kMaxUnfinishedOperationCount;
  }

  // Returns false if the request has to wait.
  bool apply_request() {
    switch (request_.kind()) {
      case AdminRequest::MOVE_SHARD:
        return move_shard();
      case AdminRequest::REBALANCE:
        return rebalance_shards();
      case AdminRequest::CANCEL_MOVE:
        cancel_shard_move();
        return true;
      case AdminRequest::CANCEL_ALL_MOVES:
        cancel_all_moves();
        return true;
      case AdminRequest::DRAIN_WORKER:
        drain_worker(get_worker());
        return true;
      case AdminRequest::ACTIVATE_WORKER:
        activate_worker(get_worker());
        return true;
      case AdminRequest::REMOVE_NODE:
        remove_node();
        return true;
      case AdminRequest::ABANDON_WORKER:
        return abandon_worker(change_, get_worker(), request_.accepts_table_loss());
      case AdminRequest::SKIP_TRANSACTION_IDS:
        skip_transaction_ids();
        return true;
      case AdminRequest::PAUSE_BALANCING:
        pause_balancing();
        return true;
      case AdminRequest::RESUME_BALANCING:
        state_.is_balancing_paused = false;
        return true;
      case AdminRequest::SET_REPLICA_COUNT:
        set_replica_count();
        return true;
      case AdminRequest::FINALIZE_UPGRADE:
        start_finalization(change_);
        return true;
      default:
        throw SqlError(SqlState::kFeatureNotSupported, "request kind {} is not supported",
                       static_cast<int>(request_.kind()));
    }
  }

  [[nodiscard]] const proto::ClusterShardRecord& get_shard() const {
    if (request_.shard_id() < 0 ||
        std::cmp_greater_equal(request_.shard_id(), state_.shards.size())) {
      throw SqlError(SqlState::kUndefinedObject, "shard {} does not exist", request_.shard_id())
          .with_detail(fmt::format("The shard ids are 0 to {}.", state_.shards.size() - 1));
    }
    return state_.shards[request_.shard_id()];
  }

  ClusterNodeRecord& get_worker() {
    ClusterNodeRecord* node = find_node(state_, request_.node_name());
    if (node == nullptr || get_node_role(*node) != NodeRole::kWorker) {
      throw SqlError(SqlState::kUndefinedObject, R"(worker "{}" does not exist)",
                     request_.node_name())
          .with_hint("The view tessera_nodes lists the workers.");
    }
    return *node;
  }

  bool move_shard() {
    const proto::ClusterShardRecord& shard = get_shard();
    const ClusterNodeRecord& target = get_worker();
    if (!accepts_replicas(target, change_.monitor)) {
      throw SqlError(SqlState::kObjectNotInPrerequisiteState, R"(worker "{}" is {})", target.name(),
                     target.is_draining() ? "draining" : "down");
    }
    if (state_.active_moves.contains(shard.id()) || shard.added_replica_count() > 0) return false;
    if (target.id() != shard.primary() && change_.monitor.is_disk_full(target, 0s))
      throw SqlError(SqlState::kDiskFull, R"(the disk of worker "{}" is full)", target.name());
    const uint64_t size = get_shard_size(change_.loads, shard.id());
    std::vector<NodeId> replicas(shard.replicas().begin(), shard.replicas().end());
    if (std::erase(replicas, target.id()) == 0) {
      const uint64_t free_byte_count =
          compute_free_space(state_, change_.monitor, change_.loads).at(target.id());
      if (free_byte_count < size + kDiskReserveBytes) {
        throw SqlError(SqlState::kDiskFull, R"(worker "{}" has too little disk space for shard {})",
                       target.name(), shard.id())
            .with_detail(
                fmt::format("It has {} MiB free beside the space for compactions. The shard "
                            "takes {} MiB, and {} MiB must remain free.",
                            free_byte_count >> 20, size >> 20, kDiskReserveBytes >> 20));
      }
      std::erase(replicas, choose_replaced_replica(state_, shard, target));
    }
    replicas.insert(replicas.begin(), target.id());
    state_.shards[shard.id()].set_move_request_time(Duration(change_.wall_time) / 1s);
    if (shard.primary() == target.id() && shard.replicas(0) == target.id()) return true;
    ShardMove move =
        create_move(shard.id(), ShardMove::REQUEST, get_replicas(shard), replicas, size);
    move.set_transfers_primary(true);
    add_move(std::move(move));
    return true;
  }

  bool rebalance_shards() {
    if (has_unfinished_rebalance(state_)) return false;
    for (ShardMove& move : pending_.planned_moves) {
      if (is_move_applicable(state_, move)) add_move(std::move(move));
    }
    spdlog::info("rebalancing with {} moves", operation_.move_count());
    return true;
  }

  void add_move(ShardMove move) {
    move.set_operation_token(request_.token());
    enqueue_move(change_, std::move(move));
    operation_.set_move_count(operation_.move_count() + 1);
  }

  void cancel_shard_move() {
    const auto entry = state_.active_moves.find(get_shard().id());
    if (entry == state_.active_moves.end()) {
      throw SqlError(SqlState::kObjectNotInPrerequisiteState, "shard {} is not being moved",
                     request_.shard_id());
    }
    ShardMove& move = entry->second;
    if (move.reason() == ShardMove::DRAIN || move.reason() == ShardMove::REPLACEMENT) {
      throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                     "shard {} is being moved off a draining or lost worker", request_.shard_id())
          .with_hint("Activate the draining worker, or restart the lost one.");
    }
    if (move.phase() == ShardMove::REMOVING) {
      throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                     "the move of shard {} is already removing the old replica",
                     request_.shard_id());
    }
    cancel_and_await(move);
  }

  void cancel_all_moves() {
    for (auto& [shard_id, move] : state_.active_moves) {
      if (move.reason() == ShardMove::REQUEST || move.reason() == ShardMove::REBALANCE ||
          is_balancing_move(move)) {
        cancel_and_await(move);
      }
    }
  }

  void pause_balancing() {
    state_.is_balancing_paused = true;
    for (auto& [shard_id, move] : state_.active_moves) {
      if (is_balancing_move(move)) cancel_and_await(move);
    }
  }

  void cancel_and_await(ShardMove& move) {
    cancel_move(change_, move, "a user requested it");
    operation_.add_canceled_move_ids(move.id());
    operation_.set_move_count(operation_.move_count() + 1);
  }

  void drain_worker(ClusterNodeRecord& worker) {
    const bool was_draining = worker.is_draining();
    worker.set_is_draining(true);
    Balancer balancer = create_balancer(state_, change_.monitor, change_.loads);
    const auto remaining_count = std::ranges::count_if(state_.nodes, [this](const auto& entry) {
      return accepts_replicas(entry.second, change_.monitor);
    });
    worker.set_is_draining(was_draining);
    for (const ShardId shard_id : balancer.get_shard_order()) {
      const std::vector<NodeId> replicas = balancer.get_replicas(shard_id);
      if (std::ranges::count(replicas, worker.id()) == 0) continue;
      if (remaining_count < std::ssize(replicas)) {
        throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                       R"(cannot drain worker "{}": {} replicas of each shard need {} workers, )"
                       "and {} would remain",
                       worker.name(), replicas.size(), replicas.size(), remaining_count)
            .with_hint("Add a worker first. Workers that are down or draining do not count.");
      }
      if (!balancer.replace_replica(shard_id, worker.id())) {
        throw SqlError(SqlState::kDiskFull,
                       R"(cannot drain worker "{}": no other worker has disk space for shard {})",
                       worker.name(), shard_id);
      }
    }
    worker.set_is_draining(true);
    change_.mark_changed(worker);
    spdlog::info("draining {}", worker.name());
  }

  void activate_worker(ClusterNodeRecord& worker) {
    worker.set_is_draining(false);
    change_.mark_changed(worker);
    for (auto& [shard_id, move] : state_.active_moves) {
      if (move.reason() == ShardMove::DRAIN &&
          std::ranges::count(subtract_nodes(move.old_replicas(), move.new_replicas()),
                             worker.id()) > 0) {
        cancel_and_await(move);
      }
    }
  }

  void set_replica_count() {
    validate_replica_count(change_, request_.replica_count());
    cancel_replica_count_change(change_, "a later request has set the replica count");
  }

  void skip_transaction_ids() {
    // Half of all ids must remain.
    constexpr TransactionId kMaxSkippedId = TransactionId{1} << 62;
    if (request_.transaction_id() > kMaxSkippedId) {
      throw SqlError(SqlState::kInvalidParameterValue, "the transaction ID must be from 0 to {}",
                     kMaxSkippedId);
    }
    // The random token separates the ids of two clusters that are restored from one backup.
    uint64_t block = get_id_block(request_.transaction_id()) + kRestoreIdBlockMargin +
                     request_.token() % kIdBlockMargin;
    if (request_.has_is_standby()) {
      // A repeated promotion must not skip the ids that clients have used since the first one.
      if (std::exchange(state_.is_standby, request_.is_standby()) == request_.is_standby()) return;
      block = std::max(block, state_.skipped_id_block + 1);
    }
    state_.skipped_id_block = std::max(state_.skipped_id_block, block);
    state_.max_id_block = std::max(state_.max_id_block, block);
  }

  void remove_node() {
    ClusterNodeRecord* node = find_node(state_, request_.node_name());
    if (node == nullptr) {
      throw SqlError(SqlState::kUndefinedObject, R"(node "{}" does not exist)",
                     request_.node_name())
          .with_hint("The view tessera_nodes lists the workers and coordinators.");
    }
    const bool is_worker = get_node_role(*node) == NodeRole::kWorker;
    if (node->is_alive() && !node->is_draining()) {
      throw SqlError(SqlState::kObjectNotInPrerequisiteState, R"(node "{}" is in use)",
                     node->name())
          .with_hint(is_worker ? "Drain it first." : "Stop it first.");
    }
    if (is_worker) drain_worker(*node);
  }

  StateChange& change_;
  ClusterState& state_;
  PendingOperation& pending_;
  const AdminRequest& request_;
  AdminOperation operation_;
};

// A node that misses the deletion of the oldest removed record keeps a dead node in its map.
void mark_removed(StateChange& change, ClusterNodeRecord& node) {
  spdlog::info("removing {}", node.name());
  record_departure(change, node);
  node.set_is_removed(true);
  node.set_is_alive(false);
  node.set_is_draining(false);
  change.mark_changed(node);
  std::vector<std::pair<uint64_t, NodeId>> removals;
  for (const auto& [id, record] : change.next.nodes) {
    // ClusterMap::abandonment_version is derived from the records.
    if (record.is_removed() && !record.has_abandonment())
      removals.emplace_back(record.version(), id);
  }
  if (removals.size() > kMaxRemovedNodeCount) {
    change.next.nodes.erase(std::ranges::min(removals).second);
  }
}

// Returns the number of shards that the drain or removal still waits for, or nothing if it waits
// for a coordinator to exit.
std::optional<uint32_t> advance_evacuation(StateChange& change, AdminOperation& operation) {
  const AdminRequest& request = operation.request();
  ClusterNodeRecord* node = find_node(change.next, request.node_name());
  if (node == nullptr) return 0;
  if (get_node_role(*node) == NodeRole::kWorker && !node->is_draining()) {
    operation.set_error(fmt::format(R"(worker "{}" was activated again)", node->name()));
    return 0;
  }
  if (get_node_role(*node) == NodeRole::kCoordinator &&
      !request_coordinator_exit(change, *node, kRemovalReason))
    return std::nullopt;
  const uint32_t shard_count = count_shards_on(change.next, node->id());
  if (shard_count == 0 && request.kind() == AdminRequest::REMOVE_NODE) mark_removed(change, *node);
  return shard_count;
}

// A worker with an earlier map commits writes to relations that the catalog has lost. One that
// counts as dead can still be a primary, and learns of the abandonment from a follower's answer:
// see Replica::has_recent_quorum.
bool is_abandonment_known(StateChange& change, const AdminRequest& request) {
  const ClusterNodeRecord* abandoned = find_node(change.next, request.node_name());
  if (abandoned == nullptr) return true;
  std::vector<const ClusterNodeRecord*> live_workers;
  Duration delay{};
  for (const auto& [id, node] : change.next.nodes) {
    if (get_node_role(node) != NodeRole::kWorker || node.is_abandoned() || node.is_removed())
      continue;
    if (node.is_alive()) {
      live_workers.push_back(&node);
    } else {
      delay = add_drift_margin(kMajorityLossTimeout);
    }
  }
  return std::ranges::all_of(live_workers, [&](const ClusterNodeRecord* node) {
    return change.monitor.has_reported_abandonment(*node, abandoned->abandonment().map_version(),
                                                   delay);
  });
}

void advance_operation(StateChange& change, AdminOperation& operation) {
  if (operation.request().kind() == AdminRequest::ABANDON_WORKER &&
      !is_abandonment_known(change, operation.request()))
    return;
  if (operation.request().kind() == AdminRequest::FINALIZE_UPGRADE &&
      change.next.cluster_version < change.next.required_version)
    return;
  const auto& canceled_ids = operation.canceled_move_ids();
  uint32_t remaining_count = operation.move_count() - operation.finished_move_count();
  if (is_evacuation(operation.request())) {
    const std::optional<uint32_t> shard_count = advance_evacuation(change, operation);
    if (!shard_count) return;
    remaining_count = *shard_count;
    operation.set_move_count(std::max(operation.move_count(), remaining_count));
  } else if (operation.request().kind() == AdminRequest::SET_REPLICA_COUNT) {
    remaining_count = operation.error().empty()
                          ? plan_replica_count_moves(change, operation.request().replica_count())
                          : 0;
    operation.set_move_count(std::max(operation.move_count(), remaining_count));
  } else if (!canceled_ids.empty()) {
    const std::set<uint64_t> ids(canceled_ids.begin(), canceled_ids.end());
    remaining_count = std::ranges::count_if(change.next.active_moves, [&](const auto& entry) {
      return ids.contains(entry.second.id());
    });
  }
  operation.set_finished_move_count(operation.move_count() - remaining_count);
  if (remaining_count > 0) return;
  operation.set_is_finished(true);
  operation.clear_canceled_move_ids();
  operation.set_id(++change.next.max_operation_id);
  change.is_changed = true;
}

}  // namespace

void start_operation(StateChange& change, PendingOperation& pending) {
  if (change.next.operations.contains(pending.request.token())) return;
  try {
    OperationStarter(change, pending).start_operation();
  } catch (const SqlError& error) {
    pending.refusal = error;
  }
}

void advance_operations(StateChange& change) {
  std::vector<std::pair<uint64_t, uint64_t>> finished;
  for (auto& [token, operation] : change.next.operations) {
    if (!operation.is_finished()) advance_operation(change, operation);
    if (operation.is_finished()) finished.emplace_back(operation.id(), token);
  }
  if (finished.size() <= kOperationHistorySize) return;
  std::ranges::sort(finished, std::greater());
  for (size_t index = kOperationHistorySize; index < finished.size(); ++index) {
    change.next.operations.erase(finished[index].second);
  }
}

bool has_unfinished_rebalance(const ClusterState& state) {
  return std::ranges::any_of(state.operations, [](const auto& entry) {
    return !entry.second.is_finished() && entry.second.request().kind() == AdminRequest::REBALANCE;
  });
}

}  // namespace tessera
