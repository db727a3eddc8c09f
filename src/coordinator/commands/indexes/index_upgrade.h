#pragma once

#include "coordinator/state/loop_context.h"

namespace tessera {

// Whether `table` has a valid index with `has_outdated_entries`.
bool needs_index_upgrade(const RelationDescriptor& table);

// Rebuilds those indexes of one database, each in a transaction like REINDEX. One whose expression
// fails, or whose keys are no longer unique, stays outdated, with a warning in the log.
Task<> upgrade_indexes(LoopContext& loop, uint32_t database_oid);

}  // namespace tessera
