#pragma once

#include <deque>

#include "controller/node_monitor.h"

namespace tessera {

// Derives the garbage collection horizon from the reported snapshots and clocks. A snapshot can be
// taken just after a report, so the horizon trails the reports. The delay is measured on the
// leader's monotonic clock: a hybrid clock can jump, and barely advances while it is ahead.
class HorizonTracker {
 public:
  void record_reports(const ClusterState& state, const NodeMonitor& monitor, TimePoint now);

  [[nodiscard]] Timestamp get_horizon() const { return horizon_; }
  // Returns a recent value of the highest clock of any worker.
  [[nodiscard]] Timestamp get_min_clock_timestamp() const { return min_clock_timestamp_; }

 private:
  struct Sample {
    TimePoint time;
    Timestamp oldest_snapshot = kMaxTimestamp;
    Timestamp highest_clock = 0;
  };

  std::deque<Sample> samples_;
  Timestamp horizon_ = 0;
  Timestamp min_clock_timestamp_ = 0;
};

}  // namespace tessera
