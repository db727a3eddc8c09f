#include <algorithm>
#include <optional>
#include <utility>

#include "sql/executor/computation_step.h"
#include "sql/executor/operator.h"
#include "sql/executor/operators/buffered_input.h"
#include "sql/executor/operators/window_aggregates.h"

namespace tessera {

namespace {

using Range = WindowPartition::Range;

// The rows that a window examines between two yields, unless one frame has more.
constexpr size_t kMaxStepCount = 8 * kBatchRowCount;

// Whether the number and order of the evaluations of an operand of `call` can be observed, or one
// of them can suspend.
bool needs_sequential_evaluation(const WindowCall& call) {
  const auto test_operand = [](const ExpressionPtr& operand) {
    return operand && (operand->volatility == Volatility::kVolatile || operand->can_suspend());
  };
  return test_operand(call.filter) || std::ranges::any_of(call.arguments, test_operand);
}

// Whether `call` returns its argument for one row of the partition.
bool is_value_function(const WindowCall& call) { return call.function >= WindowFunction::kLag; }

class WindowOperator final : public Operator {
 public:
  WindowOperator(const WindowNode& node, OperatorPtr input, ExecutionContext& context)
      : node_(node),
        input_(std::move(input), context),
        context_(context),
        partition_(node, context),
        aggregates_(node.calls.size()),
        volatile_aggregates_(context),
        counts_(node.calls.size()),
        is_sequential_(reads_on_demand() ||
                       std::ranges::any_of(node.calls, needs_sequential_evaluation)) {
    for (size_t index = 0; index < node.calls.size(); ++index) {
      const WindowCall& call = node.calls[index];
      if (call.aggregate == nullptr) continue;
      if (needs_sequential_evaluation(call)) {
        volatile_aggregates_.add_call(call, index);
      } else {
        aggregates_[index] =
            std::make_unique<SlidingAggregate>(call, partition_, has_exclusion(), context);
      }
    }
  }

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    co_await context_.yield_if_needed();
    if (!std::exchange(has_offsets_, true))
      co_await ComputationStep(context_, [&] { partition_.evaluate_offsets(); });
    if (reads_on_demand()) {
      const auto needs_row = [&] { return next_index_ == partition_.get_row_count(); };
      co_await read_rows_while(needs_row);
      if (needs_row() && input_.has_next_row()) {
        clear_partition();
        co_await read_rows_while(needs_row);
      }
    } else if (next_index_ == partition_.get_row_count()) {
      co_await read_partition();
    }
    const size_t input_column_count = input_.get_rows().get_column_count();
    batch.reset_rows(input_column_count + node_.calls.size());
    if (!is_sequential_) {
      co_await compute_batch(batch, max_row_count);
    } else if (next_index_ < partition_.get_row_count()) {
      co_await compute_results_sequentially(append_current_row(batch));
      ++next_index_;
    }
    co_return next_index_ < partition_.get_row_count() || !input_.is_exhausted();
  }

 private:
  // An argument, and the index of the row on which a value function evaluates it.
  struct SelectedValue {
    const Expression* argument;
    size_t row_index;
  };

  [[nodiscard]] bool has_exclusion() const {
    return node_.frame.exclusion != WindowFrame::Exclusion::kNone;
  }

  // A sort has already read the whole input.
  [[nodiscard]] bool reads_on_demand() const {
    return node_.reads_on_demand &&
           (node_.is_input_presorted || (node_.partition_keys.empty() && node_.order_keys.empty()));
  }

  // Returns the columns for the results of the calls.
  std::span<Value> append_current_row(RowBatch& batch) const {
    const std::span<Value> row = batch.append_row();
    std::ranges::copy(partition_.get_row(next_index_), row.begin());
    return row.last(node_.calls.size());
  }

