#include "sql/planner/paging.h"

#include "sql/planner/conditions.h"

namespace tessera {

bool has_small_limit(const BoundSelect& select) {
  constexpr int64_t kMaxRowCount = 10000;
  const ExpressionPtr& limit = select.limit;
  return limit && (limit->kind != ExpressionKind::kConstant ||
                   (!limit->value.is_null() && limit->value.get_integer() <= kMaxRowCount));
}

std::vector<SortKey> list_limited_order(const BoundSelect& select) {
  if (!has_small_limit(select) || select.has_ties || !has_row_per_source_row(select)) return {};
  std::vector<SortKey> keys;
  for (const BoundSortKey& key : select.order_by) {
    const ExpressionPtr& expression = select.outputs[key.output_index];
    if (!is_movable(*expression)) return {};
    keys.push_back({expression, key.is_descending, key.is_nulls_first});
  }
  return keys;
}

ExpressionPtr make_page_limit(uint32_t limit_variable) {
  return make_expression(ExpressionKind::kVariable, TypeId::kInt8, {}, limit_variable);
}

}  // namespace tessera
