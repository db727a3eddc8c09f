#pragma once

#include "coordinator/execution/command_runner.h"
#include "coordinator/state/transaction_block.h"

namespace tessera {

// Runs the CALL in `portal`. Returns one row if the procedure has output parameters.
Task<std::vector<Row>> run_procedure_call(SessionContext& session, CommandRunner& commands,
                                          TransactionBlock& block, Portal& portal);

}  // namespace tessera
