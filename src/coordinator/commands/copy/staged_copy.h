#pragma once

#include "coordinator/state/session_context.h"
#include "sql/planner/planner.h"

namespace tessera {

// Runs `copy`, the plan of `statement`, on the rows of `input`, and returns their count.
//
// A large input for an empty table can go to a new relation, which load_new_table fills and which
// then replaces the table. That excludes other writers. So it happens only if the transaction has
// created, truncated or rewritten the table.
Task<uint64_t> insert_copy_rows(SessionContext& session, const ast::CopyStatement& statement,
                                const PlannedCopy& copy, RowSource& input);

}  // namespace tessera
