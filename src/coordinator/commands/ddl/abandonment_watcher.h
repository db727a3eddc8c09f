#pragma once

#include "coordinator/state/loop_context.h"

namespace tessera {

// After each abandonment, and at the start of a coordinator in a cluster that has had one: verifies
// the global indexes, reconciles sequence states and revocation counts, and logs the lost tables.
void watch_for_abandonments(LoopContext& loop);

}  // namespace tessera
