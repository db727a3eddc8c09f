#include "sql/parser/schema_change_converter.h"

namespace tessera::raw_tree {

ast::CreateTriggerStatement SchemaChangeConverter::convert_create_trigger(
    const CreateTrigStmt& node) {
  if (node.constrrel != nullptr) throw_unsupported("CREATE CONSTRAINT TRIGGER with FROM");
  ast::CreateTriggerStatement statement{
      .name = node.trigname,
      .table = {.name = convert_table_name(*node.relation)},
      .function = {.kind = ast::ObjectKind::kFunction,
                   .name = convert_qualified_name(get_cells(node.funcname)),
                   .routine = std::make_shared<ast::RoutineSelector>(std::vector<ast::TypeName>())},
      .type = static_cast<uint8_t>(node.timing | node.events | (node.row ? 1 : 0)),
      .arguments = convert_names(node.args),
      .columns = convert_names(node.columns),
      .condition = converter_.convert_optional_expression(node.whenClause),
      .is_replacing = node.replace,
      .is_constraint = node.isconstraint,
      .is_deferrable = node.deferrable,
      .is_initially_deferred = node.initdeferred};
  for (const ListCell& cell : get_cells(node.transitionRels)) {
    const auto& transition = cast_node<TriggerTransition>(cell.ptr_value);
    if (!transition.isTable) throw_unsupported("ROW variable naming in the REFERENCING clause");
    std::string& name = transition.isNew ? statement.new_table_name : statement.old_table_name;
    if (!name.empty()) {
      throw SqlError(SqlState::kInvalidObjectDefinition,
                     "{} TABLE cannot be specified multiple times",
                     transition.isNew ? "NEW" : "OLD");
    }
    name = transition.name;
  }
  return statement;
}

}  // namespace tessera::raw_tree
