#include "sql/plan/provisional_update.h"

#include <algorithm>

#include "sql/plan/reference_changes.h"

namespace tessera {
namespace {

void add_used_columns(const Expression& root, std::vector<uint32_t>& columns) {
  visit_expression(root, [&](const Expression& node) {
    if (node.kind == ExpressionKind::kColumn) columns.push_back(node.index);
  });
}

}  // namespace

std::optional<ProvisionalUpdate> analyze_provisional_update(const PlanNode& root) {
  const auto* update = std::get_if<UpdateNode>(&root.operation);
  // Index entries and unique violations would reveal provisional values.
  if (update == nullptr || !update->indexes.empty()) return std::nullopt;
  const auto* scan = std::get_if<ScanNode>(&root.inputs[0]->operation);
  if (scan == nullptr || scan->reads_input_keys || can_change_references(root)) return std::nullopt;
  const RelationDescriptor& relation = *scan->relation;

  std::vector<uint32_t> returned_columns;
  for (const ExpressionPtr& output : update->returning) add_used_columns(*output, returned_columns);
  // A generated column is computed from the new row, and uses no other generated column.
  for (const auto& [index, value] : update->assignments) {
    if (relation.columns[index].is_generated && std::ranges::count(returned_columns, index) > 0) {
      add_used_columns(*value, returned_columns);
    }
  }
  ProvisionalUpdate result{.revealed_columns = returned_columns};
  for (const Assignment& assignment : update->assignments) {
    if (is_locked_key_column(relation, assignment.column_index)) return std::nullopt;
    if (std::ranges::count(returned_columns, assignment.column_index) > 0) {
      add_used_columns(*assignment.value, result.revealed_columns);
    }
  }
  std::vector<uint32_t> filter_columns;
  if (scan->filter) add_used_columns(*scan->filter, filter_columns);
  result.filters_by_key = std::ranges::all_of(filter_columns, [&](uint32_t index) {
    return std::ranges::count(relation.primary_key, index) > 0;
  });
  return result;
}

}  // namespace tessera
