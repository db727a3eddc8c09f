#pragma once

#include <deque>

#include "metadata/time/time_interval.h"

namespace tessera {

// Derives a TimeInterval from readings of one remote clock. It measures the ratio of the two
// clocks' rates, and assumes only that this ratio varies by at most 0.1% within 8 s.
class ClockEstimator {
 public:
  // The remote clock had `value` between the two local raw times.
  struct Sample {
    TimePoint send_time;
    TimePoint receive_time;
    Timestamp value = 0;
  };

  // Samples must not overlap. Returns false, and discards the earlier samples, if `sample`
  // contradicts them.
  bool add_sample(const Sample& sample);
  // Call it when the remote clock is replaced. An earlier violation still counts, because the local
  // clock can have caused it.
  void discard_samples() { samples_.clear(); }
  // False from a contradiction until the samples have been consistent for 8 s.
  [[nodiscard]] bool is_rate_stable() const { return remaining_verification_ <= Duration::zero(); }
  // Requires a sample.
  [[nodiscard]] const TimeInterval& get_interval() const { return interval_; }
  // Returns when the next sample is due. That is sooner while the rate is uncertain.
  [[nodiscard]] Duration get_sampling_interval() const;

 private:
  [[nodiscard]] TimeInterval compute_interval() const;

  std::deque<Sample> samples_;
  TimeInterval interval_;
  // The time that consistent samples must still cover before the rate is stable.
  Duration remaining_verification_{};
};

}  // namespace tessera
