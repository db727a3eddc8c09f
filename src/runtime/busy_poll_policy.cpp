#include "runtime/busy_poll_policy.h"

#include <algorithm>

namespace tessera {
namespace {

// A loop is active after this many short waits, so an idle node never polls.
constexpr int kActiveWaitCount = 32;
constexpr Duration kContentionDuration = 100ms;
// The next holders use other loops, so this covers many hold times.
constexpr Duration kUrgencyDuration = 25ms;
constexpr Duration kUtilizationWindow = 10ms;
constexpr int kMinUtilizationPercent = 50;

}  // namespace

Duration BusyPollPolicy::get_poll_duration(TimePoint now) const {
  const bool should_poll =
      is_active() && now >= contention_end_time_ &&
      (has_high_utilization_ || has_urgent_work(now) || group_.active_loop_count == 1);
  return should_poll ? group_.poll_duration : 0ns;
}

void BusyPollPolicy::record_wait(TimePoint start_time, TimePoint end_time) {
  const bool was_active = is_active();
  short_wait_count_ = end_time - start_time < kMaxShortWait
                          ? std::min(short_wait_count_ + 1, 4 * kActiveWaitCount)
                          : short_wait_count_ / 2;
  if (was_active != is_active()) group_.active_loop_count += was_active ? -1 : 1;

  window_wait_time_ += end_time - start_time;
  const Duration window = end_time - window_start_time_;
  if (window < kUtilizationWindow) return;
  has_high_utilization_ = window - window_wait_time_ >= window / 100 * kMinUtilizationPercent;
  window_start_time_ = end_time;
  window_wait_time_ = 0ns;
}

void BusyPollPolicy::record_urgent_work(TimePoint now) {
  urgency_end_time_ = now + kUrgencyDuration;
}

void BusyPollPolicy::record_contention(TimePoint now) {
  contention_end_time_ = now + kContentionDuration;
}

bool BusyPollPolicy::is_active() const { return short_wait_count_ >= kActiveWaitCount; }

}  // namespace tessera
