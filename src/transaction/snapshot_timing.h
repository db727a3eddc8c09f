#pragma once

#include "runtime/event_loop.h"

// What coordinators and workers agree on about delayed acknowledgements.
namespace tessera {

// A new primary does not know the delays that snapshots have asked its predecessor for, and assumes
// this one. A snapshot that takes longer verifies that none of its shards has a new primary.
inline constexpr Duration kNewPrimaryDelay = 5ms;

// Returns how long one node must wait so that `duration` passes on any other. The rates of
// monotonic clocks differ by at most 10%.
constexpr Duration add_delay_margin(Duration duration) { return duration + duration / 8; }

// Returns 0 once `end_time` has passed.
inline Duration get_remaining_time(const EventLoop& loop, TimePoint end_time) {
  const TimePoint now = loop.get_time();
  return std::max(end_time, now) - now;
}

}  // namespace tessera
