#include "sql/planner/merge_planner.h"

#include <utility>

#include "sql/binder/trigger_binder.h"
#include "sql/planner/conditions.h"
#include "sql/planner/join_planner.h"
#include "sql/planner/keyed_scan.h"

namespace tessera {
namespace {

// Returns the columns of the join that the node and its writes use.
ColumnSet list_merged_columns(const BoundMerge& merge) {
  const RelationDescriptor& relation = *merge.node.relation;
  ColumnSet columns;
  // The plans for triggers compute whole rows on the coordinator.
  for (const ExpressionPtr& column :
       merge.triggers ? list_scan_columns(relation) : make_row_identity(relation, 0))
    collect_columns(column, columns);
  if (merge.update || merge.deletion) collect_columns(merge.node.match_condition, columns);
  for (const MergeNode::Clause& clause : merge.node.clauses)
    collect_columns(clause.condition, columns);
  if (merge.deletion) collect_columns(merge.deletion->where, columns);
  if (merge.update) {
    collect_columns(merge.update->where, columns);
    for (const Assignment& assignment : merge.update->assignments)
      collect_columns(assignment.value, columns);
  }
  if (merge.insert) {
    const BoundSelect* rows = &merge.insert->rows;
    while (const auto* source = std::get_if<std::unique_ptr<BoundSelect>>(&rows->source))
      rows = source->get();
    for (const ExpressionPtr& value : rows->outputs) collect_columns(value, columns);
  }
  columns.erase(merge.column_count - 1);
  return columns;
}

// Returns the first input of the MergeNode. The columns that are not in `columns` are NULL.
PlanNodePtr plan_merged_rows(BoundMerge& merge, const ColumnSet& columns,
                             PlanningContext& context) {
  ExpressionList row(merge.column_count, make_constant({}, TypeId::kInt4));
  for (const auto& [index, column] : columns) row[index] = column;
  Pipeline rows = plan_joins(std::move(merge.join), nullptr, list_uses(row), context);
  rows.gather_columns(list_uses(row));
  rows.project_rows(std::move(row));
  return rows.take_root();
}

// Returns the lock input of the MergeNode, and sets its `locked_columns`.
PlanNodePtr plan_target_locks(BoundMerge& merge, const ColumnSet& columns,
                              PlanningContext& context) {
  KeyedScanBuilder scan(merge.node.relation, 0, nullptr, context);
  ProjectNode outputs{{scan.localize_columns(make_column(merge.column_count - 1, TypeId::kInt4))}};
  for (const auto& [index, column] : columns) {
    if (index >= merge.node.relation->columns.size()) break;
    merge.node.locked_columns.push_back(index);
    outputs.expressions.push_back(column);
  }
  const LockNode lock{.policy = {merge.update ? kNoKeyUpdateLock : kUpdateLock},
                      .precedes_write = true,
                      .rejects_written_rows = true};
  Pipeline rows = read_locked_rows({merge.node.work_table_index, merge.column_count}, nullptr,
                                   scan.get_inputs());
  rows.add_keyed_gather({},
                        make_plan_node(std::move(outputs), make_plan_node(lock, scan.take_scan())));
  return rows.take_root();
}

}  // namespace

PlanNodePtr plan_merge(BoundMerge& merge, PlanningContext& context,
                       absl::FunctionRef<PlanNodePtr(BoundCommand)> plan_write) {
  // See place_policies. All writes must share the set that it would create.
  if (const ExpressionPtr check = merge.update ? merge.update->policies.update_check : nullptr;
      check && needs_coordinator(*check) && !merge.triggers) {
    merge.triggers =
        create_trigger_set(context.estimator.get_context(), merge.node.relation, kUpdateEvent, {});
  }
  const ColumnSet columns = list_merged_columns(merge);
  PlanNodePtr root = make_plan_node(MergeNode{}, plan_merged_rows(merge, columns, context));
  if (merge.update || merge.deletion)
    root->inputs.push_back(plan_target_locks(merge, columns, context));
  const auto add_write = [&](auto& command, TriggerType event) {
    if (!command) return;
    for (MergeNode::Clause& clause : merge.node.clauses) {
      if (clause.event == event) clause.input_index = root->inputs.size();
    }
    command->triggers = merge.triggers;
    PlanNodePtr write = plan_write(std::move(*command));
    // One TriggerNode above the MergeNode replaces those at the roots of the writes.
    root->inputs.push_back(merge.triggers ? std::move(write->inputs[0]) : std::move(write));
  };
  add_write(merge.deletion, kDeleteEvent);
  add_write(merge.update, kUpdateEvent);
  add_write(merge.insert, kInsertEvent);
  if (merge.triggers && merge.triggers->captures_rows())
    merge.node.change_column_count = merge.triggers->count_change_columns();
  root->operation = std::move(merge.node);
  if (!merge.triggers) return root;
  return make_plan_node(TriggerNode{.triggers = merge.triggers}, std::move(root));
}

Pipeline read_locked_rows(const WorkTableNode& locked_rows, const ExpressionPtr& check,
                          ExpressionList outputs) {
  Pipeline rows(locked_rows);
  if (check) rows.add_operator(FilterNode{check});
  rows.project_rows(std::move(outputs));
  return rows;
}

}  // namespace tessera
