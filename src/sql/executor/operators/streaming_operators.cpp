// Operators that process their input one batch at a time.

#include <algorithm>
#include <limits>
#include <optional>
#include <utility>

#include "common/sql_error.h"
#include "sql/executor/computation_step.h"
#include "sql/executor/operator.h"
#include "sql/executor/shard_requests.h"
#include "types/comparison.h"

namespace tessera {

namespace {

Task<> prefetch_subplans(const ExpressionList& expressions, const RowBatch& rows,
                         ExecutionContext& context) {
  if (context.subplan_runner == nullptr || rows.get_row_count() < 2) co_return;
  co_await context.subplan_runner->prefetch_results(expressions, rows);
}

class FilterOperator final : public Operator {
 public:
  FilterOperator(const FilterNode& node, OperatorPtr input, ExecutionContext& context)
      : condition_(node.condition), input_(std::move(input)), context_(context) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    const bool has_more = co_await input_->read_batch(batch, max_row_count);
    size_t kept_count = 0;
    if (condition_->can_suspend()) {
      const ExpressionList conditions = {condition_};
      co_await prefetch_subplans(conditions, batch, context_);
      for (size_t index = 0; index < batch.get_row_count(); ++index) {
        const Value result =
            co_await evaluate_session_expression(*condition_, batch.get_row(index), context_);
        if (result.is_true()) batch.move_row(index, kept_count++);
      }
    } else {
      co_await ComputationStep(context_, [&] {
        for (size_t index = 0; index < batch.get_row_count(); ++index) {
          if (evaluate_condition(condition_, batch.get_row(index), context_)) {
            batch.move_row(index, kept_count++);
          }
        }
      });
    }
    batch.truncate_rows(kept_count);
    co_return has_more;
  }

 private:
  const ExpressionPtr& condition_;
  OperatorPtr input_;
  ExecutionContext& context_;
};

class ProjectOperator final : public Operator {
 public:
  ProjectOperator(const ExpressionList& expressions, OperatorPtr input, ExecutionContext& context)
      : expressions_(expressions),
        input_(std::move(input)),
        context_(context),
        batch_charge_(context) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    if (next_index_ == input_rows_.get_row_count()) {
      next_index_ = 0;
      has_more_input_ = co_await input_->read_batch(input_rows_, max_row_count);
      if (can_any_suspend(expressions_))
        co_await prefetch_subplans(expressions_, input_rows_, context_);
    } else {
      co_await context_.yield_if_needed();
    }
    batch.reset_rows(expressions_.size());
    batch.reserve_rows(input_rows_.get_row_count());
    size_t byte_count = 0;
    const auto has_next_row = [&] {
      return next_index_ < input_rows_.get_row_count() && batch.get_row_count() < max_row_count &&
             byte_count < kBatchByteCount;
    };
    try {
      if (can_any_suspend(expressions_)) {
        while (has_next_row()) {
          const std::span<Value> output = batch.append_row();
          co_await evaluate_session_expressions(expressions_, input_rows_.get_row(next_index_++),
                                                context_, output);
          byte_count += get_row_memory_size(output);
        }
      } else {
        const auto step = [&] {
          while (has_next_row()) {
            const std::span<Value> output = batch.append_row();
            evaluate_expressions(expressions_, input_rows_.get_row(next_index_++), context_,
                                 output);
            byte_count += get_row_memory_size(output);
          }
        };
        co_await ComputationStep(context_, step, has_operations(expressions_));
      }
    } catch (SqlError& error) {
      // The error of a domain or a default belongs to the last row of `batch`.
      if (context_.dispatcher != nullptr && context_.plan->command == CommandKind::kCopy &&
          batch.get_row_count() > 0)
        error.row_ordinal = context_.services->find_copy_ordinal(batch.get_row_count() - 1);
      throw;
    }
    batch_charge_.set_size(byte_count);
    co_return has_more_input_ || next_index_ < input_rows_.get_row_count();
  }

  void set_row_limit(uint64_t row_count) override { input_->set_row_limit(row_count); }

 private:
  const ExpressionList& expressions_;
  OperatorPtr input_;
  ExecutionContext& context_;
  // One row can be much larger than kBatchByteCount.
  StatementCharge batch_charge_;
  RowBatch input_rows_;
  size_t next_index_ = 0;
  bool has_more_input_ = true;
};

