#pragma once

#include "coordinator/state/session_context.h"
#include "sql/parser/ast_access_control.h"

// The commands that create, change and drop roles and their memberships.
namespace tessera {

Task<> define_role(SessionContext& session, const ast::DefineRoleStatement& statement);
Task<> rename_role(SessionContext& session, const ast::RenameRoleStatement& statement);
Task<> drop_roles(SessionContext& session, const ast::DropRoleStatement& statement);
Task<> change_memberships(SessionContext& session, const ast::GrantRoleStatement& statement);

}  // namespace tessera
