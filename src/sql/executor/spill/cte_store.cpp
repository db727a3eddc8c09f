#include "sql/executor/spill/cte_store.h"

#include <algorithm>
#include <limits>

#include "sql/executor/dml/row_by_row_scope.h"

namespace tessera {

class CteStore::Scan final : public Operator {
 public:
  Scan(CteStore& store, const CteScanNode& node) : store_(store), node_(node) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    co_await store_.context_.yield_if_needed();
    // A reader such as a sort or an aggregate takes all rows before it returns one.
    const RowByRowScope scope(store_.context_,
                              store_.context_.writes_row_by_row && max_row_count == 1);
    const Result& result =
        *co_await store_.buffer_rows(node_.cte_index, next_index_ + max_row_count);
    if (!reader_) reader_ = std::make_unique<SpoolReader>(result.rows->get_spool());
    const size_t row_count = reader_->get_spool().get_row_count();
    batch.reset_rows(node_.column_count);
    if (next_index_ < row_count && !reader_->has_row(next_index_)) {
      co_await reader_->load_row(next_index_);
    }
    while (reader_->has_row(next_index_) && batch.get_row_count() < max_row_count) {
      std::ranges::move(reader_->get_row(next_index_++), batch.append_row().begin());
    }
    co_return next_index_ < row_count || result.input;
  }

 private:
  CteStore& store_;
  const CteScanNode& node_;
  std::unique_ptr<SpoolReader> reader_;
  size_t next_index_ = 0;
};

OperatorPtr CteStore::create_scan(const CteScanNode& node) {
  return std::make_unique<Scan>(*this, node);
}

Task<const CteStore::Result*> CteStore::buffer_rows(size_t cte_index, size_t row_count) {
  const CtePlan& plan = context_.plan->ctes[cte_index];
  Result& result = results_[cte_index];
  if (result.error) std::rethrow_exception(result.error);
  // The command tag counts only the rows of the main statement.
  const uint64_t affected_row_count = context_.affected_row_count;
  try {
    if (!result.rows) {
      result.rows = std::make_unique<BudgetedSpool>(context_);
      result.input = create_operator(*plan.root, context_);
    }
    if (plan.is_modifying && !plan.root->is_row_by_row && !context_.writes_row_by_row)
      row_count = std::numeric_limits<size_t>::max();
    RowSpool& spool = *result.rows->get_spool();
    RowBatch batch;
    while (result.input && spool.get_row_count() < row_count) {
      const size_t missing_count = std::min(row_count - spool.get_row_count(), kBatchRowCount);
      if (!co_await result.input->read_batch(batch, missing_count)) result.input.reset();
      for (size_t index = 0; index < batch.get_row_count(); ++index) {
        spool.append_row(batch.get_row(index));
      }
      spool.close_block();
      co_await result.rows->enforce_budget();
    }
  } catch (const SqlError&) {
    result.error = std::current_exception();
    throw;
  }
  context_.affected_row_count = affected_row_count;
  co_return &result;
}

Task<> CteStore::finish_modifications() {
  for (size_t index = results_.size(); index-- > 0;) {
    if (context_.plan->ctes[index].is_modifying)
      co_await buffer_rows(index, std::numeric_limits<size_t>::max());
  }
}

}  // namespace tessera
