#pragma once

#include "coordinator/state/session_context.h"
#include "coordinator/state/transaction_block.h"

namespace tessera {

// Runs data definition in the session's transaction and returns its command tag. Returns nothing
// for another kind of statement.
Task<std::optional<std::string_view>> run_definition(SessionContext& session,
                                                     TransactionBlock& block,
                                                     const CompiledStatement& compiled,
                                                     const Row& parameters);

}  // namespace tessera
