#include "sql/executor/dml/claim_limits.h"

#include "sql/executor/dml/increment_evaluator.h"
#include "types/numeric.h"

namespace tessera {
namespace {

// A margin is 2^exponent - 1.
constexpr int kMaxMarginExponent = 62;

// Moves `bound` in the direction of `sign` by the largest margin with which `passes_filter` is
// still true, and returns that margin.
Value widen_bound(Value& bound, int sign, absl::FunctionRef<bool()> passes_filter) {
  const Value original = bound;
  const auto apply_margin = [&](int exponent) {
    const int64_t amount = (int64_t{1} << exponent) - 1;
    Value margin = original.get_kind() == ValueKind::kInteger ? Value::from_integer(amount)
                                                              : make_numeric(amount, /*scale=*/0);
    bound = sign > 0 ? add_amounts(original, margin) : subtract_amounts(original, margin);
    return margin;
  };
  // IncrementEvaluator rejects such a row.
  if (!is_finite_number(original)) return {};
  int passing_exponent = 0;
  for (int failing_exponent = kMaxMarginExponent + 1; failing_exponent - passing_exponent > 1;) {
    const int exponent = (passing_exponent + failing_exponent) / 2;
    apply_margin(exponent);
    const bool has_wrapped = sign * compare_values(bound, original) < 0;
    (!has_wrapped && passes_filter() ? passing_exponent : failing_exponent) = exponent;
  }
  return apply_margin(passing_exponent);
}

}  // namespace

std::optional<SpeculationClaim> compute_claim(const SpeculativeUpdate& update,
                                              const Expression& filter,
                                              const EscrowOutcomes& outcomes,
                                              EvaluationContext& context) {
  const std::vector<bool>& is_variable = update.increment.is_escrow_column;
  if (!is_true_for_intervals(filter, is_variable, outcomes.lowest, outcomes.highest, context))
    return std::nullopt;
  SpeculationClaim claim{.changed_columns = update.changed_columns,
                         .read_columns = update.read_columns};
  if (update.guard_columns.empty()) return claim;

  // Each bound stays widened while the next is tested, so the margins hold in any combination.
  Row lowest = outcomes.lowest;
  Row highest = outcomes.highest;
  const auto passes_filter = [&] {
    return is_true_for_intervals(filter, is_variable, lowest, highest, context);
  };
  claim.lower_margin.resize(lowest.size());
  claim.upper_margin.resize(lowest.size());
  for (const uint32_t index : update.guard_columns) {
    claim.lower_margin[index] = widen_bound(lowest[index], /*sign=*/-1, passes_filter);
    claim.upper_margin[index] = widen_bound(highest[index], /*sign=*/1, passes_filter);
  }
  return claim;
}

}  // namespace tessera
