#pragma once

#include "coordinator/session_context.h"

namespace tessera {

// Binds the stored text of each entry of the session's database that has `has_unbound_names`, in
// the session's transaction. Call it before DDL that changes a name or looks for dependents.
Task<> upgrade_catalog(SessionContext& session);

}  // namespace tessera
