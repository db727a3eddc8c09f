#include "coordinator/commands/roles/role_commands.h"

#include <absl/strings/ascii.h>

#include "coordinator/commands/ddl/object_lookup.h"
#include "coordinator/commands/roles/role_editor.h"
#include "coordinator/commands/roles/setting_commands.h"
#include "coordinator/schema/catalog/installed_extension.h"
#include "coordinator/state/session_identity.h"

namespace tessera {
namespace {

using proto::Role;

struct Attribute {
  std::string_view option_name;
  void (Role::*set_value)(bool);
  bool needs_superuser = false;
};
constexpr Attribute kAttributes[] = {{"superuser", &Role::set_is_superuser, true},
                                     {"isreplication", &Role::set_can_replicate, true},
                                     {"bypassrls", &Role::set_bypasses_row_security, true},
                                     {"inherit", &Role::set_inherits},
                                     {"createrole", &Role::set_can_create_roles},
                                     {"createdb", &Role::set_can_create_databases},
                                     {"canlogin", &Role::set_can_log_in}};

void revoke_logins(Role& role) {
  role.set_login_revocation_count(role.login_revocation_count() + 1);
}

Task<std::string> encode_password(SessionContext& session, std::string password) {
  constexpr size_t kMd5HashSize = 35;
  if (password.empty() || parse_scram_verifier(password)) co_return password;
  if (password.starts_with("md5") && password.size() == kMd5HashSize) {
    throw SqlError(SqlState::kFeatureNotSupported, "MD5 password hashes are not supported");
  }
  if (!std::ranges::all_of(password, absl::ascii_isascii)) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "a plaintext password with non-ASCII characters is not supported")
        .with_hint("Send its SCRAM-SHA-256 verifier, as psql's \\password does.");
  }
  co_await session.loop.event_loop.run_blocking(BlockingPool::kBackground, [&password] {
    password = format_scram_verifier(
        derive_scram_verifier(password, generate_secure_bytes(kScramSaltSize)));
  });
  co_return password;
}

Task<> apply_option(SessionContext& session, RoleEditor& editor,
                    const ast::DefineRoleStatement& statement, const ast::Option& option,
                    Role& role) {
  for (const std::string& name : option.list) {
    if (option.name == "addroleto") {
      editor.add_member(editor.get_role(name), role, /*has_admin_option=*/false);
    } else if (statement.removes_members) {
      editor.remove_member(role, editor.get_role(name), /*is_only_admin_option=*/false);
    } else {
      editor.add_member(role, editor.get_role(name), option.name == "adminmembers");
    }
  }
  if (!option.list.empty()) co_return;
  require_alterable_role(role);
  const std::string value = option.value.value_or("");
  const auto* attribute = std::ranges::find(kAttributes, option.name, &Attribute::option_name);
  if (attribute != std::end(kAttributes)) {
    if (attribute->needs_superuser && !editor.get_actor().is_superuser() &&
        (value == "true" || !statement.is_new)) {
      throw SqlError(SqlState::kInsufficientPrivilege,
                     "must be superuser to set SUPERUSER, REPLICATION or BYPASSRLS");
    }
    (role.*attribute->set_value)(value == "true");
    if (option.name == "canlogin" && !role.can_log_in()) revoke_logins(role);
  } else if (option.name == "password") {
    role.set_scram_verifier(co_await encode_password(session, value));
    check_stored_size(editor, fmt::format(R"(password verifier of role "{}")", role.name()),
                      role.scram_verifier().size());
  } else if (option.name == "validUntil") {
    if (has_expired_password(session.loop, role)) revoke_logins(role);
    role.set_password_expiry_time(
        parse_text_value(value, TypeId::kTimestamptz, session.transaction.get_format_context())
            .get_integer());
  } else if (option.name == "connectionlimit") {
    role.clear_connection_limit();
    if (const auto limit = parse_connection_limit(option)) role.set_connection_limit(*limit);
  } else {
    throw SqlError(SqlState::kFeatureNotSupported, "SYSID of a role is not supported");
  }
}

std::string describe_dependency(const RelationDescriptor& entry, uint32_t role_oid) {
  const std::vector<std::string> extension_names = list_owned_extensions(entry, role_oid);
  if (!extension_names.empty())
    return "owner of " + describe_schema_option(extension_names.front());
  return (entry.owner_oid == role_oid ? "owner of " : "privileges for ") + describe_entry(entry);
}

