// UNION, INTERSECT, EXCEPT and recursive unions.

#include <algorithm>
#include <utility>

#include "sql/executor/operator.h"
#include "sql/executor/operators/row_set.h"
#include "sql/executor/spill/row_spool.h"

namespace tessera {

namespace {

class ConcatenationOperator final : public Operator {
 public:
  ConcatenationOperator(size_t input_count, absl::AnyInvocable<OperatorPtr(size_t)> create_input,
                        ExecutionContext& context)
      : input_count_(input_count), create_input_(std::move(create_input)), context_(context) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    if (!input_) {
      co_await context_.yield_if_needed();
      input_ = create_input_(next_index_++);
    }
    if (!co_await input_->read_batch(batch, max_row_count)) input_.reset();
    co_return input_ || next_index_ < input_count_;
  }

 private:
  size_t input_count_;
  absl::AnyInvocable<OperatorPtr(size_t)> create_input_;
  ExecutionContext& context_;
  size_t next_index_ = 0;
  OperatorPtr input_;
};

// INTERSECT and EXCEPT. Counts the right rows, and then filters the left ones. Once the counts do
// not fit in memory, the rows of both sides that have none are spilled.
class RowCountingOperator final : public Operator {
 public:
  RowCountingOperator(const PlanNode& node, OperatorPtr left, OperatorPtr right,
                      ExecutionContext& context)
      : node_(node),
        operation_(std::get<SetOperationNode>(node.operation)),
        context_(context),
        left_(std::move(left)),
        right_(std::move(right)),
        counts_(count_output_columns(node), context, {Value::from_integer(0)}) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    if (spilled_rows_) co_return co_await spilled_rows_->read_batch(batch, max_row_count);
    while (right_) {
      if (!co_await right_->read_batch(batch, kBatchRowCount)) right_.reset();
      for (size_t index = 0; index < batch.get_row_count(); ++index) {
        if (Value* count = find_count(batch.get_row(index), right_partitions_.get())) {
          *count = Value::from_integer(count->get_integer() + 1);
        }
      }
      co_await enforce_budget();
    }
    const bool has_more = co_await left_->read_batch(batch, max_row_count);
    size_t kept_count = 0;
    for (size_t index = 0; index < batch.get_row_count(); ++index) {
      Value* count = find_count(batch.get_row(index), left_partitions_.get());
      if (count != nullptr && accept_left_row(*count)) batch.move_row(index, kept_count++);
    }
    batch.truncate_rows(kept_count);
    if (has_more) {
      co_await enforce_budget();
    } else if (left_partitions_) {
      counts_.clear_rows();
      spilled_rows_ = create_concatenation_operator(
          RowPartitions::kCount, [this](size_t index) { return open_partition(index); }, context_);
    }
    co_return has_more || spilled_rows_;
  }

 private:
  // Returns null if the row has been added to `partitions` instead.
  Value* find_count(std::span<const Value> row, RowPartitions* partitions) {
    const uint64_t hash = hash_row(row);
    const std::optional<size_t> index =
        partitions != nullptr ? counts_.find_row(row, hash) : counts_.insert_row(row, hash).index;
    if (index) return counts_.get_payload(*index).data();
    partitions->append_row(hash, row);
    return nullptr;
  }

  bool accept_left_row(Value& count) const {
    const bool is_intersection = operation_.kind == SetOperationKind::kIntersect;
    const bool has_match = count.get_integer() > 0;
    if (!operation_.is_all) {
      // Rejects later duplicates.
      count = Value::from_integer(is_intersection ? 0 : 1);
    } else if (has_match) {
      count = Value::from_integer(count.get_integer() - 1);
    }
    return has_match == is_intersection;
  }

  Task<> enforce_budget() {
    if (left_partitions_) {
      co_await left_partitions_->write_blocks();
      co_await right_partitions_->write_blocks();
    } else if (counts_.get_memory().should_spill()) {
      left_partitions_ = std::make_unique<RowPartitions>(context_);
      right_partitions_ =
          std::make_unique<RowPartitions>(left_partitions_->create_matching_partitions());
    }
  }

  OperatorPtr open_partition(size_t index) {
    const size_t column_count = count_output_columns(node_);
    return std::make_unique<RowCountingOperator>(
        node_,
        create_spool_operator(left_partitions_->take_partition(index), column_count, context_),
        create_spool_operator(right_partitions_->take_partition(index), column_count, context_),
        context_);
  }

