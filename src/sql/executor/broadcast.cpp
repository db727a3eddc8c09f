#include "sql/executor/broadcast.h"

#include <algorithm>
#include <utility>

namespace tessera {
namespace {

// Every worker event loop receives and hashes the rows.
constexpr size_t kMaxBroadcastByteCount = size_t{1} << 20;

class BroadcastOperator final : public Operator {
 public:
  BroadcastOperator(const BroadcastScanNode& node, ExecutionContext& context)
      : column_count_(node.column_count),
        values_(context.subqueries[node.subquery_index].get_values()) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    batch.reset_rows(column_count_);
    for (; values_.size() >= column_count_ && batch.get_row_count() < max_row_count;
         values_ = values_.subspan(column_count_)) {
      std::ranges::copy(values_.first(column_count_), batch.append_row().begin());
    }
    co_return values_.size() >= column_count_;
  }

 private:
  size_t column_count_;
  std::span<const Value> values_;
};

class FallbackExecution final : public StatementExecution {
 public:
  FallbackExecution(std::unique_ptr<StatementExecution> execution,
                    std::function<std::unique_ptr<StatementExecution>()> start_fallback)
      : execution_(std::move(execution)), start_fallback_(std::move(start_fallback)) {}

  Task<bool> read_rows(RowBatch& batch, size_t max_row_count) override {
    try {
      co_return co_await execution_->read_rows(batch, max_row_count);
    } catch (const SqlError& error) {
      if (error.sqlstate != SqlState::kBroadcastTooLarge) throw;
    }
    execution_ = start_fallback_();
    if (statistics_ != nullptr) execution_->collect_statistics(*statistics_);
    if (excludes_suspension_) execution_->exclude_suspension();
    co_return co_await execution_->read_rows(batch, max_row_count);
  }

  [[nodiscard]] uint64_t get_affected_row_count() const override {
    return execution_->get_affected_row_count();
  }
  void collect_statistics(PlanStatistics& statistics) override {
    statistics_ = &statistics;
    execution_->collect_statistics(statistics);
  }
  void exclude_suspension() override {
    excludes_suspension_ = true;
    execution_->exclude_suspension();
  }

 private:
  PlanStatistics* statistics_ = nullptr;
  bool excludes_suspension_ = false;
  std::unique_ptr<StatementExecution> execution_;
  std::function<std::unique_ptr<StatementExecution>()> start_fallback_;
};

}  // namespace

Task<Row> read_broadcast_values(const PlanNode& root, ExecutionContext& context) {
  const OperatorPtr input = create_operator(root, context);
  RowBatch batch;
  Row values;
  size_t byte_count = 0;
  for (bool has_more = true; has_more;) {
    has_more = co_await input->read_batch(batch, kBatchRowCount);
    for (size_t index = 0; index < batch.get_row_count(); ++index) {
      byte_count += get_row_memory_size(batch.get_row(index));
      std::ranges::move(batch.get_row(index), std::back_inserter(values));
    }
    if (byte_count > kMaxBroadcastByteCount) {
      throw SqlError(SqlState::kBroadcastTooLarge, "a broadcast exceeds {} bytes",
                     kMaxBroadcastByteCount);
    }
  }
  co_return values;
}

OperatorPtr create_broadcast_operator(const BroadcastScanNode& node, ExecutionContext& context) {
  return std::make_unique<BroadcastOperator>(node, context);
}

std::unique_ptr<StatementExecution> add_fallback(
    std::unique_ptr<StatementExecution> execution,
    std::function<std::unique_ptr<StatementExecution>()> start_fallback) {
  return std::make_unique<FallbackExecution>(std::move(execution), std::move(start_fallback));
}

}  // namespace tessera
