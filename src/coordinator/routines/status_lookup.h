#pragma once

#include "coordinator/state/session_context.h"

namespace tessera {

// Like DistributedTransaction::resolve_transaction, but throws as soon as the statement of
// `session` is canceled. The lookup then continues, so it can still abort the transaction `id`.
// With `force_abort`, that error is 40001 instead of 57014.
Task<TransactionStatus> look_up_status(SessionContext& session, TransactionId id, bool force_abort);

}  // namespace tessera
