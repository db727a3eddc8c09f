#pragma once

#include "coordinator/schema/access_control/roles.pb.h"
#include "coordinator/state/session_context.h"
#include "pgwire/scram.h"

// Which role a session acts as: login, SET ROLE and SET SESSION AUTHORIZATION.
namespace tessera {

// Returns nothing if there is no role `name`, or it has no password or an expired one.
Task<std::optional<ScramVerifier>> find_role_verifier(LoopContext& loop, std::string name);
bool has_expired_password(const LoopContext& loop, const proto::Role& role);

// Makes the authenticated user of `startup` the session's role, in the database that has been
// selected. Throws 28000 or 42501 if it may not log in or connect.
Task<> log_in_session(SessionContext& session, SessionStartup startup);

// Precedes a client's change of a setting. Throws 42501 if that is reserved for superusers, and the
// current role is none now.
Task<> authorize_setting(SessionContext& session, std::string_view name);

// Runs `task` with the owner of a table as the current role. Calls do not nest.
Task<> run_as_owner(SessionContext& session, uint32_t table_oid, Task<> task);

bool is_role_setting(std::string_view name);
// Like SessionSettings::change_setting, if is_role_setting(name).
Task<> change_role_setting(SessionContext& session, std::string name,
                           std::optional<std::string> value, bool is_local);
Task<RoleIdentity> load_owner_identity(SessionContext& session, const RelationDescriptor& entry);

}  // namespace tessera
