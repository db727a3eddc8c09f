#include "sql/binder/conflict_target.h"

#include <absl/algorithm/container.h>

#include "sql/binder/errors.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/implication.h"

namespace tessera {
namespace {

uint32_t accept_arbiter(const BoundIndex& index) {
  if (index.descriptor.is_deferrable()) throw_deferrable_arbiter();
  return index.position;
}

uint32_t find_constraint_index(const RelationDescriptor& relation, const IndexList& indexes,
                               const std::string& name) {
  for (const BoundIndex& index : indexes) {
    if (index.descriptor.is_constraint && index.descriptor.name == name)
      return accept_arbiter(index);
  }
  if (std::ranges::count(relation.check_constraints, name, &CheckConstraint::name) > 0 ||
      std::ranges::count(relation.foreign_keys, name, &ForeignKey::name) > 0) {
    throw SqlError(SqlState::kWrongObjectType,
                   "constraint in ON CONFLICT clause has no associated index");
  }
  throw SqlError(SqlState::kUndefinedObject, R"(constraint "{}" for table "{}" does not exist)",
                 name, relation.name);
}

bool is_subset(const ExpressionList& subset, const ExpressionList& set) {
  return absl::c_all_of(subset, [&](const ExpressionPtr& element) {
    return absl::c_any_of(
        set, [&](const ExpressionPtr& other) { return are_expressions_equal(*element, *other); });
  });
}

}  // namespace

void infer_arbiters(StatementState& state, const Scope& scope, const RelationDescriptor& relation,
                    const IndexList& indexes, const ast::OnConflictClause& clause,
                    ConflictAction& action) {
  if (!clause.constraint_name.empty()) {
    action.arbiters = {find_constraint_index(relation, indexes, clause.constraint_name)};
    return;
  }
  ExpressionList keys;
  ExpressionBinder binder(state, scope, {.name = "index expression", .allows_subqueries = false});
  for (const ast::Expression& key : clause.index_keys) {
    keys.push_back(state.builder.resolve_unknown(binder.bind_expression(key)));
  }
  const ExpressionPtr condition = bind_where(state, scope, clause.index_predicate);
  std::vector<uint32_t> arbiters;
  bool has_valid_arbiter = false;
  for (const BoundIndex& index : indexes) {
    if (!index.descriptor.is_unique || index.descriptor.is_delete_only()) continue;
    if (keys.empty() || (is_subset(keys, index.keys) && is_subset(index.keys, keys) &&
                         implies_predicate(condition, index.predicate))) {
      action.has_deferrable_arbiter =
          keys.empty() && !arbiters.empty() && index.descriptor.is_deferrable();
      if (action.has_deferrable_arbiter) break;
      arbiters.push_back(accept_arbiter(index));
      has_valid_arbiter |= index.descriptor.state == IndexState::kValid;
    }
  }
  if (!keys.empty() && !has_valid_arbiter) {
    throw SqlError(
        SqlState::kInvalidColumnReference,
        "there is no unique or exclusion constraint matching the ON CONFLICT specification");
  }
  action.arbiters = std::move(arbiters);
}

}  // namespace tessera
