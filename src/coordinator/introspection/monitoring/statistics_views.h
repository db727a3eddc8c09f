#pragma once

#include "coordinator/introspection/monitoring/statement_statistics.h"
#include "runtime/task.h"

// pg_stat_statements and tessera_throughput, which add up the counters of all coordinator loops.
namespace tessera {

struct LoopContext;
struct SessionContext;

void register_statistics_handlers(LoopContext& loop);

// pg_stat_statements_reset. For `pattern`, see StatementStatistics::remove_entries.
Task<> reset_statement_statistics(SessionContext& caller, StatementStatistics::Key pattern);

}  // namespace tessera
