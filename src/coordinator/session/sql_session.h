#pragma once

#include <memory>

#include "coordinator/state/id_block_client.h"
#include "coordinator/state/loop_context.h"
#include "pgwire/session.h"

namespace tessera {

// Requires ClusterView::has_map. Throws SqlError for an invalid setting in `startup`.
std::unique_ptr<Session> create_sql_session(LoopContext& loop, const IdBlockClient& id_blocks,
                                            const SessionStartup& startup, SessionClient& client);

}  // namespace tessera
