// Operators that produce rows on the coordinator.

#include <algorithm>
#include <utility>

#include "sql/executor/computation_step.h"
#include "sql/executor/operator.h"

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
      const ExpressionList& expressions = rows_[next_index_++];
      const std::span<Value> output = batch.append_row();
      if (can_any_suspend(expressions)) {
        co_await evaluate_session_expressions(expressions, {}, context_, output);
      } else {
        const auto step = [&] { evaluate_expressions(expressions, {}, context_, output); };
        co_await ComputationStep(context_, step, has_operations(expressions));
      }
      byte_count += get_row_memory_size(output);
    }
    co_return next_index_ < rows_.size();
  }

 private:
  const std::vector<ExpressionList>& rows_;
  ExecutionContext& context_;
  size_t next_index_ = 0;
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

// Opens the table at the first read, when a join has stored its key sets.
class VirtualTableSource final : public RowSource {
 public:
  VirtualTableSource(const VirtualTableNode& node, ExecutionContext& context)
      : node_(node), context_(context) {}

  Task<bool> read_rows(RowBatch& batch) override {
    if (!source_)
      source_ = context_.services->open_virtual_table(*node_.relation, evaluate_lookups());
    return source_->read_rows(batch);
  }

 private:
  std::vector<ColumnLookup> evaluate_lookups() {
    std::vector<ColumnLookup> lookups;
    for (const ExpressionPtr& condition : node_.lookup_conditions) {
      ColumnLookup lookup{.column_index = condition->children[0]->index};
      if (condition->kind == ExpressionKind::kInSubquery) {
        const SubqueryResult& result = context_.subqueries[condition->index];
        if (result.is_unrestricted || result.error) continue;
        lookup.values = result.values;
      }
      for (const ExpressionPtr& value : std::span(condition->children).subspan(1)) {
        lookup.values.push_back(evaluate_expression(*value, {}, context_));
      }
      lookups.push_back(std::move(lookup));
    }
    return lookups;
  }

  const VirtualTableNode& node_;
  ExecutionContext& context_;
  std::unique_ptr<RowSource> source_;
};

}  // namespace

OperatorPtr create_virtual_table_operator(const VirtualTableNode& node, ExecutionContext& context) {
  return create_source_operator(std::make_unique<VirtualTableSource>(node, context),
                                node.relation->columns.size(), context);
}

OperatorPtr create_values_operator(const ValuesNode& node, ExecutionContext& context) {
  return std::make_unique<ValuesOperator>(node, context);
}

OperatorPtr create_source_operator(std::unique_ptr<RowSource> source, size_t column_count,
                                   ExecutionContext& context) {
  return std::make_unique<SourceOperator>(std::move(source), column_count, context);
}

}  // namespace tessera
