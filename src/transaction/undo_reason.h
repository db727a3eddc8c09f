#pragma once

#include <cstdint>

#include "common/sql_error.h"

namespace tessera {

// Why an attempt of a statement is undone.
enum class UndoReason : uint8_t {
  // The caller continues in another way, for example with a new plan after kStalePlan.
  kDiscardedAttempt,
  // The attempt was a deadlock's victim.
  kDeadlock,
  // ErrorCause::kChangedRow. The locks stay, so that the same rows cannot fail the next attempt.
  kChangedRow,
};

inline UndoReason get_undo_reason(const SqlError& error) {
  if (error.cause == ErrorCause::kChangedRow) return UndoReason::kChangedRow;
  if (error.cause == ErrorCause::kBlockedRevalidation) return UndoReason::kDiscardedAttempt;
  return error.sqlstate == SqlState::kDeadlockDetected ? UndoReason::kDeadlock
                                                       : UndoReason::kDiscardedAttempt;
}

// Whether a shard keeps the transaction after `error` in a request that has written nothing.
inline bool keeps_unwritten_transaction(const SqlError& error) {
  return error.cause == ErrorCause::kChangedRow || error.cause == ErrorCause::kBlockedRevalidation;
}

}  // namespace tessera
