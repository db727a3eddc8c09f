#pragma once

#include <algorithm>
#include <array>
#include <limits>
#include <utility>

#include "common/ids.h"

namespace tessera {

// A worker's time for the lag of slots: its wall clock without the steps that commit timestamps,
// and so the slots' positions, have not followed. That happens while the leading clock is frozen.
class SlotLagClock {
 public:
  // Takes one sample for each check of the slots, which is about one per second.
  Timestamp sample_time(Timestamp wall_time, Timestamp hybrid_time) {
    const Timestamp offset = wall_time - std::min(wall_time, hybrid_time);
    // An offset of only one sample is a step that the leading clock is about to follow.
    offsets_[sample_count_++ % offsets_.size()] =
        std::min(offset, std::exchange(previous_offset_, offset));
    return wall_time - std::min(wall_time, std::ranges::max(offsets_));
  }

 private:
  // The leading clock later follows all steps at once, and clients need time to confirm that rise.
  static constexpr size_t kWindowSize = 30;

  std::array<Timestamp, kWindowSize> offsets_{};
  size_t sample_count_ = 0;
  Timestamp previous_offset_ = std::numeric_limits<Timestamp>::max();
};

}  // namespace tessera
