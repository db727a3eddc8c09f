#include "controller/node_monitor.h"

#include <algorithm>
#include <set>
#include <utility>

#include "rpc/busy_peer_tracker.h"

namespace tessera {
namespace {

constexpr Duration kFailureTimeout = 1500ms;
// Well below kFailureTimeout: when the controller loses contact with all workers, none of them is
// still responsive by the time the first one has failed, so no primary moves.
constexpr Duration kResponsiveTimeout = 800ms;
// A surviving primary usually catches up a restarted follower within this time.
constexpr Duration kCatchUpGracePeriod = 600ms;
// The weight of one heartbeat in the average utilization.
constexpr double kUtilizationWeight = 0.04;
constexpr Duration kSuspicionDuration = 1s;
// The backoff doubles with each suspicion that begins within kFlappingPeriod of its end.
constexpr Duration kFlappingPeriod = 30s;
constexpr Duration kMinSuspicionBackoff = 2s;
constexpr Duration kMaxSuspicionBackoff = 5min;
constexpr Duration kPersistentSuspicionDuration = 10s;

}  // namespace

void NodeMonitor::start_term(uint64_t term_token, uint64_t map_version) {
  stopped_ids_.clear();
  witnessed_tokens_.clear();
  term_start_time_ = time_;
  term_reports_ = TermReports(term_token, map_version);
}

void NodeMonitor::record_heartbeat(const proto::NodeHeartbeatRequest& heartbeat,
                                   ConnectionId connection_id) {
  maxima_.map_version = std::max(maxima_.map_version, heartbeat.max_map_version());
  maxima_.epoch = std::max(maxima_.epoch, heartbeat.max_epoch());
  maxima_.id_block = std::max(maxima_.id_block, heartbeat.max_id_block());
  maxima_.timestamp = std::max(maxima_.timestamp, heartbeat.max_timestamp());

  if (heartbeat.final_log_id() != 0) stopped_ids_.insert(heartbeat.node().id());
  if (heartbeat.node().incarnation() != 0 &&
      heartbeat.leader_term_token() == term_reports_.get_term_token()) {
    witnessed_tokens_[heartbeat.node().id()] = heartbeat.node().process_token();
  }
  if (heartbeat.node().incarnation() != 0 && heartbeat.node().has_log_position()) {
    record_log_position(heartbeat.node().log_position());
  }
  for (const proto::LogPosition& position : heartbeat.witnessed_positions())
    record_log_position(position);

  NodeStatus& status = statuses_[heartbeat.node().id()];
  if (heartbeat.node().incarnation() == 0 ||
      heartbeat.node().process_token() != status.heartbeat.node().process_token()) {
    status = {};
  } else if (time_ - status.heartbeat_time >= kFailureTimeout || status.has_exited) {
    status = {.confirmation_start_time = status.confirmation_start_time,
              .confirmation_end_time = status.confirmation_end_time,
              .suspicion_end_time = status.suspicion_end_time,
              .suspicion_backoff = status.suspicion_backoff};
  }
  if (!status.heartbeat.is_disk_full()) status.disk_full_time = time_;
  if (status.heartbeat.departure_version() != heartbeat.departure_version())
    status.departure_report_time = time_;
  if (status.heartbeat.abandonment_version() != heartbeat.abandonment_version())
    status.abandonment_report_time = time_;
  status.heartbeat = heartbeat;
  std::ranges::sort(*status.heartbeat.mutable_incomplete_shards());
  status.connection_id = connection_id;
  ++status.heartbeat_number;
  status.heartbeat_time = time_;
  status.utilization +=
      kUtilizationWeight * (heartbeat.utilization_percent() / 100.0 - status.utilization);
  status.move_pacer.record_delay(Duration(heartbeat.foreground_delay_nanoseconds()), time_);
  if (heartbeat.node().incarnation() != 0) {
    status.reporting_start_time = std::min(status.reporting_start_time, time_);
  }
  for (const ShardId shard_id : heartbeat.lagging_shards()) status.lagging_times[shard_id] = time_;
  for (const proto::LaggingFollowerReport& report : heartbeat.lagging_followers()) {
    const auto follower = statuses_.find(report.node_id());
    if (follower == statuses_.end()) continue;
    follower->second.lagging_times[report.shard_id()] = time_ + 2 * kHeartbeatInterval;
  }
  const auto previous_start_times = std::exchange(status.unserved_start_times, {});
  for (const ShardId shard_id : heartbeat.unserved_shards()) {
    const auto previous = previous_start_times.find(shard_id);
    const Duration start_time = previous == previous_start_times.end() ? time_ : previous->second;
    status.unserved_start_times[shard_id] = start_time;
    // A replica that is cut off from its peers cannot know that it lags.
    if (time_ - start_time >= kStallTimeout) status.lagging_times[shard_id] = time_;
  }
}

void NodeMonitor::record_busy_node(const proto::ClusterNodeRecord& node) {
  if (find_status(node) == nullptr) return;
  NodeStatus& status = statuses_.at(node.id());
  status.busy_time = std::min(time_, status.heartbeat_time + kMaxBusyDuration - kFailureTimeout);
}

NodeId NodeMonitor::record_disconnect(ConnectionId connection_id) {
  NodeId node_id = 0;
  for (auto& [id, status] : statuses_) {
    if (status.connection_id != connection_id) continue;
    status.connection_id = 0;
    node_id = id;
  }
  return node_id;
}

bool NodeMonitor::record_exit_if_disconnected(const proto::ClusterNodeRecord& node) {
  if (find_status(node) == nullptr || get_connection(node) != 0) return false;
  statuses_.at(node.id()).has_exited = true;
  return true;
}

bool NodeMonitor::record_absence_if_silent(const proto::ClusterNodeRecord& node) {
  if (statuses_.contains(node.id())) return false;
  absent_ids_.insert(node.id());
  return true;
}

void NodeMonitor::record_failure(const proto::ClusterNodeRecord& node) {
  if (!record_absence_if_silent(node)) statuses_.at(node.id()).has_exited = true;
}

void NodeMonitor::record_suspicion(const proto::ClusterNodeRecord& node, bool is_confirmed) {
  if (find_status(node) == nullptr) return;
  NodeStatus& status = statuses_.at(node.id());
  if (is_confirmed) {
    if (!has_confirmed_suspicion(node)) status.confirmation_start_time = time_;
    status.confirmation_end_time = time_ + kSuspicionDuration;
  }
  if (!is_suspected(node)) {
    const bool is_flapping =
        time_ < status.suspicion_end_time + status.suspicion_backoff + kFlappingPeriod;
    status.suspicion_backoff = is_flapping ? std::clamp(2 * status.suspicion_backoff,
                                                        kMinSuspicionBackoff, kMaxSuspicionBackoff)
                                           : Duration::zero();
  }
  status.suspicion_end_time = time_ + kSuspicionDuration;
}

bool NodeMonitor::is_suspected(const proto::ClusterNodeRecord& node) const {
  const NodeStatus* status = find_status(node);
  return status != nullptr && time_ < status->suspicion_end_time;
}

bool NodeMonitor::has_confirmed_suspicion(const proto::ClusterNodeRecord& node) const {
  const NodeStatus* status = find_status(node);
  return status != nullptr && time_ < status->confirmation_end_time;
}

bool NodeMonitor::is_persistently_suspected(const proto::ClusterNodeRecord& node) const {
  return has_confirmed_suspicion(node) &&
         time_ - find_status(node)->confirmation_start_time >= kPersistentSuspicionDuration;
}

bool NodeMonitor::is_stopping(const proto::ClusterNodeRecord& node) const {
  const NodeStatus* status = find_status(node);
  return status != nullptr && status->heartbeat.is_stopping();
}

bool NodeMonitor::is_disk_full(const proto::ClusterNodeRecord& node, Duration duration) const {
  const NodeStatus* status = find_status(node);
  return status != nullptr && status->heartbeat.is_disk_full() &&
         status->heartbeat_time - status->disk_full_time >= duration;
}

bool NodeMonitor::accepts_primaries(const proto::ClusterNodeRecord& node) const {
  return is_responsive(node) && !is_suspected(node) && !is_stopping(node) &&
         !is_disk_full(node, 0s);
}

int NodeMonitor::get_move_capacity(const proto::ClusterNodeRecord& node) const {
  const NodeStatus* status = find_status(node);
  return status == nullptr ? kMaxMoveCapacity : status->move_pacer.get_capacity();
}

std::vector<const proto::NodeHeartbeatRequest*> NodeMonitor::get_heartbeats() const {
  std::vector<const proto::NodeHeartbeatRequest*> heartbeats;
  heartbeats.reserve(statuses_.size());
  for (const auto& [id, status] : statuses_) heartbeats.push_back(&status.heartbeat);
  return heartbeats;
}

const proto::NodeHeartbeatRequest* NodeMonitor::find_heartbeat(NodeId node_id) const {
  const auto entry = statuses_.find(node_id);
  return entry == statuses_.end() ? nullptr : &entry->second.heartbeat;
}

uint64_t NodeMonitor::get_frame_count(const proto::ClusterNodeRecord& node) const {
  const proto::LogPosition& recorded = node.log_position();
  const auto reported = frame_counts_.find(recorded.first_segment_id());
  return std::max(recorded.frame_count(), reported == frame_counts_.end() ? 0 : reported->second);
}

void NodeMonitor::record_log_position(const proto::LogPosition& position) {
  uint64_t& frame_count = frame_counts_[position.first_segment_id()];
  frame_count = std::max(frame_count, position.frame_count());
}

const NodeMonitor::NodeStatus* NodeMonitor::find_status(
    const proto::ClusterNodeRecord& node) const {
  const auto entry = statuses_.find(node.id());
  const bool is_found = entry != statuses_.end() &&
                        entry->second.heartbeat.node().process_token() == node.process_token();
  return is_found ? &entry->second : nullptr;
}

ConnectionId NodeMonitor::get_connection(const proto::ClusterNodeRecord& node) const {
  const NodeStatus* status = find_status(node);
  return status == nullptr ? 0 : status->connection_id;
}

bool NodeMonitor::has_initial_reports(const ClusterState& state) const {
  if (time_ >= kFailureTimeout) return true;
  // The metadata is lost, so the nodes that have yet to report are unknown.
  if (state.shards.empty() && maxima_.epoch > 0) return false;
  // A failover depends only on the reports of workers, which TermReports counts.
  const bool waits_for_coordinators = absent_ids_.empty() || time_ < kHeartbeatInterval;
  return std::ranges::all_of(state.nodes, [&](const auto& entry) {
    return !entry.second.is_alive() || statuses_.contains(entry.first) ||
           absent_ids_.contains(entry.first) ||
           (!waits_for_coordinators && get_node_role(entry.second) == NodeRole::kCoordinator);
  });
}

bool NodeMonitor::is_alive(const proto::ClusterNodeRecord& node) const {
  const NodeStatus* status = find_status(node);
  if (status == nullptr) {
    return node.is_alive() && time_ < kFailureTimeout && !absent_ids_.contains(node.id());
  }
  return !status->has_exited &&
         time_ - std::max(status->heartbeat_time, status->busy_time) < kFailureTimeout;
}

bool NodeMonitor::is_responsive(const proto::ClusterNodeRecord& node) const {
  const NodeStatus* status = find_status(node);
  return status != nullptr && status->connection_id != 0 && !node.is_abandoned() &&
         time_ - status->heartbeat_time < kResponsiveTimeout;
}

bool NodeMonitor::is_caught_up(const proto::ClusterNodeRecord& node, ShardId shard_id,
                               Duration duration) const {
  if (!is_responsive(node) || is_suspected(node) || is_stopping(node)) return false;
  const NodeStatus& status = *find_status(node);
  const Duration start_time = status.heartbeat_time - duration;
  if (duration > 0s && start_time < status.suspicion_end_time + status.suspicion_backoff)
    return false;
  return has_no_lag_since(status, shard_id, start_time);
}

bool NodeMonitor::has_no_lag_since(const NodeStatus& status, ShardId shard_id,
                                   Duration start_time) {
  const auto lagging = status.lagging_times.find(shard_id);
  return status.reporting_start_time <= start_time &&
         (lagging == status.lagging_times.end() || lagging->second < start_time);
}

bool NodeMonitor::has_reported_on(const proto::ClusterNodeRecord& node,
                                  uint64_t map_version) const {
  const NodeStatus* status = find_status(node);
  return status != nullptr && status->heartbeat.map_version() >= map_version;
}

bool NodeMonitor::has_reported_for(const proto::ClusterNodeRecord& node, Duration duration) const {
  const NodeStatus* status = find_status(node);
  return status != nullptr && status->reporting_start_time <= status->heartbeat_time - duration;
}

bool NodeMonitor::has_reported_departure(const proto::ClusterNodeRecord& node,
                                         uint64_t departure_version, Duration duration) const {
  const NodeStatus* status = find_status(node);
  return status != nullptr && status->heartbeat.departure_version() == departure_version &&
         time_ - status->departure_report_time >= duration;
}

bool NodeMonitor::has_reported_abandonment(const proto::ClusterNodeRecord& node,
                                           uint64_t abandonment_version, Duration duration) const {
  const NodeStatus* status = find_status(node);
  return status != nullptr && status->heartbeat.abandonment_version() >= abandonment_version &&
         time_ - status->abandonment_report_time >= duration;
}

bool NodeMonitor::has_reported_on_replica(const proto::ClusterNodeRecord& node,
                                          const proto::ClusterShardRecord& shard) const {
  return has_reported_on(node, std::max(shard.replicas_version(), node.incarnation())) &&
         !find_status(node)->heartbeat.is_starting();
}

bool NodeMonitor::has_current_replica(const proto::ClusterNodeRecord& node,
                                      const proto::ClusterShardRecord& shard) const {
  if (!has_reported_on_replica(node, shard)) return false;
  const proto::NodeHeartbeatRequest& heartbeat = find_status(node)->heartbeat;
  return std::ranges::count(heartbeat.lagging_shards(), shard.id()) == 0 ||
         std::ranges::count(heartbeat.current_lagging_shards(), shard.id()) > 0;
}

bool NodeMonitor::has_complete_replica(const proto::ClusterNodeRecord& node,
                                       const proto::ClusterShardRecord& shard) const {
  return has_reported_on_replica(node, shard) && !has_incomplete_replica(node, shard.id()) &&
         !has_missing_log(shard, node.id());
}

bool NodeMonitor::has_incomplete_replica(const proto::ClusterNodeRecord& node,
                                         ShardId shard_id) const {
  const NodeStatus* status = find_status(node);
  return status != nullptr &&
         std::ranges::binary_search(status->heartbeat.incomplete_shards(), shard_id);
}

double NodeMonitor::get_utilization(const proto::ClusterNodeRecord& node) const {
  const NodeStatus* status = find_status(node);
  return status == nullptr ? 0 : status->utilization;
}

bool NodeMonitor::lacks_eligible_majority(const ClusterState& state,
                                          const proto::ClusterShardRecord& shard) const {
  size_t member_count = 0;
  size_t eligible_count = 0;
  bool has_dead_member = false;
  for (const NodeId id : get_old_replicas(shard)) {
    const proto::ClusterNodeRecord& node = state.nodes.at(id);
    if (node.is_abandoned()) continue;
    ++member_count;
    has_dead_member |= !node.is_alive();
    if (node.is_alive() &&
        ((node.has_verified_log() && !has_missing_log(shard, id)) ||
         !has_reported_on_replica(node, shard) || has_current_replica(node, shard))) {
      ++eligible_count;
    }
  }
  // All members together need not be current, unless most of them have lost their logs.
  if (eligible_count > member_count / 2 ||
      (!has_dead_member && std::cmp_less_equal(shard.missing_logs_size(), member_count / 2))) {
    return false;
  }
  const proto::ClusterNodeRecord& primary = state.nodes.at(shard.primary());
  return shard.lacks_eligible_majority() ? !is_serving(primary, shard)
                                         : is_stalled(primary, shard.id(), kCatchUpGracePeriod);
}

bool NodeMonitor::is_initialization_due(const ClusterState& state,
                                        const proto::ClusterShardRecord& shard) const {
  return !shard.is_initialized() && is_serving(state.nodes.at(shard.primary()), shard) &&
         std::ranges::all_of(get_old_replicas(shard), [&](NodeId id) {
           return has_complete_replica(state.nodes.at(id), shard);
         });
}

bool NodeMonitor::is_serving(const proto::ClusterNodeRecord& primary,
                             const proto::ClusterShardRecord& shard) const {
  return is_responsive(primary) && has_reported_on(primary, shard.version()) &&
         std::ranges::count(find_status(primary)->heartbeat.unserved_shards(), shard.id()) == 0;
}

bool NodeMonitor::is_stalled(const proto::ClusterNodeRecord& primary, ShardId shard_id,
                             Duration duration) const {
  const NodeStatus* status = find_status(primary);
  if (status == nullptr) return false;
  const auto start_time = status->unserved_start_times.find(shard_id);
  return start_time != status->unserved_start_times.end() &&
         status->heartbeat_time - start_time->second >= duration;
}

Duration NodeMonitor::get_heartbeat_age(const proto::ClusterNodeRecord& node) const {
  const auto entry = statuses_.find(node.id());
  return entry == statuses_.end() ? time_ : time_ - entry->second.heartbeat_time;
}

uint64_t NodeMonitor::get_free_byte_count(const proto::ClusterNodeRecord& node) const {
  const NodeStatus* status = find_status(node);
  if (status == nullptr || status->heartbeat.is_disk_full()) return 0;
  return status->heartbeat.free_byte_count();
}

const proto::ShardProgressReport* NodeMonitor::find_progress(
    const proto::ClusterNodeRecord& primary, const proto::ClusterShardRecord& shard) const {
  if (!has_reported_on(primary, shard.version())) return nullptr;
  for (const auto& progress : find_status(primary)->heartbeat.shard_progress()) {
    if (progress.shard_id() == shard.id() && progress.epoch() == shard.epoch()) return &progress;
  }
  return nullptr;
}

bool NodeMonitor::is_transfer_blocked(const proto::ClusterNodeRecord& primary,
                                      const proto::ClusterShardRecord& shard) const {
  const proto::ShardProgressReport* progress = find_progress(primary, shard);
  return progress != nullptr && progress->is_blocked();
}

bool NodeMonitor::is_redundant_worker(const ClusterState& state,
                                      const proto::ClusterNodeRecord& node) const {
  const auto is_needed = [&](const proto::ClusterShardRecord& shard) {
    if (std::ranges::count(shard.replicas(), node.id()) == 0 ||
        is_serving(state.nodes.at(shard.primary()), shard))
      return false;
    return get_old_replicas(shard).size() == 1 ||
           std::ranges::any_of(shard.replicas(), [&](NodeId id) {
             const proto::ClusterNodeRecord& peer = state.nodes.at(id);
             const bool is_added = std::ranges::count(get_old_replicas(shard), id) == 0;
             return id != node.id() &&
                    !(is_responsive(peer) && (is_added || has_complete_replica(peer, shard)));
           });
  };
  return get_node_role(node) == NodeRole::kWorker && !node.is_alive() && !node.is_removed() &&
         !state.shards.empty() && std::ranges::none_of(state.shards, is_needed);
}

void NodeMonitor::report_unconfirmed_shards(const ClusterState& state,
                                            proto::ClusterStatusResponse& response) const {
  std::set<std::string> awaited_names;
  for (const proto::ClusterShardRecord& shard : state.shards) {
    if (term_reports_.is_confirmed(state, shard)) continue;
    response.set_unconfirmed_shard_count(response.unconfirmed_shard_count() + 1);
    for (const NodeId id : get_old_replicas(shard)) {
      const proto::ClusterNodeRecord& node = state.nodes.at(id);
      if (!node.is_abandoned() && !is_responsive(node)) awaited_names.insert(node.name());
    }
  }
  response.mutable_awaited_workers()->Add(awaited_names.begin(), awaited_names.end());
}

proto::ClusterStatusResponse NodeMonitor::build_status(const ClusterState& state) const {
  proto::ClusterStatusResponse response;
  response.set_is_leader(true);
  response.set_map_version(state.version);
  response.set_shard_count(state.shards.size());
  // While shards move, the nodes rarely all have the very latest map.
  const auto is_ready = [&](const proto::ClusterNodeRecord& node) {
    return !state.shards.empty() && !node.is_removed() && is_responsive(node) &&
           has_reported_on(node, state.failover_version) &&
           !find_status(node)->heartbeat.is_starting();
  };
  std::set<NodeId> lagging_ids;
  for (const auto& [id, node] : state.nodes) {
    if (is_redundant_worker(state, node)) response.add_redundant_workers(node.name());
    if (node.has_abandonment()) *response.add_abandoned_workers() = node;
    if (is_ready(node)) {
      response.add_ready_nodes(node.name());
      response.add_heartbeat_numbers(find_status(node)->heartbeat_number);
    } else if (node.is_alive()) {
      lagging_ids.insert(id);
    }
  }
  for (const proto::ClusterShardRecord& shard : state.shards) {
    // The next change records it. Until then, a loss of its replicas would not be detected.
    if (is_initialization_due(state, shard)) lagging_ids.insert(shard.primary());
    bool is_under_replicated = false;
    for (const NodeId id : get_old_replicas(shard)) {
      const proto::ClusterNodeRecord& node = state.nodes.at(id);
      // A worker that only one coordinator cannot reach still replicates.
      if (!is_ready(node) || has_confirmed_suspicion(node) || is_stopping(node) ||
          !has_no_lag_since(*find_status(node), shard.id(), find_status(node)->heartbeat_time) ||
          has_missing_log(shard, id) || std::ranges::count(shard.unannounced_replicas(), id) > 0 ||
          has_schema_lag(node, shard.id())) {
        lagging_ids.insert(id);
        is_under_replicated = true;
      }
    }
    // The target of a move can already be a member.
    for (const NodeId id : get_replicas(shard).last(shard.added_replica_count())) {
      if (!is_ready(state.nodes.at(id))) lagging_ids.insert(id);
    }
    if (is_under_replicated)
      response.set_under_replicated_shard_count(response.under_replicated_shard_count() + 1);
  }
  for (const NodeId id : lagging_ids) response.add_lagging_nodes(state.nodes.at(id).name());
  report_unconfirmed_shards(state, response);
  response.set_serving_shard_count(
      std::ranges::count_if(state.shards, [&](const proto::ClusterShardRecord& shard) {
        const proto::ClusterNodeRecord& primary = state.nodes.at(shard.primary());
        return is_ready(primary) &&
               !find_status(primary)->unserved_start_times.contains(shard.id());
      }));
  return response;
}

}  // namespace tessera
