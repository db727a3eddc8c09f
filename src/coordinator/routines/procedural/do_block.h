#pragma once

#include "coordinator/execution/command_runner.h"
#include "coordinator/state/transaction_block.h"

namespace tessera {

// Parses and runs the body of `statement`.
Task<> run_do_block(SessionContext& session, CommandRunner& commands, TransactionBlock& block,
                    const ast::DoStatement& statement);

}  // namespace tessera
