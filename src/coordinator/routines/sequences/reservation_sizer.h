#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "runtime/event_loop.h"

namespace tessera {

// Chooses how many values of one sequence an event loop reserves at a time. Single values are
// consecutive across coordinators. A loop that needs many of them changes to ranges that last so
// long that its sessions wait for reservations during at most 1% of the time.
class ReservationSizer {
 public:
  static constexpr int64_t kMaxSize = 65536;

  // Returns the size of a reservation that starts at `now`, and for which `session_count` sessions
  // wait.
  int64_t choose_size(TimePoint now, int64_t session_count) {
    const Duration interval = now - std::exchange(last_start_time_, now);
    if (size_ == 1) {
      const Duration burst_interval = std::max(kMinBurstInterval, 20 * last_duration_);
      burst_length_ =
          std::max<int64_t>(0, burst_length_ - interval / burst_interval) + session_count;
      if (burst_length_ <= kMaxBurstLength) return session_count;
      return size_ = 2 * session_count;
    }
    const Duration lifetime = std::max(kMinRangeLifetime, 100 * last_duration_);
    const int64_t growth_factor = interval < lifetime / 8 ? 4 : 2;
    size_ = interval < lifetime ? std::min(growth_factor * size_, kMaxSize)
                                : std::max<int64_t>(1, size_ / (interval / lifetime));
    burst_length_ = 0;
    return std::max(size_, session_count);
  }
  // That reservation has ended.
  void record_end(TimePoint now) { last_duration_ = now - last_start_time_; }

 private:
  // Single values are reserved until this many of them exceed one per burst interval.
  static constexpr int64_t kMaxBurstLength = 32;
  static constexpr Duration kMinBurstInterval = 31ms;
  static constexpr Duration kMinRangeLifetime = 1s;

  int64_t size_ = 1;
  int64_t burst_length_ = 0;
  TimePoint last_start_time_;
  Duration last_duration_{};
};

}  // namespace tessera
