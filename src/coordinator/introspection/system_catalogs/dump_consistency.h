#pragma once

#include "coordinator/execution/compiled_statement.h"
#include "coordinator/state/session_context.h"

namespace tessera {

// A dump reads the definitions at its snapshot, but its COPY TO and cursors are planned with the
// latest ones. Throws 40001 if the rows of `compiled` would have another meaning under the former.
// Returns its result columns with the enum labels of the snapshot. Requires
// SessionSystemCatalog::is_dump_transaction.
Task<std::vector<ResultColumn>> resolve_dumped_columns(SessionContext& session,
                                                       const CompiledStatement& compiled);

}  // namespace tessera
