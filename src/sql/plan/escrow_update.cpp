#include "sql/plan/escrow_update.h"

#include <algorithm>

#include "sql/plan/interval_evaluation.h"
#include "sql/plan/reference_changes.h"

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

}  // namespace

std::optional<EscrowUpdate> analyze_increment(const UpdateNode& update,
                                              const RelationDescriptor& relation,
                                              const std::vector<bool>& is_candidate_column) {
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
  for (const Assignment& assignment : update.assignments) {
    if (!result.is_escrow_column[assignment.column_index]) return std::nullopt;
    auto change = analyze_assignment(assignment, relation.columns[assignment.column_index].type);
    if (!change || reads_escrow_column(change->operand)) return std::nullopt;
    is_changed[assignment.column_index] = true;
    result.changes.push_back(std::move(*change));
  }
  for (const ExpressionPtr& check : update.check_constraints) {
    if (!uses_marked_column(*check, is_changed)) continue;
    if (!can_evaluate_intervals(*check, result.is_escrow_column)) return std::nullopt;
    result.affected_checks.push_back(check);
  }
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
  auto result = analyze_increment(update, relation, is_declared);
  if (!result || (scan.filter && uses_marked_column(*scan.filter, result->is_escrow_column))) {
    return nullptr;
  }
  return std::make_shared<const EscrowUpdate>(std::move(*result));
}

}  // namespace tessera
