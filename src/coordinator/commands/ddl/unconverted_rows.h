#pragma once

#include <span>
#include <string>

#include "coordinator/state/session_context.h"

namespace tessera {

// Copies the rows that `relation`, another definition of `table`, has on `shard_ids` to a new table
// TABLE_unconverted of the same owner, and logs its name. Its columns are text, because the catalog
// can lack their types. Does nothing if `shard_ids` is empty. Copies only the rows that are stored
// under `keys`, unless that is empty.
Task<> save_unconverted_rows(SessionContext& session, const RelationDescriptor& table,
                             const RelationDescriptor& relation, std::span<const ShardId> shard_ids,
                             std::span<const std::string> keys = {});

}  // namespace tessera
