#pragma once

#include "coordinator/session_context.h"

namespace tessera {

// Runs `execution` to its end.
Task<uint64_t> count_affected_rows(std::unique_ptr<StatementExecution> execution);

// Whether load_new_table can commit the rows of `table` in batches, so that they need not fit in
// memory.
bool can_stage_rows(const SessionContext& session, const RelationDescriptor& table);

// Creates `table` on its shards with the rows that `plan` inserts, and returns their count. It
// takes effect if the session's transaction commits. `table` has unused relation ids and no foreign
// keys, and `plan` does not read it. The caller must store its catalog entry in the same client
// statement.
Task<uint64_t> load_new_table(SessionContext& session, const RelationDescriptor& table,
                              std::shared_ptr<const StatementPlan> plan, Row parameters = {});

}  // namespace tessera
