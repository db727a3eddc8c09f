#pragma once

#include "coordinator/state/loop_context.h"

namespace tessera {

void register_wall_clock_handler(LoopContext& loop);

// Returns how far the median wall clock of the coordinators that answer is ahead of this one's.
Task<Duration> measure_median_clock_offset(LoopContext& loop);

}  // namespace tessera
