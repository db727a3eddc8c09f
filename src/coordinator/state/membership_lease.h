#pragma once

#include "coordinator/state/session_context.h"

// The other coordinators respect the table locks, caches and temporary tables of a replaced or
// removed process only for kDepartureGracePeriod. It therefore starts a statement, returns rows or
// commits only after a recent confirmation of its membership: by a worker whose map the controller
// has just found current, or by a majority of one shard's workers.
namespace tessera {

// Starts the grace period of each departure once no such majority can confirm the departed process.
// It never returns.
Task<> confirm_departures(LoopContext& loop);

// Returns whether the loop has the lease. Starts a renewal after half of its duration.
bool check_membership_lease(LoopContext& loop);
// Asks workers until the loop has the lease. Throws 40001 after a timeout.
Task<> acquire_membership_lease(SessionContext& session);

}  // namespace tessera
