#pragma once

#include "coordinator/execution/compiled_statement.h"
#include "coordinator/execution/speculation/transaction_speculation.h"

namespace tessera {

// Precedes `command`, which is not plannable, and ends the speculation that it does not allow.
// execute_statement does that for the plannable statements.
Task<> restrict_speculation(TransactionSpeculation& speculation, const CompiledStatement& command);

}  // namespace tessera
