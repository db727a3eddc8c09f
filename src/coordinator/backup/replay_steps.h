#pragma once

#include "coordinator/backup/backup_messages.pb.h"
#include "coordinator/state/session_context.h"

// The operations with which a standby applies a part of an archive (backup_messages.proto), in the
// session's transaction. That has locked the standby's state, so nothing else writes meanwhile.
namespace tessera {

Task<> list_all_tables(SessionContext& session, proto::BackupResponse& response);
Task<> replay_rows(SessionContext& session, const proto::BackupRequest::ReplayRows& request);
// Waits for the readers of each changed relation, as DDL does.
Task<> replay_entries(SessionContext& session, const proto::BackupRequest::ReplayEntries& request);

}  // namespace tessera
