#pragma once

#include <cstdint>

#include "common/lock_mode.h"

namespace tessera {

// What PostgreSQL would have in `xmax` of a row's newest version, as far as it concerns one
// transaction. It decides whether an update conflicts with KEY SHARE (journal/row-identity.md).
// A level is an UndoLog::Mark::level.
struct RowLockerState {
  // A lock request is explicit, like FOR UPDATE, unless its own statement then writes the row.
  enum class RequestKind : uint8_t { kNone, kLock, kWrite };
  // The subtransactions with explicit locks. kSeveral corresponds to a MultiXact.
  enum class Lockers : uint8_t { kNone, kOne, kSeveral };

  [[nodiscard]] bool has_explicit_lock() const {
    return lockers != Lockers::kNone || request_kind == RequestKind::kLock;
  }

  // The last request, which the other fields do not include yet.
  uint32_t request_command_id = 0;
  uint32_t request_subtransaction_id = 0;
  uint32_t request_level = 0;
  RowLockMode request_mode = kKeyShareLock;
  RequestKind request_kind = RequestKind::kNone;

  Lockers lockers = Lockers::kNone;
  // Another transaction has locked the row during an explicit lock, which also makes a MultiXact.
  bool has_other_locker = false;
  // These three describe the first locker.
  RowLockMode mode = kKeyShareLock;
  uint32_t subtransaction_id = 0;
  uint32_t level = 0;
};

}  // namespace tessera
