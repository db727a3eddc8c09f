// Inserts the rows that an UPDATE has deleted from their old shards.

#include <utility>

#include "sql/executor/dml/row_by_row_scope.h"
#include "sql/executor/operator.h"
#include "sql/executor/restrictions.h"
#include "sql/executor/spill/row_spool.h"

namespace tessera {

namespace {

// All deletions precede the insertions, so a row can take a key that another one has left.
class RelocateOperator final : public Operator {
 public:
  RelocateOperator(const PlanNode& node, OperatorPtr input, ExecutionContext& context)
      : output_column_count_(std::get<RelocateNode>(node.operation).output_column_count),
        is_row_by_row_(node.is_row_by_row),
        // A stored function or a trigger runs between the rows, and a keyed write can pause for it.
        calls_between_rows_(is_row_by_row_ &&
                            (context.plan->has_user_calls || context.plan->has_triggers) &&
                            std::holds_alternative<KeyedGatherNode>(node.inputs[0]->operation)),
        insert_(*node.inputs[1]),
        input_(std::move(input)),
        context_(context),
        output_rows_(context) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    if ((calls_between_rows_ || context_.writes_row_by_row) && !output_)
      co_return co_await relocate_next_row(batch);
    if (!output_) co_await relocate_rows(batch);
    co_return co_await output_->read_batch(batch, max_row_count);
  }

 private:
  [[nodiscard]] const RelationDescriptor& get_relation() const {
    return *std::get<RoutedInsertNode>(insert_.operation).relation;
  }
  [[nodiscard]] std::span<Value> get_new_row(std::span<Value> row) const {
    return row.subspan(output_column_count_, get_relation().columns.size());
  }
  [[nodiscard]] bool is_moved_row(std::span<Value> row) const {
    return get_row_shard(get_relation(), get_new_row(row), context_.shard_count) !=
           row.back().get_integer();
  }

  Task<bool> relocate_next_row(RowBatch& batch) {
    const RowByRowScope scope(context_, /*writes_row_by_row=*/true);
    RowBatch input_rows;
    const bool has_more = co_await input_->read_batch(input_rows, kBatchRowCount);
    batch.reset_rows(output_column_count_);
    for (size_t index = 0; index < input_rows.get_row_count(); ++index) {
      const std::span<Value> row = input_rows.get_row(index);
      if (is_moved_row(row)) co_await insert_rows(create_single_row_operator(get_new_row(row)));
      if (output_column_count_ > 0)
        std::ranges::move(row.first(output_column_count_), batch.append_row().begin());
    }
    co_return has_more;
  }

  Task<> relocate_rows(RowBatch& batch) {
    BudgetedSpool moved_rows(context_);
    for (bool has_more = true; has_more;) {
      has_more = co_await input_->read_batch(batch, kBatchRowCount);
      for (size_t index = 0; index < batch.get_row_count(); ++index) {
        const std::span<Value> row = batch.get_row(index);
        if (is_moved_row(row)) moved_rows.get_spool()->append_row(get_new_row(row));
        if (output_column_count_ > 0)
          output_rows_.get_spool()->append_row(row.first(output_column_count_));
      }
      co_await moved_rows.enforce_budget();
      co_await output_rows_.enforce_budget();
    }
    input_.reset();
    if (is_row_by_row_ && output_rows_.get_spool()->get_row_count() > 1) {
      throw SqlError(SqlState::kFeatureNotSupported,
                     "reading a sequence value or setting for each row of an UPDATE that changes "
                     "it and the distribution column is not supported")
          .with_hint("Return the value from the UPDATE instead.");
    }
    output_ = create_spool_operator(output_rows_.get_spool(), output_column_count_, context_);
    if (moved_rows.get_spool()->get_row_count() == 0) co_return;
    co_await insert_rows(
        create_spool_operator(moved_rows.get_spool(), get_relation().columns.size(), context_));
  }

  Task<> insert_rows(OperatorPtr rows) {
    const OperatorPtr insert = create_routed_insert_operator(insert_, std::move(rows), context_);
    RowBatch batch;
    for (bool has_more = true; has_more;)
      has_more = co_await insert->read_batch(batch, kBatchRowCount);
  }

  size_t output_column_count_;
  bool is_row_by_row_;
  bool calls_between_rows_;
  const PlanNode& insert_;
  OperatorPtr input_;
  OperatorPtr output_;
  ExecutionContext& context_;
  BudgetedSpool output_rows_;
};

}  // namespace

OperatorPtr create_relocate_operator(const PlanNode& node, OperatorPtr input,
                                     ExecutionContext& context) {
  return std::make_unique<RelocateOperator>(node, std::move(input), context);
}

}  // namespace tessera
