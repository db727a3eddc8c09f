#pragma once

#include <cstdint>
#include <map>
#include <set>

#include "controller/cluster_state.h"
#include "controller/move_pacer.h"
#include "controller/term_reports.h"
#include "rpc/rpc_node.h"

namespace tessera {

inline constexpr Duration kMonitorTickInterval = 100ms;
// Well above the duration of a takeover, which includes the expiry of the previous lease.
inline constexpr Duration kStallTimeout = 3s;

// The highest values that any node has reported.
struct ReportedMaxima {
  uint64_t map_version = 0;
  Epoch epoch = 0;
  uint64_t id_block = 0;
  Timestamp timestamp = 0;
};

// What the leader has learned from heartbeats since its election. None of it is durable.
//
// Time is counted in ticks that the leader ran, not read from a clock. A pause of the controller
// therefore counts as one tick, and cannot make a node appear silent.
class NodeMonitor {
 public:
  void advance_tick() { time_ += kMonitorTickInterval; }
  // `heartbeat` is from the process that is recorded for the node, or is about to replace it.
  void record_heartbeat(const proto::NodeHeartbeatRequest& heartbeat, ConnectionId connection_id);
  // Restarts the heartbeat timeout of the live `node`, up to kMaxBusyDuration after its heartbeat.
  void record_busy_node(const proto::ClusterNodeRecord& node);
  // Returns the node that used the connection, or 0.
  NodeId record_disconnect(ConnectionId connection_id);
  // If the connection of `node` has closed, returns true and makes is_alive false until its next
  // heartbeat.
  bool record_exit_if_disconnected(const proto::ClusterNodeRecord& node);
  // If `node` has not reported to this leader, returns true and makes is_alive false until it does.
  bool record_absence_if_silent(const proto::ClusterNodeRecord& node);
  // Makes is_alive false until the next heartbeat of `node`.
  void record_failure(const proto::ClusterNodeRecord& node);
  // Discards the witnessed stops and the TermReports. Call it whenever another leader can have
  // written to the metadata store.
  void start_term(uint64_t term_token, uint64_t map_version);
  TermReports& get_term_reports() { return term_reports_; }
  // Makes is_suspected true for the next second, and has_confirmed_suspicion if `is_confirmed`.
  void record_suspicion(const proto::ClusterNodeRecord& node, bool is_confirmed);