  Task<> compute_batch(RowBatch& batch, size_t max_row_count) {
    step_count_ = 0;
    size_t byte_count = 0;
    const auto has_next_row = [&] {
      return next_index_ < partition_.get_row_count() && batch.get_row_count() < max_row_count &&
             step_count_ < kMaxStepCount && byte_count < kBatchByteCount;
    };
    while (has_next_row()) {
      co_await ComputationStep(context_, [&] {
        for (; has_next_row(); ++next_index_, ++step_count_) {
          const std::span<Value> results = append_current_row(batch);
          for (size_t index = 0; index < node_.calls.size(); ++index) {
            if (const Expression* count = find_count_argument(node_.calls[index]))
              counts_[index] =
                  evaluate_expression(*count, partition_.get_row(next_index_), context_);
            results[index] = evaluate_call(index);
          }
          byte_count += get_row_memory_size(batch.get_row(batch.get_row_count() - 1));
        }
      });
      if (next_index_ == partition_.get_row_count()) co_await read_partition();
    }
  }

  // Evaluates the operands and reads the input in PostgreSQL's order, with the aggregates last.
  Task<> compute_results_sequentially(std::span<Value> results) {
    for (size_t index = 0; index < results.size(); ++index) {
      if (node_.calls[index].aggregate == nullptr) results[index] = co_await await_call(index);
    }
    if (volatile_aggregates_.has_calls()) {
      co_await accumulate_volatile_aggregates();
      co_await ComputationStep(context_, [&] { volatile_aggregates_.store_results(results); });
    }
    for (size_t index = 0; index < results.size(); ++index) {
      if (aggregates_[index]) results[index] = co_await await_call(index);
    }
    co_await read_rows_while([&] { return lacks_tracked_bound(); });
  }

  // After each result, PostgreSQL finds the bounds that depend on peers, even if no call uses them.
  [[nodiscard]] bool lacks_tracked_bound() const {
    if (node_.order_keys.empty()) return false;
    const WindowFrame& frame = node_.frame;
    if (has_exclusion() && frame.exclusion != WindowFrame::Exclusion::kCurrentRow &&
        partition_.get_peers(next_index_).end == partition_.get_row_count())
      return true;
    if (frame.mode == WindowFrame::Mode::kRows) return false;
    const Range rows = partition_.find_frame(next_index_);
    return (frame.end.kind == FrameBound::Kind::kUnbounded ? rows.start : rows.end) ==
           partition_.get_row_count();
  }

  // Like evaluate_call, if an operand can suspend or the partition is incomplete.
  Task<Value> await_call(size_t call_index) {
    const WindowCall& call = node_.calls[call_index];
    // ntile counts the rows before it evaluates its argument.
    co_await read_rows_while([&] { return call.function == WindowFunction::kNtile; });
    if (const Expression* count = find_count_argument(call)) {
      counts_[call_index] =
          co_await evaluate_session_expression(*count, partition_.get_row(next_index_), context_);
    }
    co_await read_rows_while([&] { return needs_more_rows(call_index); });
    Value result;
    std::optional<SelectedValue> value;
    co_await ComputationStep(context_, [&] {
      if (is_value_function(call)) {
        value = select_value(call_index);
      } else {
        result = evaluate_call(call_index);
      }
    });
    if (!value) co_return result;
    co_return co_await evaluate_session_expression(*value->argument,
                                                   partition_.get_row(value->row_index), context_);
  }

  // Brings the states of `volatile_aggregates_` to the frame of the current row.
  Task<> accumulate_volatile_aggregates() {
    Range frame;
    const auto update_frame = [&] { frame = partition_.find_frame(next_index_); };
    co_await read_rows_while(
        [&] { return partition_.find_frame(next_index_).start == partition_.get_row_count(); });
    co_await ComputationStep(context_, update_frame);
    if (next_index_ == 0 || has_exclusion() || frame.start != accumulated_rows_.start) {
      accumulated_rows_ = {frame.start, frame.start};
      volatile_aggregates_.reset_states();
    }
    for (size_t& index = accumulated_rows_.end;; ++index) {
      if (reads_on_demand()) {
        co_await read_rows_while([&] { return index == partition_.get_row_count(); });
        update_frame();
      }
      if (index >= frame.end) break;
      co_await context_.yield_if_needed();
      if (!partition_.is_excluded(index, next_index_))
        co_await volatile_aggregates_.accumulate_row(partition_.get_row(index));
    }
  }

