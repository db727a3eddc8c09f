#pragma once

#include <algorithm>

#include "runtime/event_loop.h"

namespace tessera {

// Limits the partial batches that one direction of a link has in flight. A batch counts as in
// flight for one round-trip time, so no acknowledgement is needed. A link below the limit writes at
// once; one at the limit writes at even intervals (journal/transport.md).
class WritePacer {
 public:
  static constexpr int kMaxInFlightBatchCount = 4;
  // Bounds the delay of a message on a distant link and after a stall.
  static constexpr Duration kMaxRoundTripTime = 32ms;

  // The estimate falls faster than it rises, so that one slow sample delays little.
  void record_round_trip(Duration sample) {
    const Duration difference = std::clamp(sample, 0ns, kMaxRoundTripTime) - round_trip_time_;
    round_trip_time_ += difference / (difference < 0ns ? 4 : 16);
  }
  void record_write(TimePoint now) { idle_time_ = std::max(idle_time_, now) + get_interval(); }
  [[nodiscard]] TimePoint get_next_write_time() const {
    return idle_time_ - (kMaxInFlightBatchCount - 1) * get_interval();
  }

 private:
  [[nodiscard]] Duration get_interval() const { return round_trip_time_ / kMaxInFlightBatchCount; }

  Duration round_trip_time_{};
  // When the intervals of all recorded writes have passed.
  TimePoint idle_time_ = TimePoint::min() + kMaxRoundTripTime;
};

}  // namespace tessera