  const PlanNode& node_;
  const SetOperationNode& operation_;
  ExecutionContext& context_;
  OperatorPtr left_;
  // Null once it has been read.
  OperatorPtr right_;
  // The payload counts the right rows that no left row has matched.
  RowSet counts_;
  std::unique_ptr<RowPartitions> left_partitions_;
  std::unique_ptr<RowPartitions> right_partitions_;
  OperatorPtr spilled_rows_;
};

class RecursiveUnionOperator final : public Operator {
 public:
  RecursiveUnionOperator(const PlanNode& node, ExecutionContext& context)
      : node_(node),
        union_(std::get<RecursiveUnionNode>(node.operation)),
        context_(context),
        column_count_(count_output_columns(node)),
        step_(create_operator(*node.inputs[0], context)),
        seen_rows_(column_count_, context),
        memory_(context) {
    new_rows_.reset_rows(column_count_);
  }

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    if (!step_) {
      co_await context_.yield_if_needed();
      start_step();
    }
    if (!co_await step_->read_batch(batch, max_row_count)) step_.reset();
    size_t kept_count = 0;
    for (size_t index = 0; index < batch.get_row_count(); ++index) {
      const std::span<const Value> row = batch.get_row(index);
      if (!union_.is_all && !seen_rows_.insert_row(row).is_new) continue;
      const size_t byte_count = get_row_memory_size(row);
      new_byte_count_ += byte_count;
      memory_.reserve_bytes(byte_count);
      std::ranges::copy(row, new_rows_.append_row().begin());
      batch.move_row(index, kept_count++);
    }
    batch.truncate_rows(kept_count);
    co_return step_ || new_rows_.get_row_count() > 0;
  }

 private:
  void start_step() {
    std::swap(work_table_, new_rows_);
    new_rows_.reset_rows(column_count_);
    memory_.release_bytes(std::exchange(work_table_byte_count_, std::exchange(new_byte_count_, 0)));
    auto& work_tables = context_.work_tables;
    work_tables.resize(std::max<size_t>(work_tables.size(), union_.work_table_index + 1));
    work_tables[union_.work_table_index] = &work_table_;
    step_ = create_operator(*node_.inputs[1], context_);
  }

  const PlanNode& node_;
  const RecursiveUnionNode& union_;
  ExecutionContext& context_;
  size_t column_count_;
  RowBatch work_table_;
  RowBatch new_rows_;
  OperatorPtr step_;
  RowSet seen_rows_;
  MemoryReservation memory_;
  size_t work_table_byte_count_ = 0;
  size_t new_byte_count_ = 0;
};

class WorkTableOperator final : public Operator {
 public:
  WorkTableOperator(const WorkTableNode& node, ExecutionContext& context)
      : rows_(*context.work_tables[node.work_table_index]), context_(context) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    if (next_index_ > 0) co_await context_.yield_if_needed();
    batch.reset_rows(rows_.get_column_count());
    while (next_index_ < rows_.get_row_count() && batch.get_row_count() < max_row_count) {
      std::ranges::copy(rows_.get_row(next_index_++), batch.append_row().begin());
    }
    co_return next_index_ < rows_.get_row_count();
  }

 private:
  const RowBatch& rows_;
  ExecutionContext& context_;
  size_t next_index_ = 0;
};

}  // namespace

OperatorPtr create_concatenation_operator(size_t input_count,
                                          absl::AnyInvocable<OperatorPtr(size_t)> create_input,
                                          ExecutionContext& context) {
  return std::make_unique<ConcatenationOperator>(input_count, std::move(create_input), context);
}

OperatorPtr create_set_operator(const PlanNode& node, ExecutionContext& context) {
  const auto create_input = [&node, &context](size_t index) {
    return create_operator(*node.inputs[index], context);
  };
  if (std::get<SetOperationNode>(node.operation).kind == SetOperationKind::kUnion) {
    return create_concatenation_operator(node.inputs.size(), create_input, context);
  }
  return std::make_unique<RowCountingOperator>(node, create_input(0), create_input(1), context);
}

OperatorPtr create_recursive_union_operator(const PlanNode& node, ExecutionContext& context) {
  return std::make_unique<RecursiveUnionOperator>(node, context);
}

OperatorPtr create_work_table_operator(const WorkTableNode& node, ExecutionContext& context) {
  return std::make_unique<WorkTableOperator>(node, context);
}

}  // namespace tessera
