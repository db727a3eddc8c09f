#pragma once

#include "coordinator/logical/replication_command.h"
#include "coordinator/state/session_context.h"

namespace tessera {

// Runs START_REPLICATION: sends the changes of a slot until the client ends the copy.
Task<> send_slot_changes(SessionContext& session, const ReplicationCommand& command);

}  // namespace tessera