Task<> reject_dependent_objects(SessionContext& session, const Role& role) {
  std::vector<DescriptorPtr> entries = co_await session.catalog.list_entries(0);
  for (size_t index = 0; index < entries.size(); ++index) {
    const DescriptorPtr entry = entries[index];
    if (depends_on_role(*entry, role.oid())) {
      throw SqlError(SqlState::kDependentObjectsStillExist,
                     R"(role "{}" cannot be dropped because some objects depend on it)",
                     role.name())
          .with_detail(describe_dependency(*entry, role.oid()));
    }
    if (entry->kind != RelationKind::kDatabase) continue;
    const std::vector<DescriptorPtr> contents = co_await session.catalog.list_entries(entry->oid);
    entries.insert(entries.end(), contents.begin(), contents.end());
  }
}

Task<> apply_role_definition(SessionContext& session, RoleEditor& editor,
                             const ast::DefineRoleStatement& statement) {
  const std::vector<ast::Option>& options = statement.options;
  for (const ast::Option& option : options) {
    if (std::ranges::count(options, option.name, &ast::Option::name) > 1)
      throw SqlError(SqlState::kSyntaxError, "conflicting or redundant options");
  }
  uint32_t new_oid = 0;
  if (statement.is_new) new_oid = co_await session.catalog.allocate_oid();
  Role& role = statement.is_new
                   ? editor.add_role(new_oid, statement.role)
                   : get_altered_role(editor, statement.role,
                                      options.size() == 1 && options[0].name == "password");
  if (role.can_replicate() && !editor.get_actor().is_superuser()) {
    throw SqlError(SqlState::kInsufficientPrivilege,
                   "must be superuser to alter replication roles");
  }
  // Who may change a role's members depends on its attributes, so those come first.
  for (const bool is_attribute_pass : {true, false}) {
    for (const ast::Option& option : options) {
      if (option.list.empty() == is_attribute_pass)
        co_await apply_option(session, editor, statement, option, role);
    }
  }
}

Task<> apply_role_name(SessionContext& session, RoleEditor& editor,
                       const ast::RenameRoleStatement& statement) {
  Role& role = editor.get_role(statement.role);
  if (role.oid() == editor.get_actor().oid() ||
      role.oid() == session.settings.get_values().session_role.oid) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "current user and session user cannot be renamed");
  }
  editor.require_authority(role, "rename");
  require_alterable_role(role);
  editor.set_name(role, statement.new_name);
  co_return;
}

Task<> apply_role_drop(SessionContext& session, RoleEditor& editor,
                       const ast::DropRoleStatement& statement) {
  editor.require_authority(Role(), "drop");
  for (const std::string& name : statement.roles) {
    if (name.empty() || name == "public" || name == ast::kSessionUserRole) {
      throw SqlError(SqlState::kInvalidParameterValue,
                     "cannot use special role specifier in DROP ROLE");
    }
    if (statement.if_exists && !editor.has_role(name)) {
      editor.send_notice(NoticeSeverity::kNotice, {SqlState::kSuccessfulCompletion,
                                                   R"(role "{}" does not exist, skipping)", name});
      continue;
    }
    const Role& role = editor.get_role(name);
    for (const uint32_t oid :
         {editor.get_actor().oid(), session.settings.get_values().session_role.oid}) {
      if (oid == role.oid())
        throw SqlError(SqlState::kObjectInUse, "current user cannot be dropped");
    }
    editor.require_authority(role, "drop");
    reject_system_role(role);
    co_await session.access.lock_dropped_role(role.oid());
    co_await reject_dependent_objects(session, role);
    editor.remove_role(role.oid());
  }
}

Task<> apply_role_grant(RoleEditor& editor, const ast::GrantRoleStatement& statement) {
  editor.set_grantor(editor.get_role(statement.grantor));
  const auto change_member =
      statement.is_revoke ? &RoleEditor::remove_member : &RoleEditor::add_member;
  for (const std::string& role : statement.roles) {
    for (const std::string& member : statement.members) {
      (editor.*change_member)(editor.get_role(role), editor.get_role(member),
                              statement.has_admin_option);
    }
  }
  co_return;
}

}  // namespace

Task<> define_role(SessionContext& session, const ast::DefineRoleStatement& statement) {
  co_await RoleEditor::edit_roles(session, [&](RoleEditor& editor) {
    return apply_role_definition(session, editor, statement);
  });
}

Task<> rename_role(SessionContext& session, const ast::RenameRoleStatement& statement) {
  co_await RoleEditor::edit_roles(
      session, [&](RoleEditor& editor) { return apply_role_name(session, editor, statement); });
}

Task<> drop_roles(SessionContext& session, const ast::DropRoleStatement& statement) {
  co_await RoleEditor::edit_roles(
      session, [&](RoleEditor& editor) { return apply_role_drop(session, editor, statement); });
}

Task<> change_memberships(SessionContext& session, const ast::GrantRoleStatement& statement) {
  co_await RoleEditor::edit_roles(
      session, [&](RoleEditor& editor) { return apply_role_grant(editor, statement); });
}

}  // namespace tessera
