#pragma once

#include <algorithm>

#include "runtime/event_loop.h"

namespace tessera {

// Limits the partial batches that one direction of a link has in flight. A batch counts as in
// flight for one round-trip time, so no acknowledgement is needed. A link below the limit writes at
// once; one at the limit writes at even intervals (journal/transport.md).
//
// Each packet costs both ends CPU time. While either end is busy, messages would wait for it
// anyway, so the intervals grow with its utilization, up to two round trips.
class WritePacer {
 public:
  static constexpr int kMaxInFlightBatchCount = 4;
  // Bounds the delay of a message on a distant link and after a stall.
  static constexpr Duration kMaxRoundTripTime = 32ms;
  static constexpr Duration kMaxInterval = 16ms;

  // The estimate falls faster than it rises, so that one slow sample delays little.
  void record_round_trip(Duration sample) {
    const Duration difference = std::clamp(sample, 0ns, kMaxRoundTripTime) - round_trip_time_;
    round_trip_time_ += difference / (difference < 0ns ? 4 : 16);
  }
  // `percent` is the utilization of the busier end of the link.
  void record_utilization(int percent) {
    excess_percent_ = std::clamp(percent, kLowUtilizationPercent, kHighUtilizationPercent) -
                      kLowUtilizationPercent;
  }
  void record_write(TimePoint now) { idle_time_ = std::max(idle_time_, now) + get_interval(); }
  [[nodiscard]] TimePoint get_next_write_time() const {
    return idle_time_ - (kMaxInFlightBatchCount - 1) * get_interval();
  }

 private:
  // Between these two, the factor of the interval rises linearly from 1 to kMaxIntervalFactor.
  static constexpr int kLowUtilizationPercent = 45;
  static constexpr int kHighUtilizationPercent = 80;
  static constexpr int kMaxIntervalFactor = 8;

  [[nodiscard]] Duration get_interval() const {
    const Duration interval = round_trip_time_ / kMaxInFlightBatchCount;
    const Duration extension = interval * (kMaxIntervalFactor - 1) * excess_percent_ /
                               (kHighUtilizationPercent - kLowUtilizationPercent);
    return std::min(interval + extension, kMaxInterval);
  }

  Duration round_trip_time_{};
  // The utilization above kLowUtilizationPercent.
  int excess_percent_ = 0;
  // When the intervals of all recorded writes have passed.
  TimePoint idle_time_ = TimePoint::min() + kMaxInFlightBatchCount * kMaxInterval;
};

}  // namespace tessera
