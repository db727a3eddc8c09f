#pragma once

#include <deque>
#include <memory>
#include <span>
#include <vector>

#include "common/sql_error.h"
#include "coordinator/events/foreign_keys/deferred_checks.h"
#include "runtime/event_loop.h"

namespace tessera {

struct SessionContext;

ReferentialAction get_referential_action(const ReferenceChange& change);

// The part of an EventQueue that enforces foreign keys (docs/reference/foreign-keys.md).
class ForeignKeyEnforcer {
 public:
  explicit ForeignKeyEnforcer(SessionContext& session);

  // Takes the changes of one statement.
  Task<> queue_changes(std::vector<ReferenceChange> changes);
  // False also if no queued change could replace the violation that has been found. It ignores the
  // changes queued since get_total_change_count returned `end_index`.
  [[nodiscard]] bool has_queued_changes(size_t end_index = SIZE_MAX) const;
  [[nodiscard]] size_t get_total_change_count() const { return total_change_count_; }
  // Call it after a statement that can have changed the rows of the queued changes again.
  void record_action() { has_run_action_ = true; }
  // Runs the next actions and immediate checks, or defers the next check.
  Task<> enforce_first_changes();
  // Call it once has_queued_changes is false. Throws 23503 if a check has failed.
  void throw_first_violation() const;
  // Calls the two previous functions for the whole queue.
  Task<> enforce_changes();
  // Runs a result of DeferredChecks::take_immediate_checks.
  Task<> run_deferred_check(ReferenceChange check);

 private:
  // A referencing value without a row, and its position as in ReferenceChange::Values.
  struct Violation {
    SqlError error;
    uint64_t position = 0;
  };

  // If the queue starts with checks of a few referencing values, runs them in one round trip, and
  // dequeues them if all succeed. Otherwise it has no effect.
  Task<> try_concurrent_checks();
  // All `changes` are deletions of the rows with `values`, which are sorted.
  Task<> enforce_in_row_order(std::span<const ReferenceChange> changes,
                              std::span<const Row> values);
  [[nodiscard]] bool is_immediate_check(const ReferenceChange& change) const;
  Task<> enforce_change(ReferenceChange change);
  // These two handle the values that are in memory.
  Task<> run_action(const ReferenceChange& change, ReferentialAction action);
  // `can_be_outdated`: a later statement can have changed the rows again.
  Task<> run_check(const ReferenceChange& change, bool can_be_outdated);

  SessionContext& session_;
  DeferredChecks& deferred_;
  // The changes of a statement and of its actions, which are enforced breadth first.
  std::deque<ReferenceChange> queued_changes_;
  // Includes the dequeued changes.
  size_t total_change_count_ = 0;
  // Of the values that actions have added to the queue during this statement.
  size_t queued_byte_count_ = 0;
  // The remaining referencing values are checked only if their rows precede this one.
  std::unique_ptr<Violation> first_violation_;
  bool has_started_ = false;
  bool has_run_action_ = false;
};

}  // namespace tessera
