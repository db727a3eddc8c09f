#include "sql/plan/plan.h"

#include <algorithm>
#include <utility>

#include "common/sql_error.h"
#include "sql/plan/exclusion_arbiter.h"
#include "sql/plan/plan_traversal.h"

namespace tessera {

namespace {

size_t count_aggregate_columns(const AggregateNode& node) {
  size_t column_count = node.group_keys.size();
  for (const AggregateCall& call : node.aggregates) {
    column_count += node.mode == AggregateMode::kPartial ? call.function->initial_state.size() : 1;
  }
  return column_count;
}

}  // namespace

ExpressionList AggregateNode::list_common_keys() const {
  ExpressionList keys = group_keys;
  for (const std::vector<uint32_t>& indexes : omitted_keys) {
    for (const uint32_t index : indexes) keys[index] = make_constant({}, keys[index]->type);
  }
  return keys;
}

bool is_single_shard_scan(const ScanNode& scan) {
  return !scan.relation->is_hash_distributed() ||
         std::ranges::any_of(scan.restrictions, [&](const ColumnRestriction& restriction) {
           return restriction.column_index == scan.relation->placement.distribution_column &&
                  restriction.equal_values.size() == 1;
         });
}

PlanNodePtr make_plan_node(PlanOperation operation, PlanNodePtr input) {
  auto node = std::make_unique<PlanNode>();
  node->operation = std::move(operation);
  if (input) node->inputs.push_back(std::move(input));
  return node;
}

PlanNodePtr make_plan_node(PlanOperation operation, PlanNodePtr left, PlanNodePtr right) {
  PlanNodePtr node = make_plan_node(std::move(operation), std::move(left));
  node->inputs.push_back(std::move(right));
  return node;
}

uint32_t count_output_columns(const PlanNode& node) {
  return std::visit(
      Overloaded{
          [](const ValuesNode& values) { return values.rows.empty() ? 0 : values.rows[0].size(); },
          [](const FunctionScanNode&) { return size_t{1}; },
          [](const VirtualTableNode& table) { return table.relation->columns.size(); },
          [](const CopySourceNode& source) { return size_t{source.column_count}; },
          [](const ScanNode& scan) {
            return scan.relation->columns.size() + (scan.probed_lock_mode ? 3 : 2);
          },
          [](const RoutedLockNode& lock) { return lock.relation->columns.size() + 2; },
          [](const IndexTaskNode& task) { return task.count_output_columns(); },
          [](const GlobalEntriesNode&) { return size_t{2}; },
          [](const RelocateNode& relocate) { return size_t{relocate.output_column_count}; },
          [](const TriggerNode& trigger) { return size_t{trigger.output_column_count}; },
          [](const MergeNode& merge) { return size_t{merge.change_column_count}; },
          [](const ProjectNode& project) { return project.expressions.size(); },
          [](const AggregateNode& aggregate) { return count_aggregate_columns(aggregate); },
          [](const BroadcastScanNode& scan) { return size_t{scan.column_count}; },
          [](const WorkTableNode& table) { return size_t{table.column_count}; },
          [](const CteScanNode& scan) { return size_t{scan.column_count}; },
          [](const JoinNode& join) { return join.output_columns.size(); },
          [](const LateralJoinNode& join) { return join.output_columns.size(); },
          [&](const KeyedGatherNode&) { return size_t{count_output_columns(*node.inputs[1])}; },
          [&](const ForEachChunkNode&) { return size_t{count_output_columns(*node.inputs[1])}; },
          [&](const WindowNode& window) {
            return count_output_columns(*node.inputs[0]) + window.calls.size();
          },
          [&](const ProjectSetNode& project) {
            return count_output_columns(*node.inputs[0]) + project.calls.size() +
                   (project.has_end_rows ? 2 : 0);
          },
          [&](const auto& other) -> size_t {
            if constexpr (requires { other.returning; }) {
              return other.returning.size();
            } else {
              return count_output_columns(*node.inputs[0]);
            }
          },
      },
      node.operation);
}

void throw_deferrable_arbiter() {
  throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                 "ON CONFLICT does not support deferrable unique constraints as arbiters");
}

bool is_arbiter(const ConflictAction& action, const BoundIndex& index) {
  return std::ranges::count(action.arbiters, index.position) > 0;
}

bool spans_shards(const std::optional<ConflictAction>& action, const RelationDescriptor& table,
                  const IndexList& indexes) {
  if (action && !action->triggered_assignments.empty()) return true;
  if (action && has_exclusion_arbiter(*action, indexes)) return true;
  if (!action || !table.is_hash_distributed()) return false;
  // With local arbiters, the existing and the proposed row have the same distribution value.
  const uint32_t column = table.placement.distribution_column;
  return std::ranges::any_of(indexes,
                             [&](const BoundIndex& index) {
                               return index.is_global && is_arbiter(*action, index);
                             }) ||
         std::ranges::any_of(action->assignments, [&](const Assignment& target) {
           return target.column_index == column &&
                  (target.value->kind != ExpressionKind::kColumn ||
                   target.value->index % table.columns.size() != column);
         });
}

}  // namespace tessera
