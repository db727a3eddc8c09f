// UNION, INTERSECT, EXCEPT and recursive unions.

#include <algorithm>
#include <utility>

#include "sql/executor/operator.h"
#include "sql/executor/row_set.h"

namespace tessera {

namespace {

class AppendOperator final : public Operator {
 public:
  AppendOperator(const PlanNode& node, ExecutionContext& context)
      : inputs_(node.inputs), context_(context) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    if (!input_) {
      co_await context_.yield_if_needed();
      input_ = create_operator(*inputs_[next_index_++], context_);
    }
    if (!co_await input_->read_batch(batch, max_row_count)) input_.reset();
    co_return input_ || next_index_ < inputs_.size();
  }

 private:
  const std::vector<PlanNodePtr>& inputs_;
  ExecutionContext& context_;
  size_t next_index_ = 0;
  OperatorPtr input_;
};

// INTERSECT and EXCEPT. Counts the right rows, and then filters the left ones.
class RowCountingOperator final : public Operator {
 public:
  RowCountingOperator(const PlanNode& node, ExecutionContext& context)
      : node_(node),
        operation_(std::get<SetOperationNode>(node.operation)),
        context_(context),
        rows_(count_output_columns(node), context) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    if (!left_) {
      const OperatorPtr right = create_operator(*node_.inputs[1], context_);
      for (bool has_more = true; has_more;) {
        has_more = co_await right->read_batch(batch, kBatchRowCount);
        for (size_t index = 0; index < batch.get_row_count(); ++index) {
          ++find_or_add_count(batch.get_row(index));
        }
      }
      left_ = create_operator(*node_.inputs[0], context_);
    }
    const bool has_more = co_await left_->read_batch(batch, max_row_count);
    size_t kept_count = 0;
    for (size_t index = 0; index < batch.get_row_count(); ++index) {
      if (accept_left_row(batch.get_row(index))) batch.move_row(index, kept_count++);
    }
    batch.truncate_rows(kept_count);
    co_return has_more;
  }

 private:
  uint64_t& find_or_add_count(std::span<const Value> row) {
    const auto [index, is_new] = rows_.insert_row(row);
    return is_new ? counts_.emplace_back() : counts_[index];
  }

  bool accept_left_row(std::span<const Value> row) {
    const bool is_intersection = operation_.kind == SetOperationKind::kIntersect;
    uint64_t& count = find_or_add_count(row);
    const bool has_match = count > 0;
    if (operation_.is_all) {
      count -= has_match ? 1 : 0;
    } else {
      // Rejects later duplicates.
      count = is_intersection ? 0 : 1;
    }
    return has_match == is_intersection;
  }

  const PlanNode& node_;
  const SetOperationNode& operation_;
  ExecutionContext& context_;
  OperatorPtr left_;
  RowSet rows_;
  // Parallel to `rows_`: the right rows that no left row has matched.
  std::vector<uint64_t> counts_;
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

OperatorPtr create_set_operator(const PlanNode& node, ExecutionContext& context) {
  if (std::get<SetOperationNode>(node.operation).kind == SetOperationKind::kUnion) {
    return std::make_unique<AppendOperator>(node, context);
  }
  return std::make_unique<RowCountingOperator>(node, context);
}

OperatorPtr create_recursive_union_operator(const PlanNode& node, ExecutionContext& context) {
  return std::make_unique<RecursiveUnionOperator>(node, context);
}

OperatorPtr create_work_table_operator(const WorkTableNode& node, ExecutionContext& context) {
  return std::make_unique<WorkTableOperator>(node, context);
}

}  // namespace tessera
