#pragma once

#include "coordinator/state/session_context.h"

namespace tessera {

// Keeps the rows of `stored` within kMaxRestoredRowSize, although ADD COLUMN does not write them.
// `changed` has further columns, and has just got its last missing value. Throws 54000.
Task<> check_enlarged_rows(SessionContext& session, DescriptorPtr stored,
                           const RelationDescriptor& changed);

}  // namespace tessera
