#pragma once

#include "coordinator/state/session_context.h"

// Releases 0.5 to 0.8 kept the source of a rewrite or an ATTACH PARTITION, and a record of it,
// until all replicas had the commit. An upgrade can find such relations.
namespace tessera {

// Starts a task that drops them with their records, unless it runs or none exist.
Task<> start_retired_relation_removal(SessionContext& session);

}  // namespace tessera
