#include "sql/planner/relocation.h"

#include "sql/plan/plan_traversal.h"

namespace tessera {

PlanNodePtr prepare_relocation(const std::shared_ptr<const RelationDescriptor>& relation,
                               UpdateNode& update) {
  if (!can_relocate_rows(*relation, update)) return nullptr;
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
