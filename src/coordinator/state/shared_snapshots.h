#pragma once

#include <string>

#include "coordinator/state/session_context.h"

// pg_export_snapshot and SET TRANSACTION SNAPSHOT, with which the sessions of a parallel pg_dump
// read the same data. Both need REPEATABLE READ.
namespace tessera {

// Returns an id that any coordinator accepts until the transaction of `session` ends.
Task<std::string> export_snapshot(SessionContext& session);
Task<> import_snapshot(SessionContext& session, std::string id);

}  // namespace tessera
