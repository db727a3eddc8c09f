#include "coordinator/routines/procedural/session_evaluator.h"

#include "coordinator/schema/access_control/query_authorization.h"
#include "sql/binder/stored_calls.h"
#include "sql/executor/computation_step.h"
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
  // A clock reading would reveal the order of the increments.
  if (TransactionSpeculation& speculation = session_.transaction.get_speculation();
      speculation.has_candidates() &&
      (expression.volatility == Volatility::kVolatile || expression.can_suspend())) {
    co_await speculation.require_exclusive_locks();
  }
  clear_parameter_caches();
  if (expression.can_suspend())
    co_return co_await evaluate_session_expression(expression, {}, context_);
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
