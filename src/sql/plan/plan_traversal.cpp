#include "sql/plan/plan_traversal.h"

#include <algorithm>
#include <vector>

#include "common/sql_error.h"
#include "sql/plan/reference_changes.h"

namespace tessera {

namespace {

void mark_used_columns(const Expression& root, std::vector<bool>& is_used) {
  visit_expression(root, [&](const Expression& node) {
    if (node.kind != ExpressionKind::kColumn) return;
    if (node.index >= is_used.size()) {
      throw SqlError(SqlState::kInternalError, "plan refers to column {} of a row with {} columns",
                     node.index, is_used.size());
    }
    is_used[node.index] = true;
  });
}

void set_scan_columns(ScanNode& scan, const std::vector<bool>& is_output_used) {
  const size_t column_count = scan.relation->columns.size();
  std::vector<bool> is_filtered(column_count);
  if (scan.filter) mark_used_columns(*scan.filter, is_filtered);
  if (scan.recheck_guard) mark_used_columns(*scan.recheck_guard, is_filtered);
  for (uint32_t index = 0; index < column_count; ++index) {
    if (is_filtered[index]) {
      scan.filter_columns.push_back(index);
    } else if (is_output_used[index]) {
      scan.output_columns.push_back(index);
    }
  }
  scan.outputs_row_identity = is_output_used[column_count] || is_output_used[column_count + 1];
}

// `is_used` has one element for each output column of `node`.
void propagate_used_columns(PlanNode& node, std::vector<bool> is_used) {
  PlanOperation& operation = node.operation;
  if (auto* scan = std::get_if<ScanNode>(&operation)) return set_scan_columns(*scan, is_used);
  if (node.inputs.empty()) return;
  if (std::holds_alternative<JoinNode>(operation)) {
    for (const PlanNodePtr& input : node.inputs) select_scan_columns(*input);
    return;
  }
  const bool is_update = std::holds_alternative<UpdateNode>(operation);
  const bool is_write = is_update || std::holds_alternative<DeleteNode>(operation) ||
                        std::holds_alternative<IndexTaskNode>(operation);
  if (is_write || std::holds_alternative<ProjectNode>(operation) ||
      std::holds_alternative<AggregateNode>(operation)) {
    const auto* aggregate = std::get_if<AggregateNode>(&operation);
    const auto* task = std::get_if<IndexTaskNode>(&operation);
    const bool uses_all = is_update || (task && task->kind == IndexTaskNode::Kind::kCheck) ||
                          can_change_references(node) ||
                          (aggregate && aggregate->mode == AggregateMode::kFinal);
    is_used.assign(count_output_columns(*node.inputs[0]), uses_all);
  }
  if (is_write || std::holds_alternative<LockNode>(operation)) is_used.back() = true;
  for_each_expression(operation,
                      [&](ExpressionPtr& expression) { mark_used_columns(*expression, is_used); });
  propagate_used_columns(*node.inputs[0], std::move(is_used));
}

// `node` can be null.
void visit_tree_expressions(const PlanNodePtr& node,
                            absl::FunctionRef<void(const Expression&)> visitor) {
  if (!node) return;
  for_each_expression(node->operation, [&](const ExpressionPtr& root) { visitor(*root); });
  for (const PlanNodePtr& input : node->inputs) visit_tree_expressions(input, visitor);
}

}  // namespace

void for_each_expression(PlanOperation& operation,
                         absl::FunctionRef<void(ExpressionPtr&)> visitor) {
  const Overloaded visit_one{[&](ExpressionPtr& expression) {
                               if (expression) visitor(expression);
                             },
                             [&](ExpressionList& expressions) {
                               for (ExpressionPtr& expression : expressions) visitor(expression);
                             },
                             [&](IndexList& indexes) {
                               for (BoundIndex& index : indexes) {
                                 for (ExpressionPtr& key : index.keys) visitor(key);
                                 if (index.predicate) visitor(index.predicate);
                               }
                             },
                             [&](std::optional<ConflictAction>& action) {
                               if (!action) return;
                               for (Assignment& assignment : action->assignments)
                                 visitor(assignment.value);
                               if (action->condition) visitor(action->condition);
                               if (!action->deferred) return;
                               for (Assignment& assignment : action->deferred->assignments)
                                 visitor(assignment.value);
                               if (action->deferred->condition)
                                 visitor(action->deferred->condition);
                               if (action->deferred->check) visitor(action->deferred->check);
                             }};
  const auto visit_all = [&](auto&... fields) { (visit_one(fields), ...); };
  const auto visit_restrictions = [&](std::vector<ColumnRestriction>& restrictions) {
    for (ColumnRestriction& restriction : restrictions) {
      visit_all(restriction.equal_values, restriction.equal_array, restriction.lower_bound,
                restriction.upper_bound, restriction.like_pattern);
    }
  };
  std::visit(Overloaded{
                 [&](ValuesNode& node) {
                   for (ExpressionList& row : node.rows) visit_all(row);
                 },
                 [&](FunctionScanNode& node) { visit_all(node.arguments); },
                 [&](ScanNode& node) {
                   visit_all(node.filter, node.recheck_guard, node.page_limit);
                   visit_restrictions(node.restrictions);
                   if (node.index) visit_restrictions(node.index->restrictions);
                   if (node.shard_lookup) visit_restrictions(node.shard_lookup->restrictions);
                 },
                 [&](FilterNode& node) { visit_all(node.condition); },
                 [&](ProjectNode& node) { visit_all(node.expressions); },
                 [&](AggregateNode& node) {
                   if (node.mode == AggregateMode::kFinal) return;
                   visit_all(node.group_keys);
                   for (AggregateCall& call : node.aggregates) {
                     visit_all(call.arguments, call.filter);
                   }
                 },
                 [&](DistinctNode& node) { visit_all(node.keys); },
                 [&](SortNode& node) {
                   for (SortKey& key : node.keys) visit_all(key.expression);
                 },
                 [&](LimitNode& node) { visit_all(node.count, node.offset, node.tie_keys); },
                 [&](UpdateNode& node) {
                   for (Assignment& assignment : node.assignments) visit_all(assignment.value);
                   visit_all(node.check_constraints, node.returning);
                 },
                 [&](DeleteNode& node) { visit_all(node.returning, node.indexes); },
                 [&](IndexTaskNode& node) { visit_all(node.indexes); },
                 [](GlobalEntriesNode&) {},
                 [&](InsertNode& node) {
                   visit_all(node.check_constraints, node.returning, node.on_conflict);
                 },
                 [&](RoutedInsertNode& node) {
                   visit_all(node.check_constraints, node.returning, node.on_conflict);
                 },
                 [&](RoutedLockNode& node) { visit_all(node.filter); },
                 [&](JoinNode& node) {
                   for (JoinKey& key : node.keys) visit_all(key.left, key.right);
                   visit_all(node.condition);
                 },
                 [&](LateralJoinNode& node) {
                   for (VariableBinding& binding : node.bindings) visit_all(binding.value);
                   visit_all(node.condition);
                 },
                 [&](ProjectSetNode& node) {
                   for (FunctionScanNode& call : node.calls) {
                     visit_all(call.arguments);
                   }
                 },
                 [&](WindowNode& node) {
                   for (FrameBound* bound : {&node.frame.start, &node.frame.end}) {
                     visit_all(bound->offset, bound->range_limit);
                   }
                   for (WindowCall& call : node.calls) visit_all(call.arguments, call.filter);
                 },
                 [](KeyedGatherNode&) {},
                 [](SetOperationNode&) {},
                 [](RecursiveUnionNode&) {},
                 [](WorkTableNode&) {},
                 [](PagedReadNode&) {},
                 [](ForEachChunkNode&) {},
                 [](BroadcastScanNode&) {},
                 [](CteScanNode&) {},
                 [&](VirtualTableNode& node) { visit_all(node.lookup_conditions); },
                 [](CopySourceNode&) {},
                 [&](LockNode& node) { visit_all(node.key_change_condition); },
                 [&](RelocateNode& node) { visit_all(node.policy_check); },
                 [](TriggerNode&) {},
                 [&](MergeNode& node) {
                   visit_all(node.match_condition);
                   for (MergeNode::Clause& clause : node.clauses) visit_all(clause.condition);
                 },
                 [](GatherNode&) {},
             },
             operation);
}

void visit_plan_expressions(const StatementPlan& plan,
                            absl::FunctionRef<void(const Expression&)> visitor) {
  visit_tree_expressions(plan.root, visitor);
  for (const Subquery& subquery : plan.subqueries) visit_tree_expressions(subquery.root, visitor);
  for (const CtePlan& cte : plan.ctes) visit_tree_expressions(cte.root, visitor);
}

std::vector<const Expression*> list_session_calls(const StatementPlan& plan) {
  std::vector<const Expression*> calls;
  if (!plan.has_session_calls) return calls;
  visit_plan_expressions(plan, [&](const Expression& root) {
    if (!root.contains_kind(ExpressionKind::kSessionCall)) return;
    visit_expression(root, [&](const Expression& part) {
      if (part.kind == ExpressionKind::kSessionCall) calls.push_back(&part);
    });
  });
  return calls;
}

JoinDefinition* find_join(PlanOperation& operation) {
  if (auto* join = std::get_if<JoinNode>(&operation)) return join;
  return std::get_if<LateralJoinNode>(&operation);
}

const IndexList* find_maintained_indexes(const PlanOperation& operation) {
  if (const auto* insert = std::get_if<InsertNode>(&operation)) return &insert->indexes;
  if (const auto* update = std::get_if<UpdateNode>(&operation)) return &update->indexes;
  if (const auto* deletion = std::get_if<DeleteNode>(&operation)) return &deletion->indexes;
  const auto* task = std::get_if<IndexTaskNode>(&operation);
  return task != nullptr && task->kind != IndexTaskNode::Kind::kCheck ? &task->indexes : nullptr;
}

bool can_relocate_rows(const RelationDescriptor& relation, const UpdateNode& update) {
  const auto changes_distribution_value = [&](const Assignment& assignment) {
    const Expression& value = *assignment.value;
    return assignment.column_index == relation.placement.distribution_column &&
           (value.kind != ExpressionKind::kColumn || value.index != assignment.column_index);
  };
  return update.relocates_moved_rows ||
         (relation.is_hash_distributed() &&
          std::ranges::any_of(update.assignments, changes_distribution_value));
}

bool changes_global_indexes(const PlanNode& node) {
  const PlanOperation& operation = node.operation;
  const auto* update = std::get_if<UpdateNode>(&operation);
  if (update != nullptr && can_relocate_rows(*find_scan(node)->relation, *update)) return true;
  const auto* insert = std::get_if<InsertNode>(&operation);
  if (insert != nullptr && spans_shards(insert->on_conflict, *insert->relation, insert->indexes))
    return true;
  const IndexList* indexes = find_maintained_indexes(operation);
  return indexes != nullptr && std::ranges::any_of(*indexes, &BoundIndex::needs_coordinator);
}

const ScanNode* find_scan(const PlanNode& node) {
  return node.inputs.empty() ? std::get_if<ScanNode>(&node.operation) : find_scan(*node.inputs[0]);
}

void select_scan_columns(PlanNode& root) {
  propagate_used_columns(root, std::vector<bool>(count_output_columns(root), true));
}

}  // namespace tessera
