#pragma once

#include "coordinator/state/session_context.h"

namespace tessera {

// Parses and runs the body of `statement`.
Task<> run_do_block(SessionContext& session, const ast::DoStatement& statement);

}  // namespace tessera
