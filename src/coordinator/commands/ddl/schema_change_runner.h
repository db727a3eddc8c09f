#pragma once

#include "coordinator/state/transaction_block.h"

namespace tessera {

// Runs `change` in the session's transaction, and returns its command tag.
Task<std::string> run_schema_change(SessionContext& session, TransactionBlock& block,
                                    const ast::SchemaChange& change,
                                    std::span<const DataType> parameter_types,
                                    const Row& parameters);

}  // namespace tessera