  // Returns the last heartbeat of each node.
  [[nodiscard]] std::vector<const proto::NodeHeartbeatRequest*> get_heartbeats() const;
  // Returns the last heartbeat of any process of the node, or null.
  [[nodiscard]] const proto::NodeHeartbeatRequest* find_heartbeat(NodeId node_id) const;
  [[nodiscard]] const ReportedMaxima& get_reported_maxima() const { return maxima_; }
  // Returns the highest frame count that the process of `node` is known to have synced.
  [[nodiscard]] uint64_t get_frame_count(const proto::ClusterNodeRecord& node) const;
  [[nodiscard]] const TermReports& get_term_reports() const { return term_reports_; }
  [[nodiscard]] Duration get_term_duration() const { return time_ - term_start_time_; }
  // Returns the open connection of the process that `node` describes, or 0.
  [[nodiscard]] ConnectionId get_connection(const proto::ClusterNodeRecord& node) const;
  // True once every node that `state` records as alive has reported or has had time to.
  [[nodiscard]] bool has_initial_reports(const ClusterState& state) const;
  // Returns the value that node.is_alive() should have.
  [[nodiscard]] bool is_alive(const proto::ClusterNodeRecord& node) const;
  // Stricter than is_alive: the process is connected, has sent a heartbeat recently, and its node
  // is not abandoned.
  [[nodiscard]] bool is_responsive(const proto::ClusterNodeRecord& node) const;
  [[nodiscard]] bool is_suspected(const proto::ClusterNodeRecord& node) const;
  // True if `node` is suspected, and one broken link to a coordinator cannot be the only cause.
  [[nodiscard]] bool has_confirmed_suspicion(const proto::ClusterNodeRecord& node) const;
  // True if has_confirmed_suspicion has been true for 10 s.
  [[nodiscard]] bool is_persistently_suspected(const proto::ClusterNodeRecord& node) const;
  [[nodiscard]] bool is_stopping(const proto::ClusterNodeRecord& node) const;
  // True if a process of the worker has reported its closed log during this term.
  [[nodiscard]] bool has_witnessed_stop(NodeId worker_id) const {
    return stopped_ids_.contains(worker_id);
  }
  // True if the registered process of `node` has sent a heartbeat during this term.
  [[nodiscard]] bool has_witnessed_process(const proto::ClusterNodeRecord& node) const {
    const auto entry = witnessed_tokens_.find(node.id());
    return entry != witnessed_tokens_.end() && entry->second == node.process_token();
  }
  // Returns the utilization of the busiest event loop of `node`, from 0 to 1, over about 5 s.
  [[nodiscard]] double get_utilization(const proto::ClusterNodeRecord& node) const;
  // Returns the value that shard.lacks_eligible_majority() should have.
  [[nodiscard]] bool lacks_eligible_majority(const ClusterState& state,
                                             const proto::ClusterShardRecord& shard) const;
  // True if the worker has reported a full disk for at least `duration`.
  [[nodiscard]] bool is_disk_full(const proto::ClusterNodeRecord& node, Duration duration) const;
  // True if `node` is responsive, neither suspected nor stopping, and its disk is not full.
  [[nodiscard]] bool accepts_primaries(const proto::ClusterNodeRecord& node) const;
  // Returns the capacity of the node's MovePacer.
  [[nodiscard]] int get_move_capacity(const proto::ClusterNodeRecord& node) const;
  // True if `node` is responsive and not stopping, and for `duration` has been neither suspected
  // nor reported its replica as lagging. A node that is suspected repeatedly needs longer, unless
  // `duration` is 0. Its disk can be full, because it then still votes, and serves reads.
  [[nodiscard]] bool is_caught_up(const proto::ClusterNodeRecord& node, ShardId shard_id,
                                  Duration duration) const;
  // True if the last heartbeat of `node` was built from a map of at least `map_version`.
  [[nodiscard]] bool has_reported_on(const proto::ClusterNodeRecord& node,
                                     uint64_t map_version) const;
  // True if the process of `node` has sent heartbeats for `duration`, without a long gap.
  [[nodiscard]] bool has_reported_for(const proto::ClusterNodeRecord& node,
                                      Duration duration) const;
  // True if the heartbeats of `node` have had `departure_version` for at least `duration`.
  [[nodiscard]] bool has_reported_departure(const proto::ClusterNodeRecord& node,
                                            uint64_t departure_version, Duration duration) const;
  // The same for `abandonment_version` or a later one.
  [[nodiscard]] bool has_reported_abandonment(const proto::ClusterNodeRecord& node,
                                              uint64_t abandonment_version,
                                              Duration duration) const;
  // True if the replica of `shard` on `node` has caught up since its process started.
  [[nodiscard]] bool has_current_replica(const proto::ClusterNodeRecord& node,
                                         const proto::ClusterShardRecord& shard) const;
  // True if `node` has reported on its replica of `shard`, which is neither incomplete nor
  // outdated.
  [[nodiscard]] bool has_complete_replica(const proto::ClusterNodeRecord& node,
                                          const proto::ClusterShardRecord& shard) const;
  // True if the last heartbeat of `node` has listed the replica as incomplete.
  [[nodiscard]] bool has_incomplete_replica(const proto::ClusterNodeRecord& node,
                                            ShardId shard_id) const;
  // True if shard.is_initialized() is false and should be true.
  [[nodiscard]] bool is_initialization_due(const ClusterState& state,
                                           const proto::ClusterShardRecord& shard) const;
  // True if the responsive `primary` has reported that it serves this version of `shard`.
  [[nodiscard]] bool is_serving(const proto::ClusterNodeRecord& primary,
                                const proto::ClusterShardRecord& shard) const;
  // True if `primary` has reported for `duration` that it cannot serve `shard_id`.
  [[nodiscard]] bool is_stalled(const proto::ClusterNodeRecord& primary, ShardId shard_id,
                                Duration duration = kStallTimeout) const;
  // Returns the time since the last heartbeat of any process of `node`, or since the election.
  [[nodiscard]] Duration get_heartbeat_age(const proto::ClusterNodeRecord& node) const;
  // Returns 0 if `node` has not reported.
  [[nodiscard]] uint64_t get_free_byte_count(const proto::ClusterNodeRecord& node) const;
  // Returns the report of `primary` on this version of `shard`, or null.
  [[nodiscard]] const proto::ShardProgressReport* find_progress(
      const proto::ClusterNodeRecord& primary, const proto::ClusterShardRecord& shard) const;
  // True if `primary` has reported that the transfer of `shard` waits for a long transaction.
  [[nodiscard]] bool is_transfer_blocked(const proto::ClusterNodeRecord& primary,
                                         const proto::ClusterShardRecord& shard) const;

