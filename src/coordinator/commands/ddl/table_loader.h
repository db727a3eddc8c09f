#pragma once

#include <span>

#include "coordinator/state/session_context.h"

namespace tessera {

// Plans a tree that DDL has composed. Its executions count the rows that they write, not those that
// they return.
std::shared_ptr<const StatementPlan> create_internal_plan(PlanNodePtr root);

// Runs `execution` to its end.
Task<uint64_t> count_affected_rows(std::unique_ptr<StatementExecution> execution);

// Whether run_load can write `indexes` without row locks. Deferrable keys are verified under locks.
bool can_load_indexes(std::span<const IndexDescriptor> indexes);
// Sets the `origin` of `copy`, so that change feeds do not send the copied rows.
void record_rewrite_origin(const RelationDescriptor& source, RelationDescriptor& copy);

// Runs `plan` in the session's current statement, and returns the number of affected rows. Of the
// table `table_id` and its indexes, it writes only relations that the same client statement has
// created on the shards, among them `written_indexes`. The rows need not fit in memory.
Task<uint64_t> run_load(SessionContext& session, RelationId table_id,
                        std::span<const IndexDescriptor> written_indexes,
                        std::shared_ptr<const StatementPlan> plan, Row parameters = {});

// Creates `table` on its shards with the rows that `plan` inserts, and returns their count. It
// takes effect if the session's transaction commits. `table` has unused relation ids and no foreign
// keys, and `plan` does not read it. The caller must store its catalog entry in the same client
// statement.
Task<uint64_t> load_new_table(SessionContext& session, const RelationDescriptor& table,
                              std::shared_ptr<const StatementPlan> plan, Row parameters = {});

}  // namespace tessera
