#pragma once

#include <memory>

#include "sql/executor/operator.h"

namespace tessera {

// A coordinator operator that locks its input rows in several requests. After a recheck error it
// locks the remaining rows before it throws. The undo keeps those locks, so the rows cannot fail
// the next attempt.
class RowLockingOperator : public Operator {
 public:
  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) final;

 protected:
  RowLockingOperator(const PlanNode& node, ExecutionContext& context)
      : node_(node), context_(context) {}

  // Like read_batch.
  virtual Task<bool> lock_next_rows(RowBatch& batch, size_t max_row_count) = 0;
  // For an error of the operator's own request. After true, the request counts as complete.
  bool try_defer_error(const SqlError& error);

 private:
  const PlanNode& node_;
  ExecutionContext& context_;
  std::unique_ptr<SqlError> recheck_error_;
};

}  // namespace tessera
