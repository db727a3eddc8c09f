#pragma once

#include <memory>

#include "coordinator/loop_context.h"
#include "pgwire/session.h"

namespace tessera {

// Requires ClusterView::has_map. Throws SqlError for an invalid setting in `startup`.
std::unique_ptr<Session> create_sql_session(LoopContext& loop, const SessionStartup& startup,
                                            SessionClient& client);

}  // namespace tessera
