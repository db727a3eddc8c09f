#include "sql/fragment/point_plan.h"

#include <algorithm>

#include "sql/plan/plan_traversal.h"

namespace tessera {
namespace {

// The coordinator decodes this many rows without yielding.
constexpr int64_t kMaxPointRowCount = 128;

bool restricts_whole_key(const ScanNode& scan) {
  const auto has_one_value = [&](uint32_t column_index) {
    const auto restriction =
        std::ranges::find(scan.restrictions, column_index, &ColumnRestriction::column_index);
    return restriction != scan.restrictions.end() && restriction->equal_values.size() == 1;
  };
  return !scan.relation->primary_key.empty() &&
         std::ranges::all_of(scan.relation->primary_key, has_one_value);
}

// Whether `node` outputs at most kMaxPointRowCount rows for any input.
bool bounds_row_count(const PlanNode& node) {
  if (const auto* aggregate = std::get_if<AggregateNode>(&node.operation))
    return aggregate->group_keys.empty();
  const auto* limit = std::get_if<LimitNode>(&node.operation);
  return limit != nullptr && limit->tie_keys.empty() && limit->count &&
         limit->count->kind == ExpressionKind::kConstant &&
         limit->count->value.get_kind() == ValueKind::kInteger &&
         limit->count->value.get_integer() <= kMaxPointRowCount;
}

const PlanNode* find_point_scan(const StatementPlan& plan) {
  bool has_few_rows = !plan.returns_rows();
  const PlanNode* node = plan.root.get();
  for (; node->inputs.size() == 1; node = node->inputs[0].get())
    has_few_rows |= !plan.takes_locks && bounds_row_count(*node);
  const auto* scan = std::get_if<ScanNode>(&node->operation);
  return scan != nullptr && !scan->shard_lookup && is_single_shard_scan(*scan) &&
                 (has_few_rows || restricts_whole_key(*scan))
             ? node
             : nullptr;
}

}  // namespace

const PlanNode* find_point_source(const StatementPlan& plan) {
  if (!plan.subqueries.empty() || !plan.ctes.empty() || plan.fallback || plan.has_several_cursors ||
      plan.has_user_calls || plan.changes_references || !plan.global_entry_fragments.empty() ||
      plan.root->is_row_by_row) {
    return nullptr;
  }
  if (const auto* gather = std::get_if<GatherNode>(&plan.root->operation)) {
    // Only operators report the writes of a compound plan: see SessionServices::record_write.
    if (plan.speculation.role == SpeculationRole::kCompound) return nullptr;
    return gather->fragment.changes_global_indexes ? nullptr : find_point_scan(plan);
  }
  const auto* insert = std::get_if<RoutedInsertNode>(&plan.root->operation);
  if (insert == nullptr || insert->on_conflict || insert->fragment.changes_global_indexes ||
      plan.command != CommandKind::kInsert)
    return nullptr;
  const PlanNode* source = plan.root->inputs[0].get();
  const auto* values = std::get_if<ValuesNode>(&source->operation);
  return values != nullptr && values->rows.size() == 1 ? source : nullptr;
}

}  // namespace tessera
