#pragma once

#include "coordinator/state/loop_context.h"

namespace tessera {

// At each ChangeRetentionNotice, tells the workers which changes the slots still need, and
// invalidates the slots that lag too much.
void register_retention_handler(LoopContext& loop);

}  // namespace tessera
