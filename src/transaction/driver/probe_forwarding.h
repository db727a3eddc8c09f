#pragma once

#include "transaction/driver/driver_session.h"

namespace tessera {

// Sends a probe for the transaction of `session` to the workers where it, or another transaction of
// its lock group, can be waiting.
void forward_deadlock_probe(DriverSession& session, const proto::DeadlockProbe& probe);

}  // namespace tessera
