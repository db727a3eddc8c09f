#include "sql/binder/binder.h"

#include "sql/binder/errors.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/merge_binder.h"
#include "sql/binder/modification_binder.h"
#include "sql/binder/routine_resolution.h"
#include "sql/binder/select_binder.h"
#include "sql/binder/side_effects.h"
#include "sql/binder/stored_expressions.h"
#include "sql/binder/with_binder.h"

namespace tessera {
namespace {

BoundStatement make_query_statement(BoundSelect select) {
  BoundStatement statement{.result_columns = select.columns};
  statement.node = std::move(select);
  return statement;
}

template <typename Syntax>
BoundStatement bind_modification(StatementState& state, const Syntax& syntax,
                                 const Scope* outer_scope,
                                 BoundStatement (*bind_clauses)(StatementState&, const Syntax&)) {
  const WithScope with(state, syntax.with, outer_scope);
  state.command_scope = &with.get_scope();
  BoundStatement statement = bind_clauses(state, syntax);
  state.command_scope = nullptr;
  return statement;
}

BoundStatement finish_statement(StatementState& state, BoundStatement statement) {
  statement.parameter_types = state.builder.finish_statement();
  clear_unused_subqueries(state);
  mark_unread_relations(state);
  statement.subqueries = std::move(state.subqueries);
  statement.ctes = std::move(state.ctes);
  statement.session_accesses = std::move(state.session_accesses);
  statement.variable_count = state.variable_count;
  statement.work_table_count = state.work_table_count;
  statement.literal_types = std::move(state.builder.get_literal_types());
  for (const auto& [position, types] : statement.literal_types) {
    statement.depends_on_session |= std::ranges::any_of(types, has_session_dependent_input);
  }
  return statement;
}

}  // namespace

BoundStatement bind_command(StatementState& state, const ast::Statement& statement,
                            const Scope* outer_scope) {
  if (statement.owner) state.query_owner = statement.owner.get();
  const auto& node = statement.node;
  if (const auto* select = std::get_if<ast::SelectStatement>(&node)) {
    return make_query_statement(bind_select(state, *select, outer_scope));
  }
  if (const auto* insert = std::get_if<ast::InsertStatement>(&node)) {
    return bind_modification(state, *insert, outer_scope, bind_insert);
  }
  if (const auto* update = std::get_if<ast::UpdateStatement>(&node)) {
    return bind_modification(state, *update, outer_scope, bind_update);
  }
  if (const auto* deletion = std::get_if<ast::DeleteStatement>(&node)) {
    return bind_modification(state, *deletion, outer_scope, bind_delete);
  }
  if (const auto* merge = std::get_if<ast::MergeStatement>(&node)) {
    return bind_modification(state, *merge, outer_scope, bind_merge);
  }
  if (const auto* rejected = std::get_if<ast::RejectedStatement>(&node)) throw rejected->error;
  throw SqlError(SqlState::kFeatureNotSupported, "a utility statement has no plan");
}

BoundStatement bind_statement(const ast::Statement& statement, const BindingContext& context,
                              std::span<const DataType> declared_parameter_types,
                              bool allows_undeclared_parameters) {
  const auto bind_with_markers = [&](bool adds_presence_markers) {
    const auto configure_state = [&](StatementState& state) {
      state.adds_presence_markers = adds_presence_markers;
      state.builder.track_domain_calls();
      state.builder.exchange_literal_enum_types(context.literal_enum_types);
    };
    StatementState state(context, declared_parameter_types, allows_undeclared_parameters);
    configure_state(state);
    BoundStatement bound = bind_command(state, statement, nullptr);
    if (!state.early_subquery_accesses ||
        !depends_on_calls(*state.early_subquery_accesses, state.session_accesses)) {
      return finish_statement(state, std::move(bound));
    }
    StatementState second_state(context, declared_parameter_types, allows_undeclared_parameters);
    configure_state(second_state);
    second_state.statement_accesses = state.session_accesses;
    return finish_statement(second_state, bind_command(second_state, statement, nullptr));
  };
  try {
    return bind_with_markers(false);
  } catch (const MissingPresenceMarker&) {
    return bind_with_markers(true);
  }
}

BoundStatement bind_execute_arguments(const ast::ExecuteStatement& statement,
                                      std::span<const DataType> parameter_types,
                                      const BindingContext& context) {
  // PostgreSQL ignores the arguments of a statement without parameters.
  if (!parameter_types.empty() && statement.arguments.size() != parameter_types.size()) {
    throw SqlError(SqlState::kSyntaxError,
                   "wrong number of parameters for prepared statement \"{}\"", statement.name)
        .with_detail(fmt::format("Expected {} parameters but got {}.", parameter_types.size(),
                                 statement.arguments.size()));
  }
  StatementState state(context);
  const Scope scope;
  ExpressionBinder binder(state, scope, {.name = "EXECUTE parameter", .allows_subqueries = false});
  ExpressionList values;
  for (const DataType type : parameter_types) {
    const ast::Expression& argument = statement.arguments[values.size()];
    state.assigned_type = type.id;
    const ExpressionPtr value = binder.bind_expression(argument);
    values.push_back(state.builder.try_coerce(value, type, CastContext::kAssignment));
    if (values.back() == nullptr) {
      throw_at_position(argument.position, SqlState::kDatatypeMismatch,
                        "parameter ${} of type {} cannot be coerced to the expected type {}",
                        values.size(), format_type_name(value->type.id), format_type_name(type));
    }
  }
  return finish_statement(
      state, make_query_statement(project_source(ValuesNode{.rows = {{}}}, std::move(values))));
}

BoundCall bind_call(const ast::CallStatement& call,
                    std::span<const std::shared_ptr<const RelationDescriptor>> candidates,
                    const BindingContext& context,
                    std::span<const DataType> declared_parameter_types,
                    bool allows_undeclared_parameters) {
  StatementState state(context, declared_parameter_types, allows_undeclared_parameters);
  const Scope scope;
  ExpressionBinder binder(state, scope, {.name = "CALL argument", .allows_subqueries = false});
  const BoundRoutineCall bound =
      bind_routine_call(state,
                        {call.procedure, /*is_procedure=*/true, call.has_variadic_array,
                         call.arguments, binder.bind_routine_arguments(call.arguments)},
                        candidates);
  BoundSelect query = project_source(ValuesNode{.rows = {{}}}, bound.inputs);
  return {bound.function, finish_statement(state, make_query_statement(std::move(query))),
          bound.argument_syntax};
}

}  // namespace tessera
