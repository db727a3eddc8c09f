// Inserts the rows that an UPDATE has deleted from their old shards.

#include <algorithm>
#include <utility>

#include "sql/executor/operator.h"
#include "sql/executor/restrictions.h"

namespace tessera {

namespace {

class BufferedRowsOperator final : public Operator {
 public:
  explicit BufferedRowsOperator(RowBatch rows) : rows_(std::move(rows)) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    batch.reset_rows(rows_.get_column_count());
    while (next_index_ < rows_.get_row_count() && batch.get_row_count() < max_row_count) {
      std::ranges::move(rows_.get_row(next_index_++), batch.append_row().begin());
    }
    co_return next_index_ < rows_.get_row_count();
  }

 private:
  RowBatch rows_;
  size_t next_index_ = 0;
};

// All deletions precede the insertions, so a row can take a key that another one has left.
class RelocateOperator final : public Operator {
 public:
  RelocateOperator(const PlanNode& node, OperatorPtr input, ExecutionContext& context)
      : output_column_count_(std::get<RelocateNode>(node.operation).output_column_count),
        insert_(*node.inputs[1]),
        input_(std::move(input)),
        context_(context),
        memory_(context) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    if (!output_) co_await relocate_rows(batch);
    co_return co_await output_->read_batch(batch, max_row_count);
  }

 private:
  Task<> relocate_rows(RowBatch& batch) {
    const RelationDescriptor& relation = *std::get<RoutedInsertNode>(insert_.operation).relation;
    RowBatch output_rows;
    RowBatch moved_rows;
    output_rows.reset_rows(output_column_count_);
    moved_rows.reset_rows(relation.columns.size());
    const auto keep_row = [&](std::span<Value> row, RowBatch& rows) {
      memory_.reserve_bytes(get_row_memory_size(row));
      std::ranges::move(row, rows.append_row().begin());
    };
    for (bool has_more = true; has_more;) {
      has_more = co_await input_->read_batch(batch, kBatchRowCount);
      for (size_t index = 0; index < batch.get_row_count(); ++index) {
        const std::span<Value> row = batch.get_row(index);
        const std::span<Value> new_row = row.subspan(output_column_count_, relation.columns.size());
        if (get_row_shard(relation, new_row, context_.shard_count) != row.back().get_integer())
          keep_row(new_row, moved_rows);
        if (output_column_count_ > 0) keep_row(row.first(output_column_count_), output_rows);
      }
    }
    input_.reset();
    output_ = std::make_unique<BufferedRowsOperator>(std::move(output_rows));
    if (moved_rows.get_row_count() == 0) co_return;

    const OperatorPtr insert = create_routed_insert_operator(
        insert_, std::make_unique<BufferedRowsOperator>(std::move(moved_rows)), context_);
    for (bool has_more = true; has_more;)
      has_more = co_await insert->read_batch(batch, kBatchRowCount);
  }

  size_t output_column_count_;
  const PlanNode& insert_;
  OperatorPtr input_;
  OperatorPtr output_;
  ExecutionContext& context_;
  MemoryReservation memory_;
};

}  // namespace

OperatorPtr create_relocate_operator(const PlanNode& node, OperatorPtr input,
                                     ExecutionContext& context) {
  return std::make_unique<RelocateOperator>(node, std::move(input), context);
}

}  // namespace tessera
