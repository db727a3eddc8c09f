#include "sql/executor/dml/claim_limits.h"

#include "sql/executor/dml/increment_evaluator.h"
#include "types/numeric.h"

namespace tessera {
namespace {

constexpr int kMaxMarginExponent = 62;

// Returns `amount` as a value of the same kind as `number`.
Value make_amount(const Value& number, int64_t amount) {
  return number.get_kind() == ValueKind::kInteger ? Value::from_integer(amount)
                                                  : make_numeric(amount, /*scale=*/0);
}

// Returns 2^exponent - 1.
Value make_margin(const Value& bound, int exponent) {
  return make_amount(bound, (int64_t{1} << exponent) - 1);
}

// Returns the distance from `bound` to the nearest threshold in the direction of `sign`, or the
// largest margin. It is only a guess at where the filter's result changes.
Value guess_margin(const Value& bound, int sign, std::span<const Value> thresholds) {
  Value margin = make_margin(bound, kMaxMarginExponent);
  for (const Value& threshold : thresholds) {
    if (threshold.get_kind() != bound.get_kind() || !is_finite_number(threshold) ||
        sign * compare_values(threshold, bound) < 0) {
      continue;
    }
    Value distance =
        sign > 0 ? subtract_amounts(threshold, bound) : subtract_amounts(bound, threshold);
    if (is_value_less(distance, margin)) margin = std::move(distance);
  }
  return margin;
}

// Moves `bound` in the direction of `sign` by a margin with which `passes_filter` is still true,
// and returns that margin. It is exact for a comparison with a threshold, and otherwise at least
// half of the largest one.
Value widen_bound(Value& bound, int sign, std::span<const Value> thresholds,
                  absl::FunctionRef<bool()> passes_filter) {
  const Value original = bound;
  // IncrementEvaluator rejects such a row, unless it does not change this column.
  if (!is_finite_number(original)) return {};
  const auto try_margin = [&](const Value& margin) {
    bound = sign > 0 ? add_amounts(original, margin) : subtract_amounts(original, margin);
    const bool has_wrapped = sign * compare_values(bound, original) < 0;
    return !has_wrapped && !is_value_less(margin, make_amount(original, 0)) && passes_filter();
  };
  Value margin = guess_margin(original, sign, thresholds);
  if (try_margin(margin)) return margin;
  // A strict comparison excludes its threshold.
  margin = subtract_amounts(margin, make_amount(original, 1));
  if (try_margin(margin)) return margin;

  int passing_exponent = 0;
  for (int failing_exponent = kMaxMarginExponent + 1; failing_exponent - passing_exponent > 1;) {
    const int exponent = (passing_exponent + failing_exponent) / 2;
    (try_margin(make_margin(original, exponent)) ? passing_exponent : failing_exponent) = exponent;
  }
  margin = make_margin(original, passing_exponent);
  try_margin(margin);
  return margin;
}

// Omits a threshold that raises an error. The filter is true without it.
absl::InlinedVector<Value, 2> evaluate_thresholds(const EscrowUpdate::Guard& guard, const Row& row,
                                                  EvaluationContext& context) {
  absl::InlinedVector<Value, 2> values;
  for (const ExpressionPtr& threshold : guard.thresholds) {
    try {
      values.push_back(evaluate_expression(*threshold, row, context));
    } catch (const SqlError&) {
      continue;
    }
  }
  return values;
}

}  // namespace

bool compute_claim_margins(const EscrowUpdate& update, const Expression& filter,
                           const EscrowOutcomes& outcomes, EvaluationContext& context,
                           SpeculationClaim& claim) {
  const std::vector<bool>& is_variable = update.is_escrow_column;
  if (!is_true_for_intervals(filter, is_variable, outcomes.lowest, outcomes.highest, context))
    return false;
  if (update.guards.empty()) return true;

  // Each bound stays widened while the next is tested, so the margins hold in any combination.
  Row lowest = outcomes.lowest;
  Row highest = outcomes.highest;
  const auto passes_filter = [&] {
    return is_true_for_intervals(filter, is_variable, lowest, highest, context);
  };
  claim.lower_margin.resize(lowest.size());
  claim.upper_margin.resize(lowest.size());
  for (const EscrowUpdate::Guard& guard : update.guards) {
    const uint32_t index = guard.column_index;
    const auto thresholds = evaluate_thresholds(guard, outcomes.current, context);
    claim.lower_margin[index] = widen_bound(lowest[index], /*sign=*/-1, thresholds, passes_filter);
    claim.upper_margin[index] = widen_bound(highest[index], /*sign=*/1, thresholds, passes_filter);
  }
  return true;
}

}  // namespace tessera
