#pragma once

#include "coordinator/state/transaction_block.h"

namespace tessera {

// Runs VACUUM, which returns when the live workers have freed what they can, or ANALYZE, which only
// checks its arguments because the planner uses no statistics.
Task<> run_vacuum(SessionContext& session, TransactionBlock& block,
                  const ast::VacuumStatement& statement);

}  // namespace tessera
