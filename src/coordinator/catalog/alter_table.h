#pragma once

#include "coordinator/session_context.h"

namespace tessera {

Task<> alter_column_options(SessionContext& session,
                            const ast::AlterColumnOptionsStatement& statement);
// Rewrites the table, because rows are stored by their primary key.
Task<> add_table_primary_key(SessionContext& session, const ast::AddPrimaryKeyStatement& statement);

}  // namespace tessera
