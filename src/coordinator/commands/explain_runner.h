#pragma once

#include <vector>

#include "coordinator/session/portal_table.h"

namespace tessera {

// Whether the result has the type json instead of text.
bool is_json_format(const ast::ExplainStatement& statement);

// Returns the rows of `statement`. `target` has the query to explain, which ANALYZE runs.
Task<std::vector<Row>> run_explain(SessionContext& session, StatementCompiler& compiler,
                                   const ast::ExplainStatement& statement, Portal& target);

}  // namespace tessera
