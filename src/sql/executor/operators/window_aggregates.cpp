#include "sql/executor/operators/window_aggregates.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>

#include "sql/executor/computation_step.h"

namespace tessera {

SlidingAggregate::SlidingAggregate(const WindowCall& call, const WindowPartition& partition,
                                   bool has_exclusion, ExecutionContext& context)
    : call_(call),
      function_(*call.aggregate),
      partition_(partition),
      context_(context),
      has_exclusion_(has_exclusion),
      // Combining sums in another order changes their rounding, and suffixes of a concatenation
      // take quadratic memory.
      can_combine_(function_.name != "string_agg" &&
                   std::ranges::none_of(function_.state_types,
                                        [](TypeId type) {
                                          return type == TypeId::kFloat4 || type == TypeId::kFloat8;
                                        })),
      memory_(context) {
  restart_at(0);
}

void SlidingAggregate::restart_at(size_t row_index) {
  newer_ = {row_index, row_index};
  newer_state_ = function_.initial_state;
  suffix_states_.reset_rows(newer_state_.size());
  memory_.release_all_bytes();
}

Value SlidingAggregate::aggregate_frame(WindowPartition::Range frame, size_t current_index,
                                        size_t& step_count) {
  const size_t first_known_index = newer_.start - suffix_states_.get_row_count();
  if (has_exclusion_ || frame.start < first_known_index || frame.end < newer_.end ||
      frame.start >= newer_.end || (frame.start > newer_.start && !can_combine_)) {
    restart_at(frame.start);
  } else if (frame.start > newer_.start) {
    step_count += newer_.end - frame.start;
    compute_suffix_states({frame.start, newer_.end});
  }
  for (; newer_.end < frame.end; ++newer_.end, ++step_count) {
    if (!partition_.is_excluded(newer_.end, current_index)) {
      accumulate_row(newer_.end, newer_state_);
    }
  }
  if (frame.start == newer_.start) return function_.finalize(newer_state_);
  const std::span<const Value> suffix = suffix_states_.get_row(newer_.start - 1 - frame.start);
  combined_state_.assign(suffix.begin(), suffix.end());
  function_.combine(combined_state_, newer_state_);
  return function_.finalize(combined_state_);
}

void SlidingAggregate::accumulate_row(size_t index, std::span<Value> state) {
  const std::span<const Value> row = partition_.get_row(index);
  if (!evaluate_condition(call_.filter, row, context_)) return;
  absl::InlinedVector<Value, 2> arguments;
  for (const ExpressionPtr& argument : call_.arguments)
    arguments.push_back(evaluate_expression(*argument, row, context_));
  function_.accumulate(state, arguments);
}

void SlidingAggregate::compute_suffix_states(WindowPartition::Range rows) {
  restart_at(rows.end);
  for (size_t count = 0; count < rows.end - rows.start; ++count) {
    const std::span<Value> state = suffix_states_.append_row();
    std::ranges::copy(function_.initial_state, state.begin());
    accumulate_row(rows.end - 1 - count, state);
    if (count > 0) function_.combine(state, suffix_states_.get_row(count - 1));
    memory_.reserve_bytes(get_row_memory_size(state));
  }
}

void VolatileAggregates::add_call(const WindowCall& call, size_t result_index) {
  calls_.push_back({&call, result_index, call.aggregate->initial_state});
}

void VolatileAggregates::reset_states() {
  for (Call& call : calls_) call.state = call.definition->aggregate->initial_state;
}

Task<> VolatileAggregates::accumulate_row(std::span<const Value> row) {
  for (Call& call : calls_) {
    const WindowCall& definition = *call.definition;
    if (definition.filter) {
      const Value is_accepted =
          co_await evaluate_session_expression(*definition.filter, row, context_);
      if (!is_accepted.is_true()) continue;
    }
    arguments_.resize(definition.arguments.size());
    co_await evaluate_session_expressions(definition.arguments, row, context_, arguments_);
    co_await ComputationStep(context_,
                             [&] { definition.aggregate->accumulate(call.state, arguments_); });
  }
}

void VolatileAggregates::store_results(std::span<Value> results) const {
  for (const Call& call : calls_)
    results[call.result_index] = call.definition->aggregate->finalize(call.state);
}

}  // namespace tessera
