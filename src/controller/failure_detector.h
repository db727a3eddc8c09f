#pragma once

#include <map>
#include <optional>
#include <vector>

#include "controller/cluster_state.h"

namespace tessera {

class NodeMonitor;

// Decides from the reports of other nodes which workers have failed, long before their heartbeats
// time out, and also if those continue. docs/internals/replication.md lists the rules. A wrong
// decision costs a failover, and never safety.
class FailureDetector {
 public:
  struct Evaluation {
    // A worker has become suspected, or has exited.
    bool has_new_failure = false;
    // The workers that their observers should probe now.
    std::vector<NodeId> probe_target_ids;
  };

  void record_heartbeat(const proto::NodeHeartbeatRequest& heartbeat, TimePoint now);
  // Records the failures in `monitor`.
  Evaluation evaluate_reports(const ClusterState& state, NodeMonitor& monitor, TimePoint now);
  // True if a decision can fall due without another report, before the next monitor tick.
  [[nodiscard]] bool has_recent_suspicion(TimePoint now) const;

 private:
  // What the last heartbeats of the observers say about one worker.
  struct Evidence {
    size_t observer_count = 0;
    size_t coordinator_count = 0;
    // The observers that cannot connect to it.
    size_t unreachable_count = 0;
  };
  // A period in which some observer suspects the worker.
  struct Episode {
    TimePoint start_time;
    TimePoint probe_request_time = TimePoint::min();
    std::optional<TimePoint> agreement_time;
    // The worker has sent a heartbeat since `probe_request_time`.
    bool has_responded = false;
    bool was_corroborated = false;
  };
  struct DiskStatus {
    Duration sync_delay{};
    // The longest recent delay, which decays.
    Duration peak_sync_delay{};
    std::optional<TimePoint> slow_start_time;
  };

  [[nodiscard]] std::map<NodeId, Evidence> collect_evidence(const ClusterState& state,
                                                            const NodeMonitor& monitor) const;
  static bool confirm_suspicion(const Evidence& evidence, size_t live_coordinator_count,
                                bool is_contended, Episode& episode, TimePoint now);
  [[nodiscard]] bool is_host_contended(NodeId worker_id) const;
  // Returns whether it has recorded the failure of a zone's nodes in `monitor`.
  bool detect_zone_failures(const ClusterState& state, NodeMonitor& monitor) const;
  std::vector<NodeId> find_slow_disks(const ClusterState& state, const NodeMonitor& monitor,
                                      TimePoint now);

  // The observers that suspect any worker.
  std::map<NodeId, proto::PeerHealthReport> reports_;
  std::map<NodeId, Episode> episodes_;
  // When a corroborated episode of each worker last ended without the loss of its process.
  std::map<NodeId, TimePoint> recovery_times_;
  std::map<NodeId, DiskStatus> disks_;
};

// Returns the other workers that have a replica of one of the shards of `worker_id`, sorted.
std::vector<NodeId> list_replica_peers(const ClusterState& state, NodeId worker_id);

}  // namespace tessera
