#include "sql/planner/aggregate_rewrites.h"

#include <absl/algorithm/container.h>

#include "sql/binder/select_binder.h"
#include "sql/planner/join_graph.h"
#include "sql/planner/keyed_scan.h"
#include "sql/planner/restrictions.h"
#include "sql/planner/row_demand.h"

namespace tessera {
namespace {

// Each costs a round of requests.
constexpr size_t kMaxExtremeValueCount = 8;

// Returns the item that all joins of `source` extend on the left, or null.
BoundFromItem* find_preserved_item(BoundSource& source) {
  auto* root = std::get_if<std::unique_ptr<BoundJoin>>(&source);
  BoundFromItem* item = nullptr;
  for (BoundJoin* join = root != nullptr ? root->get() : nullptr; join != nullptr;
       join = find_nested_join(*item)) {
    if (join->kind != JoinKind::kLeft) return nullptr;
    item = &join->left;
  }
  return item;
}

// Whether `keys` have one value for each row of `table`, which is `item`, and another for any
// other.
bool identify_rows(const ExpressionList& keys, const RelationDescriptor& table,
                   const BoundFromItem& item) {
  const auto is_key = [&](uint32_t column_index) {
    return absl::c_any_of(keys, [&](const ExpressionPtr& key) {
      return key->kind == ExpressionKind::kColumn && key->index == column_index;
    });
  };
  return !table.primary_key.empty() && absl::c_all_of(table.primary_key, is_key) &&
         absl::c_all_of(keys, [&](const ExpressionPtr& key) {
           return is_movable(*key) && uses_only_item(key, item);
         });
}

bool is_indexed_extreme(const AggregateCall& call, const RelationDescriptor& table) {
  if ((call.function->name != "min" && call.function->name != "max") || call.filter) return false;
  const Expression* column = find_plain_column(*call.arguments[0]);
  return column != nullptr && is_leading_key_column(table, column->index);
}

}  // namespace

void limit_grouped_table(BoundSelect& select) {
  if (!select.grouping || !select.limit || !select.grouping->omitted_keys.empty() ||
      select.having || !select.windows.empty() || !select.set_returning_calls.empty() ||
      select.is_distinct || !select.distinct_on.empty() || select.has_ties ||
      absl::c_any_of(select.outputs, [](const ExpressionPtr& output) {
        return output->volatility == Volatility::kVolatile;
      })) {
    return;
  }
  BoundFromItem* item = find_preserved_item(select.source);
  const auto* table = item == nullptr ? nullptr : std::get_if<BoundTable>(&item->source);
  const ExpressionList& keys = select.grouping->group_keys;
  if (table == nullptr || item->first_column != 0 ||
      !identify_rows(keys, *table->relation, *item) ||
      (select.where && (!is_movable(*select.where) || !uses_only_item(select.where, *item)))) {
    return;
  }
  BoundSelect rows = project_source(*table, list_scan_columns(*table->relation));
  for (BoundSortKey key : select.order_by) {
    const ExpressionPtr& value = select.outputs[key.output_index];
    ColumnSet columns;
    collect_columns(value, columns);
    if (!is_movable(*value) || (!columns.empty() && columns.rbegin()->first >= keys.size())) return;
    key.output_index = rows.outputs.size();
    rows.outputs.push_back(
        replace_columns(value, [&](const Expression& column) { return keys[column.index]; }));
    rows.order_by.push_back(key);
  }
  rows.where = std::exchange(select.where, nullptr);
  rows.limit = std::exchange(select.limit, nullptr);
  rows.offset = std::exchange(select.offset, nullptr);
  item->source = std::make_unique<BoundSelect>(std::move(rows));
}

void split_extreme_values(BoundSelect& select) {
  const auto* table = std::get_if<BoundTable>(&select.source);
  if (table == nullptr || !select.grouping || !select.grouping->group_keys.empty()) return;
  // As in PostgreSQL, each aggregate makes its own calls, until its first row. HAVING would change
  // their order.
  if (select.where && (select.having || !has_effectful_call(select.where) ||
                       select.where->contains_kind(ExpressionKind::kSubplan)))
    return;
  const std::vector<AggregateCall>& calls = select.grouping->aggregates;
  if (calls.size() < 2 || calls.size() > kMaxExtremeValueCount ||
      !absl::c_all_of(
          calls, [&](const auto& call) { return is_indexed_extreme(call, *table->relation); })) {
    return;
  }
  BoundFromItem values;
  for (uint32_t index = 0; index < calls.size(); ++index) {
    auto query = std::make_unique<BoundSelect>(
        project_source(*table, {make_column(0, calls[index].function->result_type)}));
    query->where = select.where;
    query->grouping = AggregateNode{.aggregates = {calls[index]}};
    BoundFromItem item{.source = std::move(query), .first_column = index, .column_count = 1};
    values = index == 0 ? std::move(item) : join_items(std::move(values), std::move(item));
  }
  select.source = std::move(values.source);
  select.grouping.reset();
  select.where = std::exchange(select.having, nullptr);
}

}  // namespace tessera
