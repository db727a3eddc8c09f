#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <deque>
#include <utility>

#include "runtime/background_throttle.h"

namespace tessera {

// The tasks of one event loop that wait for their next time slice. Tasks that have used more than
// kShortTaskDuration are long. Together they get the loop's BackgroundShare, however many they are.
class BackgroundQueue {
 public:
  // A long task that has used less time goes first, but overtakes none that has waited kMaxDelay.
  void add_task(TimePoint now, Duration used_time, Callback resume) {
    if (used_time <= kShortTaskDuration) return short_tasks_.push_back(std::move(resume));
    long_tasks_.emplace(now + std::min(used_time, kMaxDelay), std::move(resume));
  }
  [[nodiscard]] bool is_empty() const { return short_tasks_.empty() && long_tasks_.empty(); }
  // Returns when the next task can run.
  [[nodiscard]] TimePoint get_next_deadline() const {
    if (!short_tasks_.empty()) return TimePoint::min();
    return long_tasks_.empty() ? TimePoint::max() : pause_end_time_;
  }

  // Returns null if there is none.
  Callback take_short_task() {
    if (short_tasks_.empty()) return nullptr;
    Callback resume = std::move(short_tasks_.front());
    short_tasks_.pop_front();
    return resume;
  }
  // Returns null if there is none, or during the pause after a slice.
  Callback take_long_task(TimePoint now) {
    if (long_tasks_.empty() || now < pause_end_time_) return nullptr;
    return std::move(long_tasks_.extract(long_tasks_.begin()).mapped());
  }
  // See EventLoop::record_indirect_work.
  void record_long_slice(TimePoint start_time, TimePoint end_time, double share,
                         bool has_indirect_work) {
    Duration cost = end_time - start_time;
    if (has_indirect_work) cost = kIndirectWorkFactor * std::max(cost, kTimeSliceLength);
    // A pause end in the past is credit.
    const TimePoint earliest_time = start_time - compute_pause(kMaxBurstDuration, share);
    pause_end_time_ = std::min(std::max(pause_end_time_, earliest_time) + (end_time - start_time) +
                                   compute_pause(cost, share),
                               end_time + kMaxDelay);
  }
  void drop_all() {
    short_tasks_.clear();
    long_tasks_.clear();
  }

 private:
  static constexpr Duration kMaxDelay = 50ms;
  // After an idle period, long tasks run this long without a pause.
  static constexpr Duration kMaxBurstDuration = 5ms;
  static constexpr int kIndirectWorkFactor = 4;

  std::deque<Callback> short_tasks_;
  absl::btree_multimap<TimePoint, Callback> long_tasks_;
  TimePoint pause_end_time_ = TimePoint::min();
};

}  // namespace tessera
