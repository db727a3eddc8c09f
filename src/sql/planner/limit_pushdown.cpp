#include "sql/planner/limit_pushdown.h"

#include <absl/algorithm/container.h>

#include "sql/plan/user_function.h"
#include "sql/planner/paging.h"

namespace tessera {
namespace {

// Whether `select`, or the subquery that is its source, has an output for which is_volatile_sql_set
// holds.
bool has_volatile_sql_set(const BoundSelect& select) {
  if (select.is_function_item) return false;
  const auto* subquery = std::get_if<std::unique_ptr<BoundSelect>>(&select.source);
  return absl::c_any_of(select.set_returning_calls,
                        [](const FunctionScanNode& scan) {
                          return is_volatile_sql_set(*scan.arguments[0]);
                        }) ||
         (subquery != nullptr && has_volatile_sql_set(**subquery));
}

}  // namespace

bool can_push_limit(const BoundSelect& select) {
  return select.limit && select.limit->is_row_independent() &&
         (!select.offset || select.offset->is_row_independent());
}

// An event loop can lack some of the first groups, and then sends its part of later ones. Their
// aggregates are incomplete, so nothing may be computed from them before the LIMIT removes them.
void limit_grouped_rows(const BoundSelect& select, Pipeline& source) {
  if (source.find_top_scan() == nullptr || !can_push_limit(select) || !select.grouping ||
      !select.grouping->omitted_keys.empty() || select.having || !select.windows.empty() ||
      !select.set_returning_calls.empty() || select.is_distinct || !select.distinct_on.empty()) {
    return;
  }
  const std::vector<SortKey> keys = list_sort_keys(select);
  if (absl::c_any_of(keys, [](const SortKey& key) {
        return key.expression->kind != ExpressionKind::kColumn;
      })) {
    return;
  }
  const ExpressionList& group_keys = select.grouping->group_keys;
  SortNode sort;
  LimitNode limit{
      .count = select.limit, .offset = select.offset, .is_partial = true, .counts_groups = true};
  for (const SortKey& key : keys) {
    const uint32_t index = key.expression->index;
    if (index >= group_keys.size() || !is_movable(*group_keys[index])) break;
    sort.keys.push_back({group_keys[index], key.is_descending, key.is_nulls_first});
    limit.tie_keys.push_back(group_keys[index]);
  }
  if (sort.keys.empty()) return;
  source.add_operator(std::move(sort));
  source.add_operator(std::move(limit));
}

void limit_union_operand(const BoundSelect& select, Pipeline& operand) {
  if (operand.get_location() == Pipeline::Location::kCoordinator || select.where ||
      select.has_ties || !can_push_limit(select)) {
    return;
  }
  std::vector<SortKey> keys = list_limited_order(select);
  if (keys.empty()) return;
  operand.add_operator(SortNode{std::move(keys)});
  operand.add_operator(LimitNode{select.limit, select.offset, /*is_partial=*/true});
}

void limit_subquery_sets(const BoundSelect& select, BoundSelect& subquery) {
  if (can_push_limit(select) && is_movable(*select.limit) && !select.offset && !select.where &&
      select.order_by.empty() && has_row_per_source_row(select) && !subquery.limit &&
      subquery.order_by.empty() && !subquery.lock_policy && has_volatile_sql_set(subquery))
    subquery.limit = select.limit;
}

void limit_function_sets(BoundSelect& select) {
  if (!can_push_limit(select) || !select.order_by.empty() || select.is_distinct ||
      !select.distinct_on.empty() || select.has_ties) {
    return;
  }
  // A strict function must not get NULL.
  const auto replace_null = [](const ExpressionPtr& count, int64_t default_count) {
    const ExpressionPtr constant = make_constant(Value::from_integer(default_count), TypeId::kInt8);
    return count ? make_expression(ExpressionKind::kCoalesce, TypeId::kInt8, {count, constant})
                 : constant;
  };
  for (FunctionScanNode& scan : select.set_returning_calls) {
    if (!is_volatile_sql_set(*scan.arguments[0])) continue;
    const auto function = std::make_shared<UserFunction>(*scan.arguments[0]->user_function);
    function->has_row_limit = true;
    Expression call = *scan.arguments[0];
    call.session_function = function.get();
    call.user_function = function;
    call.children.push_back(replace_null(select.limit, INT64_MAX));
    call.children.push_back(replace_null(select.offset, 0));
    scan.arguments[0] = make_expression(std::move(call));
  }
}

}  // namespace tessera
