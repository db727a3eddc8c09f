#pragma once

#include <memory>

#include "sql/executor/execution_context.h"
#include "sql/executor/statement_execution.h"

// A point plan sends one fragment to one shard, and its few result rows are those of the statement.
// It needs no operators, and no ExecutionContext while it waits for the response.
namespace tessera {

// `execution` has not started, owns `context`, and has a `plan` with StatementPlan::point_source.
// The result delegates to it for a row limit, for EXPLAIN ANALYZE and after a deadlock.
std::unique_ptr<StatementExecution> create_point_execution(
    std::shared_ptr<const StatementPlan> plan, std::unique_ptr<StatementExecution> execution,
    ExecutionContext& context);

}  // namespace tessera
