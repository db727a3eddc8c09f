#pragma once

#include <ctime>

#include "runtime/event_loop.h"

namespace tessera {

// CLOCK_MONOTONIC stops while the machine is suspended, which would extend its leases.
inline constexpr clockid_t kMonotonicClockId = CLOCK_BOOTTIME;

// Returns the time of the real event loops.
TimePoint read_monotonic_clock();

}  // namespace tessera
