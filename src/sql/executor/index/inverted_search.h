#pragma once

#include <memory>
#include <vector>

#include "sql/executor/execution_context.h"
#include "sql/plan/inverted_query.h"

namespace tessera {

// The state that the searches of all shards share in one execution of a scan.
struct InvertedSearch {
  InvertedQuery query;
  // The number of postings that a search first tries to stay within.
  size_t posting_limit = 1024;
};

// Returns the ascending indexes in ShardAccess::get_shards of the shards on which a row can pass
// `query`, or nothing if that is not known.
std::optional<std::vector<size_t>> search_query_shards(const InvertedQuery& query,
                                                       ShardAccess& access);

// Reads, in key order, the rows of `ranges` that can pass the query. If that has too many postings,
// it reads all rows of `ranges`. The arguments that are references outlive the cursor.
std::unique_ptr<RowCursor> open_inverted_cursor(InvertedSearch& search, ShardId shard_id,
                                                RelationId table_id, std::vector<KeyRange> ranges,
                                                ExecutionContext& context);

}  // namespace tessera
