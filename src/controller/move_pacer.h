#pragma once

#include <optional>

#include "runtime/event_loop.h"

namespace tessera {

inline constexpr int kMaxMoveCapacity = 32;

// Decides in how many moves of a rebalance or a drain one worker takes part at a time. The number
// halves while the worker's requests wait much longer than usual, and otherwise grows by one.
class MovePacer {
 public:
  // `delay` is a heartbeat's foreground delay, which is 0 if the worker has no requests.
  void record_delay(Duration delay, Duration now);
  [[nodiscard]] int get_capacity() const { return capacity_; }

 private:
  int capacity_ = kMaxMoveCapacity;
  std::optional<Duration> usual_delay_;
  Duration window_start_time_{};
  Duration delay_sum_{};
  int sample_count_ = 0;
};

}  // namespace tessera
