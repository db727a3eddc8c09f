#pragma once

#include <limits>
#include <string>
#include <string_view>

#include "storage/mvcc_store.h"

// The last batch of an import that bypasses the write buffer ends with a random id. A store has the
// import's batches if and only if it has that id. The id is the only row of a reserved relation
// after all others, so it needs no table file of its own. Exports omit it.
namespace tessera {

inline constexpr RelationId kImportIdRelationId = std::numeric_limits<RelationId>::max();
inline constexpr std::string_view kImportIdRowKey = "id";

// Returns an empty string if no such import has finished since the shard was last cleared.
inline Task<std::string> read_import_id(MvccStore& store, ShardId shard_id) {
  const RowVersion version = co_await store.read_row(
      {.relation_id = kImportIdRelationId, .shard_id = shard_id}, kImportIdRowKey, kMaxTimestamp);
  co_return version.value.value_or("");
}

}  // namespace tessera
