#include "coordinator/routines/procedural/session_evaluator.h"

#include <absl/cleanup/cleanup.h>

#include "coordinator/schema/access_control/query_authorization.h"
#include "sql/binder/stored_calls.h"
#include "sql/executor/computation_step.h"
#include "sql/plan/speculation_traits.h"
#include "sql/routines/simple_expression.h"

namespace tessera::procedural {

SessionEvaluator::SessionEvaluator(SessionContext& session,
                                   std::vector<Conversion>* builtin_conversions)
    : ScalarEvaluator(builtin_conversions), session_(session) {
  context_.functions = session.transaction.create_function_context();
  context_.memory_limit = kDefaultStatementMemoryLimit;
  context_.dispatcher = &session.transaction.get_distributed_transaction();
  context_.services = &session;
}

void SessionEvaluator::reload_settings() {
  context_.services->update_format_context(context_.functions);
}

Task<Value> SessionEvaluator::evaluate_expression(const Expression& expression) {
  // After COMMIT, only a new statement passes a cancellation on to ComputationStep.
  if (!session_.transaction.has_started()) session_.transaction.begin_statement();
  // A clock reading would reveal the order of the increments. Each session call is examined later.
  const bool reads_clock =
      expression.volatility == Volatility::kVolatile && depends_on_execution_time(expression);
  if (reads_clock) session_.transaction.get_speculation().record_order_dependence();
  clear_parameter_caches();
  if (expression.can_suspend()) {
    bool& allows_increments = session_.statement->allows_nested_increments;
    const absl::Cleanup restore = [&, outer_value = allows_increments] {
      allows_increments = outer_value;
    };
    // A running plan evaluates the condition of a trigger or a step of an aggregate.
    if (session_.statement->routine != nullptr && session_.statement->plan == nullptr)
      allows_increments = true;
    allows_increments &= !reads_clock;
    co_return co_await evaluate_session_expression(expression, {}, context_);
  }
  Value result;
  const auto step = [&] { result = tessera::evaluate_expression(expression, {}, context_); };
  co_await ComputationStep(context_, step, /*can_be_long=*/expression.node_count > 1 &&
                                               !is_arithmetic_expression(expression));
  co_return result;
}

Task<> SessionEvaluator::authorize_domain(TypeId domain) {
  std::vector<RelationUse> uses;
  record_domain_calls(session_.create_binding_context({}, &uses), domain);
  if (!uses.empty()) co_await authorize_relation_uses(session_, uses);
}

}  // namespace tessera::procedural
