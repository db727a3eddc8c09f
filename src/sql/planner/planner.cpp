#include "sql/planner/planner.h"

#include "sql/binder/binder.h"
#include "sql/planner/relocation.h"
#include "sql/planner/restrictions.h"
#include "sql/planner/rewrites.h"
#include "sql/planner/select_planner.h"

namespace tessera {
namespace {

// Returns a tree that runs `modification` on the workers, for the rows of `scan`.
PlanNodePtr plan_modification(PlanOperation modification, ScanNode scan) {
  return make_plan_node(GatherNode{},
                        make_plan_node(std::move(modification), make_plan_node(std::move(scan))));
}

StatementDefinition plan_node(BoundSelect&& select) {
  return {.command = CommandKind::kSelect, .root = plan_select(std::move(select))};
}

StatementDefinition plan_node(BoundInsert&& insert) {
  RoutedInsertNode node{.relation = std::move(insert.relation),
                        .check_constraints = std::move(insert.check_constraints),
                        .returning = std::move(insert.returning),
                        .on_conflict = std::move(insert.on_conflict)};
  return {.command = CommandKind::kInsert,
          .root = make_plan_node(std::move(node), plan_select(std::move(insert.rows)))};
}

StatementDefinition plan_node(BoundUpdate&& update) {
  UpdateNode node{std::move(update.assignments), std::move(update.check_constraints),
                  std::move(update.returning)};
  PlanNodePtr relocation = prepare_relocation(update.relation, node);
  PlanNodePtr root = plan_modification(
      std::move(node), build_scan(std::move(update.relation), std::move(update.where)));
  if (relocation) relocation->inputs[0] = std::move(root);
  return {.command = CommandKind::kUpdate,
          .root = relocation ? std::move(relocation) : std::move(root)};
}

StatementDefinition plan_node(BoundDelete&& deletion) {
  return {.command = CommandKind::kDelete,
          .root = plan_modification(
              DeleteNode{std::move(deletion.returning)},
              build_scan(std::move(deletion.relation), std::move(deletion.where)))};
}

std::shared_ptr<const StatementPlan> plan_bound_statement(BoundStatement statement) {
  StatementDefinition definition =
      std::visit([](auto& node) { return plan_node(std::move(node)); }, statement.node);
  for (auto& [kind, select] : statement.subqueries) {
    if (kind == Subquery::Kind::kExists) simplify_existence_test(select);
    definition.subqueries.push_back({kind, plan_select(std::move(select))});
  }
  definition.result_columns = std::move(statement.result_columns);
  definition.parameter_types = std::move(statement.parameter_types);
  return create_statement_plan(std::move(definition));
}

}  // namespace

PlannedStatement plan_statement(const ast::Statement& statement, const BindingContext& context,
                                std::span<const DataType> declared_parameter_types,
                                ParameterPolicy parameter_policy) {
  BoundStatement bound = bind_statement(statement, context, declared_parameter_types,
                                        parameter_policy == ParameterPolicy::kInferUndeclared);
  const bool is_cacheable = !bound.depends_on_session;
  return {plan_bound_statement(std::move(bound)), is_cacheable};
}

PlannedCopy plan_copy_from(const ast::CopyStatement& statement, const BindingContext& context) {
  BoundCopy copy = bind_copy_from(statement, context);
  auto relation = copy.insert.relation;
  StatementDefinition definition = plan_node(std::move(copy.insert));
  definition.command = CommandKind::kCopy;
  return {create_statement_plan(std::move(definition)), std::move(relation),
          std::move(copy.column_indexes)};
}

std::shared_ptr<const StatementPlan> plan_execute_arguments(
    const ast::ExecuteStatement& statement, std::span<const DataType> parameter_types,
    const BindingContext& context) {
  return plan_bound_statement(bind_execute_arguments(statement, parameter_types, context));
}

RelationDescriptor build_relation_descriptor(const ast::CreateTableStatement& statement,
                                             const BindingContext& context) {
  return bind_table_definition(statement, context);
}

DataType resolve_type(const ast::TypeName& type_name) { return bind_type(type_name); }

}  // namespace tessera
