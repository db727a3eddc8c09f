#include "runtime/monotonic_clock.h"

#include "runtime/background_throttle.h"

namespace tessera {

TimePoint read_monotonic_clock() { return TimePoint(read_clock(kMonotonicClockId)); }

}  // namespace tessera
