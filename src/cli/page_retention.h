#pragma once

#include <cstddef>

#include "runtime/runtime.h"

namespace tessera {

// Returning a freed page to the kernel splits its huge page. So a process that stays busy keeps its
// freed pages while it uses less than three quarters of `memory_size`, and merges the split ones
// again, and also those of its code (journal/short-statements.md).
void start_page_retention(Runtime& runtime, size_t memory_size);

}  // namespace tessera
