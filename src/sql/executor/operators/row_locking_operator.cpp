#include "sql/executor/operators/row_locking_operator.h"

#include <algorithm>

#include "sql/executor/dml/row_errors.h"

namespace tessera {
namespace {

// Whether `node` is below `root`, with no Limit in between.
bool has_unlimited_path(const PlanNode& root, const PlanNode& node) {
  return &root == &node || (!std::holds_alternative<LimitNode>(root.operation) &&
                            std::ranges::any_of(root.inputs, [&](const PlanNodePtr& input) {
                              return has_unlimited_path(*input, node);
                            }));
}

// Whether the statement would lock all input rows of `node` if it had no error.
bool locks_all_rows(const PlanNode& node, const ExecutionContext& context) {
  return (!context.has_row_limit && has_unlimited_path(*context.plan->root, node)) ||
         std::ranges::any_of(context.plan->ctes, [&](const CtePlan& cte) {
           return cte.is_modifying && has_unlimited_path(*cte.root, node);
         });
}

}  // namespace

Task<bool> RowLockingOperator::read_batch(RowBatch& batch, size_t max_row_count) {
  bool has_more = co_await lock_next_rows(batch, max_row_count);
  if (!recheck_error_) co_return has_more;
  try {
    while (has_more) has_more = co_await lock_next_rows(batch, max_row_count);
  } catch (const SqlError& error) {
    // The writes that this attempt has omitted can have caused such an error.
    if (!is_caused_by_row(error)) throw;
  }
  throw SqlError(*recheck_error_);
}

bool RowLockingOperator::try_defer_error(const SqlError& error) {
  if (error.cause != ErrorCause::kChangedRow || !locks_all_rows(node_, context_)) return false;
  recheck_error_ = std::make_unique<SqlError>(error);
  return true;
}

}  // namespace tessera
