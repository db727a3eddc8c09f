#pragma once

#include "runtime/runtime.h"

namespace tessera {

inline constexpr size_t kHugePageSize = 2 << 20;

// Returns how many of the kHugePageSize bytes at `block` are resident, or all after an error.
size_t measure_resident_size(void* block);

// Selects whether this process's heap uses transparent huge pages from now on. They save a tenth of
// a busy node's CPU time, and add tens of MiB to an idle node (journal/cpu-per-transaction.md).
void set_huge_pages_enabled(bool is_enabled);
bool are_huge_pages_enabled();
// Enables them once the resident set has reached `min_resident_size` bytes. The first access to a
// huge page takes milliseconds on a virtual machine, so another thread then keeps some free memory
// resident for each busy event loop (journal/scheduler.md). Call it before the loops run.
void start_using_huge_pages(Runtime& runtime, size_t min_resident_size);

}  // namespace tessera
