#include "controller/failure_detector.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <set>

#include "controller/node_monitor.h"

namespace tessera {
namespace {

// A suspected worker is asked for a heartbeat. Without one in this time, it is paused or cut off.
constexpr Duration kResponseTimeout = 20ms;
// Otherwise its observers must agree for this long.
constexpr Duration kAgreementDuration = 300ms;
// One of several coordinators suffices after this long, since its clients have no other route.
constexpr Duration kSingleCoordinatorDuration = 5s;
// If this many other workers have stalled and recovered within kContentionPeriod, the cause is
// probably contention for a shared host, which failovers increase. Observers must then agree
// longer.
constexpr size_t kContentionWorkerCount = 2;
constexpr Duration kContentionPeriod = 60s;
constexpr Duration kContendedAgreementDuration = 1s;
constexpr Duration kProbeRequestInterval = 800ms;
// A zone has failed only if none of its nodes has sent a heartbeat for this long.
constexpr Duration kZoneSilenceDuration = 500ms;

// A disk is slow if its syncs take this much longer than kSyncDelayFactor times those of any worker
// that logs the same entries.
constexpr Duration kSlowSyncDelay = 150ms;
constexpr int kSyncDelayFactor = 4;
constexpr Duration kSlowDiskDuration = 1500ms;
// Disks with at least this delay are not compared with each other.
constexpr Duration kHungSyncDelay = 2500ms;
// A peak halves in 5 heartbeats.
constexpr int kPeakDecayDivisor = 8;

// At most 1 in this many workers, and at least 1, are suspected at a time.
constexpr size_t kSuspectedShareDivisor = 4;
// An observer that suspects more than 1 in this many of its targets, and more than 1, is ignored.
constexpr size_t kCredibleShareDivisor = 3;

bool is_move_target(const ClusterState& state, NodeId worker_id) {
  return std::ranges::any_of(state.active_moves, [worker_id](const auto& entry) {
    return std::ranges::count(entry.second.new_replicas(), worker_id) > 0;
  });
}

}  // namespace

void FailureDetector::record_heartbeat(const proto::NodeHeartbeatRequest& heartbeat,
                                       TimePoint now) {
  const NodeId node_id = heartbeat.node().id();
  if (heartbeat.peer_health().suspicions().empty()) {
    reports_.erase(node_id);
  } else {
    reports_[node_id] = heartbeat.peer_health();
  }
  if (const auto episode = episodes_.find(node_id); episode != episodes_.end()) {
    episode->second.has_responded = true;
  }
  DiskStatus& disk = disks_[node_id];
  disk.sync_delay = Duration(heartbeat.sync_delay_nanoseconds());
  disk.peak_sync_delay =
      std::max(disk.sync_delay, disk.peak_sync_delay - disk.peak_sync_delay / kPeakDecayDivisor);
  if (disk.sync_delay < kSlowSyncDelay) {
    disk.slow_start_time.reset();
  } else if (!disk.slow_start_time) {
    disk.slow_start_time = now;
  }
}

std::map<NodeId, FailureDetector::Evidence> FailureDetector::collect_evidence(
    const ClusterState& state, const NodeMonitor& monitor) const {
  std::map<NodeId, Evidence> evidence_by_worker;
  for (const auto& [observer_id, report] : reports_) {
    const auto observer = state.nodes.find(observer_id);
    if (observer == state.nodes.end() || !monitor.is_responsive(observer->second)) continue;
    std::vector<Evidence*> accused;
    size_t unconfirmed_count = 0;
    for (const proto::PeerSuspicion& suspicion : report.suspicions()) {
      const auto entry = state.nodes.find(suspicion.node_id());
      if (entry == state.nodes.end()) continue;
      const proto::ClusterNodeRecord& worker = entry->second;
      if (worker.incarnation() != suspicion.incarnation() || !monitor.is_alive(worker)) continue;
      if (!suspicion.is_late() && monitor.get_connection(worker) != 0) continue;
      Evidence& evidence = evidence_by_worker[worker.id()];
      if (suspicion.is_unreachable()) ++evidence.unreachable_count;
      if (!suspicion.is_late()) continue;
      accused.push_back(&evidence);
      if (!monitor.is_suspected(worker)) ++unconfirmed_count;
    }
    if (monitor.has_confirmed_suspicion(observer->second) ||
        unconfirmed_count > std::max<size_t>(1, report.target_count() / kCredibleShareDivisor)) {
      continue;
    }
    for (Evidence* evidence : accused) {
      ++evidence->observer_count;
      if (get_node_role(observer->second) == NodeRole::kCoordinator) ++evidence->coordinator_count;
    }
  }
  return evidence_by_worker;
}

bool FailureDetector::is_host_contended(NodeId worker_id) const {
  return recovery_times_.size() - recovery_times_.count(worker_id) >= kContentionWorkerCount;
}

bool FailureDetector::confirm_suspicion(const Evidence& evidence, size_t live_coordinator_count,
                                        bool is_contended, Episode& episode, TimePoint now) {
  const bool is_corroborated = evidence.observer_count >= 2;
  episode.was_corroborated |= is_corroborated;
  if (!is_corroborated &&
      evidence.coordinator_count < std::max<size_t>(1, live_coordinator_count)) {
    episode.agreement_time.reset();
    return false;
  }
  if (!episode.agreement_time) episode.agreement_time = now;
  if (is_contended) return now - *episode.agreement_time >= kContendedAgreementDuration;
  return now - *episode.agreement_time >= kAgreementDuration ||
         (is_corroborated && !episode.has_responded &&
          now - episode.probe_request_time >= kResponseTimeout);
}

std::vector<NodeId> FailureDetector::find_slow_disks(const ClusterState& state,
                                                     const NodeMonitor& monitor, TimePoint now) {
  std::erase_if(disks_, [&](const auto& entry) {
    const auto node = state.nodes.find(entry.first);
    return node == state.nodes.end() || !monitor.is_responsive(node->second);
  });
  std::vector<NodeId> worker_ids;
  for (const auto& [worker_id, disk] : disks_) {
    if (!disk.slow_start_time || now - *disk.slow_start_time < kSlowDiskDuration) continue;
    std::optional<Duration> peer_delay;
    for (const NodeId peer_id : list_replica_peers(state, worker_id)) {
      if (!disks_.contains(peer_id) || monitor.has_confirmed_suspicion(state.nodes.at(peer_id)))
        continue;
      if (std::min(disk.sync_delay, disks_.at(peer_id).sync_delay) >= kHungSyncDelay) continue;
      peer_delay = std::max(peer_delay.value_or(0ms), disks_.at(peer_id).peak_sync_delay);
    }
    if (peer_delay && disk.sync_delay >= kSlowSyncDelay + kSyncDelayFactor * *peer_delay) {
      worker_ids.push_back(worker_id);
    }
  }
  return worker_ids;
}

// A zone exceeds the shares that limit suspicions and the reports of one observer.
bool FailureDetector::detect_zone_failures(const ClusterState& state, NodeMonitor& monitor) const {
  if (reports_.empty()) return false;
  std::map<NodeId, size_t> observer_counts;
  for (const auto& [observer_id, report] : reports_) {
    const auto observer = state.nodes.find(observer_id);
    if (observer == state.nodes.end() || !monitor.is_responsive(observer->second)) continue;
    for (const proto::PeerSuspicion& suspicion : report.suspicions())
      ++observer_counts[suspicion.node_id()];
  }
  struct Zone {
    std::vector<const proto::ClusterNodeRecord*> nodes;
    size_t worker_count = 0;
    size_t reported_worker_count = 0;
    bool has_recent_heartbeat = false;
  };
  std::map<std::string_view, Zone> zones;
  for (const auto& [id, node] : state.nodes) {
    if (!node.is_alive() || node.zone().empty()) continue;
    Zone& zone = zones[node.zone()];
    if (monitor.is_alive(node)) zone.nodes.push_back(&node);
    // The live nodes repeat their heartbeats as soon as a new leader is elected.
    zone.has_recent_heartbeat |=
        monitor.get_heartbeat_age(node) <
        (monitor.find_heartbeat(id) == nullptr ? kHeartbeatInterval : kZoneSilenceDuration);
    if (get_node_role(node) != NodeRole::kWorker) continue;
    ++zone.worker_count;
    if (observer_counts[id] >= 2) ++zone.reported_worker_count;
  }
  bool has_new_failure = false;
  for (const auto& [name, zone] : zones) {
    if (zone.has_recent_heartbeat || zone.nodes.size() < 2 ||
        2 * zone.reported_worker_count <= zone.worker_count) {
      continue;
    }
    spdlog::warn("zone {} has failed: none of its nodes responds", name);
    for (const proto::ClusterNodeRecord* node : zone.nodes) monitor.record_failure(*node);
    has_new_failure = true;
  }
  return has_new_failure;
}

FailureDetector::Evaluation FailureDetector::evaluate_reports(const ClusterState& state,
                                                              NodeMonitor& monitor, TimePoint now) {
  size_t live_coordinator_count = 0;
  size_t live_worker_count = 0;
  size_t suspected_count = 0;
  for (const auto& [id, node] : state.nodes) {
    if (!node.is_alive()) continue;
    ++(get_node_role(node) == NodeRole::kWorker ? live_worker_count : live_coordinator_count);
    if (monitor.has_confirmed_suspicion(node)) ++suspected_count;
  }
  Evaluation evaluation{.has_new_failure = detect_zone_failures(state, monitor)};
  const auto suspect_worker = [&](const proto::ClusterNodeRecord& worker, std::string_view cause,
                                  bool is_confirmed = true) {
    if (!monitor.has_confirmed_suspicion(worker)) {
      if (suspected_count >= std::max<size_t>(1, live_worker_count / kSuspectedShareDivisor))
        return;
      ++suspected_count;
    }
    if (!monitor.is_suspected(worker)) {
      evaluation.has_new_failure = true;
      spdlog::warn("{} is suspected: {}", worker.name(), cause);
    }
    monitor.record_suspicion(worker, is_confirmed);
  };

  const std::map<NodeId, Evidence> evidence_by_worker = collect_evidence(state, monitor);
  for (const auto& [worker_id, episode] : episodes_) {
    const auto worker = state.nodes.find(worker_id);
    if (episode.was_corroborated && !evidence_by_worker.contains(worker_id) &&
        worker != state.nodes.end() && monitor.is_responsive(worker->second) &&
        monitor.has_reported_for(worker->second, now - episode.start_time)) {
      recovery_times_[worker_id] = now;
    }
  }
  std::erase_if(recovery_times_,
                [now](const auto& entry) { return now - entry.second > kContentionPeriod; });
  std::erase_if(episodes_,
                [&](const auto& entry) { return !evidence_by_worker.contains(entry.first); });
  std::vector<NodeId> unconfirmed_ids;
  for (const auto& [worker_id, evidence] : evidence_by_worker) {
    const proto::ClusterNodeRecord& worker = state.nodes.at(worker_id);
    Episode& episode = episodes_.try_emplace(worker_id, Episode{.start_time = now}).first->second;
    if (now - kProbeRequestInterval >= episode.probe_request_time) {
      episode.probe_request_time = now;
      episode.has_responded = false;
      evaluation.probe_target_ids.push_back(worker_id);
    }
    if ((evidence.unreachable_count > 0 && monitor.record_exit_if_disconnected(worker)) ||
        (evidence.unreachable_count > 1 && monitor.record_absence_if_silent(worker))) {
      evaluation.has_new_failure = true;
    } else if (confirm_suspicion(evidence, live_coordinator_count, is_host_contended(worker_id),
                                 episode, now)) {
      // A new leader would otherwise wait for the first heartbeat of a worker that has failed.
      if (monitor.record_absence_if_silent(worker)) {
        evaluation.has_new_failure = true;
      } else {
        suspect_worker(worker, "it does not respond to the probes of other nodes in time");
      }
    } else if (evidence.coordinator_count > 0 &&
               now - episode.start_time >= kSingleCoordinatorDuration &&
               !is_move_target(state, worker_id)) {
      // Existing suspicions have priority over new ones.
      unconfirmed_ids.insert(
          monitor.is_suspected(worker) ? unconfirmed_ids.begin() : unconfirmed_ids.end(),
          worker_id);
    }
  }
  for (const NodeId worker_id : find_slow_disks(state, monitor, now)) {
    suspect_worker(state.nodes.at(worker_id),
                   "its log syncs or disk reads take much longer than its peers'");
  }
  // These are evaluated last, so that they expire if confirmed suspicions reach the limit.
  for (const NodeId worker_id : unconfirmed_ids) {
    suspect_worker(state.nodes.at(worker_id), "one coordinator cannot reach it",
                   /*is_confirmed=*/false);
  }
  return evaluation;
}

bool FailureDetector::has_recent_suspicion(TimePoint now) const {
  return std::ranges::any_of(episodes_, [now](const auto& entry) {
    return now - entry.second.start_time < kProbeRequestInterval;
  });
}

std::vector<NodeId> list_replica_peers(const ClusterState& state, NodeId worker_id) {
  std::set<NodeId> peer_ids;
  for (const proto::ClusterShardRecord& shard : state.shards) {
    if (std::ranges::count(shard.replicas(), worker_id) == 0) continue;
    peer_ids.insert(shard.replicas().begin(), shard.replicas().end());
  }
  peer_ids.erase(worker_id);
  return {peer_ids.begin(), peer_ids.end()};
}

}  // namespace tessera
