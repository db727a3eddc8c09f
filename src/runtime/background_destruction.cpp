#include "runtime/background_destruction.h"

#include "runtime/blocking_thread_pool.h"

namespace tessera {

void submit_destruction(absl::AnyInvocable<void()> owner) {
  // Never destroyed, because other static objects can use it. Its priority is normal, because the
  // memory no longer counts against the budget.
  static auto* const pool = new BlockingThreadPool("pool-free", /*max_thread_count=*/2);
  pool->submit_callback(std::move(owner));
}

}  // namespace tessera
