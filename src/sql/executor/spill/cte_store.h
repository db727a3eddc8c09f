#pragma once

#include <exception>
#include <memory>
#include <vector>

#include "sql/executor/spill/row_spool.h"

namespace tessera {

// The rows of one statement's WITH queries. A query runs only as far as a reader needs it, unless
// it modifies rows and no trigger or function can observe that.
class CteStore {
 public:
  explicit CteStore(ExecutionContext& context)
      : context_(context), results_(context.plan->ctes.size()) {}

  // The result must not outlive the store.
  OperatorPtr create_scan(const CteScanNode& node);
  // Runs the modifying queries that no reader has run, the last one first, as PostgreSQL does.
  Task<> finish_modifications();

 private:
  class Scan;
  struct Result {
    // Null before the query starts.
    std::unique_ptr<BudgetedSpool> rows;
    // Null once the query has ended.
    OperatorPtr input;
    // A subquery can postpone an error, after which the operators must not continue.
    std::exception_ptr error;
  };

  // Returns the query's rows so far: at least `row_count` unless it has ended.
  Task<const Result*> buffer_rows(size_t cte_index, size_t row_count);

  ExecutionContext& context_;
  std::vector<Result> results_;
};

}  // namespace tessera
