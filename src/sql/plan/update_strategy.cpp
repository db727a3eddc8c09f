#include "sql/plan/update_strategy.h"

#include "sql/plan/escrow_update.h"
#include "sql/plan/provisional_update.h"
#include "sql/plan/speculative_update.h"

namespace tessera {

UpdateNode::Strategy choose_update_strategy(const PlanNode& node) {
  using enum UpdateNode::Strategy;
  const auto* scan = std::get_if<ScanNode>(&node.inputs[0]->operation);
  if (scan == nullptr || std::get<UpdateNode>(node.operation).returns_old_row) return kExclusive;
  if (analyze_escrow_update(std::get<UpdateNode>(node.operation), *scan)) return kEscrow;
  if (!analyze_provisional_update(node)) return kExclusive;
  return has_speculation_option(*scan->relation) ? kProvisional : kProvisionalAfterReceipts;
}

}  // namespace tessera
