#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "sql/plan/plan.h"

namespace tessera {

// An UPDATE that only adds to escrow columns, and whose effect and result do not depend on their
// values. Such updates of one row commute.
struct EscrowUpdate {
  // `column = cast(column operator operand)`.
  struct Change {
    uint32_t column_index = 0;
    // The binary operator + or -.
    const ScalarFunction* function = nullptr;
    ExpressionPtr operand;
    // The operand is the operator's first argument, as in `c = 1 + c`.
    bool is_operand_first = false;
    std::optional<Cast> cast;
  };

  std::vector<Change> changes;
  // Parallel to the table's columns.
  std::vector<bool> is_escrow_column;
  // The CHECK constraints that use a changed column. can_evaluate_intervals holds for each.
  ExpressionList affected_checks;
};

// Returns `update` as an increment of the columns in `is_candidate_column`, if its assignments,
// RETURNING and constraints allow that. The caller examines the filter.
std::optional<EscrowUpdate> analyze_increment(const UpdateNode& update,
                                              const RelationDescriptor& relation,
                                              const std::vector<bool>& is_candidate_column);

// Returns null if `update` of the rows of `scan` needs exclusive locks.
std::shared_ptr<const EscrowUpdate> analyze_escrow_update(const UpdateNode& update,
                                                          const ScanNode& scan);

}  // namespace tessera
