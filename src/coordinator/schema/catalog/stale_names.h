#pragma once

#include "coordinator/state/session_context.h"

namespace tessera {

// Completes a DDL statement. Shards check only the versions of tables, so it gives a new version to
// each table that a new relation in a "$user" schema shadows.
Task<> reject_stale_names(SessionContext& session);

}  // namespace tessera
