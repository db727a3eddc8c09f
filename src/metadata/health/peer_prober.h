#pragma once

#include <functional>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "metadata/cluster_map.h"
#include "metadata/heartbeat.pb.h"
#include "rpc/rpc_node.h"
#include "runtime/wait_queue.h"

namespace tessera {

// Probes the workers that this process depends on, from its monitor loop to theirs, and suspects
// those that respond much later than the others. The controller decides what follows from that.
//
// Timeouts are counted in ticks that the loop ran, so a stall of this process accuses nobody. The
// public methods are thread-safe.
class PeerProber {
 public:
  using Suspicions = std::vector<proto::PeerSuspicion>;

  // `listener` is called on the monitor loop with all suspicions, after each change. An idle
  // coordinator continues to probe at a low rate, and an idle worker stops.
  PeerProber(RpcNode& monitor_node, NodeRole role, std::function<void(Suspicions)> listener);

  void set_targets(std::vector<NodeInfo> nodes);
  // Probes all targets for the next second. A worker's rate follows `utilization_percent`.
  void mark_active(int utilization_percent);
  // Probes one target, which another node suspects, at the full rate for the next second.
  void watch_target(NodeId node_id);

 private:
  enum class ConnectionState : uint8_t { kUnopened, kOpen, kLost };

  struct Target {
    NodeInfo node;
    bool is_late = false;
    bool is_unreachable = false;
    bool is_probe_outstanding = false;
    // Since the first probe after the last response, if there is one.
    std::optional<Duration> wait_duration;
    TimePoint probe_time = TimePoint::min();
    TimePoint watch_deadline = TimePoint::min();
    ConnectionState connection_state = ConnectionState::kUnopened;
    // The longest recent round trip, which decays, and the shortest one ever.
    Duration peak_round_trip{};
    std::optional<Duration> min_round_trip;
    // The sum of the round trips, less the limit of their mean for each.
    Duration slow_duration{};
  };

  Task<> run_ticks();
  void replace_targets(const std::vector<NodeInfo>& nodes);
  void update_normal_round_trip();
  void advance_wait_durations();
  // Returns the time until the next tick.
  Duration send_due_probes();
  void send_probe(Target& target);
  void record_response(Target& target);
  // Returns the part of a round trip to `target` that its distance and the common load explain.
  [[nodiscard]] Duration get_allowance(const Target& target) const;
  // `flag` is `is_late` or `is_unreachable` of a target.
  void set_suspicion_flag(bool& flag, bool value);
  void publish_suspicions();

  RpcNode& rpc_node_;
  EventLoop& loop_;
  const NodeRole role_;
  std::function<void(Suspicions)> listener_;
  std::map<NodeId, Target> targets_;
  // The median of the targets' peaks, or of their current waits.
  Duration normal_round_trip_{};
  NodeId last_routine_target_id_ = 0;
  TimePoint activity_deadline_ = TimePoint::min();
  int utilization_percent_ = 0;
  TimePoint idle_probe_time_ = TimePoint::min();
  WaitQueue activated_;
};

// Returns the workers that node `node_id` probes: those that it sends requests to.
std::vector<NodeInfo> list_probe_targets(const ClusterMap& map, NodeId node_id, NodeRole role);

}  // namespace tessera
