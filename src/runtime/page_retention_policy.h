#pragma once

#include <cstddef>

#include "runtime/event_loop.h"

namespace tessera {

// Decides when a process keeps its freed pages: while it stays busy and has memory to spare.
class PageRetentionPolicy {
 public:
  // The state of the process since the previous sample.
  struct Sample {
    TimePoint end_time;
    // The CPU time divided by the elapsed time.
    double core_share = 0;
    size_t resident_size = 0;
    bool are_huge_pages_enabled = true;
  };

  PageRetentionPolicy(TimePoint start_time, size_t max_resident_size);

  void record_sample(const Sample& sample);
  [[nodiscard]] bool should_retain_pages() const { return last_busy_time_ >= earliest_start_time_; }

 private:
  size_t max_resident_size_;
  TimePoint last_busy_time_;
  TimePoint earliest_start_time_;
};

}  // namespace tessera
