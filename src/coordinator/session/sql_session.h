#pragma once

#include <memory>

#include "coordinator/state/id_block_client.h"
#include "coordinator/state/loop_context.h"
#include "pgwire/session.h"

namespace tessera {

struct SessionContext;

// Requires ClusterView::has_map. Throws SqlError for an invalid setting in `startup`.
std::unique_ptr<Session> create_sql_session(LoopContext& loop, const IdBlockClient& id_blocks,
                                            const SessionStartup& startup, SessionClient& client);
// `session` is a result of create_sql_session.
SessionContext& get_session_context(Session& session);

}  // namespace tessera
