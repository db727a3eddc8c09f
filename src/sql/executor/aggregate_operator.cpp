#include <algorithm>
#include <numeric>
#include <utility>
#include <vector>

#include "sql/executor/operator.h"
#include "sql/executor/row_set.h"

namespace tessera {

namespace {

// The execution state of one AggregateCall.
struct Accumulator {
  const AggregateCall* call = nullptr;
  // The aggregate's part of a group's state.
  size_t state_offset = 0;
  size_t state_size = 0;
  // The state holds strings, so its memory size changes.
  bool has_string_state = false;
  // The group index, then the arguments of the current row.
  Row inputs;
  // For DISTINCT: the values of `inputs`, which are accumulated after the last row.
  std::unique_ptr<RowSet> distinct_inputs;
};

// Groups are output in the order of their first rows.
class AggregateOperator final : public Operator {
 public:
  AggregateOperator(const AggregateNode& node, OperatorPtr input, ExecutionContext& context)
      : node_(node),
        input_(std::move(input)),
        context_(context),
        key_values_(node.group_keys.size()),
        groups_(node.group_keys.size(), context),
        memory_(context) {
    for (const AggregateCall& call : node.aggregates) {
      const AggregateFunction& function = *call.function;
      accumulators_.push_back(
          {.call = &call,
           .state_offset = initial_state_.size(),
           .state_size = function.initial_state.size(),
           .has_string_state = std::ranges::any_of(function.state_types,
                                                   [](TypeId type) {
                                                     return get_type_info(type).category ==
                                                                TypeCategory::kString ||
                                                            type == TypeId::kBytea;
                                                   }),
           .inputs = Row(1 + call.arguments.size()),
           .distinct_inputs = call.is_distinct
                                  ? std::make_unique<RowSet>(1 + call.arguments.size(), context)
                                  : nullptr});
      initial_state_.insert(initial_state_.end(), function.initial_state.begin(),
                            function.initial_state.end());
    }
    states_.reset_rows(initial_state_.size());
    if (node.group_keys.empty()) find_or_add_group({});
  }

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    if (input_) {
      RowBatch input_rows;
      for (bool has_more = true; has_more;) {
        has_more = co_await input_->read_batch(input_rows, kBatchRowCount);
        consume_rows(input_rows);
      }
      input_.reset();
      for (Accumulator& accumulator : accumulators_) {
        if (accumulator.distinct_inputs) co_await accumulate_distinct_inputs(accumulator);
      }
    } else {
      co_await context_.yield_if_needed();
    }
    const bool is_partial = node_.mode == AggregateMode::kPartial;
    batch.reset_rows(key_values_.size() +
                     (is_partial ? initial_state_.size() : accumulators_.size()));
    for (; next_group_ < groups_.get_row_count() && batch.get_row_count() < max_row_count;
         ++next_group_) {
      auto output = std::ranges::copy(groups_.get_row(next_group_), batch.append_row().begin()).out;
      if (is_partial) {
        std::ranges::move(states_.get_row(next_group_), output);
        continue;
      }
      for (const Accumulator& accumulator : accumulators_) {
        *output++ = accumulator.call->function->finalize(get_state(accumulator, next_group_));
      }
    }
    co_return next_group_ < groups_.get_row_count();
  }

 private:
  std::span<Value> get_state(const Accumulator& accumulator, size_t group) {
    return states_.get_row(group).subspan(accumulator.state_offset, accumulator.state_size);
  }

  size_t find_or_add_group(std::span<const Value> key) {
    const auto [group, is_new] = groups_.insert_row(key);
    if (is_new) {
      std::ranges::copy(initial_state_, states_.append_row().begin());
      memory_.reserve_bytes(get_row_memory_size(initial_state_));
    }
    return group;
  }

  void consume_rows(const RowBatch& batch) {
    const size_t key_count = key_values_.size();
    for (size_t index = 0; index < batch.get_row_count(); ++index) {
      const std::span<const Value> row = batch.get_row(index);
      if (node_.mode == AggregateMode::kFinal) {
        const size_t group = find_or_add_group(row.first(key_count));
        for (const Accumulator& accumulator : accumulators_) {
          update_state(accumulator, group, accumulator.call->function->combine,
                       row.subspan(key_count + accumulator.state_offset, accumulator.state_size));
        }
        continue;
      }
      evaluate_expressions(node_.group_keys, row, context_, key_values_);
      const size_t group = key_count == 0 ? 0 : find_or_add_group(key_values_);
      for (Accumulator& accumulator : accumulators_) accumulate_row(accumulator, group, row);
    }
  }

  void accumulate_row(Accumulator& accumulator, size_t group, std::span<const Value> row) {
    const AggregateCall& call = *accumulator.call;
    if (!evaluate_condition(call.filter, row, context_)) return;
    const std::span<Value> arguments = std::span(accumulator.inputs).subspan(1);
    evaluate_expressions(call.arguments, row, context_, arguments);
    if (accumulator.distinct_inputs) {
      accumulator.inputs[0] = Value::from_integer(static_cast<int64_t>(group));
      accumulator.distinct_inputs->insert_row(accumulator.inputs);
    } else {
      update_state(accumulator, group, call.function->accumulate, arguments);
    }
  }

  void update_state(const Accumulator& accumulator, size_t group,
                    void (*update)(std::span<Value>, std::span<const Value>),
                    std::span<const Value> values) {
    const std::span<Value> state = get_state(accumulator, group);
    if (accumulator.has_string_state) memory_.release_bytes(get_row_memory_size(state));
    update(state, values);
    if (accumulator.has_string_state) memory_.reserve_bytes(get_row_memory_size(state));
  }

  Task<> accumulate_distinct_inputs(Accumulator& accumulator) {
    const RowSet& inputs = *accumulator.distinct_inputs;
    std::vector<size_t> order(inputs.get_row_count());
    std::iota(order.begin(), order.end(), 0);
    // PostgreSQL removes duplicates by sorting, which shows in string_agg(DISTINCT ...).
    if (accumulator.call->function->name == "string_agg") {
      std::ranges::sort(order, [&](size_t left, size_t right) {
        return std::ranges::lexicographical_compare(inputs.get_row(left), inputs.get_row(right),
                                                    is_value_less);
      });
    }
    for (size_t index = 0; index < order.size(); ++index) {
      if ((index + 1) % kBatchRowCount == 0) co_await context_.yield_if_needed();
      const std::span<const Value> row = inputs.get_row(order[index]);
      update_state(accumulator, row[0].get_integer(), accumulator.call->function->accumulate,
                   row.subspan(1));
    }
    accumulator.distinct_inputs.reset();
  }

  const AggregateNode& node_;
  // Null once it has been read.
  OperatorPtr input_;
  ExecutionContext& context_;
  std::vector<Accumulator> accumulators_;
  Row initial_state_;
  Row key_values_;
  RowSet groups_;
  // Parallel to `groups_`.
  RowBatch states_;
  MemoryReservation memory_;
  size_t next_group_ = 0;
};

}  // namespace

OperatorPtr create_aggregate_operator(const AggregateNode& node, OperatorPtr input,
                                      ExecutionContext& context) {
  return std::make_unique<AggregateOperator>(node, std::move(input), context);
}

}  // namespace tessera
