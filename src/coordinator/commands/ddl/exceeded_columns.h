#pragma once

#include "coordinator/state/session_context.h"

namespace tessera {

// ALTER TABLE widens a column without a rewrite, so the catalog can lose that while other shards
// keep wider values. Blocks the writers of `table`, and gives each column with such a value its
// widest type in `changed`, which has the same columns.
Task<> widen_exceeded_columns(SessionContext& session, DescriptorPtr table,
                              RelationDescriptor& changed);

}  // namespace tessera
