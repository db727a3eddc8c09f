#pragma once

#include "transaction/participant/access/request_context.h"

// Maintains the RowLockerState of the target's transaction, which must hold a lock of `row`.
namespace tessera {

void record_lock_request(const RequestContext& context, const RequestTarget& target, RowEntry& row,
                         RowLockMode mode);
// For ON CONFLICT DO UPDATE, whose locks are explicit although its statement writes the row.
void record_conflict_lock(const RequestContext& context, const RequestTarget& target,
                          RowEntry& row);
// Call it before adding a write to `row`. Returns whether the write itself has the mode
// kUpdateLock: it changes a key, or its subtransaction is the only locker and has that mode.
bool record_row_write(const RequestContext& context, const RequestTarget& target, RowEntry& row);

}  // namespace tessera
