#pragma once

#include "common/pool_charge.h"
#include "sql/routines/scalar_evaluator.h"

namespace tessera::procedural {

// Returns the type of each of `columns` within a result of `type`. Throws 42P13 for SQL and 42804
// for PL/pgSQL if they do not fit.
std::vector<DataType> match_result_columns(std::span<const ResultColumn> columns, DataType type,
                                           const RoutineDefinition& routine);

// Collects the values of RETURN NEXT and the rows of RETURN QUERY, within the memory budget.
class ResultSet {
 public:
  ResultSet(ScalarEvaluator& evaluator, DataType type, const RoutineDefinition* routine,
            SharedMemoryPool* pool)
      : evaluator_(evaluator), type_(type), routine_(routine), charge_(pool) {}

  void append_value(Value value);
  [[nodiscard]] const Row& get_values() const { return values_; }

  // Precedes the rows of a query. `columns` must outlive the calls of append_rows.
  void start_query(std::span<const ResultColumn> columns);
  Task<> append_rows(RowBatch& batch);
  // Removes the rows since start_query.
  void discard_rows() { values_.resize(earlier_value_count_); }

 private:
  ScalarEvaluator& evaluator_;
  const DataType type_;
  // Null for a DO block, which returns no rows.
  const RoutineDefinition* const routine_;
  Row values_;
  size_t byte_count_ = 0;
  PoolCharge charge_;
  // The rest describes the running query.
  std::span<const ResultColumn> columns_;
  std::vector<DataType> target_types_;
  size_t earlier_value_count_ = 0;
};

}  // namespace tessera::procedural
