#include "sql/executor/point_execution.h"

#include <utility>

#include "sql/executor/computation_step.h"
#include "sql/executor/operator.h"
#include "sql/executor/shard_requests.h"

namespace tessera {
namespace {

class PointExecution final : public StatementExecution {
 public:
  PointExecution(std::shared_ptr<const StatementPlan> plan,
                 std::unique_ptr<StatementExecution> execution, ExecutionContext& context)
      : plan_(std::move(plan)), general_execution_(std::move(execution)), context_(&context) {}

  Task<bool> read_rows(RowBatch& batch, size_t max_row_count) override {
    if (context_ != nullptr &&
        (max_row_count != kNoRowLimit || context_->dispatcher->requires_lock_order()))
      context_ = nullptr;
    return is_delegating() ? general_execution_->read_rows(batch, max_row_count)
                           : read_results(batch, max_row_count);
  }

  [[nodiscard]] uint64_t get_affected_row_count() const override {
    return is_delegating() ? general_execution_->get_affected_row_count() : row_count_;
  }

  void collect_statistics(PlanStatistics& statistics) override {
    context_ = nullptr;
    general_execution_->collect_statistics(statistics);
  }

  void exclude_suspension() override { general_execution_->exclude_suspension(); }

 private:
  [[nodiscard]] bool is_delegating() const { return context_ == nullptr && general_execution_; }

  Task<> send_request() {
    const PlanNode& root = *plan_->root;
    const auto* insert = std::get_if<RoutedInsertNode>(&root.operation);
    std::vector<ShardInput> shards;
    if (insert != nullptr) {
      RowBatch rows;
      const OperatorPtr values = create_operator(*plan_->point_source, *context_);
      co_await values->read_batch(rows, 1);
      shards = encode_inserted_row(*insert, rows.get_row(0), context_->shard_count);
    } else {
      const auto& scan = std::get<ScanNode>(plan_->point_source->operation);
      shards.resize(1);
      co_await ComputationStep(*context_,
                               [&] { shards[0].shard_id = select_shards(scan, *context_)[0]; });
    }
    stream_ = send_fragment(
        root, insert != nullptr ? insert->fragment : std::get<GatherNode>(root.operation).fragment,
        std::move(shards), /*is_last_request=*/true, *context_);
    // The next statement of the loop reuses this memory while it is in the cache.
    context_ = nullptr;
    general_execution_.reset();
  }

  Task<bool> read_results(RowBatch& batch, size_t max_row_count) {
    if (context_ != nullptr) co_await send_request();
    batch.reset_rows(plan_->result_columns.size());
    const bool is_select = plan_->command == CommandKind::kSelect;
    while (stream_) {
      decoder_.decode_rows(batch, max_row_count,
                           /*skips_ordinal=*/plan_->command == CommandKind::kInsert);
      // A locking request has at most one row, which must not precede its recheck error.
      if (decoder_.has_rows() ||
          (batch.get_row_count() > 0 && !plan_->takes_locks && stream_->count_open_calls() > 0))
        break;
      if (!co_await stream_->read_batch(decoder_.get_buffer())) {
        stream_.reset();
        break;
      }
      const uint64_t affected_row_count = decoder_.start_plain_batch();
      if (!is_select) row_count_ += affected_row_count;
    }
    if (is_select) row_count_ += batch.get_row_count();
    co_return stream_ != nullptr;
  }

  std::shared_ptr<const StatementPlan> plan_;
  // Null once the request has been sent.
  std::unique_ptr<StatementExecution> general_execution_;
  // Also null if `general_execution_` runs the plan.
  ExecutionContext* context_;
  // Null once it has ended.
  std::unique_ptr<ShardStream> stream_;
  ResultDecoder decoder_;
  uint64_t row_count_ = 0;
};

}  // namespace

std::unique_ptr<StatementExecution> create_point_execution(
    std::shared_ptr<const StatementPlan> plan, std::unique_ptr<StatementExecution> execution,
    ExecutionContext& context) {
  return std::make_unique<PointExecution>(std::move(plan), std::move(execution), context);
}

}  // namespace tessera
