#pragma once

#include <chrono>

#include "common/sql_error.h"

namespace tessera {

// NOWAIT and SKIP LOCKED wait this long for a row that a speculating transaction has locked.
inline constexpr std::chrono::seconds kMaxSpeculativeLockWait{1};

// The error after kMaxSpeculativeLockWait.
inline SqlError make_speculative_lock_error() {
  return SqlError(SqlState::kSerializationFailure,
                  "could not serialize access: a transaction with speculative increments has "
                  "locked the row")
      .with_cause(ErrorCause::kSpeculativeLock);
}

// The client gets this error only if its connection is closing. See SessionClient::try_hold_cycle.
inline SqlError make_rerun_error() {
  return SqlError(SqlState::kSerializationFailure,
                  "could not serialize access: the transaction must run again")
      .with_cause(ErrorCause::kRerun);
}

}  // namespace tessera
