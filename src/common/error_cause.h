#pragma once

#include <cstdint>
#include <string_view>

namespace tessera {

// Distinguishes the errors that share a SQLSTATE but need different handling. It is sent between
// nodes, but not to clients. Code must not examine the texts of an error instead.
enum class ErrorCause : uint8_t {
  kNone,
  // 40001: a READ COMMITTED statement has locked a row that another transaction has changed, and
  // cannot evaluate the new version at its snapshot. See make_recheck_error.
  kChangedRow,
  // 40001: see make_speculative_lock_error.
  kSpeculativeLock,
  // 40001: see make_rerun_error.
  kRerun,
  // 40001: every attempt with the same snapshot fails. Clients get kOutdatedSnapshotRoutine.
  kOutdatedSnapshot,
  // 08006: the peer has been silent for kRpcReceiveTimeout.
  kReceiveTimeout,
  // 08006: the peer's machine has refused the connection.
  kConnectionRefused,
  // 08006: the TLS handshake has not finished within the connect timeout.
  kHandshakeTimeout,
  // kShardDraining: a cutover has ended a lock wait. The data is a proto::InterruptedLockWait.
  kInterruptedLockWait,
  // 42883 for a call with one argument. The data is the function's name.
  kUndefinedUnaryFunction,
  // 40P01: another member of the cycle revalidates a row that this transaction has incremented
  // speculatively. Revalidating too ends that wait.
  kBlockedRevalidation,
  // 40001: a value has a label or a number of fields that the plan's version of its type lacks.
  kOtherTypeVersion,
};

// The routine field of the ErrorResponse for ErrorCause::kOutdatedSnapshot.
inline constexpr std::string_view kOutdatedSnapshotRoutine = "CheckSnapshotValidity";

}  // namespace tessera
