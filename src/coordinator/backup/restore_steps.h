#pragma once

#include <optional>

#include "coordinator/backup/backup_messages.pb.h"
#include "coordinator/state/session_context.h"

// The operations of a restore (backup_messages.proto), in the session's transaction. The tables
// get their rows and indexes before the catalog has them, so no other session can use them.
namespace tessera {

// The name of the step that writes the catalog, and so completes a restore.
inline constexpr std::string_view kCatalogStepName = "catalog";

Task<std::optional<proto::RestoreState>> read_restore_state(SessionContext& session);
// Has no effect if the same restore has begun before. Throws 55000 for a used cluster.
Task<> begin_restore(SessionContext& session, const proto::BackupRequest::BeginRestore& request);
Task<bool> begin_restore_step(SessionContext& session, std::string_view name);
// Throws 55000 if the recorded steps, or the position of a standby, can be past lost rows.
Task<> reject_abandonment_since_restore(SessionContext& session);
Task<> create_restored_table(SessionContext& session,
                             const proto::BackupRequest::CreateTable& request);
Task<> load_restored_rows(SessionContext& session, proto::BackupRequest::LoadRows& request);
Task<> build_restored_index(SessionContext& session,
                            const proto::BackupRequest::BuildIndex& request);
Task<> clear_unused_catalog(SessionContext& session);
Task<> insert_restored_entries(SessionContext& session,
                               const proto::BackupRequest::InsertEntries& request);

}  // namespace tessera
