#include "sql/planner/index_order.h"

#include <absl/algorithm/container.h>

#include "sql/binder/implication.h"
#include "sql/binder/index_definition.h"
#include "sql/planner/conditions.h"
#include "sql/planner/restrictions.h"

namespace tessera {
namespace {

// Whether all rows that pass `filter` have the same value of `expression`.
bool has_one_value(const ExpressionPtr& filter, const Expression& expression) {
  const ColumnRestriction restriction = derive_restriction(filter, expression);
  return restriction.equal_values.size() == 1 || restriction.is_null;
}

bool can_be_null(const RelationDescriptor& table, const ExpressionPtr& filter,
                 const Expression& expression) {
  return (expression.kind != ExpressionKind::kColumn ||
          !table.columns[expression.index].is_not_null) &&
         !derive_restriction(filter, expression).is_not_null;
}

// Whether the keys of the rows that pass `filter` are in the order of the primary key.
bool has_primary_key_order(const RelationDescriptor& table, const ExpressionPtr& filter) {
  if (table.primary_key.empty() || !table.partitioning) return !table.primary_key.empty();
  return absl::c_all_of(table.partitioning.list_key_columns(table.oid), [&](uint32_t index) {
    return has_one_value(filter, *make_column(index, table.columns[index].type));
  });
}

// Returns the order of the entries of `index`, without the keys that have one value.
std::vector<SortKey> list_stored_order(const RelationDescriptor& table, const BoundIndex& index,
                                       const ExpressionPtr& filter) {
  std::vector<SortKey> keys;
  const bool has_key_order = has_primary_key_order(table, filter);
  if (index.is_primary_key() && !has_key_order) return keys;
  for (size_t position = 0; position < index.keys.size(); ++position) {
    const IndexKey& key = index.descriptor.keys[position];
    keys.push_back({index.keys[position], key.is_descending, key.has_nulls_first});
  }
  for (const uint32_t column : table.primary_key) {
    const auto is_key = [&](const IndexKey& key) { return key.column == column; };
    if (!has_key_order || absl::c_any_of(index.descriptor.keys, is_key)) continue;
    keys.push_back({.expression = make_column(column, table.columns[column].type)});
  }
  std::erase_if(keys, [&](const SortKey& key) { return has_one_value(filter, *key.expression); });
  return keys;
}

}  // namespace

ScanOrder find_scan_order(const RelationDescriptor& table, const BoundIndex& index,
                          const ExpressionPtr& filter, std::span<const SortKey> keys) {
  if (keys.empty()) return {};
  const std::vector<SortKey> stored_keys = list_stored_order(table, index, filter);
  size_t position = 0;
  bool is_backward = false;
  const auto unordered_key = absl::c_find_if_not(keys, [&](const SortKey& key) {
    // With a primary key, the stored keys identify a row.
    if (position == stored_keys.size() && has_primary_key_order(table, filter)) return true;
    if (has_one_value(filter, *key.expression)) return true;
    if (position == stored_keys.size()) return false;
    const SortKey& stored = stored_keys[position];
    if (position == 0) is_backward = key.is_descending != stored.is_descending;
    const bool is_matching = are_expressions_equal(*key.expression, *stored.expression) &&
                             is_backward == (key.is_descending != stored.is_descending) &&
                             (is_backward == (key.is_nulls_first != stored.is_nulls_first) ||
                              !can_be_null(table, filter, *key.expression));
    if (is_matching) ++position;
    return is_matching;
  });
  // Leading keys with one value do not divide the rows.
  if (position == 0 && unordered_key != keys.end()) return {};
  return {static_cast<uint32_t>(unordered_key - keys.begin()), is_backward};
}

bool has_index_for_order(const std::shared_ptr<const RelationDescriptor>& table,
                         const ExpressionPtr& filter, std::span<const SortKey> keys,
                         const BindingContext& context) {
  while (!keys.empty() && has_one_value(filter, *keys[0].expression)) keys = keys.subspan(1);
  return keys.empty() ||
         absl::c_any_of(bind_table_indexes(table, context), [&](const BoundIndex& index) {
           return can_scan_index(index, filter, context) &&
                  find_scan_order(*table, index, filter, keys).key_count > 0;
         });
}

size_t count_indexed_keys(const std::shared_ptr<const RelationDescriptor>& table,
                          const ExpressionPtr& filter, std::span<const SortKey> keys,
                          const BindingContext& context) {
  const auto is_fixed = [&](const SortKey& key) { return has_one_value(filter, *key.expression); };
  if (absl::c_all_of(keys, is_fixed)) return keys.size();
  size_t key_count = 0;
  for (const BoundIndex& index : bind_table_indexes(table, context)) {
    if (!can_scan_index(index, filter, context)) continue;
    const auto sorted_keys = keys.first(find_scan_order(*table, index, filter, keys).key_count);
    const auto end = absl::c_find_if_not(sorted_keys, [&](const SortKey& key) {
      return is_fixed(key) ||
             find_equal_expression(index.keys, *key.expression) < index.keys.size();
    });
    key_count = std::max<size_t>(key_count, end - sorted_keys.begin());
  }
  return key_count;
}

bool can_scan_index(const BoundIndex& index, const ExpressionPtr& filter,
                    const BindingContext& context) {
  return index.descriptor.state == IndexState::kValid && !index.descriptor.has_outdated_entries &&
         !absl::c_linear_search(context.unreadable_index_ids, index.descriptor.id) &&
         !index.descriptor.is_exclusion && !index.storage_numbers &&
         implies_predicate(filter, index.predicate);
}

bool is_index_bound(const Expression& condition,
                    const std::shared_ptr<const RelationDescriptor>& table,
                    const ExpressionPtr& filter, const BindingContext& context) {
  const ExpressionList& operands = condition.children;
  if (condition.kind == ExpressionKind::kAnd || condition.kind == ExpressionKind::kOr) {
    const auto is_bound = [&](const ExpressionPtr& operand) {
      return is_index_bound(*operand, table, filter, context);
    };
    // The other operands of an AND remain as a filter.
    if (condition.kind == ExpressionKind::kOr) return absl::c_all_of(operands, is_bound);
    return absl::c_any_of(operands, is_bound) &&
           absl::c_all_of(operands, [&](const ExpressionPtr& operand) {
             return !operand->can_suspend() || is_bound(operand);
           });
  }
  const bool is_array_test = condition.kind == ExpressionKind::kArrayComparison;
  const std::optional<size_t> side = is_array_test ? 0 : find_tested_operand(condition);
  if (!side || (condition.function != nullptr && condition.function->name == "<>")) return false;
  const Expression* column = find_plain_column(*operands[*side]);
  const Expression& tested = column != nullptr ? *column : *operands[*side];
  return absl::c_any_of(bind_table_indexes(table, context), [&](const BoundIndex& index) {
    return can_scan_index(index, filter, context) &&
           find_equal_expression(index.keys, tested) < index.keys.size();
  });
}

}  // namespace tessera
