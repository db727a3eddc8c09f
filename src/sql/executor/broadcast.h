#pragma once

#include <functional>
#include <memory>

#include "sql/executor/operator.h"
#include "sql/executor/statement_execution.h"

// Sends the rows of a reference table to the workers (docs/reference/reference-tables.md).
namespace tessera {

// Returns the values of all rows of `root`. Throws kBroadcastTooLarge beyond the limit.
Task<Row> read_broadcast_values(const PlanNode& root, ExecutionContext& context);
OperatorPtr create_broadcast_operator(const BroadcastScanNode& node, ExecutionContext& context);

// Runs `execution`. If that throws kBroadcastTooLarge, runs the result of `start_fallback` instead.
std::unique_ptr<StatementExecution> add_fallback(
    std::unique_ptr<StatementExecution> execution,
    std::function<std::unique_ptr<StatementExecution>()> start_fallback);

}  // namespace tessera
