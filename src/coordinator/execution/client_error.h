#pragma once

#include "common/sql_error.h"

namespace tessera {

// Replaces the SQLSTATEs and causes that only nodes understand.
inline void convert_to_client_error(SqlError& error) {
  if (error.cause == ErrorCause::kOutdatedSnapshot) error.routine = kOutdatedSnapshotRoutine;
  if (error.sqlstate == SqlState::kStalePlan) {
    error =
        SqlError(SqlState::kSerializationFailure,
                 "could not serialize access due to a concurrent change of a table's definition")
            .with_hint("Retry the transaction.");
  } else if (error.sqlstate == SqlState::kNotPrimary) {
    error.sqlstate = SqlState::kSerializationFailure;
  }
}

}  // namespace tessera