  [[nodiscard]] proto::ClusterStatusResponse build_status(const ClusterState& state) const;

 private:
  struct NodeStatus {
    proto::NodeHeartbeatRequest heartbeat;
    ConnectionId connection_id = 0;
    uint64_t heartbeat_number = 0;
    Duration heartbeat_time{};
    Duration busy_time{};
    // The start of the current series of heartbeats of a registered process that has no long gap.
    Duration reporting_start_time = Duration::max();
    bool has_exited = false;
    // The first heartbeat of the current series that reports a full disk.
    Duration disk_full_time{};
    // The first heartbeat with the current departure_version.
    Duration departure_report_time{};
    // The same for abandonment_version.
    Duration abandonment_report_time{};
    Duration confirmation_start_time{};
    Duration confirmation_end_time = Duration::min();
    Duration suspicion_end_time = Duration::min();
    // Extends the wait for the return of primaries after a suspicion.
    Duration suspicion_backoff{};
    MovePacer move_pacer;
    double utilization = 0;
    // The last heartbeat that listed each shard as lagging, or the expiry of its primary's report.
    std::map<ShardId, Duration> lagging_times;
    // For each shard that the last heartbeat listed as unserved, the first one of that series.
    std::map<ShardId, Duration> unserved_start_times;
  };

  void record_log_position(const proto::LogPosition& position);
  // True if `status` has reported since `start_time`, and `shard_id` has not lagged since.
  [[nodiscard]] static bool has_no_lag_since(const NodeStatus& status, ShardId shard_id,
                                             Duration start_time);
  [[nodiscard]] bool has_reported_on_replica(const proto::ClusterNodeRecord& node,
                                             const proto::ClusterShardRecord& shard) const;
  // See ClusterStatusResponse.redundant_workers.
  [[nodiscard]] bool is_redundant_worker(const ClusterState& state,
                                         const proto::ClusterNodeRecord& node) const;
  void report_unconfirmed_shards(const ClusterState& state,
                                 proto::ClusterStatusResponse& response) const;
  // Returns null unless the last heartbeat came from the process that `node` describes.
  [[nodiscard]] const NodeStatus* find_status(const proto::ClusterNodeRecord& node) const;

  Duration time_{};
  Duration term_start_time_{};
  std::map<NodeId, NodeStatus> statuses_;
  // The highest count that a worker's process or a witness has reported, by `first_segment_id`.
  std::map<uint64_t, uint64_t> frame_counts_;
  std::set<NodeId> absent_ids_;
  std::set<NodeId> stopped_ids_;
  std::map<NodeId, uint64_t> witnessed_tokens_;
  ReportedMaxima maxima_;
  TermReports term_reports_{0, 0};
};

}  // namespace tessera
