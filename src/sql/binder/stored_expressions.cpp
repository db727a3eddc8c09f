#include "sql/binder/stored_expressions.h"

#include "sql/binder/expression_binder.h"
#include "sql/parser/parser.h"

namespace tessera {

ExpressionPtr bind_default(StatementState& state, const ColumnDescriptor& column,
                           const ast::Expression& expression) {
  const Scope scope;
  ExpressionBinder binder(
      state, scope,
      {.name = "DEFAULT expression", .allows_columns = false, .allows_subqueries = false});
  return state.builder.coerce_to_column(binder.bind_expression(expression), column,
                                        "default expression");
}

ExpressionPtr bind_check(StatementState& state, const RelationDescriptor& relation,
                         const ast::Expression& condition) {
  Scope scope;
  scope.add_table(relation);
  return ExpressionBinder(state, scope, {.name = "check constraint", .allows_subqueries = false})
      .bind_condition(condition, "CHECK");
}

// Stored expressions have their own state: they use no parameters or subqueries, and their date and
// time literals do not depend on the session.
ExpressionPtr bind_stored_default(const BindingContext& context, const ColumnDescriptor& column) {
  if (column.default_expression.empty()) return make_constant({}, column.type);
  StatementState state(context);
  return bind_default(state, column, parse_expression(column.default_expression));
}

ExpressionList bind_stored_checks(const BindingContext& context,
                                  const RelationDescriptor& relation) {
  ExpressionList conditions;
  for (const CheckConstraint& constraint : relation.check_constraints) {
    StatementState state(context);
    conditions.push_back(bind_check(state, relation, parse_expression(constraint.expression)));
  }
  return conditions;
}

}  // namespace tessera
