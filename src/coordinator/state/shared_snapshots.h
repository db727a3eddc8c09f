#pragma once

#include <string>

#include "coordinator/state/session_context.h"

// pg_export_snapshot and SET TRANSACTION SNAPSHOT, with which the sessions of a parallel pg_dump
// read the same data. Both need REPEATABLE READ.
namespace tessera {

// Returns an id that any coordinator accepts until the transaction of `session` ends.
Task<std::string> export_snapshot(SessionContext& session);
Task<> import_snapshot(SessionContext& session, std::string id);

// The last steps of those two, for a snapshot that is stable on every shard.
std::string format_snapshot_id(const SessionContext& session, Timestamp snapshot);
void adopt_shared_snapshot(SessionContext& session, Timestamp snapshot);

}  // namespace tessera
