#pragma once

#include <xxhash.h>

#include <algorithm>
#include <cstdint>
#include <string_view>
#include <utility>

#include "runtime/timer_queue.h"

namespace tessera {

// The virtual time of a simulation, which starts at 0, and its pending events.
class EventQueue {
 public:
  [[nodiscard]] TimePoint get_time() const { return now_; }
  TimerId add_event(TimePoint time, Callback callback) {
    return events_.add_timer(std::max(time, now_), std::move(callback));
  }
  void cancel_event(TimerId event_id) { events_.cancel_timer(event_id); }
  void drop_events() { events_.drop_all(); }

  // Runs the next event, or advances to `deadline` and returns false if none is due by then.
  bool run_next_event(TimePoint deadline) {
    const TimePoint time = events_.get_next_deadline();
    if (time > deadline || time == TimePoint::max()) {
      now_ = std::max(now_, deadline);
      return false;
    }
    now_ = time;
    trace_hash_ = XXH3_64bits_withSeed(&now_, sizeof(now_), trace_hash_);
    events_.take_next_callback()();
    return true;
  }

  void add_to_trace(std::string_view bytes) {
    trace_hash_ = XXH3_64bits_withSeed(bytes.data(), bytes.size(), trace_hash_);
  }
  [[nodiscard]] uint64_t get_trace_hash() const { return trace_hash_; }

 private:
  TimerQueue events_;
  TimePoint now_;
  uint64_t trace_hash_ = 0;
};

}  // namespace tessera
