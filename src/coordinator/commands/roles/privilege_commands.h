#pragma once

#include "coordinator/state/session_context.h"
#include "sql/parser/ast_access_control.h"

// The commands that change the owners and access control lists of objects. No shard checks those,
// so a table keeps its version, and the commands do not wait for its readers and writers.
namespace tessera {

Task<> change_privileges(SessionContext& session, const ast::GrantStatement& statement);
// Runs the OWNER TO actions of `statement`.
Task<> change_owner(SessionContext& session, const ast::AlterStatement& statement);
Task<> reassign_owned_objects(SessionContext& session,
                              const ast::ReassignOwnedStatement& statement);
Task<> drop_owned_objects(SessionContext& session, const ast::DropOwnedStatement& statement);

}  // namespace tessera
