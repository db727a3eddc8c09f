#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>

// Limits the memory of code that builds many small objects, through the allocator's counters for
// one thread. Without jemalloc, as in sanitizer builds, they are 0.
namespace tessera {

// Runs `work`, and returns the bytes that it has allocated and not freed. Each check_allocations
// within `work` passes that number to `check_size`. An exception of `check_size` is rethrown even
// if `work` catches it.
size_t track_allocations(absl::FunctionRef<void()> work,
                         absl::FunctionRef<void(size_t)> check_size);

// Belongs in each loop or recursion whose memory can be many times that of its input. Can throw
// SqlError. `expected_byte_count` bytes are about to be allocated.
void check_allocations(size_t expected_byte_count = 0);

}  // namespace tessera
