#pragma once

#include <optional>

#include "runtime/computation.h"
#include "sql/executor/execution_context.h"

namespace tessera {

// Runs the synchronous part of an operator, whose expressions can take any time:
//
//   co_await ComputationStep(context, [&] { ... });
//
// A short step neither suspends nor allocates. A long one continues concurrently with the event
// loop, so `work` must use nothing that other statements share. Canceling the statement interrupts
// it.
class [[nodiscard]] ComputationStep {
 public:
  ComputationStep(ExecutionContext& context, absl::FunctionRef<void()> work)
      : context_(context), computation_(work) {}

  bool await_ready();
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> handle) {
    return long_step_.emplace(finish_long_step()).await_suspend(handle);
  }
  void await_resume() {
    if (long_step_) long_step_->await_resume();
    computation_.rethrow_error();
  }

 private:
  void submit_to_pool(EventLoop& loop);
  Task<> finish_long_step();

  ExecutionContext& context_;
  Computation computation_;
  std::optional<Task<>> long_step_;
};

}  // namespace tessera
