#pragma once

#include "coordinator/state/session_context.h"
#include "sql/binder/index_definition.h"

// The CONCURRENTLY forms of the statements that define indexes. They commit transactions of the
// session, which has no other statement in its transaction. `table` can be outdated, and `index`
// is identified by its id. They give 55000 in place of a retryable error, because earlier steps can
// have committed.
namespace tessera {

SqlError make_required_index_error(std::string_view name);

// If it fails, the index can remain, with a state other than kValid.
Task<> add_index_concurrently(SessionContext& session, DescriptorPtr table, NewIndex index);
Task<> remove_index_concurrently(SessionContext& session, DescriptorPtr table,
                                 IndexDescriptor index);
// Builds a copy of `index`, which then takes its place.
Task<> rebuild_index_concurrently(SessionContext& session, DescriptorPtr table,
                                  IndexDescriptor index);

}  // namespace tessera
