#include "sql/plan/escrow_update.h"

#include <algorithm>

#include "sql/plan/interval_evaluation.h"
#include "sql/plan/reference_changes.h"
#include "sql/plan/subquery_comparison.h"

namespace tessera {
namespace {

const Expression& skip_identity_casts(const Expression& node) {
  const bool is_identity = node.kind == ExpressionKind::kCast && node.cast.is_identity();
  return is_identity ? skip_identity_casts(*node.children[0]) : node;
}

bool is_column(const Expression& root, uint32_t column_index) {
  const Expression& node = skip_identity_casts(root);
  return node.kind == ExpressionKind::kColumn && node.index == column_index;
}

bool is_time_column(const ColumnDescriptor& column) {
  const TypeId type = column.type.id;
  return !column.is_generated &&
         (type == TypeId::kTimestamptz || type == TypeId::kTimestamp || type == TypeId::kDate);
}

std::optional<EscrowUpdate::Change> analyze_assignment(const Assignment& assignment,
                                                       const DataType& column_type) {
  EscrowUpdate::Change change{.column_index = assignment.column_index};
  const Expression* node = &skip_identity_casts(*assignment.value);
  if (node->kind == ExpressionKind::kCast && node->cast.target == column_type) {
    change.cast = node->cast;
    node = &skip_identity_casts(*node->children[0]);
  }
  if (node->kind != ExpressionKind::kCall || node->children.size() != 2) return std::nullopt;
  change.function = node->function;
  const TypeId result_type = change.function->result_type;
  const bool is_addition = change.function->name == "+";
  if ((!is_addition && change.function->name != "-") ||
      (result_type != column_type.id &&
       !(is_integer_type(result_type) && is_integer_type(column_type.id)))) {
    return std::nullopt;
  }
  change.is_operand_first = is_addition && is_column(*node->children[1], change.column_index);
  if (!is_column(*node->children[change.is_operand_first ? 1 : 0], change.column_index)) {
    return std::nullopt;
  }
  change.operand = node->children[change.is_operand_first ? 0 : 1];
  return change;
}

std::vector<EscrowUpdate::Guard> list_guards(const Expression& filter,
                                             const std::vector<bool>& is_escrow_column) {
  std::vector<EscrowUpdate::Guard> guards;
  visit_expression(filter, [&](const Expression& node) {
    if (node.kind == ExpressionKind::kColumn && uses_marked_column(node, is_escrow_column) &&
        std::ranges::count(guards, node.index, &EscrowUpdate::Guard::column_index) == 0) {
      guards.push_back({node.index});
    }
  });
  visit_expression(filter, [&](const Expression& node) {
    if (node.kind != ExpressionKind::kCall || !node.function->comparison) return;
    for (EscrowUpdate::Guard& guard : guards) {
      for (const size_t side : {0, 1}) {
        const ExpressionPtr& other = node.children[1 - side];
        if (is_column(*node.children[side], guard.column_index) &&
            !uses_marked_column(*other, is_escrow_column)) {
          guard.thresholds.push_back(other);
        }
      }
    }
  });
  return guards;
}

// A guard is evaluated for the newest row, which has only the table's columns, and without the lock
// operator's rules for the subqueries and joins of a changed row.
bool can_evaluate_on_newest_row(const UpdateNode& update, const ScanNode& scan) {
  bool reads_row_identity = false;
  const auto find_row_identity = [&](const ExpressionPtr& expression) {
    visit_expression(*expression, [&](const Expression& node) {
      reads_row_identity |=
          node.kind == ExpressionKind::kColumn && node.index >= scan.relation->columns.size();
    });
  };
  find_row_identity(scan.filter);
  std::ranges::for_each(update.returning, find_row_identity);
  return !reads_row_identity && !scan.recheck_guard &&
         !has_subquery_operand_column(*scan.filter, [](uint32_t /*index*/) { return true; });
}

}  // namespace

bool selects_one_key(const ScanNode& scan) {
  const auto has_one_value = [&](uint32_t column_index) {
    return std::ranges::any_of(scan.restrictions, [&](const ColumnRestriction& restriction) {
      return restriction.column_index == column_index && restriction.equal_values.size() == 1;
    });
  };
  return !scan.reads_input_keys && !scan.index && !scan.shard_lookup &&
         is_single_shard_scan(scan) && !scan.relation->primary_key.empty() &&
         std::ranges::all_of(scan.relation->primary_key, has_one_value);
}

std::optional<EscrowUpdate> analyze_increment(const UpdateNode& update, const ScanNode& scan,
                                              const std::vector<bool>& is_candidate_column) {
  const RelationDescriptor& relation = *scan.relation;
  // Index entries are computed from a row's exact values.
  if (!update.indexes.empty()) return std::nullopt;
  // So is the result of a row security check.
  if (update.check_constraints.size() > relation.check_constraints.size()) return std::nullopt;
  // So is the partition, which selects the checks.
  if (!std::ranges::all_of(relation.check_constraints, [&](const CheckConstraint& check) {
        return relation.is_covered(check.partition_oid);
      }))
    return std::nullopt;
  EscrowUpdate result;
  for (uint32_t index = 0; index < relation.columns.size(); ++index) {
    result.is_escrow_column.push_back(is_candidate_column[index] &&
                                      !relation.is_key_column(index) &&
                                      !is_reference_column(relation, index));
  }
  const auto reads_escrow_column = [&](const ExpressionPtr& expression) {
    return uses_marked_column(*expression, result.is_escrow_column);
  };
  if (std::ranges::any_of(update.returning, reads_escrow_column)) return std::nullopt;

  std::vector<bool> is_changed(relation.columns.size());
  std::vector<bool> is_assigned(relation.columns.size());
  for (const Assignment& assignment : update.assignments) {
    if (!result.is_escrow_column[assignment.column_index]) return std::nullopt;
    if (is_time_column(relation.columns[assignment.column_index])) {
      if (reads_escrow_column(assignment.value)) return std::nullopt;
      is_assigned[assignment.column_index] = true;
      result.time_assignments.push_back(assignment);
      continue;
    }
    auto change = analyze_assignment(assignment, relation.columns[assignment.column_index].type);
    if (!change || reads_escrow_column(change->operand)) return std::nullopt;
    is_changed[assignment.column_index] = true;
    result.changes.push_back(std::move(*change));
  }
  if (result.changes.empty() || (scan.filter && uses_marked_column(*scan.filter, is_assigned)))
    return std::nullopt;
  for (const ExpressionPtr& check : update.check_constraints) {
    if (uses_marked_column(*check, is_assigned)) return std::nullopt;
    if (!uses_marked_column(*check, is_changed)) continue;
    if (!can_evaluate_intervals(*check, result.is_escrow_column)) return std::nullopt;
    result.affected_checks.push_back(check);
  }
  if (!scan.filter || !reads_escrow_column(scan.filter)) return result;
  if (!selects_one_key(scan) || !can_evaluate_intervals(*scan.filter, result.is_escrow_column) ||
      !can_evaluate_on_newest_row(update, scan)) {
    return std::nullopt;
  }
  result.guards = list_guards(*scan.filter, result.is_escrow_column);
  return result;
}

std::shared_ptr<const EscrowUpdate> analyze_escrow_update(const UpdateNode& update,
                                                          const ScanNode& scan) {
  const RelationDescriptor& relation = *scan.relation;
  if (std::ranges::none_of(relation.columns, &ColumnDescriptor::is_escrow)) return nullptr;
  // The coordinator may have used escrow columns to select the keys.
  if (scan.reads_input_keys) return nullptr;
  std::vector<bool> is_declared(relation.columns.size());
  for (size_t index = 0; index < is_declared.size(); ++index) {
    is_declared[index] = relation.columns[index].is_escrow;
  }
  auto result = analyze_increment(update, scan, is_declared);
  return result ? std::make_shared<const EscrowUpdate>(std::move(*result)) : nullptr;
}

}  // namespace tessera
