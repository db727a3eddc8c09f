#pragma once

#include "coordinator/state/session_transaction.h"

// A client learns that it has been granted an advisory lock only after the sessions that have lost
// that lock have been closed (journal/bugs/two-holders-of-advisory-lock.md).
namespace tessera {

namespace proto {
class AdvisoryLockGrant;
}

void register_lost_lock_handler(LoopContext& loop);

// Returns once no coordinator loop has a session with one of the grant's lost locks, or after the
// grant's detection timeout. Throws 55P03 after `lock_timeout`, unless that is 0.
Task<> wait_for_former_holders(LoopContext& loop, SessionTransaction& transaction,
                               const proto::AdvisoryLockGrant& grant, Duration lock_timeout);

}  // namespace tessera
