#pragma once

#include <absl/container/btree_map.h>

#include <algorithm>
#include <utility>

#include "runtime/event_loop.h"

namespace tessera {

// The long tasks of one event loop that wait for their next time slice. Together they get the time
// that foreground work leaves, and at least a fifth of the loop, however many they are.
class BackgroundQueue {
 public:
  // A task that has used less time goes first, but overtakes none that has waited kMaxDelay.
  void add_task(TimePoint now, Duration used_time, Callback resume) {
    tasks_.emplace(now + std::min(used_time, kMaxDelay), std::move(resume));
  }
  [[nodiscard]] bool is_empty() const { return tasks_.empty(); }
  // Whether a slice should run although there is foreground work.
  [[nodiscard]] bool is_slice_due(TimePoint now) const { return now >= next_slice_time_; }
  Callback take_next_task() { return std::move(tasks_.extract(tasks_.begin()).mapped()); }
  void record_slice(TimePoint start_time, TimePoint end_time) {
    next_slice_time_ = end_time + std::min(kForegroundWeight * (end_time - start_time), kMaxDelay);
  }
  void drop_all() { tasks_.clear(); }

 private:
  static constexpr int kForegroundWeight = 4;
  static constexpr Duration kMaxDelay = 50ms;

  absl::btree_multimap<TimePoint, Callback> tasks_;
  TimePoint next_slice_time_ = TimePoint::min();
};

}  // namespace tessera
