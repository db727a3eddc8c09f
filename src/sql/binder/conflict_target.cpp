#include "sql/binder/conflict_target.h"

#include <absl/algorithm/container.h>

#include "catalog/table_indexes.h"
#include "sql/binder/errors.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/implication.h"
#include "sql/binder/view_binder.h"
#include "sql/functions/internal_functions.h"
#include "sql/plan/exclusion_arbiter.h"

namespace tessera {
namespace {

uint32_t accept_arbiter(const BoundIndex& index) {
  if (index.descriptor.is_deferrable()) throw_deferrable_arbiter();
  return index.position;
}

uint32_t find_constraint_index(const RelationDescriptor& relation, const IndexList& indexes,
                               const std::string& name) {
  for (const BoundIndex& index : indexes) {
    if (index.descriptor.is_constraint && index.descriptor.name == name && !index.storage_numbers)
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

bool has_unique_keys(const BoundIndex& index, const ExpressionList& keys) {
  return index.descriptor.is_unique && !index.descriptor.is_exclusion &&
         is_subset(keys, index.keys) && is_subset(index.keys, keys);
}

// Plans do not depend on parameter values. If `condition` selects an index only for certain values,
// this substitutes them, and returns their check. Otherwise it returns null.
ExpressionPtr assume_parameter_values(ExpressionBuilder& builder, const IndexList& indexes,
                                      const ExpressionList& keys, ExpressionPtr& condition) {
  if (!condition || !condition->contains_kind(ExpressionKind::kParameter)) return nullptr;
  ExpressionPtr assumed_condition;
  ExpressionList tests;
  for (const BoundIndex& index : indexes) {
    if (index.descriptor.state != IndexState::kValid || !has_unique_keys(index, keys)) continue;
    if (implies_predicate(condition, index.predicate)) return nullptr;
    std::vector<ExpressionList> assumptions;
    ExpressionPtr candidate = substitute_parameters(condition, *index.predicate, assumptions);
    if (assumed_condition || !implies_predicate(candidate, index.predicate)) continue;
    assumed_condition = std::move(candidate);
    for (const ExpressionList& operands : assumptions)
      tests.push_back(builder.build_operator("=", operands));
  }
  if (!assumed_condition) return nullptr;
  condition = std::move(assumed_condition);
  return builder.build_internal_call(
      kCheckArbiter, TypeId::kBool,
      {make_expression(ExpressionKind::kCoalesce, TypeId::kBool,
                       {make_conjunction(std::move(tests)),
                        make_constant(Value::from_bool(false), TypeId::kBool)})});
}

}  // namespace

ExpressionPtr infer_arbiters(StatementState& state, const Scope& scope,
                             const RelationDescriptor& relation, const IndexList& indexes,
                             const ast::OnConflictClause& clause, ConflictAction& action) {
  if (!clause.constraint_name.empty()) {
    action.arbiters = {find_constraint_index(relation, indexes, clause.constraint_name)};
    if (!clause.assignments.empty() && has_exclusion_arbiter(action, indexes)) {
      throw SqlError(SqlState::kWrongObjectType,
                     "ON CONFLICT DO UPDATE not supported with exclusion constraints");
    }
    if (BodyRecorder* body = find_body_recorder(state)) {
      const IndexDescriptor* index = find_index(relation, clause.constraint_name);
      body->key_oids.insert(index != nullptr ? index->oid : relation.primary_key_oid);
    }
    return nullptr;
  }
  ExpressionList keys;
  ExpressionBinder binder(state, scope, {.name = "index expression", .allows_subqueries = false});
  for (const ast::Expression& key : clause.index_keys) {
    keys.push_back(state.builder.resolve_unknown(binder.bind_expression(key)));
  }
  ExpressionPtr condition = bind_where(state, scope, clause.index_predicate);
  ExpressionPtr parameter_check = assume_parameter_values(state.builder, indexes, keys, condition);
  std::vector<uint32_t> arbiters;
  bool has_valid_arbiter = false;
  for (const BoundIndex& index : indexes) {
    if (!index.descriptor.is_unique || index.descriptor.is_delete_only()) continue;
    if (keys.empty() || (!index.storage_numbers && has_unique_keys(index, keys) &&
                         implies_predicate(condition, index.predicate))) {
      action.has_deferrable_arbiter =
          keys.empty() && !arbiters.empty() && index.descriptor.is_deferrable();
      if (action.has_deferrable_arbiter) break;
      arbiters.push_back(accept_arbiter(index));
      has_valid_arbiter |= index.descriptor.state == IndexState::kValid;
    }
  }
  // As in PostgreSQL, a body needs the index only when it runs. A dump creates it later.
  if (!keys.empty() && !has_valid_arbiter && state.view_recorder == nullptr) {
    throw SqlError(SqlState::kInvalidColumnReference, "{}", kMissingArbiterMessage);
  }
  action.arbiters = std::move(arbiters);
  return parameter_check;
}

}  // namespace tessera
