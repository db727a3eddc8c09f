#pragma once

#include "coordinator/state/session_context.h"

// The entries of a table's indexes on its shards. `position` is in RelationDescriptor::indexes.
namespace tessera {

// Throws 54000 unless `table` can have another index.
void check_index_count(const RelationDescriptor& table);

// Writes the entries of all rows in the session's transaction, which has excluded the other
// writers of `table`, and created the index in the same client statement. Throws 23505.
Task<> build_index(SessionContext& session, DescriptorPtr table, uint32_t position);

// Writes the missing entries of an index that all writers maintain, in many short transactions of
// the session. Throws 23505, and kStalePlan if `table` is no longer the current version.
Task<> backfill_index(SessionContext& session, DescriptorPtr table, uint32_t position);

// Compares the valid indexes of `table` with its rows at one snapshot. Returns the number of
// entries, or throws XX002.
Task<int64_t> check_indexes(SessionContext& session, DescriptorPtr table);
// The same for one index.
Task<> check_index(SessionContext& session, DescriptorPtr table, uint32_t position);

}  // namespace tessera
