#pragma once

#include "coordinator/session_context.h"

namespace tessera {

Task<> drop_relations(SessionContext& session, const ast::DropTableStatement& statement);

// Drops the locked tables, views and sequences `relations` with their indexes and owned sequences.
// Throws 2BP01 if another object depends on one of them, unless `is_cascading`.
Task<> drop_entries(SessionContext& session, std::vector<DescriptorPtr> relations,
                    bool is_cascading);

}  // namespace tessera
