#pragma once

#include "runtime/event_loop.h"

namespace tessera {

// Tells a long computation when to let the other work of its event loop run.
class TimeSlice {
 public:
  explicit TimeSlice(EventLoop& loop) : loop_(loop) { restart_slice(); }

  // Call it after any suspension.
  void restart_slice() { deadline_ = loop_.get_time() + kLength; }
  Task<> yield_if_expired() {
    if (loop_.get_time() < deadline_) co_return;
    co_await loop_.yield_thread();
    restart_slice();
  }

 private:
  static constexpr Duration kLength = 500us;

  EventLoop& loop_;
  TimePoint deadline_;
};

}  // namespace tessera
