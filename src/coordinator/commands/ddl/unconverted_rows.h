#pragma once

#include <span>
#include <string>

#include "coordinator/state/session_context.h"

namespace tessera {

// The limit for `keys` below, which a statement's text lists.
inline constexpr size_t kMaxListedKeyBytes = size_t{1} << 20;

// Copies the rows that `relation`, another definition of `table`, has on `shard_ids` to a new table
// TABLE_unconverted of the same owner, and logs its name. Its columns are text, because the catalog
// can lack their types. Does nothing if `shard_ids` is empty. Copies only the rows that are stored
// under `keys`, unless that is empty.
Task<> save_unconverted_rows(SessionContext& session, const RelationDescriptor& table,
                             const RelationDescriptor& relation, std::span<const ShardId> shard_ids,
                             std::span<const std::string> keys = {});

// Calls that for the rows of `relation` on `shard_ids` that `table` lacks. Two rows are equal if
// the columns `column_indexes` have the same texts. If `table` has fewer equal rows, all of them
// are saved. Saves every row if the comparison is impossible, or exceeds kMaxListedKeyBytes.
Task<> save_missing_rows(SessionContext& session, const RelationDescriptor& table,
                         const RelationDescriptor& relation, std::span<const ShardId> shard_ids,
                         std::span<const uint32_t> column_indexes);

}  // namespace tessera
