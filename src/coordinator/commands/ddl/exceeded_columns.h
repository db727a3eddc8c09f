#pragma once

#include "coordinator/state/session_context.h"

// ALTER TABLE changes most columns without a rewrite, so the catalog can lose such a change while
// other shards keep the rows that it has allowed. These functions block the writers of `table`, and
// `changed` has the same columns.
namespace tessera {

// Updates the rows of `table` whose generated column is wrong, or whose identity column is NULL. A
// generated column that calls a stored function is wrong only if it is NULL, and the catalog has
// lost the removal of its expression.
Task<> compute_derived_values(SessionContext& session, const RelationDescriptor& table);

// Changes each column of `changed` that has other values than it allows: it gets its widest type,
// or loses its domain or NOT NULL.
Task<> widen_exceeded_columns(SessionContext& session, DescriptorPtr table,
                              RelationDescriptor& changed);

// Appends a dropped column to `changed` for each further value that a row of `table` has, which a
// later ADD COLUMN would otherwise reveal.
Task<> hide_lost_columns(SessionContext& session, DescriptorPtr table, RelationDescriptor& changed);

}  // namespace tessera
