#pragma once

#include <optional>

#include "coordinator/state/session_context.h"
#include "sql/parser/ast_access_control.h"

// The commands that store what state/stored_settings.h applies to sessions.
namespace tessera {

Task<> change_stored_setting(SessionContext& session, const ast::StoredSettingStatement& statement);
Task<> alter_database(SessionContext& session, const ast::AlterDatabaseStatement& statement);

// Returns nothing for -1. Throws 22023.
std::optional<uint32_t> parse_connection_limit(const ast::Option& option);
Task<> set_database_connection_limit(SessionContext& session, uint32_t database_oid,
                                     std::optional<uint32_t> limit);
Task<> drop_database_settings(SessionContext& session, uint32_t database_oid);

}  // namespace tessera
