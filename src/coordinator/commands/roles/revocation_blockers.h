#pragma once

#include <cstdint>
#include <set>

#include "runtime/task.h"

namespace tessera {

struct SessionContext;

// Returns the owners of the permanent objects that the open transaction has created or changed.
std::set<uint32_t> list_changed_owners(const SessionContext& session);

// Runs `command`, which takes rights away from a role. Any role can hold a catalog lock that it
// needs, for example with a temporary view. While it waits for such a lock, the transactions in its
// way are aborted if their roles administer nothing, unless the same is true of `session`.
Task<> run_revocation(SessionContext& session, Task<> command);

}  // namespace tessera
