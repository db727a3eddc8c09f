#pragma once

#include <atomic>

#include "runtime/event_loop.h"

namespace tessera {

// Chooses the share of one event loop's time that long tasks can use (journal/scheduler.md).
//
// The signal is the loop's lag: the mean time for which a message that arrives at a random moment
// waits for the next poll. It includes foreground work, background slices and preemption by other
// threads. The share falls while the lag exceeds its target, and rises otherwise. It has a minimum,
// so that long tasks always finish, which approaches 1 as short requests become rare.
class BackgroundShare {
 public:
  static constexpr Duration kWindow = 10ms;
  static constexpr double kMinShare = 0.03;

  // The loop did not poll for `duration`.
  void record_busy_time(Duration duration) {
    squared_busy_time_ += static_cast<double>(duration.count()) * duration.count();
  }
  // Call it in every iteration, with the number of short requests since the loop started. Returns
  // whether a window has ended.
  bool advance_window(TimePoint now, uint64_t request_count) {
    if (now - window_start_time_ < kWindow) return false;
    update_share(now, request_count);
    return true;
  }
  // From kMinShare to 1.
  [[nodiscard]] double get_share() const { return share_; }

 private:
  void update_share(TimePoint now, uint64_t request_count);

  TimePoint window_start_time_;
  uint64_t window_start_request_count_ = 0;
  double squared_busy_time_ = 0;
  // A moving average of the short requests per millisecond, each sample limited.
  double recent_rate_ = 0;
  // Follows the peaks of `recent_rate_`.
  double request_rate_ = 0;
  double share_ = 1;
};

// Returns how long work that has run for `duration` pauses to use only `share` of the time.
inline Duration compute_pause(Duration duration, double share) {
  return std::chrono::duration_cast<Duration>(duration * (1 / share - 1));
}

// Reports one loop's share, for the ThreadThrottles of this process. Thread-safe.
void publish_background_share(TimePoint now, double share);
// Returns the lowest recent share of this process's loops, or 1 if they are idle. Thread-safe.
double get_background_share(TimePoint now);
// The same for the nodes that apply this node's log entries, which limits its long writes.
void publish_follower_share(TimePoint now, double share);
double get_follower_share(TimePoint now);

// Limits the CPU time of background threads to the share that this process's loops leave them.
// Threads that use the same object share one limit. Unlike a thread priority, it also works between
// control groups, and when the contention is for caches or memory bandwidth.
class ThreadThrottle {
 public:
  // Call it at least once per millisecond of work, without holding a mutex. It usually costs one
  // read of the clock. It sleeps, so that one thread uses max(share, `min_share`) of a core, but
  // returns early once `*is_interrupted` is true or the share is 1.
  void pause_if_due(double min_share = 0, const std::atomic<bool>* is_interrupted = nullptr);

 private:
  // The end of the pauses that all threads have reserved.
  std::atomic<TimePoint> resume_time_;
};

// Returns the value of a POSIX clock, such as CLOCK_THREAD_CPUTIME_ID.
Duration read_clock(clockid_t clock);

}  // namespace tessera
