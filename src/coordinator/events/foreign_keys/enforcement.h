#pragma once

#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "common/sql_error.h"
#include "runtime/task.h"
#include "sql/plan/reference_changes.h"

namespace tessera {

struct SessionContext;

// Returns the table that has the foreign key of `change`.
uint32_t get_referencing_table_oid(const ReferenceChange& change);
ReferentialAction get_referential_action(const ReferenceChange& change);
// Whether `change` has NO ACTION or RESTRICT, or is a kReferencingWrite.
bool is_key_check(const ReferenceChange& change);

// PostgreSQL checks a row version, and a later write of the row queues another check. So a
// check must not fail for rows that have been deleted or written again, while a trigger can still
// follow.
struct ReplacedValues {
  // For deferred checks, the first command after their statements. Otherwise 0.
  uint32_t command_id = 0;
  // If the checks are those of one row among several, its new values. Otherwise empty.
  Row row;
  // For immediate checks with a `row`, the first command of any trigger. Otherwise 0.
  uint32_t first_event_command_id = 0;
  // The values without a referenced row that only such rows can have. The caller checks them later.
  std::vector<ReferenceChange> changes;
};

// Runs the checks and actions of foreign keys (docs/reference/foreign-keys.md). Use one object for
// each call.
class ForeignKeyEnforcer {
 public:
  explicit ForeignKeyEnforcer(SessionContext& session, ReplacedValues* replaced_values = nullptr)
      : session_(session), replaced_values_(replaced_values) {}

  // Throws 23503. `can_be_outdated` is as in StatementEvents.
  Task<> enforce_changes(std::vector<ReferenceChange> changes, bool can_be_outdated);
  // Returns true if `change` has no action and its check passes now. `change` can lose its values
  // only if it has no action.
  Task<bool> try_check(ReferenceChange& change);

 private:
  // A referencing value without a row, and its position as in ReferenceChange::Values.
  struct Violation {
    SqlError error;
    uint64_t position = 0;
  };

  // If the queue starts with checks of a few referencing values, runs them in one round trip, and
  // dequeues them if all succeed. Otherwise it has no effect.
  Task<> try_concurrent_checks();
  // Dequeues at least one change.
  Task<> enforce_first_changes();
  // All `changes` are deletions of the rows with `values`, which are sorted.
  Task<> enforce_in_row_order(std::span<const ReferenceChange> changes,
                              std::span<const Row> values);
  Task<> enforce_change(ReferenceChange change);
  // These three handle the values that are in memory.
  Task<> run_action(const ReferenceChange& change, ReferentialAction action);
  // Throws the violation of a referenced key, and records that of a referencing value.
  Task<> run_check(const ReferenceChange& change);
  Task<std::unique_ptr<Violation>> find_violation(const ReferenceChange& change);
  // `values` are those of `change` without a referenced row.
  Task<bool> has_replaced_rows(const ReferenceChange& change, std::span<const Row> values);

  SessionContext& session_;
  ReplacedValues* const replaced_values_;
  std::deque<ReferenceChange> queued_changes_;
  // The remaining referencing values are checked only if their rows precede this one.
  std::unique_ptr<Violation> first_violation_;
  // Another statement can have changed the rows again.
  bool can_be_outdated_ = false;
};

}  // namespace tessera