  // If the window reads on demand, extends its partition while `is_incomplete` holds. The first row
  // of the next partition stays in `input_`.
  Task<> read_rows_while(absl::FunctionRef<bool()> is_incomplete) {
    while (reads_on_demand() && !input_.is_exhausted() && is_incomplete()) {
      co_await context_.yield_if_needed();
      if (!input_.has_next_row()) co_await input_.replace_rows(1);
      if (!input_.has_next_row()) continue;
      if (!partition_.accepts_row(input_.get_next_row())) break;
      partition_.append_row(input_.get_next_row());
      input_.skip_row();
    }
  }

  // Returns the offset, row number or bucket count that `call` evaluates on the current row, or
  // null.
  [[nodiscard]] const Expression* find_count_argument(const WindowCall& call) const {
    if (call.function == WindowFunction::kNtile)
      return next_index_ == 0 ? call.arguments[0].get() : nullptr;
    return is_value_function(call) && call.arguments.size() > 1 ? call.arguments[1].get() : nullptr;
  }

  // Whether PostgreSQL reads another row for the result of the row `next_index_`.
  [[nodiscard]] bool needs_more_rows(size_t call_index) const {
    const WindowCall& call = node_.calls[call_index];
    const auto is_unread = [&](size_t index, int64_t offset) {
      return std::cmp_greater_equal(static_cast<int64_t>(index) + offset,
                                    partition_.get_row_count());
    };
    const auto get_offset = [&] {
      return counts_[call_index].is_null() ? 0 : counts_[call_index].get_integer();
    };
    const Range frame = partition_.find_frame(next_index_);
    const auto lacks_frame_row = [&](int64_t offset) {
      if (has_exclusion() && node_.frame.exclusion != WindowFrame::Exclusion::kCurrentRow)
        return !partition_.is_frame_complete(next_index_);
      const bool skips_current_row = has_exclusion() && next_index_ >= frame.start &&
                                     std::cmp_greater_equal(offset, next_index_ - frame.start);
      return is_unread(frame.start, offset + (skips_current_row ? 1 : 0));
    };
    switch (call.function) {
      case WindowFunction::kRowNumber:
      case WindowFunction::kRank:
      case WindowFunction::kDenseRank:
        return false;
      case WindowFunction::kAggregate:
        // PostgreSQL also reads the first row after the frame.
        return is_unread(frame.end, 0);
      case WindowFunction::kLag:
        return is_unread(next_index_, -get_offset());
      case WindowFunction::kLead:
        return is_unread(next_index_, get_offset());
      case WindowFunction::kFirstValue:
        return lacks_frame_row(0);
      case WindowFunction::kNthValue:
        return lacks_frame_row(get_offset() - 1);
      case WindowFunction::kLastValue:
        return !partition_.is_frame_complete(next_index_);
      default:
        return true;
    }
  }

  void clear_partition() {
    partition_.clear_rows();
    next_index_ = 0;
    for (const auto& aggregate : aggregates_) {
      if (aggregate) aggregate->restart_at(0);
    }
  }

  Task<> read_partition() {
    clear_partition();
    while (!input_.is_exhausted()) {
      if (!input_.has_next_row()) co_await input_.replace_rows(kBatchRowCount);
      // Growing a large partition moves all of its rows.
      const auto step = [&] {
        for (; input_.has_next_row() && partition_.accepts_row(input_.get_next_row());
             input_.skip_row()) {
          partition_.append_row(input_.get_next_row());
        }
      };
      co_await ComputationStep(context_, step, partition_.get_row_count() > kBatchRowCount);
      if (input_.has_next_row()) break;
    }
  }

  Value evaluate_call(size_t call_index) {
    const WindowCall& call = node_.calls[call_index];
    const auto make_rank = [](size_t index) {
      return Value::from_integer(static_cast<int64_t>(index) + 1);
    };
    const auto make_fraction = [](size_t count, size_t total_count) {
      return Value::from_float(static_cast<double>(count) /
                               static_cast<double>(std::max<size_t>(total_count, 1)));
    };
    const Range peers = partition_.get_peers(next_index_);
    switch (call.function) {
      case WindowFunction::kAggregate:
        return aggregates_[call_index]->aggregate_frame(partition_.find_frame(next_index_),
                                                        next_index_, step_count_);
      case WindowFunction::kRowNumber:
        return make_rank(next_index_);
      case WindowFunction::kRank:
        return make_rank(peers.start);
      case WindowFunction::kDenseRank:
        return make_rank(partition_.get_group_index(next_index_));
      case WindowFunction::kPercentRank:
        return make_fraction(peers.start, partition_.get_row_count() - 1);
      case WindowFunction::kCumeDist:
        return make_fraction(peers.end, partition_.get_row_count());
      case WindowFunction::kNtile:
        return find_bucket(counts_[call_index]);
      default:
        const std::optional<SelectedValue> value = select_value(call_index);
        if (!value) return {};
        return evaluate_expression(*value->argument, partition_.get_row(value->row_index),
                                   context_);
    }
  }

