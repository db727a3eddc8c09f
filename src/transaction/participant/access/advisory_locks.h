#pragma once

#include "transaction/participant/access/locker.h"

namespace tessera {

// An advisory lock is the lock of a row that never exists. These implement the operations of the
// same names in ExecuteRequest.
Task<bool> acquire_advisory_lock(RequestContext& context, Locker& locker);
void inherit_advisory_locks(RequestContext& context);
void verify_advisory_locks(RequestContext& context);
Task<> watch_transaction(RequestContext& context);

}  // namespace tessera
