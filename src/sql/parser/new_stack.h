#pragma once

#include <absl/functional/function_ref.h>

#include <cstddef>

namespace tessera {

// Calls `function`, which must not throw, on this thread with a temporary stack of `stack_size`
// bytes. Only the pages that it touches use memory. Throws 53200 if the stack cannot be mapped.
void run_on_new_stack(size_t stack_size, absl::FunctionRef<void()> function);

}  // namespace tessera
