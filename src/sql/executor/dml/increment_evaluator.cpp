#include "sql/executor/dml/increment_evaluator.h"

#include <algorithm>
#include <utility>

#include "sql/executor/dml/constraints.h"
#include "types/increment.h"
#include "types/numeric.h"
#include "types/typmod.h"

namespace tessera {
namespace {

// Whether adding `operand` changes every value of `type` by the same amount. Rounding to the scale
// of a numeric(p, s) does not: its direction depends on the sign of the sum.
bool is_exact_operand(const Value& operand, const DataType& type) {
  if (!is_finite_number(operand)) return false;
  return type.id != TypeId::kNumeric || type.typmod == kNoTypmod ||
         are_values_equal(round_numeric(operand, get_typmod_scale(type.typmod)), operand);
}

}  // namespace

bool is_finite_number(const Value& value) {
  return value.get_kind() == ValueKind::kInteger ||
         (value.get_kind() == ValueKind::kNumeric && is_finite_numeric(value));
}

IncrementAction IncrementEvaluator::decide_increment(std::span<const Value> scanned_row,
                                                     EscrowOutcomes& outcomes,
                                                     Increment& increment) {
  if (!can_increment(scanned_row, outcomes.current)) return IncrementAction::kLockExclusively;
  const CheckOutcome outcome = test_outcomes(outcomes.lowest, outcomes.highest);
  if (outcome == CheckOutcome::kAmbiguous) return IncrementAction::kWait;

  // `current` is one of the outcomes, so this raises the error if all of them fail.
  Row& row = outcomes.current;
  increment.resize(row.size());
  for (size_t index = 0; index < operands_.size(); ++index) {
    Value& value = row[update_.changes[index].column_index];
    Value new_value = apply_change(index, value);
    Value amount = subtract_amounts(new_value, value);
    // Only `bigint - (-2^63)` has an amount that wraps around.
    if (amount.get_kind() == ValueKind::kInteger &&
        (amount.get_integer() < 0) != is_value_less(new_value, value)) {
      return IncrementAction::kLockExclusively;
    }
    increment[update_.changes[index].column_index] = std::move(amount);
    value = std::move(new_value);
  }
  for (const auto& [column_index, expression] : update_.time_assignments) {
    row[column_index] = evaluate_expression(*expression, scanned_row, context_);
    if (row[column_index].is_null()) return IncrementAction::kLockExclusively;
    increment[column_index] = make_assignment(row[column_index].get_integer());
  }
  check_row_constraints(relation_, node_.check_constraints, row, context_);

  // The transaction's later reads add the increment to its snapshot, and must see a valid row.
  if (outcomes.is_snapshot_retained && !is_valid_after_changes(scanned_row)) {
    return IncrementAction::kLockExclusively;
  }
  return IncrementAction::kApply;
}

bool IncrementEvaluator::has_other_changes(std::span<const Value> row,
                                           const Row& current_row) const {
  for (size_t index = 0; index < current_row.size(); ++index) {
    if (!update_.is_escrow_column[index] && row[index] != current_row[index]) return true;
  }
  return false;
}

// Also evaluates `operands_`, once for each row.
bool IncrementEvaluator::can_increment(std::span<const Value> scanned_row, const Row& current_row) {
  for (size_t index = 0; index < update_.changes.size(); ++index) {
    const EscrowUpdate::Change& change = update_.changes[index];
    if (index == operands_.size()) {
      operands_.push_back(evaluate_expression(*change.operand, scanned_row, context_));
    }
    if (!is_finite_number(current_row[change.column_index]) ||
        !is_exact_operand(operands_[index], relation_.columns[change.column_index].type)) {
      return false;
    }
  }
  return true;
}

// Throws 22003 if the result is out of range.
Value IncrementEvaluator::apply_change(size_t index, const Value& value) {
  const EscrowUpdate::Change& change = update_.changes[index];
  Value arguments[] = {value, operands_[index]};
  if (change.is_operand_first) std::swap(arguments[0], arguments[1]);
  Value result = change.function->implementation(arguments, context_.functions);
  return change.cast ? apply_cast(*change.cast, std::move(result), context_.functions) : result;
}

// Returns false if the result is out of range.
bool IncrementEvaluator::try_change(size_t index, Row& row) {
  Value& value = row[update_.changes[index].column_index];
  try {
    if (!value.is_null()) value = apply_change(index, value);
    return true;
  } catch (const SqlError&) {
    return false;
  }
}

// Applies the changes to the bounds. Equal bounds are left to the test of the current row.
CheckOutcome IncrementEvaluator::test_outcomes(Row& lowest, Row& highest) {
  if (are_rows_equal(lowest, highest)) return CheckOutcome::kAlwaysPasses;
  bool is_ambiguous = false;
  // An addition overflows in one direction only, so the values between two failures fail too.
  for (size_t index = 0; index < operands_.size(); ++index) {
    const bool is_lowest_valid = try_change(index, lowest);
    const bool is_highest_valid = try_change(index, highest);
    if (!is_lowest_valid && !is_highest_valid) return CheckOutcome::kAlwaysFails;
    is_ambiguous |= is_lowest_valid != is_highest_valid;
  }
  if (is_ambiguous) return CheckOutcome::kAmbiguous;
  for (const ExpressionPtr& check : update_.affected_checks) {
    const CheckOutcome outcome =
        evaluate_check_intervals(*check, update_.is_escrow_column, lowest, highest, context_);
    if (outcome == CheckOutcome::kAlwaysFails) return outcome;
    is_ambiguous |= outcome == CheckOutcome::kAmbiguous;
  }
  return is_ambiguous ? CheckOutcome::kAmbiguous : CheckOutcome::kAlwaysPasses;
}

bool IncrementEvaluator::is_valid_after_changes(std::span<const Value> scanned_row) {
  Row row(scanned_row.begin(), scanned_row.end());
  for (size_t index = 0; index < operands_.size(); ++index) {
    if (!try_change(index, row)) return false;
  }
  return std::ranges::all_of(update_.affected_checks, [&](const ExpressionPtr& check) {
    return evaluate_check_intervals(*check, update_.is_escrow_column, row, row, context_) ==
           CheckOutcome::kAlwaysPasses;
  });
}

}  // namespace tessera
