#include "sql/parser/new_stack.h"

#include <sys/mman.h>
#include <ucontext.h>

#include "common/check.h"
#include "common/sql_error.h"

namespace tessera {
namespace {

void call_function(const absl::FunctionRef<void()>* function) { (*function)(); }

}  // namespace

void run_on_new_stack(size_t stack_size, absl::FunctionRef<void()> function) {
  void* stack = mmap(nullptr, stack_size, PROT_READ | PROT_WRITE,
                     MAP_PRIVATE | MAP_ANONYMOUS | MAP_NORESERVE | MAP_STACK, -1, 0);
  if (stack == MAP_FAILED) {
    throw SqlError(SqlState::kOutOfMemory, "could not map a stack of {} bytes", stack_size);
  }
  ucontext_t caller{};
  ucontext_t callee{};
  TESSERA_CHECK(getcontext(&callee) == 0, "getcontext failed");
  callee.uc_stack = {.ss_sp = stack, .ss_size = stack_size};
  callee.uc_link = &caller;
  // glibc passes pointer arguments on 64-bit systems.
  makecontext(&callee, reinterpret_cast<void (*)()>(&call_function), 1, &function);
  TESSERA_CHECK(swapcontext(&caller, &callee) == 0, "swapcontext failed");
  munmap(stack, stack_size);
}

}  // namespace tessera
