#pragma once

#include <algorithm>

#include "common/ids.h"
#include "common/timestamp_floor.h"
#include "metadata/time/leading_clock.h"
#include "runtime/event_loop.h"

namespace tessera {

// The hybrid logical clock of one worker event loop.
// The wall clock keeps the loops' values close; correctness does not depend on that.
class HybridClock {
 public:
  // `floor` can be null, and otherwise outlives this object.
  explicit HybridClock(EventLoop& loop, const TimestampFloor* floor = nullptr)
      : loop_(loop), floor_(floor) {}

  // Returns a timestamp above every earlier result, every observed timestamp and the floor.
  Timestamp generate_timestamp() {
    if (floor_ != nullptr) observe_timestamp(floor_->get_timestamp());
    return latest_ = std::max(latest_ + 1, read_physical_time());
  }
  void observe_timestamp(Timestamp timestamp) { latest_ = std::max(latest_, timestamp); }
  // The leading clock replaces the wall clock, unless `offset` is Duration::min().
  void set_leading_clock_offset(Duration offset) { leading_clock_offset_ = offset; }
  // Returns 0 in that case.
  [[nodiscard]] Timestamp get_leading_time() const {
    return apply_clock_offset(leading_clock_offset_, loop_.get_time());
  }

  [[nodiscard]] static Duration get_commit_wait(Timestamp /*timestamp*/) { return {}; }

 private:
  Timestamp read_physical_time() {
    return leading_clock_offset_ == Duration::min() ? loop_.get_wall_time()
                                                    : follow_leading_clock();
  }

  Timestamp follow_leading_clock() {
    const TimePoint now = loop_.get_time();
    const Timestamp min_timestamp =
        std::max(latest_, apply_clock_offset(leading_clock_offset_, now));
    slewed_offset_ = std::max(slewed_offset_, compute_slewed_offset(min_timestamp, now));
    // A coordinator counts on this clock's advance from the arrival of its announcement on.
    if (floor_ != nullptr) slewed_offset_ = std::max(slewed_offset_, floor_->get_slewed_offset());
    return (now.time_since_epoch() / kClockSlewDivisor + slewed_offset_).count();
  }

  EventLoop& loop_;
  const TimestampFloor* floor_;
  Timestamp latest_ = 0;
  Duration leading_clock_offset_ = Duration::min();
  // The highest difference between a timestamp and the monotonic clock / kClockSlewDivisor.
  Duration slewed_offset_ = Duration::min();
};

}  // namespace tessera
