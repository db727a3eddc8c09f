#pragma once

#include <optional>

#include <algorithm>
#include "runtime/computation.h"
#include "sql/executor/execution_context.h"

namespace tessera {

// Runs the synchronous part of an operator, whose expressions can take any time:
//
//   co_await ComputationStep(context, [&] { ... });
//
// A short step usually neither suspends nor allocates. A long one continues concurrently with the
// event loop, so `work` must use nothing that other statements share. Canceling the statement
// interrupts it.
class [[nodiscard]] ComputationStep {
 public:
  // Without `can_be_long`, the step is a plain call.
  ComputationStep(ExecutionContext& context, absl::FunctionRef<void()> work,
                  bool can_be_long = true)
      : context_(context), work_{context, work}, computation_(work_), can_be_long_(can_be_long) {}

  bool await_ready();
  std::coroutine_handle<> await_suspend(std::coroutine_handle<> handle) {
    return suspension_.emplace(finish_step()).await_suspend(handle);
  }
  void await_resume() {
    if (suspension_) suspension_->await_resume();
    computation_.rethrow_error();
  }

 private:
  // Charges what `function` allocates to the node's budget, until it returns.
  struct ChargedWork {
    void operator()() const;

    const ExecutionContext& context;
    absl::FunctionRef<void()> function;
  };

  // Returns false if no thread of `pool` has started the step by `deadline`, and none will.
  Task<bool> start_on_pool(EventLoop& loop, BlockingPool pool, TimePoint deadline);
  // Interrupts the step if the statement is canceled.
  Task<> wait_for_end(EventLoop& loop);
  Task<> finish_step();

  ExecutionContext& context_;
  ChargedWork work_;
  Computation computation_;
  bool can_be_long_;
  bool is_detached_ = false;
  std::optional<Task<>> suspension_;
};

// Whether one of `expressions` is more than a column, a constant or a parameter.
inline bool has_operations(const ExpressionList& expressions) {
  return std::ranges::any_of(expressions, [](const auto& root) { return root->node_count > 1; });
}

inline bool can_any_suspend(const ExpressionList& expressions) {
  return std::ranges::any_of(expressions, [](const auto& root) { return root->can_suspend(); });
}

// Evaluates, in ComputationSteps, an expression that can suspend. Coordinators only.
Task<Value> evaluate_session_expression(const Expression& expression, std::span<const Value> row,
                                        ExecutionContext& context);
// Like evaluate_expressions, if any of them can suspend.
Task<> evaluate_session_expressions(const ExpressionList& expressions, std::span<const Value> row,
                                    ExecutionContext& context, std::span<Value> results);

}  // namespace tessera
