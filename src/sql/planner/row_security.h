#pragma once

#include "sql/binder/binding_context.h"
#include "sql/binder/bound_statement.h"

// Places the conditions of row security policies. The planner can evaluate the conjuncts of a
// condition in any order, so each one that could reveal a value gets the policy as a CASE around
// it.
namespace tessera {

// Whether evaluating `expression` for a row has no error and no side effect that depends on it.
bool is_leakproof(const ExpressionPtr& expression);

// Returns the subquery of `source` if it only filters the scan of a restricted table, and otherwise
// null.
const BoundSelect* find_restricted_scan(const BoundSource& source);

// Whether `select` can take over the table and the conditions of `source`, which has a
// `security_condition`.
bool can_merge_restricted_source(const BoundSelect& select, const BoundSelect& source);
// Returns `condition`, which can be null, in a form that reveals nothing about the rows that fail
// `security_condition`. That must be movable, unless `condition` is leakproof.
ExpressionPtr guard_condition(const ExpressionPtr& condition,
                              const ExpressionPtr& security_condition);
// Adds the policy condition `filter` to `where` in such a form. Both can be null.
void apply_policy_filter(const ExpressionPtr& filter, ExpressionPtr& where);

// These move the members of `policies` to the clauses of the statement, except for an
// `insert_check` or `update_check` that the coordinator must evaluate.
void place_policies(BoundInsert& insert);
void place_policies(BoundUpdate& update, const BindingContext& context);
void place_policies(BoundDelete& deletion);
// Makes the coordinator evaluate `check` for each row that the tree `root` inserts.
void add_insert_check(ExpressionPtr check, PlanNode& root);

}  // namespace tessera
