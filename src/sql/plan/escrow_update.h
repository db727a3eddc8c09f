#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "sql/plan/plan.h"

namespace tessera {

// An UPDATE that only adds to escrow columns, and whose effect and result depend on their values
// only through its guards. Such updates of one row commute as long as those stay true.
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

  // An escrow column that the filter uses.
  struct Guard {
    uint32_t column_index = 0;
    // The expressions without escrow columns that the filter compares with the column.
    ExpressionList thresholds{};
  };

  std::vector<Change> changes;
  // Such as `updated_at = now()`: those of a date or timestamp that nothing else in the update
  // uses. The last one to commit determines the column. No declared escrow column has such a type.
  std::vector<Assignment> time_assignments;
  // If there are any, the update selects one key, and can_evaluate_intervals holds for the filter.
  std::vector<Guard> guards;
  // Parallel to the table's columns.
  std::vector<bool> is_escrow_column;
  // The CHECK constraints that use a changed column. can_evaluate_intervals holds for each.
  ExpressionList affected_checks;
};

// Whether `scan` reads one row by its primary key.
bool selects_one_key(const ScanNode& scan);

// Returns `update` as an increment of the columns in `is_candidate_column`, if its filter,
// assignments, RETURNING and constraints allow that.
std::optional<EscrowUpdate> analyze_increment(const UpdateNode& update, const ScanNode& scan,
                                              const std::vector<bool>& is_candidate_column);

// Returns null if `update` of the rows of `scan` needs exclusive locks.
std::shared_ptr<const EscrowUpdate> analyze_escrow_update(const UpdateNode& update,
                                                          const ScanNode& scan);

}  // namespace tessera
