#include "runtime/computation.h"

#include "common/allocation_tracking.h"
#include "common/sql_error.h"
#include "runtime/background_throttle.h"

namespace tessera {
namespace {

thread_local const Computation* current_computation = nullptr;
thread_local const LoopClaim* current_claim = nullptr;
std::atomic<int> shutdown_interrupt_count = 0;
ThreadThrottle computation_throttle;

bool is_detached() {
  return current_claim != nullptr &&
         (current_claim->running_id == nullptr || *current_claim->running_id != current_claim->id);
}

}  // namespace

void Computation::run_work() noexcept {
  current_computation = this;
  try {
    work_();
  } catch (...) {
    error_ = std::current_exception();
  }
  current_computation = nullptr;
}

Task<bool> Computation::wait_for_end(EventLoop& loop, TimePoint deadline) {
  if (!has_ended_) co_await ended_.wait_for_notification(loop, deadline);
  co_return has_ended_;
}

void Computation::throw_if_interrupted() {
  if (current_computation == nullptr) return;
  check_allocations();
  const std::atomic<bool>& is_interrupted = current_computation->is_interrupted_;
  const bool is_concurrent = is_detached();
  if (is_concurrent) computation_throttle.pause_if_due(/*min_share=*/0, &is_interrupted);
  if (is_interrupted.load(std::memory_order_relaxed) ||
      (is_concurrent && shutdown_interrupt_count > 0)) {
    throw SqlError(SqlState::kQueryCanceled, "canceling statement");
  }
}

Task<> run_computation(EventLoop& loop, absl::FunctionRef<void()> work) {
  Computation computation(work);
  if (!loop.start_computation(computation)) co_await computation.wait_for_end(loop);
  computation.rethrow_error();
}

ShutdownInterrupt::ShutdownInterrupt() { ++shutdown_interrupt_count; }

ShutdownInterrupt::~ShutdownInterrupt() { --shutdown_interrupt_count; }

LoopAccess::LoopAccess() : is_granted_(current_claim == nullptr || current_claim->try_acquire()) {}

LoopAccess::~LoopAccess() {
  if (is_granted_ && current_claim != nullptr) current_claim->release_loop();
}

void LoopClaim::run_computation(Computation& computation) const {
  current_claim = this;
  computation.run_work();
  current_claim = nullptr;
}

}  // namespace tessera
