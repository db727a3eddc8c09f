#pragma once

#include <optional>

#include "coordinator/backup/backup_messages.pb.h"
#include "coordinator/state/session_context.h"

// A standby's position in the archive, which is a record of the catalog, and its refusal of writes,
// which is ClusterMap::is_standby.
namespace tessera {

// Runs a transaction of its own. The record remains after a promotion.
Task<std::optional<proto::StandbyState>> read_standby_state(LoopContext& loop);
// Locks the record in the session's transaction. Returns false if it does not match `request`.
Task<bool> write_standby_state(SessionContext& session,
                               const proto::BackupRequest::WriteStandbyState& request);
// If the mode changes, the same version of the map skips the ids up to the source's `source_id`.
Task<> change_standby_mode(SessionContext& session, bool is_standby, TransactionId source_id);
// Ends the replay after its current transaction, and then permits writes. After a failure, another
// call completes it. Throws 55000 unless the cluster is a standby with a catalog.
Task<> promote_standby(SessionContext& session);

}  // namespace tessera
