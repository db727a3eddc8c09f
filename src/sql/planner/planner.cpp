#include "sql/planner/planner.h"

#include <absl/algorithm/container.h>

#include "sql/binder/binder.h"
#include "sql/binder/row_address.h"
#include "sql/binder/stored_calls.h"
#include "sql/binder/table_definition.h"
#include "sql/fragment/plan_finalizer.h"
#include "sql/plan/plan_traversal.h"
#include "sql/plan/session_accesses.h"
#include "sql/planner/access_paths.h"
#include "sql/planner/conditions.h"
#include "sql/planner/conflict_deferral.h"
#include "sql/planner/disjunctions.h"
#include "sql/planner/join_planner.h"
#include "sql/planner/key_change_condition.h"
#include "sql/planner/keyed_scan.h"
#include "sql/planner/merge_planner.h"
#include "sql/planner/output_pullup.h"
#include "sql/planner/query_estimates.h"
#include "sql/planner/relocation.h"
#include "sql/planner/restrictions.h"
#include "sql/planner/rewrite_safety.h"
#include "sql/planner/rewrites.h"
#include "sql/planner/row_demand.h"
#include "sql/planner/row_security.h"
#include "sql/planner/select_planner.h"
#include "sql/planner/source_order.h"
#include "sql/planner/trigger_planner.h"
#include "types/record_type_scope.h"

