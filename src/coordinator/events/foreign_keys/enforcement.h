#pragma once

#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "common/sql_error.h"
#include "coordinator/events/foreign_keys/deferred_checks.h"
#include "runtime/event_loop.h"
#include "sql/parser/ast_constraint.h"

namespace tessera {

struct SessionContext;

// Enforces the foreign keys for the statements of one session (docs/reference/foreign-keys.md).
class ForeignKeyEnforcer {
 public:
  explicit ForeignKeyEnforcer(SessionContext& session) : session_(session) {}

  // Runs the actions and immediate checks for the changes of a statement, and defers the others.
  Task<> enforce_changes(std::vector<ReferenceChange> changes);
  Task<> set_constraints(const ast::SetConstraintsStatement& statement);
  // Call it before committing.
  Task<> run_deferred_checks();
  void end_transaction() {
    deferred_ = {};
    file_.reset();
  }
  // Returns the transaction's temporary file for keys that await a check.
  const std::shared_ptr<SpillFile>& open_key_file();
  DeferredChecks& get_deferred_checks() { return deferred_; }

 private:
  // A referencing value without a row, and its position as in ReferenceChange::Values.
  struct Violation {
    SqlError error;
    uint64_t position = 0;
  };

  // If the queue starts with checks of a few referencing values, runs them in one round trip, and
  // dequeues them if all succeed. Otherwise it has no effect.
  Task<> try_concurrent_checks();
  // Dequeues and enforces the first change, and those whose result depends on its row order.
  Task<> enforce_first_changes();
  // All `changes` are deletions of the rows with `values`, which are sorted.
  Task<> enforce_in_row_order(std::span<const ReferenceChange> changes,
                              std::span<const Row> values);
  [[nodiscard]] bool is_immediate_check(const ReferenceChange& change) const;
  Task<> enforce_change(ReferenceChange change);
  // These two handle the values that are in memory.
  Task<> run_action(const ReferenceChange& change, ReferentialAction action);
  // `can_be_outdated`: a later statement can have changed the rows again.
  Task<> run_check(const ReferenceChange& change, bool can_be_outdated);
  Task<> run_undeferred_checks();

  SessionContext& session_;
  DeferredChecks deferred_;
  // The changes of a statement and of its actions, which are enforced breadth first.
  std::deque<ReferenceChange> queued_changes_;
  // Of the values that actions have added to the queue during this statement.
  size_t queued_byte_count_ = 0;
  std::shared_ptr<SpillFile> file_;
  // The remaining referencing values are checked only if their rows precede this one.
  std::unique_ptr<Violation> first_violation_;
  bool is_enforcing_ = false;
  bool has_run_action_ = false;
};

}  // namespace tessera
