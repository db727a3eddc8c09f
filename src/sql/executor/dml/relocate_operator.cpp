// Inserts the rows that an UPDATE has deleted from their old shards or partitions.

#include <utility>

#include "sql/executor/computation_step.h"
#include "sql/executor/dml/pending_keys.h"
#include "sql/executor/dml/row_by_row_scope.h"
#include "sql/executor/dml/trigger_operators.h"
#include "sql/executor/operator.h"
#include "sql/executor/restrictions.h"
#include "sql/executor/spill/row_spool.h"

namespace tessera {

namespace {

// All deletions precede the insertions, so a row can take a key that another one has left.
class RelocateOperator final : public Operator {
 public:
  RelocateOperator(const PlanNode& node, OperatorPtr input, ExecutionContext& context)
      : node_(std::get<RelocateNode>(node.operation)),
        output_column_count_(node_.output_column_count),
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
  [[nodiscard]] bool has_other_shard(std::span<Value> row) const {
    return get_relation().is_hash_distributed() &&
           get_row_shard(get_relation(), get_new_row(row), context_.shard_count) !=
               row.back().get_integer();
  }
  [[nodiscard]] bool has_other_partition(std::span<const Value> row) const {
    return node_.triggers && node_.triggers->is_moved_row(row);
  }

  // Runs the BEFORE INSERT triggers for a row that has left its partition, and stores their result
  // in `row`. Returns false if one of them skips the insertion.
  Task<bool> fire_insert_triggers(std::span<Value> row) {
    const TriggerSet& triggers = *node_.triggers;
    const RelationDescriptor& table = get_relation();
    const size_t column_count = table.columns.size();
    const std::span<Value> change_row = row.first(triggers.count_change_columns());
    const std::span<Value> new_row = get_new_row(row);
    const bool is_inserted =
        co_await fire_row_triggers(triggers, kInsertEvent, change_row, context_);
    if (is_inserted) {
      std::ranges::copy(change_row.subspan(column_count, column_count), new_row.begin());
      for (size_t index = 0; index < column_count; ++index) {
        if (!table.columns[index].is_generated) continue;
        new_row[index] =
            co_await evaluate_session_expression(*triggers.stored_values[index], new_row, context_);
      }
      if (node_.policy_check)
        co_await evaluate_session_expression(*node_.policy_check, new_row, context_);
      for (const auto& [output_index, column_index] : node_.new_columns)
        row[output_index] = new_row[column_index];
    } else {
      change_row.back() = Value::from_integer(static_cast<int64_t>(ConflictOutcome::kMoveSkipped));
      --context_.affected_row_count;
    }
    std::string changes;
    encode_reference_changes(table, change_row.first(column_count),
                             new_row.first(is_inserted ? column_count : 0), changes);
    context_.pending_keys->add_reference_changes(changes);
    co_return is_inserted;
  }

  Task<bool> relocate_next_row(RowBatch& batch) {
    const RowByRowScope scope(context_, /*writes_row_by_row=*/true);
    RowBatch input_rows;
    const bool has_more = co_await input_->read_batch(input_rows, kBatchRowCount);
    batch.reset_rows(output_column_count_);
    for (size_t index = 0; index < input_rows.get_row_count(); ++index) {
      const std::span<Value> row = input_rows.get_row(index);
      if (has_other_partition(row) ? co_await fire_insert_triggers(row) : has_other_shard(row))
        co_await insert_rows(create_single_row_operator(get_new_row(row)));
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
        if (has_other_partition(row) ? co_await fire_insert_triggers(row) : has_other_shard(row))
          moved_rows.get_spool()->append_row(get_new_row(row));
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

  const RelocateNode& node_;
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
