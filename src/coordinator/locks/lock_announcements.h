#pragma once

#include "coordinator/loop_context.h"

// An announcement disables the fast path of AccessShareLocks for one table, on every coordinator
// loop, until a transaction has ended.
namespace tessera {

// Registers the handlers, and starts to fetch the current announcements of the other coordinators.
void serve_lock_announcements(LoopContext& loop);

// Returns false if a loop has not acknowledged the announcement. It is then repeated in the
// background, as it is for coordinators that start later.
Task<bool> announce_exclusive_lock(LoopContext& loop, uint32_t table_oid,
                                   TransactionId transaction_id);

}  // namespace tessera
