// Aggregates consecutive rows, and reads its input no further than PostgreSQL does: to the first
// row of the next group, or without aggregates to the first row of the current one.

#include <algorithm>
#include <memory>
#include <utility>

#include "sql/executor/computation_step.h"
#include "sql/executor/operator.h"
#include "sql/executor/operators/buffered_input.h"
#include "types/comparison.h"

namespace tessera {

namespace {

// Reads an input one row at a time, and tells where its groups start.
class GroupReader {
 public:
  GroupReader(const AggregateNode& node, OperatorPtr input, ExecutionContext& context)
      : keys_(node.group_keys), input_(std::move(input), context), context_(context) {}

  // Skips the rest of the current group. Returns false if no group follows.
  Task<bool> start_next_group() {
    while (co_await load_row()) input_.skip_row();
    group_key_ = row_key_;
    co_return input_.has_next_row();
  }

  // Appends the next row of the current group to the emptied `batch`, or returns false.
  Task<bool> read_row(RowBatch& batch) {
    const bool has_row = co_await load_row();
    batch.reset_rows(input_.get_rows().get_column_count());
    if (!has_row) co_return false;
    std::ranges::copy(input_.get_next_row(), batch.append_row().begin());
    input_.skip_row();
    co_return true;
  }

 private:
  // Returns whether the input has a next row, and it belongs to the current group.
  Task<bool> load_row() {
    while (!input_.has_next_row()) {
      if (input_.has_ended()) co_return false;
      co_await input_.replace_rows(1);
    }
    row_key_.resize(keys_.size());
    co_await ComputationStep(
        context_, [&] { evaluate_expressions(keys_, input_.get_next_row(), context_, row_key_); });
    co_return !group_key_.empty() && are_rows_equal(row_key_, group_key_);
  }

  const ExpressionList& keys_;
  BufferedInput input_;
  ExecutionContext& context_;
  // Empty before the first group.
  Row group_key_;
  Row row_key_;
};

// Outputs the rows of the current group of `reader`, or only its first.
class GroupRowsOperator final : public Operator {
 public:
  GroupRowsOperator(GroupReader& reader, bool needs_all_rows)
      : reader_(reader), needs_all_rows_(needs_all_rows) {}

  Task<bool> read_batch(RowBatch& batch, size_t /*max_row_count*/) override {
    co_return co_await reader_.read_row(batch) && needs_all_rows_;
  }

 private:
  GroupReader& reader_;
  const bool needs_all_rows_;
};

class SortedAggregateOperator final : public Operator {
 public:
  SortedAggregateOperator(const AggregateNode& node, OperatorPtr input, ExecutionContext& context)
      : node_(node), reader_(node, std::move(input), context), context_(context) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    if (!group_ && co_await reader_.start_next_group()) {
      group_ = create_aggregate_operator(
          node_, std::make_unique<GroupRowsOperator>(reader_, !node_.aggregates.empty()), context_);
    }
    if (!group_) {
      batch.reset_rows(node_.group_keys.size() + node_.aggregates.size());
      co_return false;
    }
    if (!co_await group_->read_batch(batch, max_row_count)) group_.reset();
    co_return true;
  }

 private:
  const AggregateNode& node_;
  GroupReader reader_;
  ExecutionContext& context_;
  // Null between groups.
  OperatorPtr group_;
};

}  // namespace

OperatorPtr create_sorted_aggregate_operator(const AggregateNode& node, OperatorPtr input,
                                             ExecutionContext& context) {
  return std::make_unique<SortedAggregateOperator>(node, std::move(input), context);
}

}  // namespace tessera
