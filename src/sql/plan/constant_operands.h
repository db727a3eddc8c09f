#pragma once

#include "sql/plan/expression.h"

// PostgreSQL's planner replaces an expression by its result if a constant operand decides that, as
// in `f() AND false`. The volatile calls in the other operands then never run.
namespace tessera {

// Whether PostgreSQL evaluates a part of `root` during execution, even if `root` is immutable here.
bool has_runtime_result(const Expression& root);
// Returns `expression` with Expression::is_runtime_result.
ExpressionPtr mark_runtime_result(const ExpressionPtr& expression);
// Whether `expression` is a constant in PostgreSQL's planner, and whether it is a NULL constant.
bool is_planned_constant(const Expression& expression);
bool is_planned_null(const Expression& expression);
// Whether PostgreSQL's planner evaluates `node`, which needs a call of an IMMUTABLE stored
// function.
bool is_planned_call(const Expression& node);

// Returns `root` without the volatile calls that PostgreSQL removes. With `is_condition`, the
// caller does not distinguish NULL from FALSE.
ExpressionPtr remove_decided_calls(const ExpressionPtr& root, bool is_condition);
// Whether remove_decided_calls could remove a session call if the parameters of `root` were
// constants other than NULL.
bool can_parameters_decide_calls(const Expression& root);

}  // namespace tessera
