#pragma once

#include <algorithm>
#include <utility>

#include "common/ids.h"
#include "runtime/event_loop.h"

// The leading clock is the highest wall clock of all workers. While a replication slot exists,
// commit timestamps follow it, so they keep the order of real time across a later partition.
namespace tessera {

// While it follows the leading clock, a hybrid clock that is ahead of it advances at the monotonic
// clock's rate divided by this. So it keeps the order of real time, and its lead still decreases.
inline constexpr int64_t kClockSlewDivisor = 2;

// Returns the offset from EventLoop::get_time / kClockSlewDivisor of a clock that has `timestamp`
// at `now`.
inline Duration compute_slewed_offset(Timestamp timestamp, TimePoint now) {
  return Duration(timestamp) - now.time_since_epoch() / kClockSlewDivisor;
}

// Estimates the offset of a remote clock from EventLoop::get_time. The delay of a message only
// lowers its sample, so the estimate is the highest of the recent ones.
class ClockOffsetFilter {
 public:
  void record_sample(Timestamp remote_time, TimePoint now) {
    current_maximum_ = std::max(current_maximum_, Duration(remote_time) - now.time_since_epoch());
    if (++sample_count_ % kWindowSize == 0)
      previous_maximum_ = std::exchange(current_maximum_, Duration::min());
  }
  // Returns Duration::min() before the first sample.
  [[nodiscard]] Duration get_offset() const {
    return std::max(previous_maximum_, current_maximum_);
  }

 private:
  static constexpr uint64_t kWindowSize = 16;

  Duration previous_maximum_ = Duration::min();
  Duration current_maximum_ = Duration::min();
  uint64_t sample_count_ = 0;
};

// Returns the remote clock's value at `now`, or 0 if `offset` is Duration::min().
inline Timestamp apply_clock_offset(Duration offset, TimePoint now) {
  return offset == Duration::min() ? 0 : (now + offset).time_since_epoch().count();
}

}  // namespace tessera
