#pragma once

#include "runtime/runtime.h"

namespace tessera {

// Returns the resident bytes of this process.
size_t read_resident_size();

// Returns freed pages to the kernel whenever the resident set approaches `memory_size`. The
// allocator keeps them for a second, in which a bulk operation frees a large part of a small
// budget.
void start_memory_purger(Runtime& runtime, size_t memory_size);

}  // namespace tessera
