#pragma once

#include "coordinator/state/session_context.h"

namespace tessera {

// Waits for the other transactions that have suspended a scan of an index in `index_ids`. Their
// next FETCH would get 40001 after its removal. Throws 55P03 after lock_timeout. It omits those
// that start their scans during the wait, which could otherwise last forever.
//
// No deadlock probe sees this wait, so it omits a transaction that keeps waiting for a lock. If
// `session` has suspended a scan too, it omits one that keeps running a statement, which could be
// in this function. It also omits coordinators that do not answer.
Task<> wait_for_index_readers(SessionContext& session, std::vector<RelationId> index_ids);

}  // namespace tessera
