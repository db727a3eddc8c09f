#pragma once

#include <algorithm>
#include <array>
#include <numeric>
#include <optional>

#include "common/ids.h"
#include "runtime/event_loop.h"

namespace tessera {

// A worker's time for the lag of slots: its wall clock without the steps that are recent, or that
// commit timestamps, and so the slots' positions, have not followed. The latter happens if this
// worker's wall clock is ahead of the quorum's.
class SlotLagClock {
 public:
  // Timestamps follow a step of the quorum's clocks at once, and clients need time to confirm that.
  static constexpr size_t kWindowSize = 30;

  // Takes one sample for each check of the slots, which is about one per second.
  Timestamp sample_time(Timestamp wall_time, Timestamp hybrid_time, TimePoint now) {
    const Duration wall_offset = Duration(wall_time) - now.time_since_epoch();
    const Duration step = wall_offset - previous_wall_offset_.value_or(wall_offset);
    previous_wall_offset_ = wall_offset;
    const size_t index = sample_count_++ % kWindowSize;
    offsets_[index] = wall_time - std::min(wall_time, hybrid_time);
    steps_[index] = std::max(step, Duration::zero()).count();
    const Timestamp step_sum = std::reduce(steps_.begin(), steps_.end());
    return wall_time - std::min(wall_time, std::max(std::ranges::max(offsets_), step_sum));
  }

 private:
  std::array<Timestamp, kWindowSize> offsets_{};
  std::array<Timestamp, kWindowSize> steps_{};
  size_t sample_count_ = 0;
  // The wall clock minus the monotonic one.
  std::optional<Duration> previous_wall_offset_;
};

}  // namespace tessera
