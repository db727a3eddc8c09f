#pragma once

#include <cstdint>

#include "coordinator/state/session_context.h"

namespace tessera {

// Runs COPY FROM STDIN in the session's transaction and returns the number of inserted rows. Rows
// go to the shards while the client is still sending.
Task<uint64_t> copy_from_client(SessionContext& session, const ast::CopyStatement& statement);

}  // namespace tessera
