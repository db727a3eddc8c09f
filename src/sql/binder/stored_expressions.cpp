#include "sql/binder/stored_expressions.h"

#include "runtime/computation.h"
#include "sql/binder/bound_form.h"
#include "sql/binder/domains.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/index_definition.h"
#include "sql/binder/linguistic_order.h"
#include "sql/binder/stored_calls.h"
#include "sql/binder/type_binder.h"
#include "sql/parser/parser.h"
#include "types/record_type_scope.h"

namespace tessera {
namespace {

// A full cache is emptied, which also drops the descriptors that DDL has replaced.
constexpr size_t kMaxCachedRelationCount = 1024;

std::shared_ptr<const StoredExpressions> bind_stored_expressions(
    const BindingContext& statement_context, const RelationDescriptor& relation) {
  const BindingContext context = copy_without_relation_uses(statement_context);
  auto expressions = std::make_shared<StoredExpressions>();
  expressions->defaults.reserve(relation.columns.size());
  for (const ColumnDescriptor& column : relation.columns) {
    const std::string& text = column.default_expression;
    if (text.empty() && is_domain_type(column.type.domain)) {
      expressions->defaults.push_back(bind_inherited_default(context, column));
      continue;
    }
    expressions->defaults.push_back(
        text.empty() ? nullptr
                     : load_table_expression(context, relation,
                                             {ExpressionSite::Kind::kColumnValue, text, &column}));
  }
  for (const CheckConstraint& check : relation.check_constraints) {
    expressions->checks.push_back(
        load_table_expression(context, relation, {ExpressionSite::Kind::kCheck, check.expression}));
  }
  expressions->indexes = bind_maintained_indexes(relation, context);
  return expressions;
}

}  // namespace

ExpressionPtr bind_default(StatementState& state, const ColumnDescriptor& column,
                           const ast::Expression& expression) {
  const Scope scope;
  ExpressionBinder binder(
      state, scope,
      {.name = "DEFAULT expression", .allows_columns = false, .allows_subqueries = false});
  state.assigned_type = column.type.id;
  ExpressionPtr value = binder.bind_expression(expression);
  state.assigned_type = TypeId::kNone;
  if (column.identity != ColumnIdentity::kNone && value->kind == ExpressionKind::kSessionCall) {
    Expression call = *value;
    for (const SessionFunctionDefinition& function : state.context.session_functions) {
      if (function.is_identity_default) call.session_function = &function;
    }
    value = make_expression(std::move(call));
  }
  return state.builder.coerce_to_column(std::move(value), column, "default expression");
}

ExpressionPtr bind_check(StatementState& state, const RelationDescriptor& relation,
                         const ast::Expression& condition) {
  Scope scope;
  scope.add_table(relation);
  state.row_table = &relation;
  return ExpressionBinder(state, scope, {.name = "check constraint", .allows_subqueries = false})
      .bind_condition(condition, "CHECK");
}

ExpressionPtr bind_row_expression(StatementState& state, const RelationDescriptor& relation,
                                  const ast::Expression& expression, std::string_view clause) {
  Scope scope;
  scope.add_table(relation);
  state.row_table = &relation;
  return ExpressionBinder(state, scope, {.name = clause, .allows_subqueries = false})
      .bind_expression(expression);
}

ExpressionPtr bind_generation(StatementState& state, const RelationDescriptor& relation,
                              const ColumnDescriptor& column, const ast::Expression& expression) {
  ExpressionPtr value =
      bind_row_expression(state, relation, expression, "column generation expression");
  visit_expression(*value, [&](const Expression& node) {
    if (node.kind != ExpressionKind::kColumn || !relation.columns[node.index].is_generated) return;
    throw SqlError(SqlState::kInvalidObjectDefinition,
                   R"(cannot use generated column "{}" in column generation expression)",
                   relation.columns[node.index].name);
  });
  reject_linguistic_order(*value, "a generated column");
  if (value->volatility != Volatility::kImmutable) {
    throw SqlError(SqlState::kInvalidObjectDefinition, "generation expression is not immutable");
  }
  return state.builder.coerce_to_column(std::move(value), column, "default expression");
}

ast::Expression parse_stored_expression(const RelationDescriptor& table, std::string_view text) {
  return parse_expression(expand_stored_text(table, text));
}

std::shared_ptr<const StoredExpressions> StoredExpressionCache::load_expressions(
    const BindingContext& context, const std::shared_ptr<const RelationDescriptor>& relation) {
  if (context.stored_expression_cache == nullptr)
    return bind_stored_expressions(context, *relation);
  auto& entries = context.stored_expression_cache->entries_;
  if (const LoopAccess access; access.is_granted()) {
    if (const auto entry = entries.find(relation); entry != entries.end()) return entry->second;
  }
  // Later plans use the expressions without interning their types.
  const RecordTypeScope type_scope(nullptr);
  std::shared_ptr<const StoredExpressions> expressions =
      bind_stored_expressions(context, *relation);
  if (const LoopAccess access; access.is_granted()) {
    if (entries.size() == kMaxCachedRelationCount) entries.clear();
    entries.emplace(relation, expressions);
  }
  return expressions;
}

}  // namespace tessera
