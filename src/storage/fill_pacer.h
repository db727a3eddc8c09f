#pragma once

#include <algorithm>

#include "runtime/event_loop.h"

namespace tessera {

// Limits the time that an event loop spends on filling its RowCache, while shards that it has not
// served before join its load. A fill costs many times the read that causes it, so filling on every
// miss would saturate the loop (journal/cold-primaries.md).
class FillPacer {
 public:
  // The limit ends once it has refused no fill for kQuietDuration.
  void start_pacing(TimePoint now) { end_time_ = now + kQuietDuration; }

  // Returns false if the read should bypass the cache.
  bool try_start_fill(TimePoint now) {
    if (now >= end_time_) return true;
    if (now < next_fill_time_) {
      start_pacing(now);
      return false;
    }
    next_fill_time_ = now + kPauseFactor * kMaxCharge;
    return true;
  }
  void record_fill(TimePoint start_time, TimePoint end_time) {
    next_fill_time_ = end_time + kPauseFactor * std::min(end_time - start_time, kMaxCharge);
  }

 private:
  static constexpr Duration kQuietDuration = 1s;
  static constexpr int kPauseFactor = 7;
  // A longer fill has waited for another thread.
  static constexpr Duration kMaxCharge = 500us;

  TimePoint end_time_ = TimePoint::min();
  TimePoint next_fill_time_ = TimePoint::min();
};

}  // namespace tessera
