#pragma once

#include "transaction/participant/access/locker.h"

// Ends a transaction's speculative increments (README.md in this directory).
namespace tessera {

// Whether the request's transaction has a speculative increment of the row.
bool has_speculative_increment(RequestContext& context, ShardId shard_id, RowIdView row_id);

// Replaces lock_row for such a row, because an ordinary upgrade of its lock could deadlock. With
// hidden increments, throws make_rerun_error. Otherwise it skips the row, and the coordinator
// withdraws the increments and repeats the write, as for any that affects no row.
Task<LockedRow> skip_incremented_row(const RequestContext& context);

// Serves ExecuteRequest.WithdrawIncrements.
Task<> withdraw_increments(RequestContext& context, Locker& locker);

}  // namespace tessera
