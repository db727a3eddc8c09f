#include "sql/parser/raw_tree.h"

namespace tessera::raw_tree {
namespace {

void reject_table_options(const CreateStmt& node) {
  if (node.relation->relpersistence == 't') throw_unsupported("a temporary table");
  if (node.relation->relpersistence == 'u') throw_unsupported("an unlogged table");
  if (node.partbound != nullptr) throw_unsupported("PARTITION OF");
  if (node.partspec != nullptr) throw_unsupported("PARTITION BY");
  if (node.inhRelations != nullptr) throw_unsupported("INHERITS");
  if (node.ofTypename != nullptr) throw_unsupported("a typed table");
  if (node.options != nullptr) throw_unsupported("a storage parameter");
  if (node.oncommit != ONCOMMIT_NOOP) throw_unsupported("ON COMMIT");
  if (node.tablespacename != nullptr) throw_unsupported("TABLESPACE");
  if (node.accessMethod != nullptr) throw_unsupported("a table access method");
}

void reject_constraint_options(const Constraint& node) {
  const int location = node.location;
  if (node.deferrable || node.initdeferred) throw_unsupported("DEFERRABLE", location);
  if (node.is_no_inherit) throw_unsupported("NO INHERIT", location);
  if (node.skip_validation) throw_unsupported("NOT VALID", location);
  if (node.including != nullptr) throw_unsupported("INCLUDE", location);
  if (node.options != nullptr) throw_unsupported("a storage parameter", location);
  if (node.indexname != nullptr) throw_unsupported("USING INDEX", location);
  if (node.indexspace != nullptr) throw_unsupported("TABLESPACE", location);
}

std::string_view get_unsupported_constraint_name(ConstrType type) {
  switch (type) {
    case CONSTR_UNIQUE:
      return "UNIQUE";
    case CONSTR_FOREIGN:
      return "a foreign key";
    case CONSTR_EXCLUSION:
      return "EXCLUDE";
    case CONSTR_IDENTITY:
      return "an identity column";
    case CONSTR_GENERATED:
      return "a generated column";
    default:
      return "a DEFERRABLE or INITIALLY clause";
  }
}

ast::TableName convert_dropped_table(const List* qualified_name) {
  const auto parts = get_cells(qualified_name);
  if (parts.size() > 2) throw_unsupported("a database-qualified name");
  RangeVar table{};
  table.schemaname = parts.size() == 2 ? strVal(parts[0].ptr_value) : nullptr;
  table.relname = strVal(parts.back().ptr_value);
  table.location = -1;
  return convert_table_name(table);
}

}  // namespace

ast::CreateTableStatement Converter::convert_create_table(const CreateStmt& node) {
  reject_table_options(node);
  ast::CreateTableStatement statement{.table = convert_table_name(*node.relation),
                                      .if_not_exists = node.if_not_exists};
  for (const ListCell& cell : get_cells(node.tableElts)) {
    if (const auto* column = get_if_tagged<ColumnDef>(cell.ptr_value, T_ColumnDef)) {
      add_column(*column, statement);
    } else if (const auto* constraint = get_if_tagged<Constraint>(cell.ptr_value, T_Constraint)) {
      add_constraint(*constraint, convert_names(constraint->keys), statement);
    } else {
      throw_unsupported("CREATE TABLE with LIKE");
    }
  }
  return statement;
}

void Converter::add_column(const ColumnDef& node, ast::CreateTableStatement& statement) {
  if (node.collClause != nullptr) throw_unsupported("COLLATE", node.collClause->location);
  if (node.compression != nullptr) throw_unsupported("COMPRESSION", node.location);
  if (node.fdwoptions != nullptr) throw_unsupported("OPTIONS", node.location);
  ast::ColumnDefinition column{.name = {node.colname, node.location + 1},
                               .type = convert_type_name(*node.typeName)};
  bool has_nullability = false;
  for (const ListCell& cell : get_cells(node.constraints)) {
    const auto& constraint = cast_node<Constraint>(cell.ptr_value);
    const auto throw_conflict = [&](std::string_view problem) {
      throw_at(SqlError(SqlState::kSyntaxError, "{} for column \"{}\" of table \"{}\"", problem,
                        column.name.name, statement.table.name),
               constraint.location);
    };
    if (constraint.contype == CONSTR_NULL || constraint.contype == CONSTR_NOTNULL) {
      const bool is_not_null = constraint.contype == CONSTR_NOTNULL;
      if (has_nullability && column.is_not_null != is_not_null) {
        throw_conflict("conflicting NULL/NOT NULL declarations");
      }
      has_nullability = true;
      column.is_not_null = is_not_null;
    } else if (constraint.contype == CONSTR_DEFAULT) {
      if (column.default_value) throw_conflict("multiple default values specified");
      column.default_value = convert_expression(constraint.raw_expr);
    } else {
      add_constraint(constraint, {column.name.name}, statement);
    }
  }
  statement.columns.push_back(std::move(column));
}

void Converter::add_constraint(const Constraint& node, std::vector<std::string> key_columns,
                               ast::CreateTableStatement& statement) {
  if (node.contype != CONSTR_CHECK && node.contype != CONSTR_PRIMARY) {
    throw_unsupported(get_unsupported_constraint_name(node.contype), node.location);
  }
  reject_constraint_options(node);
  std::string name = copy_optional_string(node.conname);
  if (node.contype == CONSTR_CHECK) {
    statement.checks.push_back({std::move(name), convert_expression(node.raw_expr)});
    return;
  }
  if (statement.primary_key) {
    throw_at(
        SqlError(SqlState::kInvalidTableDefinition,
                 "multiple primary keys for table \"{}\" are not allowed", statement.table.name),
        node.location);
  }
  statement.primary_key = {std::move(name), std::move(key_columns), node.location + 1};
}

ast::DropTableStatement Converter::convert_drop(const DropStmt& node) {
  ast::DropTableStatement statement{.if_exists = node.missing_ok};
  for (const ListCell& cell : get_cells(node.objects)) {
    statement.tables.push_back(convert_dropped_table(static_cast<const List*>(cell.ptr_value)));
  }
  return statement;
}

// RESTART IDENTITY has no effect, because no table owns a sequence.
ast::TruncateStatement Converter::convert_truncate(const TruncateStmt& node) {
  ast::TruncateStatement statement;
  for (const ListCell& cell : get_cells(node.relations)) {
    statement.tables.push_back(convert_table_name(cast_node<RangeVar>(cell.ptr_value)));
  }
  return statement;
}

}  // namespace tessera::raw_tree
