#include "common/stack_depth.h"

#include <pthread.h>

#include <algorithm>
#include <cstdint>

#include "common/check.h"
#include "common/sql_error.h"

namespace tessera {
namespace {

struct Stack {
  uintptr_t start = 0;
  size_t size = 0;

  // Stacks grow toward `start`.
  [[nodiscard]] bool lacks_space(uintptr_t address, size_t needed_size) const {
    return address - start < std::min(size, size / 8 + needed_size);
  }
};

Stack read_thread_stack() {
  pthread_attr_t attributes;
  void* start = nullptr;
  size_t size = 0;
  TESSERA_CHECK(pthread_getattr_np(pthread_self(), &attributes) == 0 &&
                    pthread_attr_getstack(&attributes, &start, &size) == 0,
                "could not read the bounds of the thread's stack");
  pthread_attr_destroy(&attributes);
  return {reinterpret_cast<uintptr_t>(start), size};
}

thread_local Stack thread_stack;
thread_local Stack alternate_stack;

}  // namespace

// A loop can move to another thread, so a caller must not cache the addresses of the variables.
[[gnu::noinline]] bool has_free_stack(size_t size) {
  if (thread_stack.size == 0) thread_stack = read_thread_stack();
  const auto address = reinterpret_cast<uintptr_t>(__builtin_frame_address(0));
  return !thread_stack.lacks_space(address, size) && !alternate_stack.lacks_space(address, size);
}

void check_stack_depth() {
  if (!has_free_stack(0))
    throw SqlError(SqlState::kStatementTooComplex, "stack depth limit exceeded");
}

void set_alternate_stack(const void* start, size_t size) {
  // For the main thread this opens a file, which can fail once clients hold all descriptors.
  thread_stack = read_thread_stack();
  alternate_stack = {reinterpret_cast<uintptr_t>(start), size};
}

}  // namespace tessera
