#include "sql/planner/paging.h"

#include <absl/algorithm/container.h>

#include "sql/executor/restrictions.h"
#include "sql/plan/plan_traversal.h"
#include "sql/planner/index_order.h"
#include "sql/planner/restrictions.h"

namespace tessera {
namespace {

bool reads_all_shards(const ScanNode& scan) {
  return scan.relation->is_hash_distributed() &&
         !is_equality(find_restriction(scan, scan.relation->placement.distribution_column));
}

}  // namespace

bool has_small_limit(const BoundSelect& select) {
  constexpr int64_t kMaxRowCount = 10000;
  const ExpressionPtr& limit = select.limit;
  return limit && (limit->kind != ExpressionKind::kConstant ||
                   (!limit->value.is_null() && limit->value.get_integer() <= kMaxRowCount));
}

std::vector<SortKey> list_limited_order(const BoundSelect& select) {
  if (!has_small_limit(select) || !has_row_per_source_row(select)) return {};
  std::vector<SortKey> keys;
  for (const BoundSortKey& key : select.order_by) {
    const ExpressionPtr& expression = select.outputs[key.output_index];
    if (!is_movable(*expression)) return {};
    keys.push_back({expression, key.is_descending, key.is_nulls_first});
  }
  return keys;
}

// If the rows are concentrated on a few shards, a second page follows, so it must not be a scan.
bool should_share_limit(const BoundSelect& select, const ScanNode& scan) {
  constexpr double kMinRowCount = 64;
  const std::vector<SortKey> keys = list_limited_order(select);
  const auto can_repeat = [](const ExpressionPtr& value) { return !value || is_movable(*value); };
  const Expression* column = keys.empty() ? nullptr : find_plain_column(*keys[0].expression);
  return column != nullptr && !select.has_ties &&
         is_leading_key_column(*scan.relation, column->index) && reads_all_shards(scan) &&
         can_repeat(scan.filter) && can_repeat(select.limit) && can_repeat(select.offset) &&
         absl::c_all_of(select.outputs, can_repeat) &&
         (select.offset || count_limited_rows(select.limit, nullptr) >= kMinRowCount);
}

// Each page must repeat the values of the earlier ones, even after a SET between two FETCHes.
bool should_page_cursor(const BoundSelect& select, const ScanNode& scan,
                        const PlanningContext& context) {
  const auto is_immutable = [](const ExpressionPtr& value) {
    return !value || (value->volatility == Volatility::kImmutable && is_movable(*value));
  };
  return !select.limit && !select.offset && !is_single_shard_scan(scan) &&
         context.subqueries.empty() && is_immutable(scan.filter) &&
         absl::c_all_of(select.outputs, is_immutable) &&
         has_index_for_order(scan.relation, scan.filter, list_sort_keys(select),
                             context.estimator.get_context());
}

void read_in_pages(Pipeline& pipeline, std::vector<SortKey> keys, ExpressionUses uses,
                   uint32_t min_row_count, PlanningContext& context,
                   std::optional<uint32_t> volatile_column) {
  if (!keys.empty()) pipeline.add_operator(SortNode{keys});
  if (pipeline.get_location() == Pipeline::Location::kCoordinator)
    return pipeline.compute_uses(uses);
  const bool needs_merge =
      pipeline.get_location() == Pipeline::Location::kSeveralShards && !keys.empty();
  PagedReadNode read{.limit_variable = context.variable_count++,
                     .min_row_count = min_row_count,
                     .volatile_column = volatile_column};
  if (reads_all_shards(*find_scan(pipeline.get_root())))
    read.source_count = context.estimator.count_worker_loops();
  for (SortKey& key : keys) uses.push_back(&key.expression);
  ExpressionPtr mark = make_constant(Value(), TypeId::kBool);
  uses.push_back(&mark);
  pipeline.compute_uses(uses);
  pipeline.add_operator(LimitNode{
      .count = make_expression(ExpressionKind::kVariable, TypeId::kInt8, {}, read.limit_variable),
      .is_partial = true,
      .marks_last_row = true});
  pipeline.gather_rows();
  if (needs_merge) pipeline.add_operator(SortNode{std::move(keys)});
  pipeline.add_operator(read);
}

}  // namespace tessera
