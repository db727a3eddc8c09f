#include "coordinator/state/stored_settings.h"

#include "coordinator/schema/catalog/invalidation.h"
#include "coordinator/schema/catalog/invalidation.pb.h"

namespace tessera {
namespace {

using StoredSettings = google::protobuf::RepeatedPtrField<proto::Role::Setting>;

constexpr Duration kReloadTimeout = 3s;

std::shared_ptr<const SettingValues> apply_settings(std::shared_ptr<const SettingValues> base,
                                                    const StoredSettings& stored_settings) {
  if (stored_settings.empty()) return base;
  SessionSettings settings(std::move(base), {});
  for (const auto& setting : stored_settings)
    settings.change_setting(setting.name(), setting.value(), /*is_local=*/false);
  return std::make_shared<SettingValues>(settings.get_values());
}

std::shared_ptr<const SettingValues> build_system_settings(const LoopContext& loop,
                                                           const StoredSettings& stored_settings) {
  if (stored_settings.empty()) return loop.default_settings;
  const auto values =
      std::make_shared<SettingValues>(*apply_settings(loop.default_settings, stored_settings));
  values->is_overridden.reset();
  return values;
}

Task<> send_reload_request(RpcPeer& peer, const proto::ReloadSettingsRequest& request) {
  co_await peer.call_method<proto::ReloadSettingsResponse>(request, kReloadTimeout);
}

// The count includes `session`. As in PostgreSQL, concurrent logins can all be refused.
Task<> check_session_count(SessionContext& session, proto::CountSessionsRequest request,
                           int64_t limit, std::string owner) {
  if (limit < 0) co_return;
  request.set_omits_background_sessions(true);
  const DatabaseSessions sessions =
      co_await count_sessions(session.loop.rpc_node, session.loop.cluster_view, std::move(request));
  if (std::cmp_greater(sessions.session_count, limit) || limit == 0)
    throw SqlError(SqlState::kTooManyConnections, "too many connections for {}", owner);
}

}  // namespace

std::shared_ptr<const SettingValues> build_login_settings(const SessionContext& session,
                                                          const RoleDirectory& roles,
                                                          const proto::Role& role) {
  const uint32_t database_oid = session.catalog.get_database_oid();
  auto values = build_system_settings(session.loop, roles.get_list().system_settings());
  for (const StoredSettings* settings :
       {&roles.get_scope(0, 0).settings(), &roles.get_scope(database_oid, 0).settings(),
        &role.settings(), &roles.get_scope(database_oid, role.oid()).settings()}) {
    values = apply_settings(std::move(values), *settings);
  }
  if (role.oid() == kBootstrapRoleOid) return values;
  SessionSettings settings(std::move(values), {});
  settings.change_roles({role.oid(), role.name(), role.is_superuser()}, std::nullopt,
                        /*is_local=*/false);
  return std::make_shared<SettingValues>(settings.get_values());
}

Task<> check_connection_limits(SessionContext& session,
                               std::shared_ptr<const RoleDirectory> roles) {
  const proto::Role& role = roles->get_role(session.settings.get_login_role().oid);
  if (role.is_superuser()) co_return;
  proto::CountSessionsRequest request;
  request.set_role_oid(role.oid());
  co_await check_session_count(session, request, get_connection_limit(role),
                               fmt::format(R"(role "{}")", role.name()));
  request.clear_role_oid();
  request.set_database_oid(session.catalog.get_database_oid());
  co_await check_session_count(
      session, request, get_connection_limit(roles->get_scope(request.database_oid(), 0)),
      fmt::format(R"(database "{}")", session.catalog.get_database_name()));
}

Task<> reload_system_settings(SessionContext& session) {
  (co_await session.access.load_rights()).require_superuser("reload the configuration");
  LoopContext& loop = session.loop;
  proto::ReloadSettingsRequest request;
  *request.mutable_settings() =
      (co_await session.access.load_roles())->get_list().system_settings();
  co_await call_coordinators(loop.rpc_node, loop.cluster_view,
                             [&](RpcPeer& peer) { return send_reload_request(peer, request); });
}

void register_reload_handler(LoopContext& loop) {
  loop.rpc_node.register_handler<proto::ReloadSettingsRequest>(
      [&loop](const proto::ReloadSettingsRequest& request, RpcCaller caller) {
        try {
          const auto defaults = build_system_settings(loop, request.settings());
          for (SessionActivity* activity : loop.sessions)
            activity->get_session().settings.request_reload(defaults);
          loop.rpc_node.send_response(caller, proto::ReloadSettingsResponse());
        } catch (const SqlError& error) {
          loop.rpc_node.send_error(caller, error);
        }
      });
}

}  // namespace tessera