class LimitOperator final : public Operator {
 public:
  LimitOperator(const PlanNode& node, OperatorPtr input, ExecutionContext& context)
      : node_(node),
        tie_keys_(std::get<LimitNode>(node.operation).tie_keys),
        input_(std::move(input)),
        context_(context) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    if (!std::exchange(has_row_counts_, true)) {
      // Only the count of a one-time filter can have session calls.
      const ExpressionPtr& count = std::get<LimitNode>(node_.operation).count;
      if (count && count->can_suspend()) {
        const Value value = co_await evaluate_session_expression(*count, {}, context_);
        evaluate_row_counts(make_constant(value, count->type));
      } else {
        co_await ComputationStep(context_, [&] { evaluate_row_counts(count); });
      }
    }
    if (!last_key_.empty() || remaining_group_count_ > 0) {
      // Most groups of ties are small. On the coordinator, reading ahead could call nextval.
      tie_batch_size_ = context_.dispatcher != nullptr && context_.plan->has_session_calls
                            ? 1
                            : std::min(2 * tie_batch_size_ + 1, max_row_count);
      bool has_more = co_await input_->read_batch(batch, tie_batch_size_);
      co_await ComputationStep(context_, [&] { has_more &= keep_ties(batch); });
      co_return has_more;
    }
    if (remaining_count_ == 0) {
      if (context_.dispatcher != nullptr) co_await check_relation_versions(node_, context_);
      batch.reset_rows(count_output_columns(node_));
      co_return false;
    }
    const uint64_t row_count = skip_count_ > 0
                                   ? std::min<uint64_t>(skip_count_, kBatchRowCount)
                                   : std::min<uint64_t>(remaining_count_, max_row_count);
    const bool has_more = co_await input_->read_batch(batch, row_count);
    remaining_count_ -= batch.get_row_count();
    if (remaining_count_ == 0 && std::get<LimitNode>(node_.operation).marks_last_row &&
        batch.get_column_count() > 0)
      batch.get_row(batch.get_row_count() - 1).back() = Value::from_bool(true);
    if (remaining_count_ == 0 && !tie_keys_.empty()) {
      last_key_.resize(tie_keys_.size());
      evaluate_expressions(tie_keys_, batch.get_row(batch.get_row_count() - 1), context_,
                           last_key_);
    }
    if (skip_count_ > 0) {
      skip_count_ -= batch.get_row_count();
      batch.truncate_rows(0);
    }
    co_return has_more && (remaining_count_ > 0 || !tie_keys_.empty());
  }

 private:
  void evaluate_row_counts(const ExpressionPtr& count_expression) {
    const auto& limit = std::get<LimitNode>(node_.operation);
    skip_count_ =
        evaluate_row_count(limit.offset, SqlState::kInvalidRowCountInResultOffsetClause, "OFFSET")
            .value_or(0);
    if (const std::optional<uint64_t> count = evaluate_row_count(
            count_expression, SqlState::kInvalidRowCountInLimitClause, "LIMIT")) {
      // Both terms are below 2^63.
      remaining_count_ = *count == 0 ? 0 : *count + skip_count_;
      if (tie_keys_.empty()) input_->set_row_limit(remaining_count_);
    }
    if (limit.is_partial) skip_count_ = 0;
    if (limit.counts_groups) remaining_group_count_ = remaining_count_;
  }

  // Returns whether all rows are kept.
  bool keep_ties(RowBatch& batch) {
    Row key(tie_keys_.size());
    for (size_t index = 0; index < batch.get_row_count(); ++index) {
      evaluate_expressions(tie_keys_, batch.get_row(index), context_, key);
      if (!last_key_.empty() && are_rows_equal(key, last_key_)) continue;
      if (remaining_group_count_ == 0) {
        batch.truncate_rows(index);
        return false;
      }
      --remaining_group_count_;
      last_key_ = key;
    }
    return true;
  }

  std::optional<uint64_t> evaluate_row_count(const ExpressionPtr& expression, SqlState sqlstate,
                                             std::string_view clause) {
    const Value value = expression ? evaluate_expression(*expression, {}, context_) : Value();
    if (value.is_null()) return std::nullopt;
    if (value.get_integer() < 0) throw SqlError(sqlstate, "{} must not be negative", clause);
    return value.get_integer();
  }

  const PlanNode& node_;
  const ExpressionList& tie_keys_;
  // Empty until the count is reached, or until the first counted group starts.
  Row last_key_;
  // The groups that may still start. See LimitNode::counts_groups.
  uint64_t remaining_group_count_ = 0;
  size_t tie_batch_size_ = 0;
  OperatorPtr input_;
  ExecutionContext& context_;
  bool has_row_counts_ = false;
  uint64_t skip_count_ = 0;
  // The input rows still to read, including those to skip.
  uint64_t remaining_count_ = std::numeric_limits<uint64_t>::max();
};

}  // namespace

OperatorPtr create_filter_operator(const FilterNode& node, OperatorPtr input,
                                   ExecutionContext& context) {
  return std::make_unique<FilterOperator>(node, std::move(input), context);
}

OperatorPtr create_project_operator(const ExpressionList& expressions, OperatorPtr input,
                                    ExecutionContext& context) {
  return std::make_unique<ProjectOperator>(expressions, std::move(input), context);
}

OperatorPtr create_limit_operator(const PlanNode& node, OperatorPtr input,
                                  ExecutionContext& context) {
  return std::make_unique<LimitOperator>(node, std::move(input), context);
}

}  // namespace tessera
