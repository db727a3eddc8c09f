#pragma once

#include <cstddef>

namespace tessera {

// Throws 54001 if less than an eighth of the current stack remains. Definitions can expand each
// other without a bound, so every recursion that can reach another definition must pass this.
void check_stack_depth();

// Whether `size` more bytes of the current stack can be used without reaching that eighth.
bool has_free_stack(size_t size);

// Declares a stack that the calling thread can run on besides its own.
void set_alternate_stack(const void* start, size_t size);

}  // namespace tessera
