#include <algorithm>

#include "sql/parser/ast_access_control.h"
#include "sql/parser/schema_change_converter.h"

namespace tessera::raw_tree {
namespace {

std::vector<std::string> convert_roles(const void* list) {
  std::vector<std::string> roles;
  for (const ListCell& cell : get_cells(list))
    roles.push_back(convert_role(cast_node<RoleSpec>(cell.ptr_value)));
  return roles;
}

std::vector<std::string> convert_granted_roles(const List* list) {
  std::vector<std::string> names;
  for (const ListCell& cell : get_cells(list)) {
    const auto& privilege = cast_node<AccessPriv>(cell.ptr_value);
    if (privilege.cols != nullptr)
      throw SqlError(SqlState{encode_sqlstate("0LP01")}, "a granted role cannot have column names");
    names.emplace_back(privilege.priv_name);
  }
  return names;
}

ast::GrantStatement convert_grant(Converter& converter, const GrantStmt& node) {
  const std::optional<ast::ObjectKind> kind = convert_object_kind(node.objtype);
  if (!kind) {
    throw_unsupported(
        "a privilege on other objects than tables, views, sequences, types, routines, schemas "
        "and databases");
  }
  ast::GrantStatement statement{
      .is_revoke = !node.is_grant,
      .kind = *kind,
      .is_for_schemas = node.targtype != ACL_TARGET_OBJECT,
      .grantees = convert_roles(node.grantees),
      .grantor = node.grantor != nullptr ? convert_role(*node.grantor) : "",
      .has_grant_option = node.grant_option,
      .is_cascading = node.behavior == DROP_CASCADE};
  for (const ListCell& cell : get_cells(node.privileges)) {
    const auto& privilege = cast_node<AccessPriv>(cell.ptr_value);
    if (privilege.cols == nullptr) {
      statement.privileges.emplace_back(privilege.priv_name);
    } else {
      statement.column_privileges.push_back(
          {copy_optional_string(privilege.priv_name), convert_names(privilege.cols)});
    }
  }
  for (const ListCell& cell : get_cells(node.objects)) {
    statement.objects.push_back(convert_object(converter, statement.kind, cell.ptr_value));
  }
  return statement;
}

ast::GrantRoleStatement convert_grant_role(const GrantRoleStmt& node) {
  return {!node.is_grant, convert_granted_roles(node.granted_roles),
          convert_roles(node.grantee_roles), node.admin_opt,
          node.grantor != nullptr ? convert_role(*node.grantor) : ""};
}

std::vector<ast::Option> convert_role_options(const List* list) {
  std::vector<ast::Option> options;
  for (const ListCell& cell : get_cells(list)) {
    const auto& element = cast_node<DefElem>(cell.ptr_value);
    ast::Option& option = options.emplace_back();
    option.name = element.defname;
    if (element.arg == nullptr) continue;
    if (IsA(element.arg, List)) {
      option.list = convert_roles(element.arg);
    } else if (IsA(element.arg, Boolean)) {
      option.value = cast_node<Boolean>(element.arg).boolval ? "true" : "false";
    } else if (IsA(element.arg, Integer)) {
      option.value = std::to_string(cast_node<Integer>(element.arg).ival);
    } else {
      option.value = cast_node<String>(element.arg).sval;
    }
  }
  return options;
}

ast::StoredSettingStatement convert_stored_setting(Converter& converter,
                                                   std::string_view command_tag,
                                                   const VariableSetStmt* node) {
  const ast::Statement statement = converter.convert_statement(&cast_node<Node>(node));
  const auto* setting = std::get_if<ast::SetStatement>(&statement.node);
  if (setting == nullptr) throw_unsupported(std::string(command_tag) + " with SET TRANSACTION");
  return {command_tag, *setting};
}

std::optional<ast::AccessChange> convert_node(Converter& converter, const Node* node) {
  switch (nodeTag(node)) {
    case T_GrantStmt:
      return {{convert_grant(converter, cast_node<GrantStmt>(node))}};
    case T_GrantRoleStmt:
      return {{convert_grant_role(cast_node<GrantRoleStmt>(node))}};
    case T_CreateRoleStmt: {
      const auto& create = cast_node<CreateRoleStmt>(node);
      std::vector<ast::Option> options = convert_role_options(create.options);
      if (create.stmt_type == ROLESTMT_USER &&
          std::ranges::count(options, "canlogin", &ast::Option::name) == 0) {
        options.push_back({.name = "canlogin", .value = "true"});
      }
      return {{ast::DefineRoleStatement{create.role, true, std::move(options)}}};
    }
    case T_AlterRoleStmt: {
      const auto& alter = cast_node<AlterRoleStmt>(node);
      return {{ast::DefineRoleStatement{convert_role(*alter.role), false,
                                        convert_role_options(alter.options), alter.action < 0}}};
    }
    case T_AlterRoleSetStmt: {
      const auto& alter = cast_node<AlterRoleSetStmt>(node);
      auto statement = convert_stored_setting(converter, "ALTER ROLE", alter.setstmt);
      if (alter.role != nullptr) statement.role = convert_role(*alter.role);
      if (alter.database != nullptr) statement.database = alter.database;
      return {{std::move(statement)}};
    }
    case T_AlterDatabaseSetStmt: {
      const auto& alter = cast_node<AlterDatabaseSetStmt>(node);
      auto statement = convert_stored_setting(converter, "ALTER DATABASE", alter.setstmt);
      statement.database = alter.dbname;
      return {{std::move(statement)}};
    }
    case T_AlterSystemStmt: {
      auto statement = convert_stored_setting(converter, "ALTER SYSTEM",
                                              cast_node<AlterSystemStmt>(node).setstmt);
      statement.is_system = true;
      return {{std::move(statement)}};
    }
    case T_AlterDatabaseStmt: {
      const auto& alter = cast_node<AlterDatabaseStmt>(node);
      return {{ast::AlterDatabaseStatement{alter.dbname, convert_options(alter.options)}}};
    }
    case T_RenameStmt: {
      const auto& rename = cast_node<RenameStmt>(node);
      if (rename.renameType != OBJECT_ROLE) return std::nullopt;
      return {{ast::RenameRoleStatement{rename.subname, rename.newname}}};
    }
    case T_DropRoleStmt: {
      const auto& drop = cast_node<DropRoleStmt>(node);
      return {{ast::DropRoleStatement{convert_roles(drop.roles), drop.missing_ok}}};
    }
    case T_ReassignOwnedStmt: {
      const auto& reassign = cast_node<ReassignOwnedStmt>(node);
      return {{ast::ReassignOwnedStatement{convert_roles(reassign.roles),
                                           convert_role(*reassign.newrole)}}};
    }
    case T_DropOwnedStmt: {
      const auto& drop = cast_node<DropOwnedStmt>(node);
      return {{ast::DropOwnedStatement{convert_roles(drop.roles), drop.behavior == DROP_CASCADE}}};
    }
    default:
      return std::nullopt;
  }
}

}  // namespace

std::string convert_role(const RoleSpec& role) {
  if (role.roletype == ROLESPEC_SESSION_USER) return std::string(ast::kSessionUserRole);
  return role.roletype == ROLESPEC_PUBLIC ? "public" : copy_optional_string(role.rolename);
}

std::optional<ast::SchemaChange> convert_access_change(Converter& converter, const Node* node) {
  std::optional<ast::AccessChange> change = convert_node(converter, node);
  if (!change) return std::nullopt;
  return {{ast::AccessChangeStatement{std::make_shared<ast::AccessChange>(std::move(*change))}}};
}

}  // namespace tessera::raw_tree
