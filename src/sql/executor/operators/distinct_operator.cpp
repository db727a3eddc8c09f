#include "sql/executor/operators/distinct_operator.h"

#include <utility>

#include "sql/executor/computation_step.h"
#include "sql/executor/operators/row_set.h"
#include "sql/executor/spill/row_spool.h"

namespace tessera {

namespace {

// Once the keys do not fit in memory, the rows with new keys are spilled. Their duplicates are then
// removed in each partition, and a sort restores the input order.
class DistinctOperator final : public Operator {
 public:
  DistinctOperator(const DistinctNode& node, bool keeps_order, OperatorPtr input,
                   ExecutionContext& context)
      : keys_(node.keys),
        keeps_order_(keeps_order),
        input_(std::move(input)),
        context_(context),
        key_values_(keys_.size()),
        seen_keys_(keys_.size(), context) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    if (spilled_rows_) co_return co_await spilled_rows_->read_batch(batch, max_row_count);
    const bool has_more = co_await input_->read_batch(batch, max_row_count);
    size_t kept_count = 0;
    co_await ComputationStep(context_, [&] {
      for (size_t index = 0; index < batch.get_row_count(); ++index) {
        if (accept_row(batch.get_row(index))) batch.move_row(index, kept_count++);
      }
    });
    batch.truncate_rows(kept_count);
    if (partitions_) {
      co_await partitions_->write_blocks();
      if (!has_more) open_spilled_rows(batch.get_column_count());
      co_return true;
    }
    if (has_more && seen_keys_.get_memory().should_spill()) {
      partitions_ = std::make_unique<RowPartitions>(context_);
    }
    co_return has_more;
  }

 private:
  bool accept_row(std::span<const Value> row) {
    evaluate_expressions(keys_, row, context_, key_values_);
    const uint64_t hash = hash_row(key_values_);
    if (!partitions_) return seen_keys_.insert_row(key_values_, hash).is_new;
    if (seen_keys_.find_row(key_values_, hash)) return false;
    spilled_row_.assign(row.begin(), row.end());
    spilled_row_.insert(spilled_row_.end(), key_values_.begin(), key_values_.end());
    spilled_row_.push_back(Value::from_integer(spilled_row_count_++));
    partitions_->append_row(hash, spilled_row_);
    return false;
  }

  void open_spilled_rows(size_t column_count) {
    input_.reset();
    seen_keys_.clear_rows();
    const size_t ordinal_index = column_count + keys_.size();
    input_columns_ = list_columns(0, column_count);
    spilled_keys_.keys = list_columns(column_count, keys_.size());
    input_order_.expression = make_column(ordinal_index, TypeId::kInt8);
    const auto open_partition = [this, ordinal_index](size_t index) {
      return create_unordered_distinct_operator(
          spilled_keys_,
          create_spool_operator(partitions_->take_partition(index), ordinal_index + 1, context_),
          context_);
    };
    OperatorPtr rows =
        create_concatenation_operator(RowPartitions::kCount, open_partition, context_);
    if (keeps_order_) rows = create_sort_operator({&input_order_, 1}, std::move(rows), context_);
    spilled_rows_ = create_project_operator(input_columns_, std::move(rows), context_);
  }

  const ExpressionList& keys_;
  const bool keeps_order_;
  OperatorPtr input_;
  ExecutionContext& context_;
  Row key_values_;
  RowSet seen_keys_;

  // Each row is an input row, its key and its ordinal.
  std::unique_ptr<RowPartitions> partitions_;
  Row spilled_row_;
  int64_t spilled_row_count_ = 0;
  ExpressionList input_columns_;
  DistinctNode spilled_keys_;
  SortKey input_order_;
  OperatorPtr spilled_rows_;
};

}  // namespace

OperatorPtr create_distinct_operator(const DistinctNode& node, OperatorPtr input,
                                     ExecutionContext& context) {
  return std::make_unique<DistinctOperator>(node, /*keeps_order=*/true, std::move(input), context);
}

OperatorPtr create_unordered_distinct_operator(const DistinctNode& node, OperatorPtr input,
                                               ExecutionContext& context) {
  return std::make_unique<DistinctOperator>(node, /*keeps_order=*/false, std::move(input), context);
}

}  // namespace tessera
