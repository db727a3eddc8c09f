#include "sql/planner/relocation.h"

#include <algorithm>

namespace tessera {

PlanNodePtr prepare_relocation(const std::shared_ptr<const RelationDescriptor>& relation,
                               UpdateNode& update) {
  const auto changes_distribution_value = [&](const Assignment& assignment) {
    const Expression& value = *assignment.value;
    return assignment.column_index == relation->placement.distribution_column &&
           (value.kind != ExpressionKind::kColumn || value.index != assignment.column_index);
  };
  if (!relation->is_hash_distributed() ||
      std::ranges::none_of(update.assignments, changes_distribution_value))
    return nullptr;
  PlanNodePtr root = make_plan_node(RelocateNode{static_cast<uint32_t>(update.returning.size())});
  root->inputs.emplace_back();
  root->inputs.push_back(make_plan_node(
      RoutedInsertNode{.relation = relation, .check_constraints = update.check_constraints}));
  uint32_t index = 0;
  for (const ColumnDescriptor& column : relation->columns)
    update.returning.push_back(make_column(index++, column.type));
  update.returning.push_back(make_column(index, TypeId::kInt4));
  return root;
}

}  // namespace tessera
