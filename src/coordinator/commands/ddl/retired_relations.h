#pragma once

#include "coordinator/state/loop_context.h"

namespace tessera {

// Starts a task, unless it runs, that drops the sources of the recorded rewrites, and their
// records, once no abandonment can lose those rewrites.
void start_retired_relation_removal(LoopContext& loop);

}  // namespace tessera
