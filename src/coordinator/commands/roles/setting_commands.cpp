#include "coordinator/commands/roles/setting_commands.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>

#include <algorithm>

#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/commands/roles/role_editor.h"
#include "coordinator/state/session_identity.h"

namespace tessera {
namespace {

using SettingList = google::protobuf::RepeatedPtrField<proto::Role::Setting>;

// Locks the entry, so that the database cannot be dropped meanwhile.
Task<DescriptorPtr> lock_database(SessionContext& session, std::string name) {
  const ast::ObjectName object{.kind = ast::ObjectKind::kDatabase,
                               .name = {.name = std::move(name)}};
  co_return co_await lock_object(session, object, /*requires_kind=*/true);
}

void authorize_stored_setting(const ast::SetStatement& change, bool is_superuser) {
  if (is_role_setting(change.name)) {
    throw SqlError(SqlState::kFeatureNotSupported, R"(a stored value for "{}" is not supported)",
                   change.name);
  }
  const SettingDefinition* definition = find_setting_definition(change.name);
  if (definition == nullptr) return;
  authorize_setting_change(*definition, is_superuser);
  if ((definition->flags & SettingDefinition::kRoleLimit) != 0 && !is_superuser) {
    throw SqlError(SqlState::kInsufficientPrivilege,
                   R"(permission denied to change a role's parameter "{}")", definition->name);
  }
}

// `owner` completes "the settings of".
void edit_settings(const SessionContext& session, const RoleEditor& editor,
                   const ast::SetStatement& change, std::string_view owner, SettingList& settings) {
  using enum ast::SetStatement::Kind;
  const bool is_superuser = editor.get_actor().is_superuser();
  authorize_stored_setting(change, is_superuser);
  const SettingDefinition* definition = find_setting_definition(change.name);
  const std::string name(definition == nullptr ? change.name : definition->name);
  const auto is_replaced = [&](const proto::Role::Setting& setting) {
    if (change.kind != kResetAll) return setting.name() == name;
    const SettingDefinition* stored = find_setting_definition(setting.name());
    return is_superuser || stored == nullptr ||
           (stored->flags & (SettingDefinition::kSuperuser | SettingDefinition::kRoleLimit)) == 0;
  };
  settings.erase(std::remove_if(settings.begin(), settings.end(), is_replaced), settings.end());
  if (change.kind != kSetValue) return;
  SessionSettings validated(session.loop.default_settings, {});
  validated.apply_statement(change);
  proto::Role::Setting& setting = *settings.Add();
  setting.set_name(name);
  setting.set_value(validated.get_setting(name));
  size_t total_size = 0;
  for (const proto::Role::Setting& stored : settings) total_size += stored.ByteSizeLong();
  check_stored_size(editor, fmt::format("settings of {}", owner), total_size);
}

// `database_oid` is 0 if `statement` names no database.
Task<> apply_stored_setting(const SessionContext& session, RoleEditor& editor,
                            const ast::StoredSettingStatement& statement, uint32_t database_oid) {
  const ast::SetStatement& change = statement.setting;
  if (statement.is_system) {
    edit_settings(session, editor, change, "the system", editor.get_system_settings());
  } else if (!statement.role) {
    edit_settings(session, editor, change, "the database",
                  *editor.open_scope(database_oid, 0).mutable_settings());
  } else {
    proto::Role& role = get_altered_role(editor, *statement.role, /*is_self_service=*/true);
    require_alterable_role(role);
    edit_settings(session, editor, change, fmt::format(R"(role "{}")", role.name()),
                  database_oid != 0
                      ? *editor.open_scope(database_oid, role.oid()).mutable_settings()
                      : *role.mutable_settings());
  }
  co_return;
}

Task<> apply_connection_limit(RoleEditor& editor, uint32_t database_oid,
                              std::optional<uint32_t> limit) {
  proto::SettingScope& scope = editor.open_scope(database_oid, 0);
  limit ? scope.set_connection_limit(*limit) : scope.clear_connection_limit();
  co_return;
}

Task<> apply_database_drop(RoleEditor& editor, uint32_t database_oid) {
  editor.remove_database_scopes(database_oid);
  co_return;
}

}  // namespace

Task<> change_stored_setting(SessionContext& session,
                             const ast::StoredSettingStatement& statement) {
  DescriptorPtr database;
  if (statement.database) database = co_await lock_database(session, *statement.database);
  if (!statement.role) {
    const RoleRights rights = co_await session.access.load_rights();
    database ? rights.require_ownership(*database)
             : rights.require_superuser("alter settings globally");
  }
  co_await RoleEditor::edit_roles(session, [&](RoleEditor& editor) {
    return apply_stored_setting(session, editor, statement, database ? database->oid : 0);
  });
}

std::optional<uint32_t> parse_connection_limit(const ast::Option& option) {
  int32_t limit = -1;
  if (option.value && !absl::SimpleAtoi(*option.value, &limit))
    throw SqlError(SqlState::kSyntaxError, "{} requires an integer value", option.name);
  if (limit < -1)
    throw SqlError(SqlState::kInvalidParameterValue, "invalid connection limit: {}", limit);
  if (limit == -1) return std::nullopt;
  return limit;
}

Task<> set_database_connection_limit(SessionContext& session, uint32_t database_oid,
                                     std::optional<uint32_t> limit) {
  co_await RoleEditor::edit_roles(session, [&](RoleEditor& editor) {
    return apply_connection_limit(editor, database_oid, limit);
  });
}

Task<> alter_database(SessionContext& session, const ast::AlterDatabaseStatement& statement) {
  const DescriptorPtr database = co_await lock_database(session, statement.name);
  (co_await session.access.load_rights()).require_ownership(*database);
  for (const ast::Option& option : statement.options) {
    if (option.name != "connection_limit") {
      throw SqlError(SqlState::kFeatureNotSupported, "ALTER DATABASE with {} is not supported",
                     absl::AsciiStrToUpper(option.name));
    }
    co_await set_database_connection_limit(session, database->oid, parse_connection_limit(option));
  }
}

Task<> drop_database_settings(SessionContext& session, uint32_t database_oid) {
  co_await RoleEditor::edit_roles(
      session, [&](RoleEditor& editor) { return apply_database_drop(editor, database_oid); });
}

}  // namespace tessera
