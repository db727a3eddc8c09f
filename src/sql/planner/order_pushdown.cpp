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
#include "sql/planner/window_inputs.h"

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
    if (select.security_condition || !only_filters_and_projects(select) ||
        !absl::c_all_of(select.outputs, can_copy)) {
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

// Gives min() or max() only the first row in the order of an index.
void limit_extreme_value_source(BoundSelect& select, PlanningContext& context) {
  const std::vector<AggregateCall>& calls = select.grouping->aggregates;
  const auto* table = std::get_if<BoundTable>(&select.source);
  if (table == nullptr || calls.size() != 1 || calls[0].filter) return;
  const bool is_max = calls[0].function->name == "max";
  if (!is_max && calls[0].function->name != "min") return;
  const ExpressionPtr& value = calls[0].arguments[0];
  BoundSelect first_row = project_source(*table, list_scan_columns(*table->relation));
  if (sort_clause(first_row.source, select.where, {{value, is_max, is_max}}, 1, context) == 0)
    return;
  first_row.where =
      make_expression(ExpressionKind::kNot, TypeId::kBool,
                      {make_expression(ExpressionKind::kIsNull, TypeId::kBool, {value})});
  add_conjunct(std::exchange(select.where, nullptr), first_row.where);
  first_row.limit = make_constant(Value::from_integer(1), TypeId::kInt8);
  select.source = std::make_unique<BoundSelect>(std::move(first_row));
}

void append_missing_keys(const ExpressionList& values, std::vector<SortKey>& keys) {
  for (const ExpressionPtr& value : values) {
    if (absl::c_none_of(keys, [&](const SortKey& key) {
          return are_expressions_equal(*key.expression, *value);
        }))
      keys.push_back({.expression = value});
  }
}

// Returns the keys, over the source's columns, in whose order the grouping, the windows and
// DISTINCT of `select` can produce the result without a sort. Returns none if there are none.
std::vector<SortKey> list_streaming_keys(const BoundSelect& select) {
  if (!select.distinct_on.empty() || !select.set_returning_calls.empty()) return {};
  std::vector<SortKey> keys = list_sort_keys(select);
  if (select.is_distinct) append_missing_keys(select.outputs, keys);
  const std::optional<AggregateNode>& grouping = select.grouping;
  if (grouping) {
    if (!grouping->omitted_keys.empty()) return {};
    for (uint32_t index = 0; index < grouping->group_keys.size(); ++index)
      append_missing_keys({make_column(index, grouping->group_keys[index]->type)}, keys);
  }
  for (const WindowNode& window : select.windows) {
    std::vector<SortKey> window_keys = list_sort_keys(window);
    if (is_key_prefix(window_keys, keys)) continue;
    // PostgreSQL does not adapt the order of the groups to a window.
    if (grouping || !is_key_prefix(keys, window_keys)) return {};
    keys = std::move(window_keys);
  }
  for (SortKey& key : keys) {
    const Expression& output = *key.expression;
    if (output.contains_kind(ExpressionKind::kWindowCall)) return {};
    if (!grouping) continue;
    if (output.kind != ExpressionKind::kColumn || output.index >= grouping->group_keys.size())
      return {};
    key.expression = grouping->group_keys[output.index];
  }
  return keys;
}

// Returns how many of `keys` an index must provide: those after the primary key have no effect.
size_t count_significant_keys(const BoundSource& source, std::span<const SortKey> keys) {
  const auto* table = std::get_if<BoundTable>(&source);
  if (table == nullptr || table->relation->primary_key.empty()) return keys.size();
  size_t key_count = 0;
  for (const uint32_t column_index : table->relation->primary_key) {
    const auto key = absl::c_find_if(keys, [&](const SortKey& candidate) {
      return candidate.expression->kind == ExpressionKind::kColumn &&
             candidate.expression->index == column_index;
    });
    key_count = std::max<size_t>(key_count, key - keys.begin() + 1);
  }
  return std::min(key_count, keys.size());
}

// For a `select` with grouping, a window or DISTINCT.
void stream_sorted_source(BoundSelect& select, PlanningContext& context, RowDemand demand) {
  if (select.grouping && select.grouping->group_keys.empty())
    return limit_extreme_value_source(select, context);
  if (derive_limit_demand(select, demand) == RowDemand::kAllRows) return;
  std::vector<SortKey> keys = list_streaming_keys(select);
  const size_t key_count = count_significant_keys(select.source, keys);
  if (keys.empty() ||
      sort_clause(select.source, select.where, std::move(keys), key_count, context) == 0)
    return;
  select.streams_sorted_source = true;
  if (select.has_ties) {
    select.presorted_key_count = select.order_by.size();
  } else {
    select.order_by.clear();
  }
}

}  // namespace

void push_order_below_effects(BoundSelect& select, PlanningContext& context, RowDemand demand) {
  if (select.grouping || !select.windows.empty() || select.is_distinct) {
    if (has_calls_before_sort(select, context)) stream_sorted_source(select, context, demand);
    return;
  }
  if (select.order_by.empty() ||
      (!select.set_returning_calls.empty() && !is_expanded_after_sort(select)) ||
      select.lock_policy ||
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
