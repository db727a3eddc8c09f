#pragma once

#include "coordinator/state/loop_context.h"

namespace tessera {

// Keeps the descriptors of all tables in the coordinator's shared cache, so that statements on them
// run while the catalog's shard is unavailable. Run it on one loop. It never returns.
Task<> prefetch_descriptors(LoopContext& loop);

}  // namespace tessera
