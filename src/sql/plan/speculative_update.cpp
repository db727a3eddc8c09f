#include "sql/plan/speculative_update.h"

#include <algorithm>

#include "sql/plan/interval_evaluation.h"

namespace tessera {
namespace {

std::vector<bool> mark_changed_columns(const UpdateNode& update,
                                       const RelationDescriptor& relation) {
  std::vector<bool> is_changed(relation.columns.size());
  for (const Assignment& assignment : update.assignments)
    is_changed[assignment.column_index] = true;
  return is_changed;
}

// Sets `reads_further_columns` if an expression uses a column after those of the table.
std::optional<SpeculativeUpdate> analyze_claim(const UpdateNode& update, const ScanNode& scan,
                                               bool& reads_further_columns) {
  const RelationDescriptor& relation = *scan.relation;
  // Increments of escrow columns would ignore the claims of speculative ones.
  if (std::ranges::any_of(relation.columns, [](const ColumnDescriptor& column) {
        return column.is_escrow && !column.is_dropped;
      })) {
    return std::nullopt;
  }
  const std::vector<bool> is_changed = mark_changed_columns(update, relation);
  auto increment = analyze_increment(update, scan, is_changed);
  if (!increment) return std::nullopt;
  for (const EscrowUpdate::Change& change : increment->changes) {
    const TypeId type = relation.columns[change.column_index].type.id;
    if (!is_integer_type(type) && type != TypeId::kNumeric) return std::nullopt;
  }

  SpeculativeUpdate result{.increment = std::move(*increment)};
  const auto add_read_columns = [&](const ExpressionPtr& expression) {
    visit_expression(*expression, [&](const Expression& node) {
      if (node.kind != ExpressionKind::kColumn) return;
      if (node.index >= is_changed.size()) {
        reads_further_columns = true;
      } else if (!is_changed[node.index]) {
        result.read_columns |= get_column_bit(node.index);
      }
    });
  };
  if (scan.filter) add_read_columns(scan.filter);
  std::ranges::for_each(update.returning, add_read_columns);
  std::ranges::for_each(result.increment.affected_checks, add_read_columns);
  for (const auto& [column_index, value] : update.assignments) {
    result.changed_columns |= get_column_bit(column_index);
    add_read_columns(value);
  }
  return result;
}

}  // namespace

bool has_speculation_option(const RelationDescriptor& relation) {
  const auto option = relation.options.find(std::string(kSpeculationOptionName));
  return option != relation.options.end() && option->second == "true";
}

std::shared_ptr<const SpeculativeUpdate> analyze_speculative_update(const UpdateNode& update,
                                                                    const ScanNode& scan) {
  if (!scan.filter || !selects_one_key(scan)) return nullptr;
  bool reads_row_identity = false;
  auto result = analyze_claim(update, scan, reads_row_identity);
  if (!result || reads_row_identity ||
      !can_evaluate_intervals(*scan.filter, result->increment.is_escrow_column))
    return nullptr;
  return std::make_shared<const SpeculativeUpdate>(std::move(*result));
}

std::shared_ptr<const SpeculativeUpsert> analyze_speculative_upsert(const InsertNode& insert) {
  if (!insert.on_conflict) return nullptr;
  const ConflictAction& action = *insert.on_conflict;
  // A false condition locks the row, which a claim does not.
  if (action.assignments.empty() || action.condition || action.returns_old_row ||
      action.arbiters != std::vector{BoundIndex::kPrimaryKey}) {
    return nullptr;
  }
  UpdateNode update{action.assignments, insert.check_constraints, insert.returning};
  const std::vector<bool> is_changed = mark_changed_columns(update, *insert.relation);
  const auto uses_changed_column = [&](const ExpressionPtr& expression) {
    return expression && uses_marked_column(*expression, is_changed);
  };
  // `insert.indexes` also has those that only an inserted row changes.
  if (std::ranges::any_of(insert.indexes, [&](const BoundIndex& index) {
        return uses_changed_column(index.predicate) ||
               std::ranges::any_of(index.keys, uses_changed_column);
      })) {
    return nullptr;
  }
  bool reads_proposed_row = false;
  auto result = analyze_claim(update, {.relation = insert.relation}, reads_proposed_row);
  if (!result) return nullptr;
  return std::make_shared<const SpeculativeUpsert>(
      SpeculativeUpsert{std::move(update), std::move(*result)});
}

}  // namespace tessera
