#pragma once

#include "coordinator/state/session_context.h"

namespace tessera {

// Makes the shards of each table agree with the catalog, after each abandonment and at the start of
// a coordinator in a cluster that has had one. A shard that has lost a schema change, or has one
// that the catalog has lost, would otherwise reject all statements on the table.
void repair_tables_after_abandonments(LoopContext& loop);

// For a reader of stored rows, which no shard would reject. Throws 40001 until that has ended.
Task<> require_repaired_tables(SessionContext& session);

// Call it before dropping the locked `entry`, and drop the result instead. A table whose repair has
// yet to repeat a rewrite, for which the disks can lack space, is replaced by an empty one.
Task<DescriptorPtr> discard_pending_replay(SessionContext& session, DescriptorPtr entry);

}  // namespace tessera
