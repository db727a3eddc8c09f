#pragma once

#include <atomic>

#include "runtime/event_loop.h"

namespace tessera {

// What the policies of one process share.
struct BusyPollGroup {
  // See ProcessRuntimeOptions::busy_poll_duration.
  const Duration poll_duration;
  // The number of loops whose recent waits were short.
  std::atomic<int> active_loop_count = 0;
};

// Decides whether an event loop polls before it sleeps. Private to src/runtime.
//
// Polling saves the delay of a wakeup and uses the rest of a core. A loop whose waits are short
// polls if that rest is small, if it is the only such loop of its process, as with a single
// client, or if it serves the holders of a hot lock. Other loops sleep, so that CPU usage follows
// the load (journal/cores-follow-load.md).
class BusyPollPolicy {
 public:
  // A longer wait is not short, and a longer pause between two polls is contention.
  static constexpr Duration kMaxShortWait = 1ms;

  explicit BusyPollPolicy(BusyPollGroup& group) : group_(group) {}

  // Returns how long a wait that starts at `now` polls.
  [[nodiscard]] Duration get_poll_duration(TimePoint now) const;
  // The interval includes both polling and sleeping.
  void record_wait(TimePoint start_time, TimePoint end_time);
  // See EventLoop::expedite_next_message.
  void record_urgent_work(TimePoint now);
  [[nodiscard]] bool has_urgent_work(TimePoint now) const { return now < urgency_end_time_; }
  // Suspends polling, because another thread has needed the core.
  void record_contention(TimePoint now);

 private:
  [[nodiscard]] bool is_active() const;

  BusyPollGroup& group_;
  // Grows with each short wait, and is halved by a long one.
  int short_wait_count_ = 0;
  TimePoint contention_end_time_ = TimePoint::min();
  TimePoint urgency_end_time_ = TimePoint::min();
  TimePoint window_start_time_;
  Duration window_wait_time_{};
  // Refers to the last complete window.
  bool has_high_utilization_ = false;
};

}  // namespace tessera
