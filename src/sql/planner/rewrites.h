#pragma once

#include <optional>

#include "sql/planner/planning_context.h"

// Transformations of a bound query that keep its result.
namespace tessera {

// Whether `select` has no clauses but FROM, WHERE and its select list.
bool only_filters_and_projects(const BoundSelect& select);
// Whether each use of a subquery's `output` can evaluate a copy of it.
bool can_copy(const ExpressionPtr& output);

// If `source` reads a WITH query that needs no materialization, replaces it with that query.
void inline_cte(BoundSource& source, PlanningContext& context);

// Merges subqueries in FROM that only filter and project into `select`, so that its conditions
// reach the scan. A WITH query that needs no materialization becomes such a subquery.
void merge_simple_subqueries(BoundSelect& select, PlanningContext& context);

// For a source that is a subquery or a set operation: moves the conditions of `select` into it as
// far as possible, and removes its unused outputs.
void restrict_source(BoundSelect& select);

// Removes the parts of `select` that do not affect whether it has a row.
void simplify_existence_test(BoundSelect& select);

// The right side of a semi-join or an anti-join.
struct DecorrelatedSubquery {
  JoinKind kind = JoinKind::kSemi;
  BoundFromItem item;
  ExpressionList conditions;
};

// Whether `conjunct` is a correlated EXISTS, IN, ANY or ALL, possibly negated.
bool is_subquery_test(const Expression& conjunct, const PlanningContext& context);

// Returns the join that replaces such a conjunct, with columns from `first_column` on, unless the
// subquery does more than filter a source that is independent of the outer row.
std::optional<DecorrelatedSubquery> decorrelate_subquery(const Expression& conjunct,
                                                         uint32_t first_column,
                                                         PlanningContext& context);

}  // namespace tessera
