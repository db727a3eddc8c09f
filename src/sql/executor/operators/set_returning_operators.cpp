// Set-returning functions in FROM and in the select list.

#include <algorithm>
#include <deque>
#include <memory>
#include <utility>

#include "sql/executor/computation_step.h"
#include "sql/executor/operator.h"
#include "sql/executor/operators/batch_sizer.h"
#include "sql/executor/operators/buffered_input.h"
#include "types/array.h"
#include "types/comparison.h"

namespace tessera {

namespace {

// The results of one call. Not movable, because it iterates over its own array.
class ResultSequence {
 public:
  ResultSequence(const FunctionScanNode& node, std::span<const Value> row,
                 ExecutionContext& context)
      : node_(node),
        context_(context),
        current_(evaluate_expression(*node.arguments[0], row, context)) {
    if (node.is_series()) {
      start_series(row);
    } else if (!current_.is_null()) {
      element_ = ArrayView(current_).begin();
    }
  }
  ResultSequence(const ResultSequence&) = delete;
  ResultSequence& operator=(const ResultSequence&) = delete;

  [[nodiscard]] bool has_next_value() const {
    return direction_ != 0 || element_ != ArrayView::end();
  }

  Value take_next_value() {
    if (direction_ == 0) {
      Value value = *element_;
      ++element_;
      return value;
    }
    Value value = current_;
    if (are_values_equal(current_, stop_) || !advance_series() || is_past_stop()) direction_ = 0;
    return value;
  }

 private:
  void start_series(std::span<const Value> row) {
    stop_ = evaluate_expression(*node_.arguments[1], row, context_);
    step_ = evaluate_expression(*node_.arguments[2], row, context_);
    if (current_.is_null() || stop_.is_null() || step_.is_null()) return;
    Value zero = Value::from_integer(0);
    if (step_.get_kind() == ValueKind::kInterval) zero = Value::from_interval({});
    if (step_.get_kind() == ValueKind::kNumeric) {
      zero = Value::from_numeric(0);
      check_finite(current_, "start value");
      check_finite(stop_, "stop value");
      check_finite(step_, "step size");
    }
    direction_ = compare_values(step_, zero);
    if (direction_ == 0) {
      throw SqlError(SqlState::kInvalidParameterValue, "step size cannot equal zero");
    }
    if (is_past_stop()) direction_ = 0;
  }

  static void check_finite(const Value& number, std::string_view argument_name) {
    if (number.get_numeric_form() < NumericForm::kNan) return;
    throw SqlError(SqlState::kInvalidParameterValue, "{} cannot be {}", argument_name,
                   number.get_numeric_form() == NumericForm::kNan ? "NaN" : "infinity");
  }

  [[nodiscard]] bool is_past_stop() const {
    const int order = compare_values(current_, stop_);
    return direction_ > 0 ? order > 0 : order < 0;
  }

  // Returns false if the next integer overflows, which ends the series.
  bool advance_series() {
    if (node_.add_function != nullptr) {
      const Value arguments[] = {current_, step_};
      current_ = node_.add_function->implementation(arguments, context_.functions);
      return true;
    }
    int64_t next = 0;
    if (__builtin_add_overflow(current_.get_integer(), step_.get_integer(), &next)) return false;
    current_ = Value::from_integer(next);
    return true;
  }

  const FunctionScanNode& node_;
  ExecutionContext& context_;
  // The next value of a series, or the array.
  Value current_;
  Value stop_;
  Value step_;
  // Has the sign of the step while a series has values, and is otherwise 0.
  int direction_ = 0;
  ArrayView::Iterator element_;
};

class FunctionScanOperator final : public Operator {
 public:
  FunctionScanOperator(const FunctionScanNode& node, ExecutionContext& context)
      : node_(node), context_(context) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    batch.reset_rows(1);
    if (results_) {
      batch_sizer_.finish_batch(context_.get_time(), batch_row_count_);
      co_await context_.yield_if_needed();
    } else {
      co_await ComputationStep(context_, [&] {
        results_ = std::make_unique<ResultSequence>(node_, std::span<const Value>(), context_);
      });
    }
    ResultSequence& results = *results_;
    batch_sizer_.start_batch(context_.get_time());
    batch_row_count_ = std::min(max_row_count, batch_sizer_.get_row_limit());
    while (batch.get_row_count() < batch_row_count_ && results.has_next_value()) {
      batch.append_row()[0] = results.take_next_value();
    }
    co_return results.has_next_value();
  }

 private:
  const FunctionScanNode& node_;
  ExecutionContext& context_;
  std::unique_ptr<ResultSequence> results_;
  BatchSizer batch_sizer_;
  size_t batch_row_count_ = 0;
};

class ProjectSetOperator final : public Operator {
 public:
  ProjectSetOperator(const ProjectSetNode& node, OperatorPtr input, ExecutionContext& context)
      : node_(node), input_(std::move(input), context), context_(context) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    co_await context_.yield_if_needed();
    if (!input_.has_next_row())
      co_await input_.replace_rows(node_.reads_on_demand ? 1 : max_row_count);
    batch.reset_rows(input_.get_rows().get_column_count() + node_.calls.size() +
                     (node_.has_end_rows ? 2 : 0));
    co_await ComputationStep(context_, [&] { expand_rows(batch, max_row_count); });
    co_return !input_.is_exhausted();
  }

 private:
  void expand_rows(RowBatch& batch, size_t max_row_count) {
    while (input_.has_next_row() && batch.get_row_count() < max_row_count) {
      const std::span<const Value> input_row = input_.get_next_row();
      const bool is_first = sequences_.empty();
      if (is_first) {
        for (const FunctionScanNode& call : node_.calls)
          sequences_.emplace_back(call, input_row, context_);
      }
      const bool has_result = std::ranges::any_of(sequences_, &ResultSequence::has_next_value);
      if (has_result || node_.has_end_rows) {
        auto output = std::ranges::copy(input_row, batch.append_row().begin()).out;
        for (ResultSequence& sequence : sequences_)
          *output++ = sequence.has_next_value() ? sequence.take_next_value() : Value();
        if (node_.has_end_rows) {
          output[0] = Value::from_bool(has_result);
          output[1] = Value::from_bool(is_first);
        }
      }
      if (!has_result) {
        sequences_.clear();
        input_.skip_row();
      }
    }
  }

  const ProjectSetNode& node_;
  BufferedInput input_;
  ExecutionContext& context_;
  // For the current input row.
  std::deque<ResultSequence> sequences_;
};

}  // namespace

OperatorPtr create_function_scan_operator(const FunctionScanNode& node, ExecutionContext& context) {
  return std::make_unique<FunctionScanOperator>(node, context);
}

OperatorPtr create_project_set_operator(const ProjectSetNode& node, OperatorPtr input,
                                        ExecutionContext& context) {
  return std::make_unique<ProjectSetOperator>(node, std::move(input), context);
}

}  // namespace tessera
