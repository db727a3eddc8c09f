#pragma once

#include "coordinator/schema/access_control/role_directory.h"
#include "coordinator/state/session_context.h"

// Applies the settings and connection limits that are stored with the roles.
namespace tessera {

// Returns the initial settings of a session of `role`, before its connection options.
std::shared_ptr<const SettingValues> build_login_settings(const SessionContext& session,
                                                          const RoleDirectory& roles,
                                                          const proto::Role& role);

// Throws 53300 if the role or the database of `session` has too many sessions in the cluster.
Task<> check_connection_limits(SessionContext& session, std::shared_ptr<const RoleDirectory> roles);

// pg_reload_conf: gives the settings of ALTER SYSTEM to the sessions of all coordinators.
Task<> reload_system_settings(SessionContext& session);
void register_reload_handler(LoopContext& loop);

}  // namespace tessera
