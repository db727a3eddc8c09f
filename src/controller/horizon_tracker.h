#pragma once

#include <deque>

#include "controller/node_monitor.h"

namespace tessera {

// Derives the garbage collection horizon from the reported snapshots and clocks. A snapshot can be
// taken just after a report, so the horizon trails the reports. The delay is measured on the
// leader's monotonic clock: a hybrid clock can jump, and barely advances while it is ahead.
class HorizonTracker {
 public:
  void record_reports(const ClusterState& state, const NodeMonitor& monitor,
                      Duration heartbeat_interval, TimePoint now);

  [[nodiscard]] Timestamp get_horizon() const { return horizon_; }
  // Returns a horizon that trails the reports by their actual age instead of their lifetime.
  [[nodiscard]] Timestamp get_vacuum_horizon() const { return vacuum_horizon_; }
  // Returns a recent value of the highest clock of any worker.
  [[nodiscard]] Timestamp get_min_clock_timestamp() const { return min_clock_timestamp_; }

 private:
  struct Sample {
    TimePoint time;
    Timestamp oldest_snapshot = kMaxTimestamp;
    Timestamp highest_clock = 0;
  };

  // Returns a lower bound of the reports since `start_time`.
  [[nodiscard]] Timestamp find_oldest_snapshot(TimePoint start_time) const;

  std::deque<Sample> samples_;
  Timestamp horizon_ = 0;
  Timestamp vacuum_horizon_ = 0;
  Timestamp min_clock_timestamp_ = 0;
};

}  // namespace tessera
