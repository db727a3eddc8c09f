#include "sql/executor/plan_statistics.h"

#include <utility>

namespace tessera {

namespace {

class MeasuringOperator final : public Operator {
 public:
  MeasuringOperator(OperatorPtr source, NodeStatistics& statistics, ExecutionContext& context)
      : source_(std::move(source)), statistics_(statistics), context_(context) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    if (!std::exchange(has_started_, true)) ++statistics_.run_count;
    const TimePoint start_time = context_.get_time();
    const bool has_more = co_await source_->read_batch(batch, max_row_count);
    statistics_.duration += context_.get_time() - start_time;
    statistics_.row_count += batch.get_row_count();
    co_return has_more;
  }

  void set_row_limit(uint64_t row_count) override { source_->set_row_limit(row_count); }
  Task<> prefetch_rows() override { return source_->prefetch_rows(); }

 private:
  OperatorPtr source_;
  NodeStatistics& statistics_;
  ExecutionContext& context_;
  bool has_started_ = false;
};

}  // namespace

OperatorPtr create_measuring_operator(const PlanNode& node, OperatorPtr source,
                                      ExecutionContext& context) {
  return std::make_unique<MeasuringOperator>(std::move(source), context.statistics->nodes[&node],
                                             context);
}

}  // namespace tessera
