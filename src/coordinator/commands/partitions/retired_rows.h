#pragma once

#include "coordinator/state/session_context.h"

// The deletion of the rows of partitions that have been dropped, detached or truncated. Each `root`
// is locked, and the result is its newest version.
namespace tessera {

// Deletes all RetiredRows in the session's transaction.
Task<DescriptorPtr> delete_retired_rows(SessionContext& session, DescriptorPtr root);
// The same, but only if they cannot wait for the background task: their entries in a unique index
// would conflict with new rows. Call it after each change of the partitions.
Task<DescriptorPtr> delete_conflicting_rows(SessionContext& session, DescriptorPtr root);

// Deletes the RetiredRows of the table in small transactions. It sleeps half of the time.
Task<> delete_retired_rows_gradually(LoopContext& loop, uint32_t database_oid, uint32_t root_oid);

}  // namespace tessera