  // The first buckets have one row more than the others.
  [[nodiscard]] Value find_bucket(const Value& bucket_count) const {
    if (bucket_count.is_null()) return {};
    if (bucket_count.get_integer() <= 0) {
      throw SqlError(SqlState::kInvalidArgumentForNtile,
                     "argument of ntile must be greater than zero");
    }
    const auto [size, large_count] =
        std::div(static_cast<int64_t>(partition_.get_row_count()), bucket_count.get_integer());
    const auto index = static_cast<int64_t>(next_index_);
    const bool is_in_large_bucket = size == 0 || index < large_count * (size + 1);
    return Value::from_integer(
        1 + (is_in_large_bucket ? index / (size + 1) : (index - large_count) / size));
  }

  // For a value function. Returns nullopt if its result is NULL without any evaluation.
  std::optional<SelectedValue> select_value(size_t call_index) {
    const WindowCall& call = node_.calls[call_index];
    return call.function == WindowFunction::kLag || call.function == WindowFunction::kLead
               ? select_shifted_value(call, counts_[call_index])
               : select_frame_value(call, counts_[call_index]);
  }

  [[nodiscard]] std::optional<SelectedValue> select_shifted_value(const WindowCall& call,
                                                                  const Value& offset) const {
    if (offset.is_null()) return {};
    const int64_t index = static_cast<int64_t>(next_index_) +
                          offset.get_integer() * (call.function == WindowFunction::kLag ? -1 : 1);
    const bool has_row = index >= 0 && std::cmp_less(index, partition_.get_row_count());
    return has_row ? SelectedValue{call.arguments[0].get(), static_cast<size_t>(index)}
                   : SelectedValue{call.arguments[2].get(), next_index_};
  }

  // first_value, last_value and nth_value, which returns the row `number` of the frame.
  std::optional<SelectedValue> select_frame_value(const WindowCall& call, const Value& number) {
    uint64_t skip_count = 0;
    if (call.function == WindowFunction::kNthValue) {
      if (number.is_null()) return {};
      if (number.get_integer() <= 0) {
        throw SqlError(SqlState::kInvalidArgumentForNthValue,
                       "argument of nth_value must be greater than zero");
      }
      skip_count = number.get_integer() - 1;
    }
    const Range frame = partition_.find_frame(next_index_);
    for (size_t offset = has_exclusion() ? 0 : std::exchange(skip_count, 0);
         offset < frame.end - frame.start; ++offset, ++step_count_) {
      const size_t index = call.function == WindowFunction::kLastValue ? frame.end - 1 - offset
                                                                       : frame.start + offset;
      if (!partition_.is_excluded(index, next_index_) && skip_count-- == 0) {
        return SelectedValue{call.arguments[0].get(), index};
      }
    }
    return {};
  }

  const WindowNode& node_;
  BufferedInput input_;
  ExecutionContext& context_;
  WindowPartition partition_;
  // Parallel to the calls. Null for a call that is not an aggregate or is in
  // `volatile_aggregates_`.
  std::vector<std::unique_ptr<SlidingAggregate>> aggregates_;
  VolatileAggregates volatile_aggregates_;
  // The rows that `volatile_aggregates_` have received.
  Range accumulated_rows_;
  // Parallel to the calls: the last value of the argument that find_count_argument returns.
  Row counts_;
  const bool is_sequential_;
  size_t next_index_ = 0;
  bool has_offsets_ = false;
  size_t step_count_ = 0;
};

}  // namespace

OperatorPtr create_window_operator(const WindowNode& node, OperatorPtr input,
                                   ExecutionContext& context) {
  return std::make_unique<WindowOperator>(node, std::move(input), context);
}

}  // namespace tessera
