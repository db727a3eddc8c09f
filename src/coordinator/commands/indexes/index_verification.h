#pragma once

#include "coordinator/state/loop_context.h"

namespace tessera {

// Starts a task, unless it runs, that compares each result of list_unverified_indexes with its
// table, and rebuilds it if they differ. An index with duplicate keys is tried again until one of
// their rows has been deleted.
void start_index_verification(LoopContext& loop);

}  // namespace tessera
