#pragma once

#include "coordinator/state/session_context.h"
#include "metadata/admin.pb.h"

namespace tessera {

// Like run_admin_request, but returns only when the session's loop has the resulting cluster map.
// Cancellation of the statement ends only the wait.
Task<proto::AdminResponse> run_session_admin_request(SessionContext& session,
                                                     proto::AdminRequest request);

}  // namespace tessera
