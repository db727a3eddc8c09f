#pragma once

#include "coordinator/state/session_context.h"

namespace tessera {

// Replaces `table`, which is on one shard and whose catalog entry the session's transaction has
// locked, by a new relation with `placement` and the same rows. Other transactions can write the
// table until the copy has nearly caught up with them. It is then locked exclusively.
Task<> rewrite_table_concurrently(SessionContext& session, DescriptorPtr table,
                                  RelationPlacement placement);

}  // namespace tessera
