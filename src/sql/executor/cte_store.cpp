#include "sql/executor/cte_store.h"

#include <algorithm>
#include <limits>

namespace tessera {

class CteStore::Scan final : public Operator {
 public:
  Scan(CteStore& store, const CteScanNode& node) : store_(store), node_(node) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    co_await store_.context_.yield_if_needed();
    const BufferedInput& input =
        *co_await store_.buffer_rows(node_.cte_index, next_index_ + max_row_count);
    batch.reset_rows(node_.column_count);
    while (next_index_ < input.get_row_count() && batch.get_row_count() < max_row_count) {
      std::ranges::copy(input.get_rows().get_row(next_index_++), batch.append_row().begin());
    }
    co_return next_index_ < input.get_row_count() || !input.has_ended();
  }

 private:
  CteStore& store_;
  const CteScanNode& node_;
  size_t next_index_ = 0;
};

OperatorPtr CteStore::create_scan(const CteScanNode& node) {
  return std::make_unique<Scan>(*this, node);
}

Task<const BufferedInput*> CteStore::buffer_rows(size_t cte_index, size_t row_count) {
  const CtePlan& plan = context_.plan->ctes[cte_index];
  Result& result = results_[cte_index];
  if (result.error) std::rethrow_exception(result.error);
  // The command tag counts only the rows of the main statement.
  const uint64_t affected_row_count = context_.affected_row_count;
  try {
    if (!result.input) {
      result.input =
          std::make_unique<BufferedInput>(create_operator(*plan.root, context_), context_);
    }
    co_await result.input->buffer_rows(plan.is_modifying ? std::numeric_limits<size_t>::max()
                                                         : row_count);
  } catch (const SqlError&) {
    result.error = std::current_exception();
    throw;
  }
  context_.affected_row_count = affected_row_count;
  co_return result.input.get();
}

Task<> CteStore::finish_modifications() {
  for (size_t index = results_.size(); index-- > 0;) {
    if (context_.plan->ctes[index].is_modifying) co_await buffer_rows(index, 0);
  }
}

}  // namespace tessera
