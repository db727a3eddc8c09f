#pragma once

#include <algorithm>

#include "runtime/event_loop.h"

namespace tessera {

// Accounts for the time that one task uses on its event loop. Its first slice runs at once, and the
// others from the loop's background queue, which throttles it after kShortTaskDuration.
class TimeSlice {
 public:
  enum class Mode : uint8_t {
    kNormal,
    // The task is a part of long work, so even its first slice is throttled.
    kLong,
    // Short transactions can wait for the task, so it is never throttled.
    kUnthrottled,
  };

  explicit TimeSlice(EventLoop& loop, Mode mode = Mode::kNormal) : loop_(loop), mode_(mode) {
    restart_slice();
  }

  // Starts to account for a new task.
  void restart_slice() {
    used_time_ = Duration::zero();
    start_slice();
    if (mode_ == Mode::kLong) slice_end_ = used_time_ = kLongTaskInitialTime;
  }
  // Call it after a suspension, whose duration then does not count as used.
  void resume_slice() { last_check_time_ = loop_.get_time(); }
  [[nodiscard]] bool is_long() const { return used_time_ >= kLongTaskInitialTime; }
  Task<> yield_if_expired() {
    const TimePoint now = loop_.get_time();
    used_time_ += std::min(now - std::max(last_check_time_, loop_.get_resume_time()), kMaxCharge);
    last_check_time_ = now;
    if (used_time_ < slice_end_) co_return;
    Task<> suspension =
        mode_ == Mode::kUnthrottled ? loop_.yield_thread() : loop_.yield_to_foreground(used_time_);
    co_await suspension;
    start_slice();
  }

 private:
  // A longer interval between two checks includes a suspension, or preemption by the kernel.
  static constexpr Duration kMaxCharge = 1ms;
  static constexpr Duration kLongTaskInitialTime = 4 * kShortTaskDuration;

  void start_slice() {
    slice_end_ = used_time_ + kTimeSliceLength;
    resume_slice();
  }

  EventLoop& loop_;
  const Mode mode_;
  Duration used_time_{};
  // The value of `used_time_` at which the task yields.
  Duration slice_end_{};
  TimePoint last_check_time_;
};

}  // namespace tessera
