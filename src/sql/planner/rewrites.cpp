#include "sql/planner/rewrites.h"

#include <absl/algorithm/container.h>

#include "sql/planner/pipeline.h"

namespace tessera {
namespace {

// Merging copies an output to each of its uses, which would be exponential in the nesting depth
// without this limit.
constexpr uint32_t kMaxMergedOutputNodeCount = 32;

bool can_merge(const BoundSelect& subquery) {
  if (subquery.grouping || subquery.is_distinct || !subquery.order_by.empty() ||
      subquery.lock_policy || subquery.limit || subquery.offset) {
    return false;
  }
  return absl::c_all_of(subquery.outputs, [](const ExpressionPtr& output) {
    return output->volatility != Volatility::kVolatile &&
           output->node_count <= kMaxMergedOutputNodeCount;
  });
}

}  // namespace

void merge_simple_subqueries(BoundSelect& select) {
  auto* source = std::get_if<std::unique_ptr<BoundSelect>>(&select.source);
  if (source == nullptr) return;
  merge_simple_subqueries(**source);
  if (!can_merge(**source)) return;
  const std::unique_ptr<BoundSelect> subquery = std::move(*source);
  ExpressionUses uses = select.grouping ? list_uses(*select.grouping) : list_uses(select.outputs);
  if (select.where) uses.push_back(&select.where);
  for (ExpressionPtr* use : uses) {
    *use = rewrite_expression(*use, [&](const ExpressionPtr& node) {
      return node->kind == ExpressionKind::kColumn ? subquery->outputs[node->index] : nullptr;
    });
  }
  if (subquery->where) {
    select.where =
        select.where ? make_conjunction({subquery->where, select.where}) : subquery->where;
  }
  select.source = std::move(subquery->source);
}

void simplify_existence_test(BoundSelect& select) {
  // DISTINCT affects which rows OFFSET skips, and ORDER BY affects which row is locked.
  if (!select.offset && !select.lock_policy) {
    select.is_distinct = false;
    select.order_by.clear();
    select.outputs.clear();
    select.columns.clear();
  }
  if (!select.limit) select.limit = make_constant(Value::from_integer(1), TypeId::kInt8);
}

}  // namespace tessera
