#pragma once

#include "coordinator/session_context.h"

// The other coordinators respect the table locks, caches and temporary tables of a replaced or
// removed process only for kDepartureGracePeriod. It therefore uses relations only while a
// worker has recently confirmed its membership.
namespace tessera {

// Returns whether the loop has the lease. Starts a renewal after half of its duration.
bool check_membership_lease(LoopContext& loop);
// Asks workers until the loop has the lease. Throws 40001 after a timeout.
Task<> acquire_membership_lease(SessionContext& session);

}  // namespace tessera
