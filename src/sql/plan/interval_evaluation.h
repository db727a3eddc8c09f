#pragma once

#include <span>
#include <vector>

#include "sql/plan/evaluator.h"

// Evaluates a CHECK constraint for all rows between two bounds at once, by interval arithmetic.
// `is_variable` is parallel to the row: it marks the columns in which the bounds can differ. Those
// are integers or numerics, and are finite and not NULL wherever the bounds do differ.
namespace tessera {

enum class CheckOutcome : uint8_t { kAlwaysPasses, kAlwaysFails, kAmbiguous };

bool uses_marked_column(const Expression& expression, const std::vector<bool>& is_marked);

// True if the variable columns reach the result only through +, -, *, casts among the integer types
// and numeric, comparisons, IS NULL, AND, OR and NOT, and nothing is volatile.
bool can_evaluate_intervals(const Expression& condition, const std::vector<bool>& is_variable);

// The first two results are certain. A condition that uses several variable columns, or one column
// twice, can be kAmbiguous although every row gives the same result.
CheckOutcome evaluate_check_intervals(const Expression& condition,
                                      const std::vector<bool>& is_variable,
                                      std::span<const Value> lowest, std::span<const Value> highest,
                                      EvaluationContext& context);

// For a WHERE clause, which NULL does not pass. Only the result true is certain.
bool is_true_for_intervals(const Expression& condition, const std::vector<bool>& is_variable,
                           std::span<const Value> lowest, std::span<const Value> highest,
                           EvaluationContext& context);

}  // namespace tessera
