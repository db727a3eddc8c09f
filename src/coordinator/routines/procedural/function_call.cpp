#include "coordinator/routines/procedural/function_call.h"

#include <absl/cleanup/cleanup.h>

#include "catalog/routines.h"
#include "coordinator/execution/function_snapshots.h"
#include "coordinator/routines/procedural/session_interpreter.h"
#include "coordinator/routines/routine_environment.h"
#include "sql/plan/plan_traversal.h"
#include "types/array.h"

namespace tessera {
namespace {

// Whether `plan` reads no table, and has one session call, which it makes once.
bool has_only_one_call(const StatementPlan& plan) {
  if (!plan.relations.empty() || !plan.subqueries.empty() || !plan.ctes.empty()) return false;
  size_t call_count = 0;
  for (PlanNode* node = plan.root.get();; node = node->inputs[0].get()) {
    for_each_expression(node->operation, [&](const ExpressionPtr& root) {
      visit_expression(*root, [&](const Expression& part) {
        // An aggregate makes further calls.
        if (part.kind == ExpressionKind::kSessionCall)
          call_count += part.user_function && part.user_function->aggregation ? 2 : 1;
      });
    });
    if (const auto* values = std::get_if<ValuesNode>(&node->operation))
      return values->rows.size() == 1 && call_count == 1;
    if (node->inputs.size() != 1 ||
        (call_count > 0 && !std::holds_alternative<ProjectNode>(node->operation)))
      return false;
  }
}

Task<Value> compute_aggregate(SessionContext& session, const UserFunction::Aggregation& aggregation,
                              const Value& rows) {
  procedural::SessionEvaluator evaluator(session);
  Row& parameters = evaluator.get_parameters();
  Value state = co_await evaluator.evaluate_expression(*aggregation.initial_state);
  const Expression* step =
      (aggregation.first_state ? aggregation.first_state : aggregation.transition).get();
  const Value records = rows.is_null() ? make_array(Row()) : rows;
  for (const Value& record : ArrayView(records)) {
    co_await session.transaction.get_distributed_transaction().yield_if_needed();
    parameters = ArrayView(record).list_elements();
    if (aggregation.is_strict && std::ranges::any_of(parameters, &Value::is_null)) continue;
    parameters.insert(parameters.begin(), std::move(state));
    state =
        co_await evaluator.evaluate_expression(*std::exchange(step, aggregation.transition.get()));
  }
  parameters.assign(1, state);
  co_return co_await evaluator.evaluate_expression(*aggregation.result);
}

}  // namespace

Task<Value> run_stored_routine(SessionContext& session, const RelationDescriptor& entry,
                               const UserFunction& call, std::span<const Value> arguments,
                               StatementSnapshot* snapshot) {
  const RoutineDefinition& definition = entry.get_routine();
  const bool has_environment = RoutineEnvironment::is_required(definition);
  size_t max_row_count = kNoRowLimit;
  if (call.has_row_limit) {
    const std::span<const Value> counts = arguments.last(2);
    arguments = arguments.first(arguments.size() - 2);
    // The plan can be older than CREATE OR REPLACE.
    if (definition.language == RoutineDefinition::Language::kSql &&
        counts[0].get_integer() != INT64_MAX)
      max_row_count = static_cast<size_t>(counts[0].get_integer()) +
                      static_cast<size_t>(counts[1].get_integer());
  }
  RoutineEnvironment environment(session, entry);
  if (has_environment) co_await environment.enter_routine();
  const auto routine = co_await procedural::load_routine(session, entry);
  procedural::SessionInterpreter interpreter(
      session, *routine,
      {.caller = definition.is_function() ? StatementCaller::kPlan : StatementCaller::kCommand,
       .is_atomic = definition.is_function() || has_environment || routine->syntax.is_sql,
       .signature = {.definition = &definition,
                     .parameter_types = call.parameter_types,
                     .result_type = call.value_type},
       .snapshot = snapshot,
       .max_row_count = max_row_count});
  co_await interpreter.prepare_call(arguments);
  co_return (co_await interpreter.run_call()).value;
}

Task<Value> call_user_function(SessionContext& session, const UserFunction& function,
                               std::span<const Value> arguments) {
  const DescriptorPtr entry = co_await session.catalog.find_routine(function.routine->oid);
  if (!entry) {
    throw SqlError(SqlState::kUndefinedFunction, "function {} does not exist",
                   format_routine_signature(*function.routine));
  }
  if (session.commands == nullptr) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "calling function {} in a background transaction is not supported",
                   function.name);
  }
  if (entry->acl) co_await session.access.require_privilege(entry, kExecutePrivilege);
  if (function.aggregation)
    co_return co_await compute_aggregate(session, *function.aggregation, arguments[0]);
  const absl::Cleanup record_effects = [&, effect_count = session.routine_effect_count] {
    if (session.routine_effect_count != effect_count) session.record_irreversible_call();
  };
  if (entry->get_routine().volatility == 'v')
    co_return co_await run_stored_routine(session, *entry, function, arguments);
  StatementSnapshot snapshot = get_caller_snapshot(session);
  const bool is_postponed = snapshot.timestamp == 0;
  if (StatementSnapshot* inherited = session.statement->inherited_snapshot;
      is_postponed && inherited != nullptr && inherited->command_id != 0)
    co_return co_await run_stored_routine(session, *entry, function, arguments, inherited);
  const StatementPlan* plan = session.statement->plan;
  if (is_postponed && entry->get_routine().language == RoutineDefinition::Language::kSql &&
      plan != nullptr && has_only_one_call(*plan)) {
    const auto routine = co_await procedural::load_routine(session, *entry);
    if (std::get<procedural::Block>(routine->syntax.body.node).body.size() == 1)
      snapshot.command_id = 0;
  }
  Value result = co_await run_stored_routine(session, *entry, function, arguments, &snapshot);
  if (is_postponed && snapshot.timestamp != 0 && (plan == nullptr || plan->relations.empty()))
    session.transaction.get_distributed_transaction().adopt_statement_snapshot(snapshot);
  co_return result;
}

}  // namespace tessera
