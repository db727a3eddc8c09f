// Converts GROUP BY, and expands GROUPING SETS, ROLLUP and CUBE to a list of sets.

#include <algorithm>

#include "sql/parser/raw_tree.h"

namespace tessera::raw_tree {
namespace {

using GroupingSets = std::vector<std::vector<uint32_t>>;

// PostgreSQL's limits.
constexpr size_t kMaxSetCount = 4096;
constexpr int kMaxCubeElementCount = 12;
// Keeps the expansion small: the sum of the sets' sizes.
constexpr size_t kMaxMemberCount = size_t{1} << 18;

void append_set(std::vector<uint32_t> set, GroupingSets& sets, size_t& member_count) {
  member_count += set.size();
  if (sets.size() == kMaxSetCount || member_count > kMaxMemberCount) {
    throw SqlError(SqlState::kStatementTooComplex,
                   "too many grouping sets present (maximum {}, with {} keys in all)", kMaxSetCount,
                   kMaxMemberCount);
  }
  sets.push_back(std::move(set));
}

// Returns the union of each set of `left` with each set of `right`.
GroupingSets multiply_sets(const GroupingSets& left, const GroupingSets& right) {
  GroupingSets product;
  size_t member_count = 0;
  for (const std::vector<uint32_t>& left_set : left) {
    for (const std::vector<uint32_t>& right_set : right) {
      std::vector<uint32_t> set = left_set;
      set.insert(set.end(), right_set.begin(), right_set.end());
      append_set(std::move(set), product, member_count);
    }
  }
  return product;
}

}  // namespace

GroupingSets Converter::expand_grouping_item(const void* node, std::vector<ast::Expression>& keys) {
  const auto* item = get_if_tagged<GroupingSet>(node, T_GroupingSet);
  if (item == nullptr) {
    keys.push_back(convert_expression(node));
    return {{static_cast<uint32_t>(keys.size() - 1)}};
  }
  if (item->kind == GROUPING_SET_CUBE && list_length(item->content) > kMaxCubeElementCount) {
    throw_at(
        SqlError(SqlState::kTooManyColumns, "CUBE is limited to {} elements", kMaxCubeElementCount),
        item->location);
  }
  const DepthGuard guard(*this, 1);
  GroupingSets sets(item->kind == GROUPING_SET_SETS ? 0 : 1);
  size_t member_count = 0;
  for (const ListCell& cell : get_cells(item->content)) {
    GroupingSets new_sets = expand_grouping_item(cell.ptr_value, keys);
    if (item->kind == GROUPING_SET_ROLLUP) new_sets = multiply_sets({sets.back()}, new_sets);
    if (item->kind == GROUPING_SET_CUBE) new_sets = multiply_sets(sets, new_sets);
    for (std::vector<uint32_t>& set : new_sets) append_set(std::move(set), sets, member_count);
  }
  return sets;
}

void Converter::convert_group_by(const SelectStmt& node, ast::SelectStatement& select) {
  const auto items = get_cells(node.groupClause);
  if (std::ranges::none_of(items,
                           [](const ListCell& cell) { return IsA(cell.ptr_value, GroupingSet); })) {
    return append_expressions(node.groupClause, select.group_by);
  }
  select.has_distinct_sets = node.groupDistinct;
  select.grouping_sets = GroupingSets(1);
  for (const ListCell& cell : items) {
    select.grouping_sets =
        multiply_sets(select.grouping_sets, expand_grouping_item(cell.ptr_value, select.group_by));
  }
}

}  // namespace tessera::raw_tree
