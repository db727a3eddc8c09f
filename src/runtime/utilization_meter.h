#pragma once

#include <algorithm>

#include "runtime/event_loop.h"

namespace tessera {

// Measures the share of the time in which a loop has foreground work, running or waiting for a
// core.
class UtilizationMeter {
 public:
  static constexpr Duration kWindow = 10ms;

  // The loop waited for events, or ran background work.
  void record_spare_time(Duration duration) { window_spare_time_ += duration; }
  // Call it in every iteration.
  void advance_window(TimePoint now) {
    const Duration window = now - window_start_time_;
    if (window < kWindow) return;
    const int percent =
        100 - static_cast<int>(std::min(window_spare_time_, window) / (window / 100));
    average_percent_ = (3 * average_percent_ + std::max(percent, 0) + 2) / 4;
    window_start_time_ = now;
    window_spare_time_ = 0ns;
  }
  // Returns a moving average of the last few windows, from 0 to 100.
  [[nodiscard]] int get_percent() const { return average_percent_; }

 private:
  TimePoint window_start_time_;
  Duration window_spare_time_{};
  int average_percent_ = 0;
};

}  // namespace tessera
