#pragma once

#include <deque>

#include "controller/node_monitor.h"
#include "metadata/quorum/quorum_client.h"

namespace tessera {

// Derives the garbage collection horizon from the reported snapshots and the stable timestamp,
// which every later snapshot reaches. A snapshot can be taken just after a report, so the horizon
// trails the reports. The delay is measured on the leader's monotonic clock: timestamps can jump,
// and barely advance while they are ahead of the wall clocks.
class HorizonTracker {
 public:
  // Starts a round of `quorum` if the clock of a worker is above the stable timestamp.
  void record_reports(const ClusterState& state, const NodeMonitor& monitor, QuorumClient& quorum,
                      Duration heartbeat_interval, TimePoint now);

  [[nodiscard]] Timestamp get_horizon() const { return horizon_; }
  // Returns a horizon that trails the reports by their actual age instead of their lifetime.
  [[nodiscard]] Timestamp get_vacuum_horizon() const { return vacuum_horizon_; }
  // Returns a stable timestamp.
  [[nodiscard]] Timestamp get_min_clock_timestamp() const { return min_clock_timestamp_; }

 private:
  struct Sample {
    TimePoint time;
    Timestamp oldest_snapshot = kMaxTimestamp;
  };

  // Returns a lower bound of the reports since `start_time`.
  [[nodiscard]] Timestamp find_oldest_snapshot(TimePoint start_time) const;

  std::deque<Sample> samples_;
  TimePoint next_round_time_ = TimePoint::min();
  Timestamp horizon_ = 0;
  Timestamp vacuum_horizon_ = 0;
  Timestamp min_clock_timestamp_ = 0;
};

}  // namespace tessera
