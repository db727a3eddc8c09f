#pragma once

#include <algorithm>

#include "runtime/event_loop.h"

namespace tessera {

// Keeps the commits of one worker loop from being acknowledged while a snapshot is being announced.
// Otherwise a client could start another commit, which a slower clock puts below that snapshot
// although the first one is above it.
class AcknowledgementDelay {
 public:
  // Returns how long one node must wait so that `duration` passes on any other. The rates of
  // monotonic clocks differ by at most 10%.
  static Duration add_drift_margin(Duration duration) { return duration + duration / 8; }

  void extend_delay(TimePoint now, Duration duration) {
    end_time_ = std::max(end_time_, now + add_drift_margin(duration));
  }
  // Returns the time for which the receiver of a vote or a commit must wait.
  [[nodiscard]] Duration get_remaining_delay(TimePoint now) const {
    return now < end_time_ ? add_drift_margin(end_time_ - now) : Duration::zero();
  }

 private:
  TimePoint end_time_ = TimePoint::min();
};

}  // namespace tessera
