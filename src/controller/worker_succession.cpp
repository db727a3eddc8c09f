#include "controller/worker_succession.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

namespace tessera {
namespace {

constexpr Duration kLogPositionInterval = 2s;

// True if the process with `incarnation` and `position` was the last one to write `directory`.
bool has_log(const proto::RecoveredDirectory& directory, uint64_t incarnation,
             const proto::LogPosition& position) {
  if (directory.frame_count() < position.frame_count()) return false;
  // A directory that has lost its maps cannot name a first segment that has been released.
  if (directory.incarnation() == 0 && directory.frame_count() > 0) return true;
  return directory.incarnation() <= incarnation &&
         std::ranges::count(directory.segment_ids(), position.first_segment_id()) > 0;
}

// Returns the last frame that anything in the cluster knows `worker` to have synced.
proto::LogPosition get_known_position(const NodeMonitor& monitor,
                                      const proto::ClusterNodeRecord& worker) {
  proto::LogPosition position = worker.log_position();
  position.set_frame_count(monitor.get_frame_count(worker));
  return position;
}

// Returns true if it has erased an element.
template <typename Field, typename Predicate>
bool erase_elements(Field& field, Predicate predicate) {
  const auto new_end = std::remove_if(field.begin(), field.end(), predicate);
  if (new_end == field.end()) return false;
  field.erase(new_end, field.end());
  return true;
}

void record_returned_log(StateChange& change, proto::ClusterShardRecord& shard,
                         const proto::NodeHeartbeatRequest& heartbeat) {
  const proto::RecoveredDirectory& directory = heartbeat.recovered_directory();
  auto& logs = *shard.mutable_missing_logs();
  const auto log = std::ranges::find(logs, heartbeat.node().id(), &proto::MissingLog::node_id);
  if (log == logs.end()) return;
  // An operator declares a copy complete by deleting its marker.
  if (!log->has_copy() && !has_log(directory, log->incarnation(), log->position())) return;
  if (directory.is_unclosed_copy()) {
    log->set_has_copy(true);
  } else {
    logs.erase(log);
  }
  change.mark_changed(shard);
}

// True if all replicas are copies, as in a cluster that was moved to other disks after a crash.
bool has_only_copies(const proto::ClusterShardRecord& shard) {
  return std::ranges::count_if(shard.missing_logs(), &proto::MissingLog::has_copy) ==
         shard.replicas_size();
}

bool is_announced(const StateChange& change, const proto::ClusterShardRecord& shard,
                  NodeId node_id) {
  const auto is_uninformed = [&](NodeId peer_id) {
    const proto::ClusterNodeRecord& peer = change.get_node(peer_id);
    return peer_id != node_id && !peer.is_abandoned() &&
           !change.monitor.has_reported_on(peer, change.get_node(node_id).incarnation());
  };
  // The predecessor of an unannounced replica is uninformed too.
  const auto has_uninformed_majority = [&](std::span<const NodeId> ids) {
    const auto uninformed_count = std::ranges::count_if(ids, [&](NodeId id) {
      return is_uninformed(id) || std::ranges::count(shard.unannounced_replicas(), id) > 0;
    });
    return std::ranges::count(ids, node_id) > 0 && uninformed_count * 2 > std::ssize(ids);
  };
  return std::ranges::none_of(get_old_replicas(shard), is_uninformed) ||
         (!has_uninformed_majority(get_old_replicas(shard)) &&
          !has_uninformed_majority(get_replicas(shard)));
}

// Returns the replicas of the shards that commit without one of them.
std::set<NodeId> list_degraded_workers(const ClusterState& state) {
  std::set<NodeId> failed_ids;
  for (const auto& [id, node] : state.nodes) {
    if (!node.is_alive() || node.is_suspected()) failed_ids.insert(id);
  }
  std::set<NodeId> worker_ids;
  for (const proto::ClusterShardRecord& shard : state.shards) {
    if (std::ranges::any_of(shard.replicas(), [&](NodeId id) { return failed_ids.contains(id); })) {
      worker_ids.insert(shard.replicas().begin(), shard.replicas().end());
    }
  }
  return worker_ids;
}

}  // namespace

void record_succession(StateChange& change, const proto::ClusterNodeRecord& predecessor,
                       const proto::NodeHeartbeatRequest& heartbeat) {
  record_missing_logs(change, predecessor, heartbeat);
  const NodeId node_id = heartbeat.node().id();
  const bool can_predecessor_resume = predecessor.rpc_address() != heartbeat.node().rpc_address() &&
                                      predecessor.final_log_id() == 0 &&
                                      !predecessor.is_abandoned();
  for (proto::ClusterShardRecord& shard : change.next.shards) {
    if (!has_replica(shard, node_id)) continue;
    record_returned_log(change, shard, heartbeat);
    if (can_predecessor_resume && std::ranges::count(shard.unannounced_replicas(), node_id) == 0) {
      shard.add_unannounced_replicas(node_id);
      change.mark_changed(shard);
    }
  }
}

// The stored record alone can come from a backup, and match a disk of the same age. So this leader
// must have seen that no other process has followed `predecessor`.
bool has_complete_log(const NodeMonitor& monitor, const proto::ClusterNodeRecord& predecessor,
                      const proto::NodeHeartbeatRequest& heartbeat) {
  if (heartbeat.node().incarnation() != 0) return false;
  if (predecessor.final_log_id() != 0) {
    return monitor.has_witnessed_stop(predecessor.id()) &&
           predecessor.final_log_id() == heartbeat.recovered_log_id();
  }
  const proto::RecoveredDirectory& directory = heartbeat.recovered_directory();
  const proto::LogPosition& position = directory.final_position();
  // The record and the disk can both come from a snapshot of the machine.
  if (directory.is_unclosed_copy() || position.first_segment_id() == 0 ||
      directory.frame_count() < position.frame_count() ||
      !has_log(directory, predecessor.incarnation(), get_known_position(monitor, predecessor))) {
    return false;
  }
  const bool has_no_other_successor =
      monitor.has_witnessed_process(predecessor) ||
      predecessor.incarnation_term_token() == monitor.get_term_reports().get_term_token();
  if (!has_no_other_successor) return false;
  // A process that has not adopted the record with which it was verified has written no frame.
  if (position.first_segment_id() == predecessor.proof_segment_id())
    return directory.incarnation() != 0;
  return position.first_segment_id() == predecessor.log_position().first_segment_id() &&
         directory.incarnation() == predecessor.incarnation();
}

bool has_current_witnesses(const StateChange& change,
                           const proto::NodeHeartbeatRequest& heartbeat) {
  const Duration directory_age(heartbeat.recovered_directory().age_nanoseconds());
  return std::ranges::all_of(change.next.nodes, [&](const auto& entry) {
    const auto& [id, node] = entry;
    return id == heartbeat.node().id() || !change.monitor.is_alive(node) ||
           change.monitor.get_heartbeat_age(node) + kMonitorTickInterval <= directory_age;
  });
}

void record_missing_logs(StateChange& change, const proto::ClusterNodeRecord& predecessor,
                         const proto::NodeHeartbeatRequest& heartbeat) {
  const proto::RecoveredDirectory& directory = heartbeat.recovered_directory();
  // A directory is newer than the record of `predecessor` only if the metadata is outdated.
  if (!predecessor.has_log_position() || !heartbeat.has_recovered_directory() ||
      predecessor.process_token() == heartbeat.node().process_token() ||
      directory.incarnation() > predecessor.incarnation()) {
    return;
  }
  proto::MissingLog log;
  log.set_node_id(predecessor.id());
  log.set_incarnation(predecessor.incarnation());
  *log.mutable_position() = get_known_position(change.monitor, predecessor);
  log.set_has_copy(has_log(directory, log.incarnation(), log.position()));
  log.set_has_empty_directory(directory.frame_count() == 0);
  if (!log.has_copy()) {
    spdlog::warn("{} has started with an empty or outdated data directory", predecessor.name());
  } else if (directory.is_unclosed_copy()) {
    spdlog::warn(
        "{} has started with a copy of a data directory that was not closed; if the copy was taken "
        "after its last process had exited, delete its file in_use.* and restart it",
        predecessor.name());
  } else {
    return;
  }
  for (proto::ClusterShardRecord& shard : change.next.shards) {
    // A new shard commits for up to one heartbeat interval before `is_initialized` is recorded.
    const bool can_have_commits = shard.is_initialized() || log.position().frame_count() > 0;
    if (!can_have_commits || !has_replica(shard, log.node_id())) continue;
    auto& logs = *shard.mutable_missing_logs();
    const auto earlier_log = std::ranges::find(logs, log.node_id(), &proto::MissingLog::node_id);
    if (earlier_log == logs.end()) {
      *logs.Add() = log;
    } else if (!log.has_copy()) {
      earlier_log->clear_has_copy();
      earlier_log->set_has_empty_directory(log.has_empty_directory());
    }
    change.mark_changed(shard);
  }
}

void readmit_replicas(StateChange& change) {
  for (proto::ClusterShardRecord& shard : change.next.shards) {
    const bool is_relocated = has_only_copies(shard);
    const auto is_superseded = [&](const proto::MissingLog& log) {
      return is_relocated || !has_replica(shard, log.node_id()) ||
             change.monitor.has_current_replica(change.get_node(log.node_id()), shard);
    };
    const auto needs_no_announcement = [&](NodeId node_id) {
      return !has_replica(shard, node_id) || is_announced(change, shard, node_id);
    };
    if (erase_elements(*shard.mutable_missing_logs(), is_superseded)) change.mark_changed(shard);
    if (erase_elements(*shard.mutable_unannounced_replicas(), needs_no_announcement)) {
      change.mark_changed(shard);
    }
  }
}

void record_log_positions(StateChange& change) {
  ClusterState& state = change.next;
  // The difference wraps around if the wall clock has moved back.
  const bool is_due = change.wall_time - state.log_position_time >=
                      static_cast<uint64_t>(kLogPositionInterval.count());
  const std::set<NodeId> due_ids = is_due ? list_degraded_workers(state) : std::set<NodeId>();
  for (auto& [id, node] : state.nodes) {
    if (node.version() != state.version && !due_ids.contains(id)) continue;
    const uint64_t frame_count = change.monitor.get_frame_count(node);
    if (frame_count == node.log_position().frame_count()) continue;
    node.mutable_log_position()->set_frame_count(frame_count);
    change.is_changed = true;
    if (due_ids.contains(id)) state.log_position_time = change.wall_time;
  }
}

}  // namespace tessera
