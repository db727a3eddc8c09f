// The operator of an EscrowUpdate.

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

#include "sql/executor/dml/constraints.h"
#include "sql/executor/long_calls.h"
#include "sql/executor/operator.h"
#include "sql/plan/escrow_update.h"
#include "sql/plan/interval_evaluation.h"
#include "types/increment.h"
#include "types/numeric.h"
#include "types/typmod.h"

namespace tessera {

namespace {

bool is_finite_number(const Value& value) {
  return value.get_kind() == ValueKind::kInteger ||
         (value.get_kind() == ValueKind::kNumeric && is_finite_numeric(value));
}

// Whether adding `operand` changes every value of `type` by the same amount. Rounding to the scale
// of a numeric(p, s) does not: its direction depends on the sign of the sum.
bool is_exact_operand(const Value& operand, const DataType& type) {
  if (!is_finite_number(operand)) return false;
  return type.id != TypeId::kNumeric || type.typmod == kNoTypmod ||
         are_values_equal(round_numeric(operand, get_typmod_scale(type.typmod)), operand);
}

// A row that cannot be incremented goes through the ordinary lock and update operators.
class IncrementOperator final : public Operator {
 public:
  IncrementOperator(const UpdateNode& node, const ScanNode& scan, OperatorPtr input,
                    ExecutionContext& context)
      : node_(node),
        update_(*node.escrow),
        scan_(scan),
        relation_(*scan.relation),
        input_(std::move(input)),
        context_(context) {
    context.access->ignore_pending_increments();
  }

  Task<bool> read_batch(RowBatch& batch, size_t max_row_count) override {
    const bool has_more = co_await input_->read_batch(batch, max_row_count);
    size_t kept_count = 0;
    for (size_t index = 0; index < batch.get_row_count(); ++index) {
      const std::span<Value> row = batch.get_row(index);
      const auto decide = [&](EscrowOutcomes& outcomes, Increment& increment) {
        // The callback cannot suspend, so a long call leaves the row to the update operator.
        IncrementAction action = IncrementAction::kLockExclusively;
        try_compute_on_loop(context_, [&] {
          action = decide_increment(row.first(relation_.columns.size()), outcomes, increment);
        });
        return action;
      };
      operands_.clear();
      if (co_await context_.access->increment_row(get_scanned_shard(row), relation_.id,
                                                  get_scanned_key(row), relation_.missing_values,
                                                  decide)) {
        ++context_.affected_row_count;
      } else if (!co_await update_exclusively(row)) {
        continue;
      }
      if (!node_.returning.empty()) batch.move_row(index, kept_count++);
    }
    batch.truncate_rows(kept_count);
    co_return has_more;
  }

 private:
  // Returns true if the update operator has output a row, which then replaces `row`.
  Task<bool> update_exclusively(std::span<Value> row) {
    const OperatorPtr update = create_update_operator(
        node_, relation_,
        create_lock_operator(scan_, {kNoKeyUpdateLock}, create_single_row_operator(row), context_),
        context_);
    RowBatch result;
    co_await update->read_batch(result, 1);
    if (result.get_row_count() == 0) co_return false;
    std::ranges::move(result.get_row(0), row.begin());
    co_return true;
  }

  IncrementAction decide_increment(std::span<const Value> scanned_row, EscrowOutcomes& outcomes,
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
    check_row_constraints(relation_, node_.check_constraints, row, context_);

    // The transaction's later reads add the increment to its snapshot, and must see a valid row.
    if (outcomes.is_snapshot_retained && !is_valid_after_changes(scanned_row)) {
      return IncrementAction::kLockExclusively;
    }
    return IncrementAction::kApply;
  }

  // Also evaluates `operands_`, once for each row.
  bool can_increment(std::span<const Value> scanned_row, const Row& current_row) {
    if (current_row.size() != scanned_row.size()) return false;
    // The filter, the operands and RETURNING use the scanned values of the other columns.
    for (size_t index = 0; index < current_row.size(); ++index) {
      if (!update_.is_escrow_column[index] && scanned_row[index] != current_row[index]) {
        return false;
      }
    }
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
  Value apply_change(size_t index, const Value& value) {
    const EscrowUpdate::Change& change = update_.changes[index];
    Value arguments[] = {value, operands_[index]};
    if (change.is_operand_first) std::swap(arguments[0], arguments[1]);
    Value result = change.function->implementation(arguments, context_.functions);
    return change.cast ? apply_cast(*change.cast, std::move(result), context_.functions) : result;
  }

  // Returns false if the result is out of range.
  bool try_change(size_t index, Row& row) {
    Value& value = row[update_.changes[index].column_index];
    try {
      if (!value.is_null()) value = apply_change(index, value);
      return true;
    } catch (const SqlError&) {
      return false;
    }
  }

  // Applies the changes to the bounds. Equal bounds are left to the test of the current row.
  CheckOutcome test_outcomes(Row& lowest, Row& highest) {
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

  bool is_valid_after_changes(std::span<const Value> scanned_row) {
    Row row(scanned_row.begin(), scanned_row.end());
    for (size_t index = 0; index < operands_.size(); ++index) {
      if (!try_change(index, row)) return false;
    }
    return std::ranges::all_of(update_.affected_checks, [&](const ExpressionPtr& check) {
      return evaluate_check_intervals(*check, update_.is_escrow_column, row, row, context_) ==
             CheckOutcome::kAlwaysPasses;
    });
  }

  const UpdateNode& node_;
  const EscrowUpdate& update_;
  const ScanNode& scan_;
  const RelationDescriptor& relation_;
  OperatorPtr input_;
  ExecutionContext& context_;
  // Parallel to EscrowUpdate::changes.
  absl::InlinedVector<Value, 2> operands_;
};

}  // namespace

OperatorPtr create_increment_operator(const UpdateNode& node, const ScanNode& scan,
                                      OperatorPtr input, ExecutionContext& context) {
  return std::make_unique<IncrementOperator>(node, scan, std::move(input), context);
}

}  // namespace tessera
