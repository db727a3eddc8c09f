#pragma once

#include "coordinator/state/session_context.h"

namespace tessera {

// Checks the statements and the result of the stored SQL routine `entry`. A body of BEGIN ATOMIC or
// RETURN is bound, and stored again with its dependencies. Returns the current entry.
Task<DescriptorPtr> define_sql_body(SessionContext& session, DescriptorPtr entry);

}  // namespace tessera
