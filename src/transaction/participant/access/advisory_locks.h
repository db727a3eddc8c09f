#pragma once

#include "transaction/participant/access/locker.h"

namespace tessera {

// An advisory lock is the lock of a row that never exists. These implement the operations of the
// same names in ExecuteRequest.
// Returns an encoded AdvisoryLockGrant, or nothing if the lock is not granted.
Task<std::string> acquire_advisory_lock(RequestContext& context, Locker& locker);
void inherit_advisory_locks(RequestContext& context);
void verify_advisory_locks(RequestContext& context);
Task<> watch_transaction(RequestContext& context);

// Call it before the abort of a transaction whose connection has closed.
void record_lost_session_lock(ShardParticipant& primary, const ShardTransaction& transaction);

}  // namespace tessera
