#include "sql/planner/broadcasts.h"

#include <absl/algorithm/container.h>

#include "sql/executor/restrictions.h"
#include "sql/plan/plan_traversal.h"

namespace tessera {

bool can_evaluate_first(const ExpressionList& filters) {
  using enum ExpressionKind;
  return absl::c_all_of(filters, [](const ExpressionPtr& filter) {
    return is_movable(*filter) &&
           absl::c_none_of(std::array{kVariable, kSubquery, kInSubquery, kSessionCall},
                           [&](ExpressionKind kind) { return filter->contains_kind(kind); });
  });
}

bool can_broadcast(const Pipeline& left, const ExpressionList& filters,
                   const ExpressionList& conditions) {
  if (left.get_location() != Pipeline::Location::kSeveralShards) return false;
  // Listed keys select few rows, for which lookups are cheaper.
  const ScanNode& scan = *find_scan(left.get_root());
  return !is_equality(find_restriction(scan, scan.relation->placement.distribution_column)) &&
         can_evaluate_first(filters) &&
         absl::c_none_of(conditions, [](const ExpressionPtr& condition) {
           return needs_coordinator(*condition);
         });
}

Pipeline broadcast_rows(Pipeline rows, PlanningContext& context) {
  // The number of values must tell the number of rows.
  if (count_output_columns(rows.get_root()) == 0)
    rows.add_operator(ProjectNode{{make_constant(Value(), TypeId::kBool)}});
  const BroadcastScanNode scan{context.add_key_set(), count_output_columns(rows.get_root())};
  context.broadcasts.emplace_back(scan.subquery_index, rows.take_root());
  return Pipeline(scan);
}

}  // namespace tessera
