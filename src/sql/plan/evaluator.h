#pragma once

#include <map>
#include <memory>
#include <span>
#include <vector>

#include <optional>
#include "common/sql_error.h"
#include "runtime/task.h"
#include "sql/plan/array_comparison.h"
#include "sql/plan/expression.h"
#include "sql/plan/membership_index.h"
#include "sql/plan/session_services.h"
#include "types/comparison.h"

namespace tessera {

class RowBatch;

// The order of compare_values, for standard algorithms.
inline constexpr auto is_value_less = [](const Value& left, const Value& right) {
  return compare_values(left, right) < 0;
};

struct SubqueryResult {
  // One value for a scalar or EXISTS subquery. For IN, the distinct values in compare_values order.
  Row values;
  // If set, it is thrown by each use of the result.
  std::unique_ptr<SqlError> error;
  // For Subquery::Kind::kJoinKeys: every value counts as a member.
  bool is_unrestricted = false;

  [[nodiscard]] const Row& get_values() const {
    if (error) throw SqlError(*error);
    return values;
  }
};

// Evaluates kSubplan nodes. `arguments` are the values of the node's children.
class SubplanRunner {
 public:
  virtual ~SubplanRunner() = default;
  // Returns the result if an earlier run has determined it, and otherwise nullptr.
  virtual const Value* find_result(uint32_t index, std::span<const Value> arguments) = 0;
  virtual Task<Value> run_subplan(uint32_t index, std::span<const Value> arguments) = 0;
  // Runs subplans of `expressions` concurrently for `rows`, which are about to be evaluated.
  // find_result then has their results.
  virtual Task<> prefetch_results(const ExpressionList& expressions, const RowBatch& rows) = 0;
  // Updates the results of the subqueries with Subquery::is_hoisted_call that have run.
  virtual Task<> rerun_hoisted_calls() = 0;
  // Sets element `index` of EvaluationContext::subqueries.
  virtual Task<> run_uncorrelated_subquery(uint32_t index) = 0;
};

struct LongCall {};

// The last evaluation of a kSessionCall.
struct CallResult {
  Row arguments;
  Value result;
};

// Everything that an expression reads besides its input row.
struct EvaluationContext {
  FunctionContext functions;
  Row parameters;
  std::vector<SubqueryResult> subqueries;
  // Coordinators only. A fragment receives its variables as parameters.
  Row variables;
  SubplanRunner* subplan_runner = nullptr;
  // A function or cast whose arguments are large throws LongCall instead (see long_calls.h).
  bool rejects_long_calls = false;
  std::vector<SortedArray> sorted_arrays = {};
  // Must be cleared when `parameters` change.
  std::map<const Expression*, MembershipIndex> membership_indexes = {};
  // Set if a session call with the same arguments has the same result until this is cleared.
  std::optional<std::map<const Expression*, CallResult>> call_results = std::nullopt;
  // The calls of kPrefilterRow, and those whose condition has raised an error.
  uint64_t prefilter_row_count = 0;
  uint64_t prefilter_failure_count = 0;
};

// `expression` has no session calls. Throws SqlError.
Value evaluate_expression(const Expression& expression, std::span<const Value> row,
                          EvaluationContext& context);

// Stores the value of each of `expressions` in the same element of `results`.
inline void evaluate_expressions(const ExpressionList& expressions, std::span<const Value> row,
                                 EvaluationContext& context, std::span<Value> results) {
  for (size_t index = 0; index < expressions.size(); ++index) {
    results[index] = evaluate_expression(*expressions[index], row, context);
  }
}

// Whether `condition`, which has no session calls, is TRUE or null.
inline bool evaluate_condition(const ExpressionPtr& condition, std::span<const Value> row,
                               EvaluationContext& context) {
  return !condition || evaluate_expression(*condition, row, context).is_true();
}

// Evaluates an expression that can suspend, as lazily as evaluate_expression.
//
// The evaluator is synchronous. It stops at a session call or a subplan; the caller awaits that and
// evaluates again. The results of those and of volatile functions are recorded, so that each
// repetition takes the same branches and no function runs twice.
class SessionEvaluation {
 public:
  SessionEvaluation(EvaluationContext& context, SessionServices& services)
      : context_(context), services_(services) {}

  // Returns nullopt if it must be repeated, with the same arguments, after run_pending_call. It can
  // run as a Computation.
  std::optional<Value> try_evaluate(const Expression& expression, std::span<const Value> row);
  Task<> run_pending_call();

 private:
  EvaluationContext& context_;
  SessionServices& services_;
  Row call_results_;
  const Expression* pending_node_ = nullptr;
  Row pending_arguments_;
};

}  // namespace tessera