namespace tessera {
namespace {

bool needs_keyed_scan(const ExpressionPtr& expression) {
  return expression && (needs_coordinator(*expression) || uses_stored_key(expression));
}

// Among the matches that differ only in the bound of an inequality, keeps the least restrictive: if
// a version of the row satisfies any of them, it satisfies that one. The inputs of `scan` then
// refer to the result. Returns false if no input is such a bound.
bool try_aggregate_matches(KeyedScanBuilder& scan, Pipeline& pipeline) {
  ExpressionList& inputs = scan.get_inputs();
  for (size_t bound_index = 0; bound_index < inputs.size(); ++bound_index) {
    const AggregateFunction* function = scan.find_bound_aggregate(bound_index);
    if (function == nullptr) continue;
    AggregateNode grouping{
        .aggregates = {{.function = function, .arguments = {inputs[bound_index]}}}};
    for (size_t index = 0; index < inputs.size(); ++index) {
      const size_t output_index =
          index == bound_index ? inputs.size() - 1 : grouping.group_keys.size();
      if (index != bound_index) grouping.group_keys.push_back(inputs[index]);
      inputs[index] = make_column(output_index, inputs[index]->type);
    }
    pipeline.add_operator(std::move(grouping));
    return true;
  }
  return false;
}

// Returns a tree that runs `modification`, an Update or a Delete, on the workers for the rows that
// `statement` selects. `assignments` are those of `modification`.
template <typename Statement, typename Modification>
PlanNodePtr plan_modification(Statement& statement, Modification& modification,
                              std::span<Assignment> assignments, PlanningContext& context) {
  if (statement.locked_rows) {
    KeyedScanBuilder scan(statement.relation, 0, nullptr, context);
    for (Assignment& target : assignments) {
      target.value =
          scan.localize_expression(target.value, context.session_accesses.changes_settings());
    }
    Pipeline rows = read_locked_rows(*statement.locked_rows, statement.where, scan.get_inputs());
    rows.add_keyed_gather({}, make_plan_node(std::move(modification), scan.take_scan()));
    return rows.take_root();
  }
  // A volatile function or a trigger can run between two returned rows. Only a keyed write can
  // pause there.
  const bool can_call_between_rows =
      !modification.returning.empty() && (context.session_accesses.changes_tables() ||
                                          (context.has_trigger_between_rows &&
                                           !selects_one_row(*statement.relation, statement.where)));
  if (!statement.from && !can_call_between_rows && !needs_keyed_scan(statement.where) &&
      !can_split_disjunction(*statement.relation, statement.where) &&
      absl::c_none_of(assignments,
                      [](const auto& target) { return needs_keyed_scan(target.value); })) {
    PlanNodePtr scan =
        make_plan_node(build_scan(std::move(statement.relation), std::move(statement.where)));
    return make_plan_node(GatherNode{}, make_plan_node(std::move(modification), std::move(scan)));
  }
  if (statement.from) {
    ExpressionUses uses = list_uses(modification.returning);
    for (Assignment& target : assignments) uses.push_back(&target.value);
    if (statement.where) uses.push_back(&statement.where);
    pull_up_outputs(*statement.from, std::move(uses), context);
  }
  KeyedScanBuilder scan(statement.relation, 0, statement.where, context);
  // The row's identity, and the values with which a worker evaluates the condition again.
  const ptrdiff_t match_input_count = std::ssize(scan.get_inputs());
  SessionAccesses accesses;
  if (statement.where) accesses.add_calls(*statement.where);
  for (const Assignment& target : assignments) accesses.add_calls(*target.value);
  const std::vector<Assignment> original_assignments(assignments.begin(), assignments.end());
  for (Assignment& target : assignments)
    target.value = scan.localize_expression(target.value, accesses.changes_settings());
  for (ExpressionPtr& output : modification.returning) output = scan.localize_columns(output);
  BoundFromItem source{.source = BoundTable{statement.relation}};
  source.column_count = count_source_columns(source.source);
  const bool is_join = statement.from.has_value();
  // The matches of a self-join can be quadratic in number, and a DELETE without RETURNING has the
  // same result with any of them.
  const auto* joined_table = is_join ? std::get_if<BoundTable>(&statement.from->source) : nullptr;
  const bool is_self_join_delete = std::is_same_v<Modification, DeleteNode> &&
                                   modification.returning.empty() && joined_table != nullptr &&
                                   joined_table->relation->oid == statement.relation->oid;
  if (statement.from) source = join_items(std::move(source), std::move(*statement.from));
  // A session function such as nextval must be called under the row's lock.
  std::optional<KeyedScanBuilder> lock_scan;
  PlanNodePtr lock_fragment;
  if (absl::c_any_of(scan.get_inputs(), [](const ExpressionPtr& input) {
        return input->contains_kind(ExpressionKind::kSessionCall);
      })) {
    lock_scan.emplace(statement.relation, 0, statement.where, context);
    lock_fragment = lock_scan->take_locking_fragment(
        make_key_change_condition(*statement.relation, original_assignments),
        list_uses(scan.get_inputs()));
  }
  ExpressionList& inputs = (lock_scan ? *lock_scan : scan).get_inputs();
  Pipeline pipeline =
      plan_joins(std::move(source.source), statement.where, list_uses(inputs), context);
  // A row with several matches is modified once: a worker skips the rows that the statement has
  // written. After a concurrent update, a later match can be the first that still holds.
  const bool is_aggregated = is_self_join_delete && try_aggregate_matches(scan, pipeline);
  if (is_join && !is_aggregated)
    pipeline.add_operator(
        DistinctNode{ExpressionList(inputs.begin(), inputs.begin() + match_input_count)});
  pipeline.project_rows(inputs);
  if (lock_fragment) {
    pipeline.add_keyed_gather({}, std::move(lock_fragment));
    pipeline.project_rows(scan.get_inputs());
  }
  pipeline.add_keyed_gather({}, make_plan_node(std::move(modification), scan.take_scan()));
  return pipeline.take_root();
}

}  // namespace

StatementDefinition plan_node(BoundInsert&& insert, PlanningContext& context) {
  RoutedInsertNode node{.relation = std::move(insert.relation),
                        .check_constraints = std::move(insert.check_constraints),
                        .returning = std::move(insert.returning),
                        .on_conflict = std::move(insert.on_conflict)};
  return {.command = CommandKind::kInsert,
          .root = make_plan_node(std::move(node), plan_select(std::move(insert.rows), context))};
}

StatementDefinition plan_node(BoundUpdate&& update, PlanningContext& context) {
  UpdateNode node{std::move(update.assignments), std::move(update.check_constraints),
                  std::move(update.returning)};
  node.returns_old_row = update.triggers && update.triggers->captures_rows();
  PlanNodePtr relocation = prepare_relocation(update.relation, node);
  PlanNodePtr root = plan_modification(update, node, node.assignments, context);
  if (relocation) relocation->inputs[0] = std::move(root);
  return {.command = CommandKind::kUpdate,
          .root = relocation ? std::move(relocation) : std::move(root)};
}

StatementDefinition plan_node(BoundDelete&& deletion, PlanningContext& context) {
  DeleteNode node{std::move(deletion.returning)};
  return {.command = CommandKind::kDelete, .root = plan_modification(deletion, node, {}, context)};
}

namespace {

// Sets RoutedInsertNode::is_restore for an INSERT or COPY.
void mark_restore(PlanNode& node) {
  if (auto* insert = std::get_if<RoutedInsertNode>(&node.operation)) insert->is_restore = true;
  if (!node.inputs.empty()) mark_restore(*node.inputs[0]);
}

// Whether `output` can read what a call of `writer` has set.
bool reads_session_change(const Expression& output, const SessionAccesses& writer) {
  SessionAccesses reader;
  reader.add_calls(output);
  return reader.reads_from(writer);
}

// If RETURNING needs the coordinator for each row, the workers return only its columns. A sort
// without keys completes the modification before the first of them is used.
template <typename Command>
StatementDefinition plan_with_returning(Command& command, PlanningContext& context) {
  if (command.triggers) {
    return {.command = std::is_same_v<Command, BoundInsert>   ? CommandKind::kInsert
                       : std::is_same_v<Command, BoundUpdate> ? CommandKind::kUpdate
                                                              : CommandKind::kDelete,
            .root = plan_with_triggers(command, context)};
  }
  if (absl::c_any_of(command.returning, [&](const ExpressionPtr& output) {
        return (needs_coordinator(*output) && !output->is_row_independent()) ||
               reads_session_change(*output, context.session_accesses);
      })) {
    ExpressionList outputs = std::move(command.returning);
    command.returning = Pipeline::renumber_columns(list_uses(outputs));
    if (command.returning.empty()) command.returning = {make_constant({}, TypeId::kBool)};
    StatementDefinition definition = plan_node(std::move(command), context);
    definition.root = make_plan_node(ProjectNode{std::move(outputs)},
                                     make_plan_node(SortNode{}, std::move(definition.root)));
    return definition;
  }
  return plan_node(std::move(command), context);
}

StatementDefinition plan_command(BoundCommand& command, PlanningContext& context,
                                 RowDemand demand) {
  return std::visit(
      Overloaded{
          [&](BoundSelect& select) {
            return StatementDefinition{.root = plan_select(std::move(select), context, demand)};
          },
          [&](BoundInsert& insert) {
            reject_volatile_conflict_action(insert, context);
            place_policies(insert);
            defer_conflict_action(insert, context);
            const ExpressionPtr check = insert.policies.insert_check;
            StatementDefinition definition = plan_with_returning(insert, context);
            if (check) add_insert_check(check, *definition.root);
            return definition;
          },
          [&](BoundUpdate& update) {
            place_policies(update, context.estimator.get_context());
            return plan_with_returning(update, context);
          },
          [&](BoundDelete& deletion) {
            place_policies(deletion);
            return plan_with_returning(deletion, context);
          },
          [&](const std::unique_ptr<BoundMerge>& merge) {
            const auto plan_write = [&](BoundCommand write) {
              return plan_command(write, context, RowDemand::kAllRows).root;
            };
            return StatementDefinition{.command = CommandKind::kMerge,
                                       .root = plan_merge(*merge, context, plan_write)};
          },
      },
      command);
}

Subquery plan_subquery(uint32_t index, PlanningContext& context) {
  if (context.is_decorrelated[index]) return {};
  BoundSubquery& subquery = context.subqueries[index];
  BoundSelect& select = subquery.select;
  if (subquery.kind == Subquery::Kind::kExists) {
    simplify_existence_test(select);
    if (!select.limit) select.limit = make_constant(Value::from_integer(1), TypeId::kInt8);
  }
  return {subquery.kind,
          plan_select(std::move(select), context),
          subquery.is_correlated,
          subquery.variables,
          /*is_cacheable=*/subquery.is_deferred ||
              (!subquery.is_volatile && !context.has_correlated_cte),
          /*is_hoisted_call=*/false,
          subquery.follows_input_rows};
}

CtePlan plan_cte(size_t index, PlanningContext& context) {
  BoundCte& cte = context.ctes[index];
  const bool is_modifying = !std::holds_alternative<BoundSelect>(cte.command);
  if (!is_modifying && cte.reference_count <= (cte.is_materialized ? 0 : 1)) return {};
  return {plan_command(cte.command, context, context.cte_uses[index].demand).root, is_modifying};
}

// A query can absorb the subqueries and WITH queries that it uses, which were bound before it. So
// they are planned in the reverse order of binding.
void plan_nested_queries(StatementDefinition& definition, PlanningContext& context) {
  definition.subqueries.resize(context.subqueries.size());
  definition.ctes.resize(context.ctes.size());
  size_t cte_count = context.ctes.size();
  for (size_t subquery_count = context.subqueries.size(); subquery_count + cte_count > 0;) {
    if (cte_count > 0 && context.ctes[cte_count - 1].earlier_subquery_count >= subquery_count) {
      --cte_count;
      definition.ctes[cte_count] = plan_cte(cte_count, context);
    } else {
      --subquery_count;
      definition.subqueries[subquery_count] = plan_subquery(subquery_count, context);
    }
  }
  for (uint32_t index = 0; index < context.key_set_count; ++index) {
    definition.subqueries.push_back({.kind = Subquery::Kind::kJoinKeys});
  }
  for (auto& [index, root] : context.broadcasts) {
    definition.subqueries[index] = {.kind = Subquery::Kind::kBroadcast, .root = std::move(root)};
  }
}

using StatementBinder = std::function<BoundStatement(const BindingContext&)>;

std::shared_ptr<const StatementPlan> plan_semi_joins(const StatementBinder& bind_again,
                                                     BindingContext binding_context,
                                                     const std::vector<DataType>& parameter_types,
                                                     RowDemand demand);

// `bind_again` repeats the binding of `statement`. Without it, the plan has no fallback. The first
// fallback has no broadcasts, and the last has semi-joins instead of the value sets of IN.
std::shared_ptr<const StatementPlan> plan_bound_statement(
    BoundStatement statement, const BindingContext& binding_context,
    const StatementBinder& bind_again = nullptr, bool allows_broadcasts = false,
    RowDemand demand = RowDemand::kAllRows) {
  // Within a correlated query, a semi-join would read its subquery for each outer row.
  const bool can_use_semi_joins =
      bind_again && statement.variable_count == 0 &&
      std::ranges::any_of(statement.subqueries, &BoundSubquery::is_joinable);
  PlanningContext context{.estimator = Estimator(binding_context),
                          .subqueries = std::move(statement.subqueries),
                          .ctes = std::move(statement.ctes),
                          .variable_count = statement.variable_count,
                          .work_table_count = statement.work_table_count};
  context.session_accesses = std::move(statement.session_accesses);
  context.can_be_suspended = demand != RowDemand::kAllRows;
  context.is_cursor = statement.is_cursor;
  // A broadcast is computed before the statement's first set_config.
  context.allows_broadcasts = allows_broadcasts && !context.session_accesses.changes_format();
  context.cte_uses.resize(context.ctes.size());
  for (size_t index = 0; index < context.ctes.size(); ++index) {
    const auto* select = std::get_if<BoundSelect>(&context.ctes[index].command);
    context.cte_uses[index].has_side_effects =
        select != nullptr && has_side_effects(*select, context);
    context.cte_uses[index].is_unordered = select != nullptr && is_unordered(*select, context);
    if (select != nullptr) context.cte_uses[index].order = derive_source_order(*select, context);
  }
  context.is_decorrelated.resize(context.subqueries.size());
  context.has_correlated_cte = std::ranges::any_of(context.ctes, &BoundCte::is_correlated);
  estimate_nested_queries(context);
  if (!context.ctes.empty()) prepare_combined_modifications(statement.node, context);
  StatementDefinition definition = plan_command(statement.node, context, demand);
  if (binding_context.is_restore) mark_restore(*definition.root);
  plan_nested_queries(definition, context);
  if (!context.broadcasts.empty()) {
    definition.fallback = plan_bound_statement(bind_again(binding_context), binding_context,
                                               bind_again, /*allows_broadcasts=*/false, demand);
  } else if (can_use_semi_joins) {
    definition.fallback =
        plan_semi_joins(bind_again, binding_context, statement.parameter_types, demand);
  }
  definition.variable_count = context.variable_count;
  definition.is_cursor = statement.is_cursor;
  definition.result_columns = std::move(statement.result_columns);
  definition.parameter_types = std::move(statement.parameter_types);
  apply_indexes(definition, context.estimator, /*is_cursor=*/demand == RowDemand::kSomeRows);
  return create_statement_plan(std::move(definition));
}

// Returns null if the statement has no such plan, as with some locking clauses.
std::shared_ptr<const StatementPlan> plan_semi_joins(const StatementBinder& bind_again,
                                                     BindingContext binding_context,
                                                     const std::vector<DataType>& parameter_types,
                                                     RowDemand demand) {
  binding_context.joins_in_subqueries = true;
  binding_context.relation_uses = nullptr;
  try {
    auto plan = plan_bound_statement(bind_again(binding_context), binding_context,
                                     /*bind_again=*/nullptr, /*allows_broadcasts=*/false, demand);
    const bool has_subplan = std::ranges::any_of(plan->subqueries, &Subquery::is_correlated);
    return has_subplan || plan->parameter_types != parameter_types ? nullptr : plan;
  } catch (const SqlError&) {
    return nullptr;
  }
}

}  // namespace

namespace {

// A caller that has forgotten the policies would otherwise get a plan that returns all rows.
void require_row_security_rules(const BindingContext& context) {
  if (context.row_security.has_value()) return;
  for (const auto& table : context.tables) {
    if (!table || !table->has_row_security) continue;
    throw SqlError(SqlState::kInternalError,
                   R"(a statement on table "{}" was planned without its row security rules)",
                   table->name);
  }
}

}  // namespace

PlannedStatement plan_statement(const ast::Statement& statement, const BindingContext& context,
                                std::span<const DataType> declared_parameter_types,
                                ParameterPolicy parameter_policy, bool locks_on_demand,
                                bool is_cursor) {
  require_row_security_rules(context);
  RecordTypeReferences record_types;
  const RecordTypeScope type_scope(&record_types);
  const auto* cursor = std::get_if<ast::DeclareCursorStatement>(&statement.node);
  const ast::Statement& query = cursor != nullptr ? *cursor->query : statement;
  const auto bind_syntax = [&](const BindingContext& binding_context) {
    BoundStatement result = bind_statement(query, binding_context, declared_parameter_types,
                                           parameter_policy == ParameterPolicy::kInferUndeclared);
    result.is_cursor = is_cursor || cursor != nullptr;
    return result;
  };
  BoundStatement bound = bind_syntax(context);
  const bool is_cacheable = !bound.depends_on_session;
  const auto* select = std::get_if<BoundSelect>(&bound.node);
  const uint64_t max_row_count = select != nullptr && select->set_returning_calls.empty()
                                     ? derive_max_row_count(*select)
                                     : UINT64_MAX;
  const bool has_fallible_outputs =
      select != nullptr && std::holds_alternative<BoundTable>(select->source) &&
      has_row_per_source_row(*select) && !absl::c_all_of(select->outputs, cannot_fail);
  const RowDemand demand = (cursor != nullptr && !cursor->is_holdable) || locks_on_demand
                               ? RowDemand::kSomeRows
                               : RowDemand::kAllRows;
  auto plan = plan_bound_statement(std::move(bound), context, bind_syntax,
                                   /*allows_broadcasts=*/true, demand);
  mark_removed_calls(context);
  return {attach_type_references(std::move(plan), record_types), is_cacheable, max_row_count,
          has_fallible_outputs};
}

PlannedCopy plan_copy_from(const ast::CopyStatement& statement, const BindingContext& context,
                           bool is_restore) {
  require_row_security_rules(context);
  BoundCopy copy = bind_copy_from(statement, context);
  auto relation = copy.insert.relation;
  PlanningContext planning_context{.estimator = Estimator(context)};
  StatementDefinition definition = plan_with_returning(copy.insert, planning_context);
  definition.command = CommandKind::kCopy;
  if (is_restore) mark_restore(*definition.root);
  apply_indexes(definition, planning_context.estimator);
  return {create_statement_plan(std::move(definition)), std::move(relation),
          std::move(copy.column_indexes)};
}

std::shared_ptr<const StatementPlan> plan_execute_arguments(
    const ast::ExecuteStatement& statement, std::span<const DataType> parameter_types,
    const BindingContext& context) {
  RecordTypeReferences record_types;
  const RecordTypeScope type_scope(&record_types);
  auto plan =
      plan_bound_statement(bind_execute_arguments(statement, parameter_types, context), context);
  return attach_type_references(std::move(plan), record_types);
}

std::shared_ptr<const StatementPlan> plan_call_arguments(BoundStatement arguments,
                                                         const BindingContext& context) {
  return plan_bound_statement(std::move(arguments), context);
}

RelationDescriptor build_relation_descriptor(const ast::CreateTableStatement& statement,
                                             const BindingContext& context) {
  RelationDescriptor relation{.name = statement.table.name};
  bind_table_elements(statement, context, relation);
  return relation;
}

DataType resolve_type(const ast::TypeName& type_name) { return bind_type(type_name); }

}  // namespace tessera
