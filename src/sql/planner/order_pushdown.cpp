#include "sql/planner/order_pushdown.h"

#include <absl/algorithm/container.h>

#include "sql/binder/select_binder.h"
#include "sql/planner/index_order.h"
#include "sql/planner/join_graph.h"
#include "sql/planner/keyed_scan.h"
#include "sql/planner/postponed_outputs.h"
#include "sql/planner/rewrites.h"
#include "sql/planner/row_demand.h"
#include "sql/planner/source_order.h"

namespace tessera {
namespace {

// Finds the item of a FROM clause that has all columns of some sort keys.
class SortedItemSearch {
 public:
  SortedItemSearch(BoundFromItem& root, const ExpressionPtr& where, std::span<const SortKey> keys,
                   const PlanningContext& context)
      : keys_(keys), context_(context) {
    append_conjuncts(where, conditions_);
    add_item(root);
  }

  // Returns null if there is no such item, or if a join would not start with it.
  [[nodiscard]] BoundFromItem* find_item() const { return has_other_start_ ? nullptr : item_; }

  // Returns the conditions on the item alone, over its own columns, or null.
  [[nodiscard]] ExpressionPtr build_item_filter() const {
    ExpressionPtr filter;
    for (const ExpressionPtr& condition : conditions_) {
      if (is_movable(*condition) && uses_only_item(condition, *item_))
        add_conjunct(shift_columns(condition, -int64_t{item_->first_column}), filter);
    }
    return filter;
  }

 private:
  // Skips the nullable side of a left or right join.
  void add_item(BoundFromItem& item) {
    if (BoundJoin* join = find_nested_join(item)) {
      has_other_start_ |= join->kind == JoinKind::kFull;
      if (join->kind == JoinKind::kInner) append_conjuncts(join->condition, conditions_);
      join->kind == JoinKind::kRight ? add_other_item(join->left) : add_item(join->left);
      join->kind == JoinKind::kLeft ? add_other_item(join->right) : add_item(join->right);
    } else if (item.lateral_bindings.empty() && absl::c_all_of(keys_, [&](const SortKey& key) {
                 return uses_only_item(key.expression, item);
               })) {
      item_ = &item;
    } else {
      add_other_item(item);
    }
  }

  // A nullable item counts too, because a condition can make its join an inner join.
  void add_other_item(BoundFromItem& item) {
    if (BoundJoin* join = find_nested_join(item)) {
      add_other_item(join->left);
      add_other_item(join->right);
    } else if (item.lateral_bindings.empty()) {
      // Of several ordered items, a join starts with the first.
      has_other_start_ |=
          has_side_effects(item.source, context_) ||
          (item_ == nullptr && derive_source_order(item.source, context_) != SourceOrder::kNone);
    }
  }

  std::span<const SortKey> keys_;
  const PlanningContext& context_;
  ExpressionList conditions_;
  BoundFromItem* item_ = nullptr;
  bool has_other_start_ = false;
};

size_t sort_clause(BoundSource& clause, const ExpressionPtr& filter, std::vector<SortKey> keys,
                   size_t min_key_count, PlanningContext& context);

// Gives the rows of `source` the order of the leading `keys` for which PostgreSQL needs no sort,
// and returns their number, or 0 if it is below `min_key_count`. `filter`, which can be null, holds
// for the rows that are used.
size_t sort_source(BoundSource& source, const ExpressionPtr& filter, std::vector<SortKey> keys,
                   size_t min_key_count, PlanningContext& context) {
  inline_cte(source, context);
  if (auto* subquery = std::get_if<std::unique_ptr<BoundSelect>>(&source)) {
    BoundSelect& select = **subquery;
    if (!only_filters_and_projects(select) || !absl::c_all_of(select.outputs, can_copy)) {
      const bool is_sorted = derive_source_order(select, context) == SourceOrder::kSorted &&
                             is_sorted_by(select, keys);
      return is_sorted ? keys.size() : 0;
    }
    const auto get_output = [&](const Expression& column) { return select.outputs[column.index]; };
    for (SortKey& key : keys) key.expression = replace_columns(key.expression, get_output);
    ExpressionPtr inner_filter = select.where;
    if (filter) add_conjunct(replace_columns(filter, get_output), inner_filter);
    return sort_clause(select.source, inner_filter, std::move(keys), min_key_count, context);
  }
  const auto* table = std::get_if<BoundTable>(&source);
  if (table == nullptr) return 0;
  const size_t key_count =
      count_indexed_keys(table->relation, filter, keys, context.estimator.get_context());
  if (key_count < min_key_count) return 0;
  BoundSelect rows = project_source(*table, list_scan_columns(*table->relation));
  for (SortKey& key : keys) {
    rows.order_by.push_back(
        {static_cast<uint32_t>(rows.outputs.size()), key.is_descending, key.is_nulls_first});
    rows.outputs.push_back(std::move(key.expression));
  }
  source = std::make_unique<BoundSelect>(std::move(rows));
  return key_count;
}

// The same for a FROM clause, which can be a join.
size_t sort_clause(BoundSource& clause, const ExpressionPtr& filter, std::vector<SortKey> keys,
                   size_t min_key_count, PlanningContext& context) {
  if (!absl::c_all_of(keys, [](const SortKey& key) { return is_movable(*key.expression); }))
    return 0;
  BoundFromItem root{.source = std::move(clause)};
  root.column_count = count_source_columns(root.source);
  const SortedItemSearch search(root, filter, keys, context);
  size_t key_count = 0;
  if (BoundFromItem* item = search.find_item()) {
    for (SortKey& key : keys)
      key.expression = shift_columns(key.expression, -int64_t{item->first_column});
    key_count = sort_source(item->source, search.build_item_filter(), std::move(keys),
                            min_key_count, context);
  }
  clause = std::move(root.source);
  return key_count;
}

// Whether PostgreSQL's incremental sort for `select` would know its row limit, and have no calls
// between its output rows. Otherwise the calls are those of its plan with a complete sort.
bool can_sort_incrementally(const BoundSelect& select) {
  return select.limit && !select.has_ties && select.distinct_on.empty() &&
         select.set_returning_calls.empty() && absl::c_none_of(select.outputs, has_effectful_call);
}

}  // namespace

void push_order_below_effects(BoundSelect& select, PlanningContext& context, RowDemand demand) {
  if (select.order_by.empty() || select.grouping || !select.windows.empty() ||
      (!select.set_returning_calls.empty() && !is_expanded_after_sort(select)) ||
      select.is_distinct || select.lock_policy ||
      (!has_calls_before_sort(select, context) &&
       list_early_outputs(select, context, demand).empty())) {
    return;
  }
  const size_t key_count =
      sort_clause(select.source, select.where, list_sort_keys(select),
                  can_sort_incrementally(select) ? 1 : select.order_by.size(), context);
  if (key_count < select.order_by.size() || select.has_ties || !select.distinct_on.empty()) {
    select.presorted_key_count = key_count;
  } else {
    select.order_by.clear();
  }
}

}  // namespace tessera
