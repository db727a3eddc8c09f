#pragma once

#include "coordinator/execution/row_sink.h"
#include "coordinator/routines/procedural/scalar_evaluator.h"

namespace tessera::procedural {

// Returns the type of each of `columns` within a result of `type`. Throws 42P13 for SQL and 42804
// for PL/pgSQL if they do not fit.
std::vector<DataType> match_result_columns(std::span<const ResultColumn> columns, DataType type,
                                           const RoutineDefinition& routine);

// Collects the values of RETURN NEXT and the rows of RETURN QUERY, within the memory budget.
class ResultSet final : public RowSink {
 public:
  ResultSet(SessionContext& session, ScalarEvaluator& evaluator, DataType type,
            const RoutineDefinition* routine)
      : evaluator_(evaluator),
        type_(type),
        routine_(routine),
        charge_(session.loop.get_memory_pool()) {}

  void append_value(Value value);
  [[nodiscard]] const Row& get_values() const { return values_; }

  void start_attempt(const CompiledStatement& compiled) override;
  bool try_write_rows(RowBatch& batch, bool /*has_more*/) override {
    return batch.get_row_count() == 0;
  }
  Task<> finish_rows(RowBatch& batch) override;
  bool try_discard_rows() override;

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
