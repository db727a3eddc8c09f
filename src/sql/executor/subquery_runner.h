#pragma once

#include <absl/container/flat_hash_map.h>

#include <string>

#include "sql/executor/operator.h"

namespace tessera {

// Runs the subqueries of one statement on its coordinator.
class SubqueryRunner final : public SubplanRunner {
 public:
  explicit SubqueryRunner(ExecutionContext& context)
      : context_(context), result_memory_(context), cache_memory_(context) {}

  // Fills in EvaluationContext::subqueries.
  Task<> run_uncorrelated_subqueries();

  const Value* find_result(uint32_t index, std::span<const Value> arguments) override;
  Task<Value> run_subplan(uint32_t index, std::span<const Value> arguments) override;
  Task<> prefetch_results(const ExpressionList& expressions, const RowBatch& rows) override;
  Task<> rerun_hoisted_calls() override;
  Task<> run_uncorrelated_subquery(uint32_t index) override;

 private:
  // `subplan` is a kSubplan over `rows`.
  Task<> prefetch_subplan(const Expression& subplan, const RowBatch& rows);
  // Sets the variables of `subquery` to `arguments`.
  OperatorPtr open_subquery(const Subquery& subquery, std::span<const Value> arguments = {});
  // `root` is the operator of `subquery`, which is not an IN or a broadcast.
  static Task<Value> read_result(const Subquery& subquery, OperatorPtr root);
  void cache_result(std::string key, const Value& result);
  // Returns the values in ascending order. Throws kBroadcastTooLarge if the fallback should run.
  Task<Row> read_distinct_values(const PlanNode& node);

  ExecutionContext& context_;
  MemoryReservation result_memory_;
  // By the encoded index and arguments, so that equal values such as 1.0 and 1.00 stay distinct.
  absl::flat_hash_map<std::string, Value> cached_results_;
  MemoryReservation cache_memory_;
  size_t cache_byte_count_ = 0;
  bool has_locking_subplan_ = false;
};

}  // namespace tessera
