#include "sql/planner/broadcasts.h"

#include <absl/algorithm/container.h>

#include "sql/executor/restrictions.h"
#include "sql/plan/plan_traversal.h"

namespace tessera {
namespace {

// A broadcast is read once, before everything else in the statement.
bool can_evaluate_first(const ExpressionPtr& filter) {
  using enum ExpressionKind;
  return is_movable(*filter) &&
         absl::c_none_of(std::array{kVariable, kSubquery, kInSubquery, kSessionCall},
                         [&](ExpressionKind kind) { return filter->contains_kind(kind); });
}

}  // namespace

bool is_reference_table(const BoundFromItem& item) {
  const auto* table = std::get_if<BoundTable>(&item.source);
  return table != nullptr && table->relation->placement.is_reference;
}

bool can_broadcast(const Pipeline& left, const BoundFromItem& item, const ExpressionList& filters,
                   const ExpressionList& conditions) {
  if (!is_reference_table(item) || left.get_location() != Pipeline::Location::kSeveralShards)
    return false;
  // Listed keys select few rows, for which lookups are cheaper.
  const ScanNode& scan = *find_scan(left.get_root());
  return !is_equality(find_restriction(scan, scan.relation->placement.distribution_column)) &&
         absl::c_all_of(filters, can_evaluate_first) &&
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
