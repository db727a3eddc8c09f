#pragma once

#include "coordinator/backup/backup_messages.pb.h"
#include "coordinator/state/session_context.h"

namespace tessera {

// Requires a superuser's session, or one without a client. After 40001 or 08006, a request that is
// no part of the client's transaction can be repeated.
Task<proto::BackupResponse> handle_backup_request(SessionContext& session,
                                                  proto::BackupRequest request);

}  // namespace tessera
