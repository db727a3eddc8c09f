#pragma once

#include "coordinator/execution/portal.h"

namespace tessera {

// Runs the CALL in `portal`. Returns one row if the procedure has output parameters.
Task<std::vector<Row>> run_procedure_call(SessionContext& session, Portal& portal);

}  // namespace tessera
