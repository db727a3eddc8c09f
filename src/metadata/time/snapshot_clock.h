#pragma once

#include <optional>

#include "metadata/time/time_interval.h"

namespace tessera {

// The snapshots that the workers' time leases cover, according to one response of the time server.
struct SnapshotWindow {
  TimeInterval interval;
  Timestamp min_snapshot = 0;
  Timestamp max_snapshot = 0;
  // On EventLoop::get_time, because the raw clock omits a suspension.
  TimePoint expiry = TimePoint::min();
};

// Gives one coordinator event loop its snapshots without a message. Not thread-safe.
class SnapshotClock {
 public:
  struct Snapshot {
    // At or above each commit that any client has learned of.
    Timestamp timestamp = 0;
    // The commits that start after this delay are above `timestamp`, on all shards.
    Duration delay{};
  };

  // `request_windows` is called about once per second while snapshots are frequent.
  SnapshotClock(const EventLoop& loop, Callback request_windows)
      : loop_(loop), request_windows_(std::move(request_windows)) {}

  void set_window(const SnapshotWindow& window) { window_ = window; }
  // Returns a snapshot of at least `min_timestamp`, or nothing if the window has none.
  std::optional<Snapshot> try_take_snapshot(Timestamp min_timestamp);
  // Frequent calls keep the time leases in force.
  void count_snapshot(TimePoint now);
  // A round has found the time leases in force, so even rare snapshots should use them.
  void record_time_lease();

 private:
  const EventLoop& loop_;
  Callback request_windows_;
  SnapshotWindow window_;
  TimePoint count_start_time_ = TimePoint::min();
  uint32_t snapshot_count_ = 0;
};

}  // namespace tessera
