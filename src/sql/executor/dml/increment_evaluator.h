#pragma once

#include <absl/container/inlined_vector.h>

#include "sql/executor/execution_context.h"
#include "sql/plan/escrow_update.h"
#include "sql/plan/interval_evaluation.h"

namespace tessera {

// Whether `value` is an integer or a finite numeric.
bool is_finite_number(const Value& value);

// Computes the increment that an EscrowUpdate makes to a row, and tests the types' ranges and the
// constraints for every outcome of the row's pending increments.
class IncrementEvaluator {
 public:
  IncrementEvaluator(const UpdateNode& node, const EscrowUpdate& update,
                     const RelationDescriptor& relation, ExecutionContext& context)
      : node_(node), update_(update), relation_(relation), context_(context) {}

  // Discards the operands, which all decisions about one row share.
  void begin_row() { operands_.clear(); }
  // Whether the rows differ in a column that the update does not treat as an escrow column.
  [[nodiscard]] bool has_other_changes(std::span<const Value> row, const Row& current_row) const;
  // `scanned_row` has no such difference from the outcomes. After kApply, `outcomes.current`
  // includes the increment.
  IncrementAction decide_increment(std::span<const Value> scanned_row, EscrowOutcomes& outcomes,
                                   Increment& increment);

 private:
  bool can_increment(std::span<const Value> scanned_row, const Row& current_row);
  Value apply_change(size_t index, const Value& value);
  bool try_change(size_t index, Row& row);
  CheckOutcome test_outcomes(Row& lowest, Row& highest);
  bool is_valid_after_changes(std::span<const Value> scanned_row);

  const UpdateNode& node_;
  const EscrowUpdate& update_;
  const RelationDescriptor& relation_;
  ExecutionContext& context_;
  // Parallel to EscrowUpdate::changes.
  absl::InlinedVector<Value, 2> operands_;
};

}  // namespace tessera
