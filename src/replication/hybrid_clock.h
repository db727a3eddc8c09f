#pragma once

#include <algorithm>

#include "common/ids.h"
#include "runtime/event_loop.h"

namespace tessera {

// The hybrid logical clock of one worker event loop. The wall clock only keeps the loops' values
// close to each other; correctness does not depend on it.
class HybridClock {
 public:
  explicit HybridClock(EventLoop& loop) : loop_(loop) {}

  // Returns a timestamp above every earlier result and every observed timestamp.
  Timestamp generate_timestamp() { return latest_ = std::max(latest_ + 1, loop_.get_wall_time()); }
  void observe_timestamp(Timestamp timestamp) { latest_ = std::max(latest_, timestamp); }

 private:
  EventLoop& loop_;
  Timestamp latest_ = 0;
};

}  // namespace tessera
