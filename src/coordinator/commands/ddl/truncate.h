#pragma once

#include "coordinator/state/session_context.h"

namespace tessera {

Task<> truncate_tables(SessionContext& session, const ast::TruncateStatement& statement);

}  // namespace tessera
