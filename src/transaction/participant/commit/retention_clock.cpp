#include "transaction/participant/commit/retention_clock.h"

#include <algorithm>
#include <utility>

namespace tessera {
namespace {

constexpr int kMinSamplesPerRetentionPeriod = 8;

// `duration` can be negative. The result is at least 0.
Timestamp subtract_duration(Timestamp timestamp, Duration duration) {
  return std::cmp_less(timestamp, duration.count()) ? 0 : timestamp - duration.count();
}

}  // namespace

void RetentionClock::add_sample(TimePoint now, Timestamp timestamp, Duration retention) {
  const Duration interval = std::min(now - std::exchange(last_sample_time_, now),
                                     retention / kMinSamplesPerRetentionPeriod);
  samples_.push_back({samples_.back().available_time + interval, timestamp});
  while (samples_.size() > 1 && get_age(samples_[1]) >= retention) samples_.erase(samples_.begin());
}

// The wall clock limits the result, because a hybrid clock that is ahead of it stands still.
Timestamp RetentionClock::compute_cutoff(Timestamp wall_time, Duration retention) const {
  const Sample& oldest = samples_.front();
  return std::min(subtract_duration(oldest.timestamp, retention - get_age(oldest)),
                  subtract_duration(wall_time, retention));
}

}  // namespace tessera
