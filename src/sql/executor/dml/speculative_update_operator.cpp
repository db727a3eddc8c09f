// The operator of a SpeculativeUpdate.

#include <algorithm>

#include "sql/executor/dml/increment_evaluator.h"
#include "sql/executor/key_ranges.h"
#include "sql/executor/long_calls.h"
#include "sql/executor/operator.h"
#include "sql/plan/speculative_update.h"
#include "types/numeric.h"

namespace tessera {
namespace {

// A margin is 2^exponent - 1.
constexpr int kMaxMarginExponent = 62;

// A speculative increment always affects one row. `exclusive_update` produces every other result.
class SpeculativeUpdateOperator final : public Operator {
 public:
  SpeculativeUpdateOperator(const UpdateNode& node, const ScanNode& scan,
                            OperatorPtr exclusive_update, ExecutionContext& context)
      : node_(node),
        scan_(scan),
        exclusive_update_(std::move(exclusive_update)),
        context_(context) {}

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    if (!std::exchange(has_started_, true)) {
      const KeyRangeSelection selection(scan_, context_);
      const std::span<const KeyRange> ranges = selection.get_ranges();
      const auto decide = [this](auto&... arguments) { return try_decide_increment(arguments...); };
      if (ranges.size() == 1 && ranges[0].is_single_key &&
          co_await context_.access->try_speculative_increment(
              ranges[0].start, scan_.relation->missing_values, decide)) {
        ++context_.affected_row_count;
        batch.reset_rows(row_.size());
        if (!node_.returning.empty()) std::ranges::move(row_, batch.append_row().begin());
        co_return false;
      }
    }
    co_return co_await exclusive_update_->read_batch(batch, max_row_count);
  }

 private:
  bool try_decide_increment(EscrowOutcomes& outcomes, Increment& increment,
                            SpeculationClaim& claim) {
    bool is_decided = false;
    try {
      try_compute_on_loop(context_,
                          [&] { is_decided = decide_increment(outcomes, increment, claim); });
    } catch (const SqlError&) {
      return false;
    }
    return is_decided;
  }

  bool decide_increment(EscrowOutcomes& outcomes, Increment& increment, SpeculationClaim& claim) {
    // A row that was stored before ADD COLUMN is shorter.
    if (outcomes.current.size() != scan_.relation->columns.size() || !passes_filter(outcomes)) {
      return false;
    }
    claim = {.changed_columns = update_.changed_columns, .read_columns = update_.read_columns};
    if (!update_.guard_columns.empty()) compute_margins(outcomes, claim);
    row_ = outcomes.current;
    return evaluator_.decide_increment(row_, outcomes, increment) == IncrementAction::kApply;
  }

  bool passes_filter(const EscrowOutcomes& outcomes) {
    return is_true_for_intervals(*scan_.filter, update_.increment.is_escrow_column, outcomes.lowest,
                                 outcomes.highest, context_);
  }

  // Each bound stays widened while the next is tested, so the margins hold in any combination.
  void compute_margins(EscrowOutcomes outcomes, SpeculationClaim& claim) {
    claim.lower_margin.resize(outcomes.current.size());
    claim.upper_margin.resize(outcomes.current.size());
    for (const uint32_t index : update_.guard_columns) {
      claim.lower_margin[index] = widen_bound(outcomes, outcomes.lowest[index], /*sign=*/-1);
      claim.upper_margin[index] = widen_bound(outcomes, outcomes.highest[index], /*sign=*/1);
    }
  }

  // Moves `bound`, a value in `outcomes`, in the direction of `sign` by the largest margin with
  // which the filter still passes, and returns that margin.
  Value widen_bound(const EscrowOutcomes& outcomes, Value& bound, int sign) {
    const Value original = bound;
    const auto apply_margin = [&](int exponent) {
      const int64_t amount = (int64_t{1} << exponent) - 1;
      Value margin = original.get_kind() == ValueKind::kInteger ? Value::from_integer(amount)
                                                                : make_numeric(amount, /*scale=*/0);
      bound = sign > 0 ? add_amounts(original, margin) : subtract_amounts(original, margin);
      return margin;
    };
    // The evaluator rejects such a row.
    if (!is_finite_number(original)) return {};
    int passing_exponent = 0;
    for (int failing_exponent = kMaxMarginExponent + 1; failing_exponent - passing_exponent > 1;) {
      const int exponent = (passing_exponent + failing_exponent) / 2;
      apply_margin(exponent);
      const bool has_wrapped = sign * compare_values(bound, original) < 0;
      (!has_wrapped && passes_filter(outcomes) ? passing_exponent : failing_exponent) = exponent;
    }
    return apply_margin(passing_exponent);
  }

  const UpdateNode& node_;
  const ScanNode& scan_;
  OperatorPtr exclusive_update_;
  ExecutionContext& context_;
  const SpeculativeUpdate& update_ = *node_.speculation;
  IncrementEvaluator evaluator_{node_, update_.increment, *scan_.relation, context_};
  // The row before the increment. RETURNING uses none of the changed columns.
  Row row_;
  bool has_started_ = false;
};

}  // namespace

OperatorPtr create_speculative_update_operator(const UpdateNode& node, const ScanNode& scan,
                                               OperatorPtr exclusive_update,
                                               ExecutionContext& context) {
  return std::make_unique<SpeculativeUpdateOperator>(node, scan, std::move(exclusive_update),
                                                     context);
}

}  // namespace tessera
