#pragma once

#include <variant>

#include "sql/parser/ast_schema_change.h"

// The syntax tree of the statements about roles and privileges. A role is a name, "public",
// kSessionUserRole, or an empty string for CURRENT_USER.
namespace tessera::ast {

// No role can have this name.
inline constexpr std::string_view kSessionUserRole = "none";

// GRANT or REVOKE of privileges.
struct GrantStatement {
  bool is_revoke = false;
  ObjectKind kind = ObjectKind::kTable;
  // With `is_for_schemas`, the schemas of ALL TABLES or ALL SEQUENCES.
  std::vector<ObjectName> objects;
  bool is_for_schemas = false;
  // Those on whole objects. Empty for ALL, unless there are `column_privileges`.
  std::vector<std::string> privileges;
  struct ColumnPrivilege {
    // Empty for ALL.
    std::string name;
    std::vector<std::string> columns;
  };
  std::vector<ColumnPrivilege> column_privileges;
  std::vector<std::string> grantees;
  std::string grantor;
  // WITH GRANT OPTION, or GRANT OPTION FOR.
  bool has_grant_option = false;
  bool is_cascading = false;
};

// GRANT or REVOKE of roles.
struct GrantRoleStatement {
  bool is_revoke = false;
  std::vector<std::string> roles;
  std::vector<std::string> members;
  bool has_admin_option = false;
  std::string grantor;
};

// CREATE ROLE or ALTER ROLE with options. The `list` of an option has roles.
struct DefineRoleStatement {
  std::string role;
  bool is_new = false;
  std::vector<Option> options;
  // ALTER GROUP ... DROP USER.
  bool removes_members = false;
};

struct RenameRoleStatement {
  std::string role;
  std::string new_name;
};

// ALTER ROLE, ALTER DATABASE or ALTER SYSTEM with SET or RESET.
struct StoredSettingStatement {
  std::string_view command_tag;
  SetStatement setting;
  // Unset for all roles, and for all databases.
  std::optional<std::string> role{};
  std::optional<std::string> database{};
  bool is_system = false;
};

struct AlterDatabaseStatement {
  std::string name;
  std::vector<Option> options;
};

struct DropRoleStatement {
  std::vector<std::string> roles;
  bool if_exists = false;
};

struct ReassignOwnedStatement {
  std::vector<std::string> roles;
  std::string new_owner;
};

struct DropOwnedStatement {
  std::vector<std::string> roles;
  bool is_cascading = false;
};

struct AccessChange {
  std::variant<GrantStatement, GrantRoleStatement, DefineRoleStatement, RenameRoleStatement,
               StoredSettingStatement, AlterDatabaseStatement, DropRoleStatement,
               ReassignOwnedStatement, DropOwnedStatement>
      node;
};

}  // namespace tessera::ast
