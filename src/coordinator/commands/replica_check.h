#pragma once

#include "coordinator/state/session_context.h"

namespace tessera {

// Compares the replicas of the rows and valid indexes of `table` at one snapshot, without locks.
// Returns the number of rows and index entries. Throws XX001 if the replicas of a shard differ, and
// 40001 if one does not respond or the table changes.
Task<int64_t> check_table_replicas(SessionContext& session, DescriptorPtr table);

// The same for the catalog of all databases and the state of their sequences.
Task<int64_t> check_catalog_replicas(SessionContext& session);

}  // namespace tessera
