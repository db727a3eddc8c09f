#include "coordinator/state/session_identity.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/ascii.h>
#include <spdlog/spdlog.h>

#include "coordinator/schema/access_control/role_directory.h"
#include "coordinator/state/stored_settings.h"
#include "pgwire/null_client.h"
#include "pgwire/startup.h"
#include "types/time_zone.h"

namespace tessera {
namespace {

// The bootstrap role must be able to log in while the catalog is unavailable. It then gets the
// cached roles, which can be null.
Task<std::shared_ptr<const RoleDirectory>> try_load_roles(SessionContext& session) {
  try {
    if (has_live_majority(session.loop.cluster_view.get_map(), /*shard_id=*/0))
      co_return co_await session.access.load_roles();
  } catch (const SqlError& error) {
    spdlog::warn("a session starts without the current stored settings: {}", error.message);
  }
  co_return session.loop.role_cache.roles;
}

}  // namespace

bool has_expired_password(const LoopContext& loop, const proto::Role& role) {
  const int64_t now =
      convert_unix_nanoseconds_to_timestamp(static_cast<int64_t>(loop.event_loop.get_wall_time()));
  return role.has_password_expiry_time() && role.password_expiry_time() < now;
}

Task<std::optional<ScramVerifier>> find_role_verifier(LoopContext& loop, std::string name) {
  NullClient client;
  SessionContext session(loop, {}, client);
  const SessionTransaction::StatementScope scope(session.transaction);
  const auto roles = co_await session.access.load_roles();
  const proto::Role* role = roles->find_role(name);
  if (role == nullptr || has_expired_password(loop, *role)) co_return std::nullopt;
  std::optional<ScramVerifier> verifier = parse_scram_verifier(role->scram_verifier());
  if (verifier)
    verifier->login_generation = uint64_t{role->oid()} << 32 | role->login_revocation_count();
  co_return verifier;
}

Task<> log_in_session(SessionContext& session, SessionStartup startup) {
  const std::string name(find_startup_parameter(startup, "user"));
  if (name.empty() || name == session.loop.options.user) {
    if (const auto roles = co_await try_load_roles(session)) {
      session.settings =
          SessionSettings(build_login_settings(session, *roles, roles->get_role(kBootstrapRoleOid)),
                          startup.parameters);
    }
    co_return;
  }
  const auto roles = co_await session.access.load_roles();
  const proto::Role* role = roles->find_role(name);
  if (role == nullptr || (!role->can_log_in() && !startup.is_background)) {
    throw SqlError(SqlState::kInvalidAuthorizationSpecification,
                   R"(role "{}" is not permitted to log in)", name);
  }
  const RoleRights rights = co_await session.access.load_rights(role->oid());
  if (!startup.is_background)
    rights.require_privilege(*co_await session.access.load_database(), kConnectPrivilege);

  session.settings =
      SessionSettings(build_login_settings(session, *roles, *role), startup.parameters);
  if (!startup.is_background) co_await check_connection_limits(session, roles);
}

Task<> authorize_setting(SessionContext& session, std::string_view name) {
  const SettingDefinition* definition = find_setting_definition(name);
  if (definition == nullptr ||
      (definition->flags & (SettingDefinition::kSuperuser | SettingDefinition::kRoleLimit)) == 0)
    co_return;
  const RoleRights rights = co_await session.access.load_rights();
  session.settings.update_superuser_attribute(rights.is_superuser());
  authorize_setting_change(*definition, rights.is_superuser());
}

bool is_role_setting(std::string_view name) {
  const std::string lowercase_name = absl::AsciiStrToLower(std::string(name));
  return lowercase_name == "role" || lowercase_name == "session_authorization";
}

Task<RoleIdentity> load_owner_identity(SessionContext& session, const RelationDescriptor& entry) {
  const auto roles = co_await session.access.load_roles();
  const proto::Role& role = roles->get_role(get_owner_oid(entry));
  co_return RoleIdentity{get_owner_oid(entry), role.name(), role.is_superuser()};
}

Task<> run_as_owner(SessionContext& session, uint32_t table_oid, Task<> task) {
  const DescriptorPtr table = co_await session.catalog.find_object(table_oid);
  if (!table)
    throw SqlError(SqlState::kSerializationFailure, "the table with OID {} has been dropped",
                   table_oid);
  RoleIdentity owner = session.settings.get_current_role();
  if (owner.oid != get_owner_oid(*table)) owner = co_await load_owner_identity(session, *table);
  const RoleIdentity* outer_role = session.settings.get_role_override();
  session.settings.set_role_override(&owner);
  const absl::Cleanup end_override = [&] { session.settings.set_role_override(outer_role); };
  co_await std::move(task);
}

Task<> change_role_setting(SessionContext& session, std::string name,
                           std::optional<std::string> value, bool is_local) {
  SessionSettings& settings = session.settings;
  if (settings.has_role_override()) {
    throw SqlError(
        SqlState::kInsufficientPrivilege,
        R"(cannot set parameter "{}" within a security-definer function or a referential action)",
        name);
  }
  const bool is_set_role = absl::AsciiStrToLower(name) == "role";
  const RoleIdentity original =
      is_set_role ? settings.get_values().session_role : settings.get_login_role();
  if (!value || (is_set_role && value == "none")) {
    co_return settings.change_roles(original, std::nullopt, is_local);
  }
  const auto roles = co_await session.access.load_roles();
  const proto::Role* role = roles->find_role(*value);
  if (role == nullptr)
    throw SqlError(SqlState::kInvalidParameterValue, R"(role "{}" does not exist)", *value);
  const bool is_permitted =
      roles->get_role(original.oid).is_superuser() ||
      (is_set_role ? roles->is_member(original.oid, role->oid()) : original.oid == role->oid());
  if (!is_permitted) {
    throw SqlError(SqlState::kInsufficientPrivilege, R"(permission denied to set {} "{}")",
                   is_set_role ? "role" : "session authorization", *value);
  }
  const RoleIdentity target{role->oid(), role->name(), role->is_superuser()};
  settings.change_roles(is_set_role ? original : target,
                        is_set_role ? std::optional(target) : std::nullopt, is_local);
}

}  // namespace tessera
