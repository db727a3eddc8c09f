#include "coordinator/introspection/monitoring/usage_counters.h"

#include <algorithm>

#include "sql/plan/plan.h"

namespace tessera {
namespace {

// The counters of dropped objects remain, so all start again at this number.
constexpr size_t kMaxCounterCount = 100'000;

// Returns 0 for a sequential scan.
uint32_t find_index_oid(const ScanNode& scan) {
  const RelationDescriptor& table = *scan.relation;
  const auto& access = scan.shard_lookup ? scan.shard_lookup : scan.index;
  if (access && !access->index.is_primary_key()) return access->index.descriptor.oid;
  if (table.primary_key.empty()) return 0;
  const bool uses_key = access || scan.reads_input_keys || scan.is_ordered ||
                        std::ranges::count(scan.restrictions, table.primary_key[0],
                                           &ColumnRestriction::column_index) > 0;
  return uses_key ? table.primary_key_oid : 0;
}

}  // namespace

void UsageCounters::record_event(uint32_t oid, Event event) {
  if (counts_.size() >= kMaxCounterCount) counts_.clear();
  ++counts_[{oid, event}];
}

void UsageCounters::record_scans(const StatementPlan& plan) {
  record_scans(plan.point_source != nullptr ? plan.point_source : plan.root.get());
  for (const Subquery& subquery : plan.subqueries) record_scans(subquery.root.get());
  for (const CtePlan& cte : plan.ctes) record_scans(cte.root.get());
}

void UsageCounters::record_scans(const PlanNode* node) {
  if (node == nullptr) return;
  for (const PlanNodePtr& input : node->inputs) record_scans(input.get());
  const auto* scan = std::get_if<ScanNode>(&node->operation);
  if (scan == nullptr || scan->relation->persistence == RelationPersistence::kTemporary) return;
  for (const BoundIndex& index : scan->inverted_indexes)
    record_event(index.descriptor.oid, Event::kIndexScan);
  if (const uint32_t index_oid = find_index_oid(*scan)) {
    record_event(index_oid, Event::kIndexScan);
  } else if (scan->inverted_indexes.empty()) {
    record_event(scan->relation->oid, Event::kSequentialScan);
  }
}

}  // namespace tessera
