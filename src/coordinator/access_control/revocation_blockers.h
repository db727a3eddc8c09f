#pragma once

#include "runtime/task.h"

namespace tessera {

struct SessionContext;

// Runs `command`, which takes rights away from a role. Any role can hold a catalog lock that it
// needs, for example with a temporary view. While it waits for such a lock, the transactions in its
// way are aborted if their roles administer nothing, unless the same is true of `session`.
Task<> run_revocation(SessionContext& session, Task<> command);

}  // namespace tessera
