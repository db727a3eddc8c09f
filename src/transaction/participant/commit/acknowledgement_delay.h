#pragma once

#include <algorithm>
#include <deque>

#include "common/ids.h"
#include "transaction/snapshot_timing.h"

namespace tessera {

// Keeps clients from learning of the commits of one worker loop while a snapshot is being
// announced. Otherwise a client could start another commit, which a slower clock puts below that
// snapshot although the first one is above it.
class AcknowledgementDelay {
 public:
  // The snapshot will be at least `min_snapshot`, which increases with each call.
  void extend_delay(TimePoint now, Duration duration, Timestamp min_snapshot) {
    while (!periods_.empty() && periods_.front().end_time <= now) periods_.pop_front();
    const TimePoint end_time = now + add_delay_margin(duration);
    if (end_time > (periods_.empty() ? now : periods_.back().end_time)) {
      periods_.push_back({min_snapshot, end_time});
    }
  }
  // Returns for how long no client may learn of a commit at `timestamp`.
  [[nodiscard]] Duration get_remaining_delay(TimePoint now,
                                             Timestamp timestamp = kMaxTimestamp) const {
    const auto next = std::ranges::lower_bound(periods_, timestamp, {}, &Period::min_snapshot);
    if (next == periods_.begin() || std::prev(next)->end_time <= now) return Duration::zero();
    return add_delay_margin(std::prev(next)->end_time - now);
  }

 private:
  struct Period {
    Timestamp min_snapshot = 0;
    TimePoint end_time;
  };

  // Both fields increase.
  std::deque<Period> periods_;
};

}  // namespace tessera
