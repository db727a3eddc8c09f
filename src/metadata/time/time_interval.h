#pragma once

#include "common/ids.h"
#include "runtime/event_loop.h"

namespace tessera {

// The rates of two monotonic clocks differ by at most 10%.
inline constexpr double kMinClockRate = 0.9;
inline constexpr double kMaxClockRate = 1 / kMinClockRate;
// A node with a wider interval does not use it.
inline constexpr Duration kMaxIntervalWidth = 10ms;
// It covers four sampling intervals, in which a renewal reaches the followers, the time server and
// the coordinators. With its drift margin it must be below kMaxLeaseDuration, for which a restarted
// replica assumes that it has forgotten leases.
inline constexpr Duration kTimeLeaseDuration = 600ms;

// Bounds a remote clock, as a function of the local EventLoop::get_raw_time.
struct TimeInterval {
  // `now` is at least `raw_time` in all methods.
  [[nodiscard]] Timestamp get_earliest(TimePoint now) const {
    return earliest + scale_duration(now - raw_time, min_rate);
  }
  [[nodiscard]] Timestamp get_latest(TimePoint now) const {
    return latest + scale_duration(now - raw_time, max_rate) + 1;
  }
  [[nodiscard]] Duration get_width(TimePoint now) const {
    return Duration(get_latest(now) - get_earliest(now));
  }
  // Returns a local duration after which the remote clock has reached `timestamp`.
  [[nodiscard]] Duration get_time_until(TimePoint now, Timestamp timestamp) const {
    const Timestamp passed = get_earliest(now);
    if (timestamp <= passed) return Duration::zero();
    return Duration(scale_duration(Duration(timestamp - passed), kMaxClockRate) + 1);
  }
  static Timestamp scale_duration(Duration duration, double rate) {
    return static_cast<Timestamp>(static_cast<double>(duration.count()) * rate);
  }

  TimePoint raw_time;
  // The bounds at `raw_time`.
  Timestamp earliest = 0;
  Timestamp latest = 0;
  // Remote nanoseconds per local one.
  double min_rate = kMinClockRate;
  double max_rate = kMaxClockRate;
};

}  // namespace tessera
