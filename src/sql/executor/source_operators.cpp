// Operators that produce rows on the coordinator.

#include <algorithm>
#include <utility>

#include "sql/executor/batch_sizer.h"
#include "sql/executor/buffered_input.h"
#include "sql/executor/operator.h"
#include "types/comparison.h"

namespace tessera {

namespace {

class ValuesOperator final : public Operator {
 public:
  ValuesOperator(const ValuesNode& node, ExecutionContext& context)
      : rows_(node.rows), context_(context) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    if (next_index_ > 0) co_await context_.yield_if_needed();
    batch.reset_rows(rows_.empty() ? 0 : rows_[0].size());
    size_t byte_count = 0;
    while (next_index_ < rows_.size() && batch.get_row_count() < max_row_count &&
           byte_count < kBatchByteCount) {
      Value* output = batch.append_row().data();
      for (const ExpressionPtr& expression : rows_[next_index_++]) {
        if (expression->can_suspend()) {
          *output =
              co_await evaluate_session_expression(*expression, {}, context_, *context_.services);
        } else {
          *output = evaluate_expression(*expression, {}, context_);
        }
        byte_count += output++->get_memory_size();
      }
    }
    co_return next_index_ < rows_.size();
  }

 private:
  const std::vector<ExpressionList>& rows_;
  ExecutionContext& context_;
  size_t next_index_ = 0;
};

class SeriesOperator final : public Operator {
 public:
  SeriesOperator(const GenerateSeriesNode& node, ExecutionContext& context,
                 std::span<const Value> row)
      : node_(node), context_(context), row_(row) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    batch.reset_rows(1);
    if (direction_ != 0) {
      batch_sizer_.finish_batch(context_.get_time(), batch_row_count_);
      co_await context_.yield_if_needed();
    } else if (!evaluate_bounds()) {
      co_return false;
    }
    batch_sizer_.start_batch(context_.get_time());
    batch_row_count_ = std::min(max_row_count, batch_sizer_.get_row_limit());
    while (batch.get_row_count() < batch_row_count_) {
      const int order = compare_values(current_, stop_);
      if (direction_ > 0 ? order > 0 : order < 0) co_return false;
      batch.append_row()[0] = current_;
      if (order == 0 || !advance_value()) co_return false;
    }
    co_return true;
  }

 private:
  // Returns false if an argument is NULL.
  bool evaluate_bounds() {
    current_ = evaluate_expression(*node_.start, row_, context_);
    stop_ = evaluate_expression(*node_.stop, row_, context_);
    step_ = evaluate_expression(*node_.step, row_, context_);
    if (current_.is_null() || stop_.is_null() || step_.is_null()) return false;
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
    return true;
  }

  static void check_finite(const Value& number, std::string_view argument_name) {
    if (number.get_numeric_form() < NumericForm::kNan) return;
    throw SqlError(SqlState::kInvalidParameterValue, "{} cannot be {}", argument_name,
                   number.get_numeric_form() == NumericForm::kNan ? "NaN" : "infinity");
  }

  // Returns false if the next integer overflows, which ends the series.
  bool advance_value() {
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

  const GenerateSeriesNode& node_;
  ExecutionContext& context_;
  std::span<const Value> row_;
  Value current_;
  Value stop_;
  Value step_;
  // Has the sign of the step, or is 0 before the first batch.
  int direction_ = 0;
  BatchSizer batch_sizer_;
  size_t batch_row_count_ = 0;
};

class ProjectSetOperator final : public Operator {
 public:
  ProjectSetOperator(const ProjectSetNode& node, OperatorPtr input, ExecutionContext& context)
      : node_(node), input_(std::move(input), context), context_(context) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    co_await context_.yield_if_needed();
    if (!input_.has_next_row()) co_await input_.replace_rows(max_row_count);
    const size_t input_column_count = input_.get_rows().get_column_count();
    batch.reset_rows(input_column_count + node_.calls.size());
    while (input_.has_next_row() && batch.get_row_count() < max_row_count) {
      const std::span<const Value> input_row = input_.get_next_row();
      for (size_t index = series_.size(); index < node_.calls.size(); ++index) {
        series_.push_back(create_series_operator(node_.calls[index], context_, input_row));
      }
      const std::span<Value> row = batch.append_row();
      bool has_value = false;
      for (size_t index = 0; index < series_.size(); ++index) {
        values_.reset_rows(1);
        if (series_[index] && !co_await series_[index]->read_batch(values_, 1)) {
          series_[index].reset();
        }
        const bool has_row = values_.get_row_count() > 0;
        row[input_column_count + index] = has_row ? values_.get_row(0)[0] : Value();
        has_value |= has_row;
      }
      if (has_value) {
        std::ranges::copy(input_row, row.begin());
      } else {
        batch.remove_last_row();
        series_.clear();
        input_.skip_row();
      }
    }
    co_return !input_.is_exhausted();
  }

 private:
  const ProjectSetNode& node_;
  BufferedInput input_;
  ExecutionContext& context_;
  // For the current input row. An element is null once it has ended.
  std::vector<OperatorPtr> series_;
  RowBatch values_;
};

class SourceOperator final : public Operator {
 public:
  SourceOperator(std::unique_ptr<RowSource> source, size_t column_count, ExecutionContext& context)
      : source_(std::move(source)), column_count_(column_count), context_(context) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    co_await context_.yield_if_needed();
    if (next_index_ == source_rows_.get_row_count()) {
      source_rows_.reset_rows(column_count_);
      next_index_ = 0;
      has_more_input_ = co_await source_->read_rows(source_rows_);
    }
    batch.reset_rows(column_count_);
    while (next_index_ < source_rows_.get_row_count() && batch.get_row_count() < max_row_count) {
      std::ranges::move(source_rows_.get_row(next_index_++), batch.append_row().begin());
    }
    co_return has_more_input_ || next_index_ < source_rows_.get_row_count();
  }

 private:
  std::unique_ptr<RowSource> source_;
  size_t column_count_;
  ExecutionContext& context_;
  RowBatch source_rows_;
  size_t next_index_ = 0;
  bool has_more_input_ = true;
};

}  // namespace

OperatorPtr create_values_operator(const ValuesNode& node, ExecutionContext& context) {
  return std::make_unique<ValuesOperator>(node, context);
}

OperatorPtr create_series_operator(const GenerateSeriesNode& node, ExecutionContext& context,
                                   std::span<const Value> row) {
  return std::make_unique<SeriesOperator>(node, context, row);
}

OperatorPtr create_project_set_operator(const ProjectSetNode& node, OperatorPtr input,
                                        ExecutionContext& context) {
  return std::make_unique<ProjectSetOperator>(node, std::move(input), context);
}

OperatorPtr create_source_operator(std::unique_ptr<RowSource> source, size_t column_count,
                                   ExecutionContext& context) {
  return std::make_unique<SourceOperator>(std::move(source), column_count, context);
}

}  // namespace tessera
