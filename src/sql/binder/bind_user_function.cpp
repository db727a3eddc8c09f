#include "catalog/routines.h"
#include "sql/binder/binder.h"
#include "sql/binder/collation.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/function_inlining.h"
#include "sql/binder/pure_routine_calls.h"
#include "sql/binder/record_uses.h"
#include "sql/binder/routine_definition.h"
#include "sql/binder/side_effects.h"
#include "sql/binder/stored_calls.h"
#include "sql/binder/type_binder.h"
#include "sql/binder/user_aggregates.h"
#include "sql/parser/extension_list.h"
#include "sql/plan/constant_operands.h"
#include "sql/plan/session_accesses.h"
#include "sql/plan/stored_text.h"

// Calls of stored functions.
namespace tessera {
namespace {

using RoutineVector = std::vector<std::shared_ptr<const RelationDescriptor>>;

// Adds the functions of the stored text of `owner` that `call` can mean. A version in `context`
// replaces the owner's copy.
void add_referenced_routines(const BindingContext& context, const RelationDescriptor& owner,
                             const ast::Expression& call, RoutineVector& routines) {
  for (const ObjectReference& reference : owner.references) {
    const auto has_oid = [&](const auto& entry) { return entry && entry->oid == reference.oid; };
    if (reference.encoded_routine.empty() || std::ranges::any_of(routines, has_oid)) continue;
    const auto current = std::ranges::find_if(context.tables, has_oid);
    auto routine = current != context.tables.end()
                       ? *current
                       : std::make_shared<RelationDescriptor>(
                             decode_relation_descriptor(reference.encoded_routine));
    if (has_function_name(*routine, call.text) &&
        (call.qualifier.empty() || has_function_qualifier(*routine, call.qualifier)))
      routines.push_back(std::move(routine));
  }
}

RoutineVector list_candidate_routines(const StatementState& state, const ast::Expression& call) {
  const BindingContext& context = state.context;
  RoutineVector routines;
  if (const RelationDescriptor* owner = state.find_text_owner()) {
    add_referenced_routines(context, *owner, call, routines);
    // The conditions of a view's triggers can have later overloads.
    if (!owner->triggers.empty() && !state.expanding_views.empty()) {
      std::erase_if(routines, [&](const auto& routine) {
        return !mentions_object(owner->get_view().query, routine->oid);
      });
    }
    return routines;
  }
  for (const std::string& schema :
       call.qualifier.empty() ? context.search_path : std::span(&call.qualifier, 1)) {
    for (const auto& entry : context.tables) {
      if (entry && entry->kind == RelationKind::kRoutine && has_function_name(*entry, call.text) &&
          (has_function_qualifier(*entry, schema) ||
           (call.qualifier == kTemporarySchemaAlias && is_temporary_schema(entry->schema))) &&
          std::ranges::count(routines, entry->oid, &RelationDescriptor::oid) == 0)
        routines.push_back(entry);
    }
  }
  if (const RelationDescriptor* owner = state.query_owner) {
    std::erase_if(routines, [&](const auto& routine) {
      return std::ranges::count(owner->references, routine->oid, &ObjectReference::oid) == 0;
    });
    return routines;
  }
  if (call.qualifier.empty()) return routines;
  // DDL builds expressions and queries from the stored text of their tables.
  if (state.row_table != nullptr)
    add_referenced_routines(context, *state.row_table, call, routines);
  for (const auto& entry : context.tables) {
    if (entry && entry->kind == RelationKind::kTable)
      add_referenced_routines(context, *entry, call, routines);
  }
  return routines;
}

// Returns CAST(x AS name) for name(x).
ast::Expression convert_call_to_cast(const ast::Expression& call) {
  return {.kind = ast::ExpressionKind::kCast,
          .arguments = call.arguments,
          .type = std::make_shared<ast::TypeName>(
              ast::TypeName{.name = call.text, .schema = call.qualifier})};
}

bool is_type_name_call(const BindingContext& context, const ast::Expression& call) {
  const auto is_named_type = [&](const auto& entry) {
    return entry && entry->kind == RelationKind::kType && entry->name == call.text &&
           !is_composite_type(entry->get_defined_type());
  };
  return call.arguments.size() == 1 && call.call == nullptr &&
         std::ranges::any_of(context.tables, is_named_type) &&
         !is_builtin_function_name(context.session_functions, call.text);
}

void record_called_function(StatementState& state, const ast::Expression& call,
                            std::shared_ptr<const RelationDescriptor> routine) {
  // A default runs in the session, so its table does not depend on the callees.
  if (state.row_table == nullptr && routine->get_routine().links)
    routine = std::make_shared<RelationDescriptor>(replace_links(*routine, std::nullopt));
  state.called_functions[call.position] = std::move(routine);
}

// The parent of a query's scope has the names of its WITH clause.
bool is_in_subquery(const StatementState& state, const Scope& scope) {
  return !state.expanding_views.empty() ||
         (scope.get_parent() != nullptr && scope.get_parent()->get_parent() != nullptr);
}

}  // namespace

ExpressionPtr ExpressionBinder::try_bind_user_function(const ast::Expression& call) {
  const RoutineVector candidates = list_candidate_routines(state_, call);
  const bool allows_cast = rules_.allows_subqueries || rules_.name == "DEFAULT expression" ||
                           rules_.name == "check constraint" || rules_.name == "EXECUTE parameter";
  if (candidates.empty() && is_type_name_call(state_.context, call) && allows_cast &&
      state_.find_text_owner() == nullptr) {
    state_.last_called_function = nullptr;
    return bind_cast(state_.rewritten_nodes.add_replacement(call, convert_call_to_cast(call)));
  }
  if (candidates.empty() && (call.qualifier.empty() || is_extension_object(call.text)))
    return nullptr;
  std::exception_ptr builtin_error;
  if (call.qualifier.empty() &&
      is_builtin_function_name(state_.context.session_functions, call.text)) {
    if (state_.find_text_owner() == nullptr && state_.query_owner == nullptr) {
      for (const auto& routine : candidates) reject_builtin_override(*routine, state_.context);
    }
    try {
      ExpressionPtr result = bind_builtin_function(call);
      state_.last_called_function = nullptr;
      return result;
    } catch (const SqlError&) {
      builtin_error = std::current_exception();
    }
  }
  BoundRoutineCall bound;
  try {
    const TypeId record_type = std::exchange(rules_.record_type, TypeId::kRecord);
    const auto is_aggregate = [](const auto& routine) {
      return routine->get_routine().is_aggregate();
    };
    const bool has_only_aggregates =
        !candidates.empty() && std::ranges::all_of(candidates, is_aggregate);
    if (has_only_aggregates) infer_aggregate_parameters(state_, call, candidates);
    bound = has_only_aggregates
                ? bind_user_aggregate(state_, call,
                                      bind_builtin_function(make_row_collection(call)), candidates)
                : bind_routine_call(state_,
                                    {{call.qualifier, call.text, call.position},
                                     /*is_procedure=*/false,
                                     /*has_variadic_array=*/call.is_negated,
                                     call.arguments,
                                     bind_routine_arguments(call.arguments)},
                                    candidates, record_type);
  } catch (const SqlError& error) {
    if (builtin_error && error.sqlstate == SqlState::kUndefinedFunction)
      std::rethrow_exception(builtin_error);
    throw;
  }
  const UserFunction& function = *bound.function;
  const DataType type = get_visible_result_type(state_, function);
  if (function.routine->get_routine().is_aggregate() && !function.aggregation) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "calling aggregate {} is not supported, because a function has the same name",
                   function.name);
  }
  if (type.id == TypeId::kTrigger)
    throw SqlError(SqlState::kFeatureNotSupported,
                   "trigger functions can only be called as triggers");
  if (type.id == TypeId::kRecord) throw make_untyped_record_error(rules_);
  state_.last_called_function = function.routine;
  if (state_.expanding_views.empty()) record_called_function(state_, call, function.routine);
  const bool returns_set = function.routine->get_routine().returns_set;
  const bool can_inline = type == function.value_type && !state_.forbids_inlining;
  ExpressionPtr result = can_inline
                             ? try_inline_function(state_.context, bound,
                                                   /*is_required=*/state_.row_table != nullptr)
                             : nullptr;
  // A writer computes the key of the old entry again, so it would leave that entry behind.
  if (result && rules_.name.starts_with("index ") &&
      function.volatility == Volatility::kImmutable &&
      (depends_on_time_settings(*result) || depends_on_search_settings(*result)))
    throw make_index_context_error(function);
  if (!result && state_.row_table != nullptr && rules_.name != "transform expression" &&
      (rules_.name == "check constraint" || function.volatility == Volatility::kImmutable)) {
    result = bind_pure_call(state_, bound, rules_.name);
  } else if (!result && can_inline && state_.row_table == nullptr &&
             state_.stored_table == nullptr) {
    result = try_bind_indexed_call(state_, bound);
  }
  const ExpressionList arguments = bound.inputs;
  if (result) {
    // The copy of a function in stored text has no access control list.
    if (function.routine->acl || std::ranges::count(state_.context.tables, function.routine) == 0)
      record_function_use(state_.context, function.routine->oid);
    result = set_call_collation(result, type, arguments);
    // PostgreSQL does not merge a subquery that calls a VOLATILE function into the enclosing query,
    // so that query cannot fold the result.
    if (function.volatility == Volatility::kVolatile &&
        result->volatility == Volatility::kImmutable && is_in_subquery(state_, scope_))
      result = mark_runtime_result(result);
  } else {
    result = make_expression({.kind = ExpressionKind::kSessionCall,
                              .type = returns_set ? TypeId::kRecordArray : type,
                              .children = std::move(bound.inputs),
                              .session_function = &function,
                              .user_function = bound.function});
  }
  record_session_calls(state_, result);
  if (!returns_set) return result;
  if (has_side_effect(*result)) {
    ++state_.volatile_call_count;
    state_.side_effects.push_back(result);
  }
  const ExpressionPtr column = add_set_returning_call({call.text, {std::move(result)}}, type.id);
  return set_domain(set_call_collation(column, type, arguments), type.domain);
}

}  // namespace tessera
