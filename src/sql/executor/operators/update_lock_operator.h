#pragma once

#include "sql/executor/operator.h"

namespace tessera {

// Locks the rows of `scan` for `update`. A row whose key the update changes gets kUpdateLock at
// once: a later upgrade would deadlock with a KEY SHARE holder that goes on to update the row.
OperatorPtr create_update_lock_operator(const ScanNode& scan, const UpdateNode& update,
                                        OperatorPtr input, ExecutionContext& context);

}  // namespace tessera
