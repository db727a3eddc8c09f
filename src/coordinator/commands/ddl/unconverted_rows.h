#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "coordinator/state/session_context.h"

namespace tessera {

// The limit for `keys` below, which a statement's text lists.
inline constexpr size_t kMaxListedKeyBytes = size_t{1} << 20;

// The types of the columns of TABLE_unconverted.
enum class SavedTypes : uint8_t {
  kText,
  // Built-in types stay, because the text of a row can exceed the maximum row size.
  kBuiltIn,
};

// Copies the rows that `relation`, another definition of `table`, has on `shard_ids` to a new table
// TABLE_unconverted of the same owner, and logs its name. No column has a user-defined type, which
// the catalog can lack. Does nothing if `shard_ids` is empty. Copies only the rows that are stored
// under `keys`, unless that is empty.
Task<> save_unconverted_rows(SessionContext& session, const RelationDescriptor& table,
                             const RelationDescriptor& relation, std::span<const ShardId> shard_ids,
                             SavedTypes types, std::span<const std::string> keys = {});

// Calls that for the rows of `relation` on `shard_ids` that `table` lacks. Two rows are equal if
// the columns `column_indexes` have the same texts. If `table` has fewer equal rows, all of them
// are saved. Saves every row if the comparison is impossible, or exceeds kMaxListedKeyBytes.
Task<> save_missing_rows(SessionContext& session, const RelationDescriptor& table,
                         const RelationDescriptor& relation, std::span<const ShardId> shard_ids,
                         SavedTypes types, std::span<const uint32_t> column_indexes);

}  // namespace tessera
