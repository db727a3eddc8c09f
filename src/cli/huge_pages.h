#pragma once

#include "runtime/event_loop.h"

namespace tessera {

// Selects whether this process's heap uses transparent huge pages from now on. They save a tenth of
// a busy node's CPU time, and add tens of MiB to an idle node (journal/cpu-per-transaction.md).
void set_huge_pages_enabled(bool is_enabled);
// Enables them once the process has grown so much that their overhead is small.
Task<> enable_huge_pages_after_growth(EventLoop& loop);

}  // namespace tessera
