#pragma once

#include <span>

#include "controller/admin_operations.h"
#include "controller/controller.h"
#include "controller/state_change.h"

namespace tessera {

// Makes the changes that the heartbeats and `pending_operations` call for: recovery from outdated
// metadata, registration, liveness, the initial placement, moves and the appointment of primaries.
// It performs no I/O.
void plan_state_change(StateChange& change, const ControllerOptions& options,
                       std::span<PendingOperation> pending_operations);

}  // namespace tessera
