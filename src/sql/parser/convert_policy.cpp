#include "sql/parser/schema_change_converter.h"

namespace tessera::raw_tree {

ast::PolicyStatement SchemaChangeConverter::convert_alter_policy(const AlterPolicyStmt& node) {
  ast::PolicyStatement statement{
      .action = ast::PolicyStatement::Action::kAlter,
      .name = node.policy_name,
      .table = {.name = convert_table_name(*node.table)},
      .using_condition = converter_.convert_optional_expression(node.qual),
      .check_condition = converter_.convert_optional_expression(node.with_check),
      .referenced_tables = converter_.referenced_tables_};
  for (const ListCell& cell : get_cells(node.roles))
    statement.roles.push_back(convert_role(cast_node<RoleSpec>(cell.ptr_value)));
  return statement;
}

ast::PolicyStatement SchemaChangeConverter::convert_create_policy(const CreatePolicyStmt& node) {
  ast::PolicyStatement statement = convert_alter_policy(
      {T_AlterPolicyStmt, node.policy_name, node.table, node.roles, node.qual, node.with_check});
  statement.action = ast::PolicyStatement::Action::kCreate;
  statement.is_permissive = node.permissive;
  constexpr std::pair<std::string_view, char> kCommands[] = {
      {"select", 'r'}, {"insert", 'a'}, {"update", 'w'}, {"delete", 'd'}};
  for (const auto& [name, command] : kCommands) {
    if (name == node.cmd_name) statement.command = command;
  }
  return statement;
}

}  // namespace tessera::raw_tree
