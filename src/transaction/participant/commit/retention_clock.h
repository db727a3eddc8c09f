#pragma once

#include <vector>

#include "common/ids.h"
#include "runtime/event_loop.h"

namespace tessera {

// Measures the age of one shard's decisions in the time for which its primary has been available.
// So neither an outage nor a step of the wall clock expires a status that a client has yet to read.
class RetentionClock {
 public:
  // `max_timestamp` is the newest one in the shard's log when the primary starts, at `now`.
  RetentionClock(TimePoint now, Timestamp max_timestamp)
      : last_sample_time_(now), samples_{{.timestamp = max_timestamp}} {}

  // Call it in each round of expiry, with a `timestamp` below those of all later decisions. A gap
  // between two calls counts as at most an eighth of `retention`.
  void add_sample(TimePoint now, Timestamp timestamp, Duration retention);
  // Returns the timestamp below which decisions were older than `retention` at the last sample.
  [[nodiscard]] Timestamp compute_cutoff(Timestamp wall_time, Duration retention) const;

 private:
  struct Sample {
    Duration available_time{};
    Timestamp timestamp = 0;
  };

  [[nodiscard]] Duration get_age(const Sample& sample) const {
    return samples_.back().available_time - sample.available_time;
  }

  TimePoint last_sample_time_;
  // Oldest first. Only the first one can be older than the retention period.
  std::vector<Sample> samples_;
};

}  // namespace tessera
