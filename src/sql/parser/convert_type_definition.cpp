// The statements that define domains and composite types.

#include "sql/parser/schema_change_converter.h"

namespace tessera::raw_tree {
namespace {

void validate_domain_constraint(const Constraint& constraint) {
  const ConstrType kind = constraint.contype;
  if (kind >= CONSTR_ATTR_DEFERRABLE)
    throw_unsupported("a deferrable constraint of a domain", constraint.location);
  if (constraint.is_no_inherit) {
    throw SqlError(SqlState::kInvalidObjectDefinition,
                   "check constraints for domains cannot be marked NO INHERIT");
  }
  if (kind != CONSTR_NULL && kind != CONSTR_NOTNULL && kind != CONSTR_DEFAULT &&
      kind != CONSTR_CHECK) {
    throw_at(
        SqlError(SqlState::kSyntaxError, "a domain can have only NOT NULL and CHECK constraints"),
        constraint.location);
  }
}

}  // namespace

ast::CreateDomainStatement SchemaChangeConverter::convert_create_domain(
    const CreateDomainStmt& node) {
  for (const ListCell& cell : get_cells(node.constraints))
    validate_domain_constraint(cast_node<Constraint>(cell.ptr_value));
  ast::CreateDomainStatement statement{.name = convert_qualified_name(get_cells(node.domainname))};
  std::string column_name = "VALUE";
  const ColumnDef column{.colname = column_name.data(),
                         .typeName = node.typeName,
                         .collClause = node.collClause,
                         .constraints = node.constraints};
  ast::TableConstraints constraints;
  statement.value = convert_attribute(column, statement.name.name, constraints);
  statement.checks = std::move(constraints.checks);
  return statement;
}

ast::AlterStatement SchemaChangeConverter::convert_alter_domain(const AlterDomainStmt& node) {
  using enum ast::AlterAction::Kind;
  constexpr std::string_view kSubtypes = "TNOCXV";
  constexpr ast::AlterAction::Kind kKinds[] = {
      kSetDefault, kDropNotNull, kSetNotNull, kAddConstraint, kDropConstraint, kValidateConstraint};
  const ast::TableName name = convert_qualified_name(get_cells(node.typeName));
  ast::AlterAction action{.kind = kKinds[kSubtypes.find(node.subtype)],
                          .name = copy_optional_string(node.name),
                          .is_optional = node.missing_ok};
  if (action.kind == kAddConstraint) {
    validate_domain_constraint(cast_node<Constraint>(node.def));
    converter_.add_constraint(cast_node<Constraint>(node.def), {}, name.name, action.constraints);
  } else {
    action.column.default_value = converter_.convert_optional_expression(node.def);
  }
  return {{ast::ObjectKind::kDomain, name}, {std::move(action)}};
}

ast::CreateCompositeStatement SchemaChangeConverter::convert_create_composite(
    const CompositeTypeStmt& node) {
  ast::CreateCompositeStatement statement{.name = convert_table_name(*node.typevar)};
  // The grammar allows no constraints here.
  ast::TableConstraints constraints;
  for (const ListCell& cell : get_cells(node.coldeflist)) {
    statement.attributes.push_back(
        convert_attribute(cast_node<ColumnDef>(cell.ptr_value), statement.name.name, constraints));
  }
  return statement;
}

ast::ColumnDefinition SchemaChangeConverter::convert_attribute(const ColumnDef& node,
                                                               std::string_view type_name,
                                                               ast::TableConstraints& constraints) {
  ast::ColumnDefinition column = converter_.convert_column_definition(node, type_name, constraints);
  if (column.generation != ast::ColumnDefinition::Generation::kSerial) return column;
  throw SqlError(SqlState::kUndefinedObject, R"(type "{}" does not exist)",
                 get_string(get_cells(node.typeName->names).back()));
}

}  // namespace tessera::raw_tree
