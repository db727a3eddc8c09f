#pragma once

#include <optional>

#include "coordinator/execution/portal.h"
#include "coordinator/execution/session_checkpoint.h"
#include "coordinator/state/undo_scope.h"

namespace tessera {

// Decides whether a failed statement runs again, and undoes it.
//
//   Cause                    The next attempt has
//   kStalePlan               a new plan
//   40P01                    its locks in key order
//   ErrorCause::kChangedRow  a later snapshot, and the locks of the earlier attempts
class StatementAttempts {
 public:
  StatementAttempts(SessionContext& session, Portal& portal, const TargetLocks& locks)
      : session_(session), portal_(portal), locks_(locks) {}

  // Precedes the start of the portal's plan. Without it, no error is retried. With
  // `needs_undo_mark`, the shards can undo even the plan's only request.
  void begin_attempt(bool needs_undo_mark);
  // False if the cause of `error` excludes another attempt.
  [[nodiscard]] bool is_retryable(const SqlError& error) const;
  // For such an error. Returns when the statement can run again, and otherwise throws `error`.
  Task<> undo_attempt(const SqlError& error, bool has_returned_rows);

 private:
  // Returns false if there have been too many attempts.
  bool try_count_failure(const SqlError& error);

  SessionContext& session_;
  Portal& portal_;
  const TargetLocks& locks_;
  // Precedes the first attempt whose locks are still held. 0 before begin_attempt.
  uint32_t savepoint_id_ = 0;
  // The last undo has kept the locks.
  bool keeps_locks_ = false;
  // At the start of the current attempt.
  uint64_t irreversible_call_count_ = 0;
  size_t increment_count_ = 0;
  // Empty for a plan that cannot change the session.
  std::optional<SessionCheckpoint> checkpoint_;
  // Covers the statements of the plan's triggers and functions.
  std::optional<UndoScope> undo_scope_;
  int stale_plan_count_ = 0;
  int changed_row_count_ = 0;
  TimePoint changed_row_deadline_;
};

}  // namespace tessera
