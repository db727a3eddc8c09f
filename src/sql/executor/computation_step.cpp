#include "sql/executor/computation_step.h"

#include "common/allocation_tracking.h"
#include "common/pool_charge.h"
#include "runtime/background_throttle.h"
#include "sql/executor/index/global_index_requests.h"
#include "sql/executor/spill/spill_storage.h"
#include "types/large_value_scope.h"

namespace tessera {
namespace {

// Detaching a step stalls the loop briefly, so after a long step the statement uses the pool until
// this many consecutive steps have been short.
constexpr uint32_t kPooledStepCount = 16;
// A step waits for the pool at most this many times as long as its statement's last long step took.
// Longer steps of others therefore cannot block it, and few steps run beside a saturated pool.
constexpr int kMaxQueueingFactor = 32;
constexpr Duration kCancellationCheckInterval = 10ms;
// Steps that are each too short to be detached add up, so some check the statement's time slice.
constexpr uint32_t kStepCountPerYield = 16;
// Clients often send the same heavy statement together, and each detached step costs its loop a
// stall and a new thread. So this long after one, new requests for many shards start on the pool.
constexpr Duration kPooledStartDuration = 2s;
constexpr size_t kMaxUnpooledShardCount = 4;
// A step can allocate this much besides its largest value without a charge. Its operator charges
// what it keeps.
constexpr size_t kUnchargedStepSize = size_t{8} << 20;

// Of any loop of this process.
std::atomic<TimePoint> last_detachment_time = TimePoint::min();

bool should_start_on_pool(const ExecutionContext& context) {
  return context.access != nullptr &&
         context.access->get_shards().size() > kMaxUnpooledShardCount &&
         context.get_time() < last_detachment_time.load() + kPooledStartDuration;
}

// Each detachment stalls the loop for milliseconds, so it polls for I/O between two of them.
bool has_detached_since_poll(const EventLoop& loop) {
  const TimePoint detachment_time = last_detachment_time;
  return detachment_time > loop.get_resume_time() && detachment_time <= loop.get_time();
}

void record_long_step(Duration duration, ExecutionContext& context) {
  context.pooled_step_count = kPooledStepCount;
  context.last_long_step_duration = duration;
}

}  // namespace

void ComputationStep::ChargedWork::operator()() const {
  StatementCharge charge(context);
  size_t max_value_size = 0;
  const auto reserve_memory = [&](size_t byte_count) {
    charge.grow_to(byte_count);
    max_value_size = std::max(max_value_size, byte_count);
  };
  const LargeValueScope scope(reserve_memory);
  PoolCharge remaining_charge(
      context.spill_storage == nullptr ? nullptr : context.spill_storage->get_memory_pool(),
      context.access != nullptr ? "worker" : "coordinator");
  track_allocations(function, [&](size_t byte_count) {
    remaining_charge.set_size(byte_count -
                              std::min(byte_count, max_value_size + kUnchargedStepSize));
  });
}

bool ComputationStep::await_ready() {
  if (context_.is_within_computation) {
    work_.function();
    return true;
  }
  if (!can_be_long_ || context_.spill_storage == nullptr ||
      context_.spill_storage->get_loop() == nullptr) {
    computation_.run_work();
    return true;
  }
  if (context_.step_count == 0 && should_start_on_pool(context_))
    record_long_step(kLongComputationDuration, context_);
  if (++context_.step_count % kStepCountPerYield == 0 || context_.pooled_step_count > 0 ||
      has_detached_since_poll(*context_.spill_storage->get_loop())) {
    return false;
  }
  is_detached_ = !context_.spill_storage->get_loop()->start_computation(computation_);
  return !is_detached_;
}

Task<bool> ComputationStep::start_on_pool(EventLoop& loop, BlockingPool pool, TimePoint deadline) {
  // Only the pool's thread changes kQueued to kStarted, and uses this object only afterwards.
  enum class State : uint8_t { kQueued, kStarted, kWithdrawn };
  const auto state = std::make_shared<std::atomic<State>>(State::kQueued);
  const auto try_dequeue = [state](State new_state) {
    State expected_state = State::kQueued;
    return state->compare_exchange_strong(expected_state, new_state);
  };
  loop.submit_blocking(
      pool,
      [this, try_dequeue] {
        if (!try_dequeue(State::kStarted)) return;
        const Duration start_time = read_clock(CLOCK_THREAD_CPUTIME_ID);
        LoopClaim().run_computation(computation_);
        const Duration duration = read_clock(CLOCK_THREAD_CPUTIME_ID) - start_time;
        --context_.pooled_step_count;
        if (duration >= kLongComputationDuration) record_long_step(duration, context_);
      },
      [this, state] {
        if (*state == State::kStarted) computation_.mark_ended();
      });
  try {
    while (*state == State::kQueued && loop.get_time() < deadline) {
      if (co_await computation_.wait_for_end(loop, loop.get_time() + kCancellationCheckInterval))
        break;
      co_await context_.yield_if_needed();
    }
  } catch (const SqlError&) {
    // A started step must end first. Its wait_for_end finds the cancellation again.
    if (try_dequeue(State::kWithdrawn)) throw;
  }
  co_return !try_dequeue(State::kWithdrawn);
}

Task<> ComputationStep::finish_step() {
  EventLoop& loop = *context_.spill_storage->get_loop();
  if (!is_detached_) {
    co_await context_.yield_if_needed();
    if (context_.pooled_step_count > 0) {
      const TimePoint deadline =
          loop.get_time() + kMaxQueueingFactor * context_.last_long_step_duration;
      if (!co_await start_on_pool(loop, BlockingPool::kComputation, deadline))
        co_await start_on_pool(loop, BlockingPool::kComputationOverflow, TimePoint::max());
      co_return co_await wait_for_end(loop);
    }
    while (has_detached_since_poll(loop)) co_await loop.yield_thread();
    if (loop.start_computation(computation_)) co_return;
  }
  last_detachment_time = loop.get_time();
  const TimePoint start_time = loop.get_time() - kLongComputationDuration;
  co_await wait_for_end(loop);
  record_long_step(loop.get_time() - start_time, context_);
}

Task<> ComputationStep::wait_for_end(EventLoop& loop) {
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

Task<Value> evaluate_session_expression(const Expression& expression, std::span<const Value> row,
                                        ExecutionContext& context) {
  SessionEvaluation evaluation(context, *context.services);
  std::optional<Value> result;
  while (true) {
    co_await ComputationStep(context, [&] { result = evaluation.try_evaluate(expression, row); });
    if (result) co_return std::move(*result);
    // Any stored function can call a volatile one, whose statements use the global indexes of the
    // rows written so far.
    if (!context.global_entry_changes.empty() && context.plan->has_user_calls)
      co_await write_global_entries(context);
    co_await evaluation.run_pending_call();
    context.can_have_waited = true;
  }
}

Task<> evaluate_session_expressions(const ExpressionList& expressions, std::span<const Value> row,
                                    ExecutionContext& context, std::span<Value> results) {
  for (size_t index = 0; index < expressions.size(); ++index) {
    const Expression& expression = *expressions[index];
    if (expression.can_suspend()) {
      results[index] = co_await evaluate_session_expression(expression, row, context);
    } else {
      const auto step = [&] { results[index] = evaluate_expression(expression, row, context); };
      co_await ComputationStep(context, step, expression.node_count > 1);
    }
  }
}

}  // namespace tessera
