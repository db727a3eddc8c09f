#include "sql/executor/computation_step.h"

#include "sql/executor/spill/spill_storage.h"

namespace tessera {
namespace {

// Detaching a step stalls the loop briefly, so after a long step the statement uses the pool until
// this many consecutive steps have been short.
constexpr uint32_t kPooledStepCount = 16;
constexpr Duration kCancellationCheckInterval = 10ms;

}  // namespace

bool ComputationStep::await_ready() {
  if (context_.pooled_step_count > 0) return false;
  EventLoop* loop =
      context_.spill_storage != nullptr ? context_.spill_storage->get_loop() : nullptr;
  if (loop != nullptr) return loop->start_computation(computation_);
  computation_.run_work();
  return true;
}

void ComputationStep::submit_to_pool(EventLoop& loop) {
  loop.submit_blocking(
      BlockingPool::kComputation,
      [this, &loop] {
        const TimePoint start_time = loop.get_time();
        LoopClaim().run_computation(computation_);
        const bool is_long = loop.get_time() - start_time >= kLongComputationDuration;
        context_.pooled_step_count = is_long ? kPooledStepCount : context_.pooled_step_count - 1;
      },
      [this] { computation_.mark_ended(); });
}

Task<> ComputationStep::finish_long_step() {
  EventLoop& loop = *context_.spill_storage->get_loop();
  if (context_.pooled_step_count > 0) {
    submit_to_pool(loop);
  } else {
    context_.pooled_step_count = kPooledStepCount;
  }
  std::exception_ptr cancellation;
  try {
    while (
        !co_await computation_.wait_for_end(loop, loop.get_time() + kCancellationCheckInterval)) {
      co_await context_.yield_if_needed();
    }
    co_return;
  } catch (const SqlError&) {
    cancellation = std::current_exception();
  }
  computation_.request_interrupt();
  co_await computation_.wait_for_end(loop);
  std::rethrow_exception(cancellation);
}

}  // namespace tessera
