#pragma once

#include "transaction/log_entries.pb.h"
#include "transaction/participant/locks/lock_table.h"

namespace tessera {

// Whether `transaction` is open, small, and has only state that a MigratedTransaction can hold.
bool is_encodable(const ShardTransaction& transaction);

// Requires is_encodable, and that no request is running. Returns false if the undo log refers to a
// lock that `transaction` does not hold.
bool try_encode_transaction(const ShardTransaction& transaction, proto::MigratedTransaction& saved);

// Adds the transaction to `locks`, with its locks, writes and savepoints.
void restore_transaction(const proto::MigratedTransaction& saved, ConnectionId connection_id,
                         TimePoint now, LockTable& locks);

}  // namespace tessera
