#pragma once

#include <algorithm>

#include "runtime/event_loop.h"

namespace tessera {

// Accounts for the time that one task uses on its event loop. A task starts in the foreground, and
// after `max_foreground_time` it runs in the loop's background queue.
class TimeSlice {
 public:
  explicit TimeSlice(EventLoop& loop, Duration max_foreground_time = 2ms)
      : loop_(loop), max_foreground_time_(max_foreground_time) {
    restart_slice();
  }

  // Starts to account for a new task.
  void restart_slice() {
    used_time_ = Duration::zero();
    start_slice();
  }
  // Call it after a suspension, whose duration then does not count as used.
  void resume_slice() { last_check_time_ = loop_.get_time(); }
  Task<> yield_if_expired() {
    const TimePoint now = loop_.get_time();
    used_time_ += std::min(now - std::exchange(last_check_time_, now), kMaxCharge);
    if (used_time_ < slice_end_) co_return;
    Task<> suspension = used_time_ <= max_foreground_time_ ? loop_.yield_thread()
                                                           : loop_.yield_to_foreground(used_time_);
    co_await suspension;
    start_slice();
  }

 private:
  // A longer interval between two checks includes a suspension that was not reported.
  static constexpr Duration kMaxCharge = 1ms;

  void start_slice() {
    slice_end_ = used_time_ + kTimeSliceLength;
    resume_slice();
  }

  EventLoop& loop_;
  const Duration max_foreground_time_;
  Duration used_time_{};
  // The value of `used_time_` at which the task yields.
  Duration slice_end_{};
  TimePoint last_check_time_;
};

}  // namespace tessera
