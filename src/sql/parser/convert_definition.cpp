#include <absl/strings/numbers.h>

#include "sql/parser/raw_tree.h"

namespace tessera::raw_tree {
namespace {

// fillfactor only tunes the layout of heap pages, which do not exist here.
void validate_storage_parameter(const ast::Option& option) {
  if (option.name != "fillfactor") throw_unsupported("storage parameter " + option.name);
  const std::string text = option.value.value_or("true");
  int percentage = 0;
  if (!absl::SimpleAtoi(text, &percentage) || percentage < 10 || percentage > 100) {
    throw SqlError(SqlState::kInvalidParameterValue,
                   R"(value {} of option "fillfactor" is not an integer from 10 to 100)", text);
  }
}

void reject_table_options(const CreateStmt& node) {
  if (node.relation->relpersistence == 't') throw_unsupported("a temporary table");
  if (node.relation->relpersistence == 'u') throw_unsupported("an unlogged table");
  if (node.partbound != nullptr) throw_unsupported("PARTITION OF");
  if (node.partspec != nullptr) throw_unsupported("PARTITION BY");
  if (node.inhRelations != nullptr) throw_unsupported("INHERITS");
  if (node.ofTypename != nullptr) throw_unsupported("a typed table");
  for (const ast::Option& option : convert_options(node.options))
    validate_storage_parameter(option);
  if (node.oncommit != ONCOMMIT_NOOP) throw_unsupported("ON COMMIT");
  if (node.tablespacename != nullptr) throw_unsupported("TABLESPACE");
  if (node.accessMethod != nullptr) throw_unsupported("a table access method");
}

using Generation = ast::ColumnDefinition::Generation;

void expand_serial_type(ast::ColumnDefinition& column) {
  constexpr std::pair<std::string_view, std::string_view> kSerialTypes[] = {
      {"smallserial", "int2"}, {"serial2", "int2"},   {"serial", "int4"},
      {"serial4", "int4"},     {"bigserial", "int8"}, {"serial8", "int8"}};
  for (const auto& [serial_name, integer_name] : kSerialTypes) {
    if (column.type.name != serial_name) continue;
    column.type.name = integer_name;
    column.generation = Generation::kSerial;
    column.is_not_null = true;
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
      add_constraint(*constraint, convert_names(constraint->keys), statement.table.name,
                     statement.constraints);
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
  expand_serial_type(column);
  bool has_nullability = column.is_not_null;
  const std::span<const ListCell> clauses = get_cells(node.constraints);
  for (size_t index = 0; index < clauses.size(); ++index) {
    const auto& constraint = cast_node<Constraint>(clauses[index].ptr_value);
    const auto throw_conflict = [&](std::string_view problem) {
      throw_at(SqlError(SqlState::kSyntaxError, "{} for column \"{}\" of table \"{}\"", problem,
                        column.name.name, statement.table.name),
               constraint.location);
    };
    const bool has_default = column.default_value || column.generation != Generation::kNone;
    if (constraint.contype == CONSTR_NULL || constraint.contype == CONSTR_NOTNULL) {
      const bool is_not_null = constraint.contype == CONSTR_NOTNULL;
      if (has_nullability && column.is_not_null != is_not_null) {
        throw_conflict("conflicting NULL/NOT NULL declarations");
      }
      has_nullability = true;
      column.is_not_null = is_not_null;
    } else if (constraint.contype == CONSTR_DEFAULT) {
      if (has_default) throw_conflict("multiple default values specified");
      column.default_value = convert_expression(constraint.raw_expr);
    } else if (constraint.contype == CONSTR_IDENTITY) {
      if (has_default) throw_conflict("both default and identity specified");
      if (has_nullability && !column.is_not_null)
        throw_conflict("conflicting NULL/NOT NULL declarations");
      has_nullability = column.is_not_null = true;
      column.generation = constraint.generated_when == 'a' ? Generation::kIdentityAlways
                                                           : Generation::kIdentityByDefault;
      column.sequence_options = convert_options(constraint.options);
    } else {
      add_constraint(constraint, {column.name.name}, statement.table.name, statement.constraints);
      if (constraint.contype != CONSTR_FOREIGN) continue;
      index += apply_timing_clauses(clauses.subspan(index + 1),
                                    statement.constraints.foreign_keys.back());
    }
  }
  statement.columns.push_back(std::move(column));
}

ast::CreateSequenceStatement Converter::convert_create_sequence(const CreateSeqStmt& node) {
  if (node.sequence->relpersistence != 'p') throw_unsupported("a temporary or unlogged sequence");
  return {convert_table_name(*node.sequence), node.if_not_exists, convert_options(node.options)};
}

std::optional<ast::AddPrimaryKeyStatement> Converter::convert_key_addition(
    const AlterTableStmt& node) {
  if (node.objtype != OBJECT_TABLE || list_length(node.cmds) != 1) return std::nullopt;
  const auto& command = cast_node<AlterTableCmd>(linitial(node.cmds));
  if (command.subtype != AT_AddConstraint) return std::nullopt;
  const auto& key = cast_node<Constraint>(command.def);
  if (key.contype == CONSTR_CHECK) return std::nullopt;
  ast::AddPrimaryKeyStatement statement{.table = convert_table_name(*node.relation),
                                        .if_exists = node.missing_ok};
  add_constraint(key, convert_names(key.keys), statement.table.name, statement.constraints);
  return statement;
}

ast::DropTableStatement Converter::convert_drop(const DropStmt& node) {
  ast::DropTableStatement statement{.if_exists = node.missing_ok,
                                    .is_sequence = node.removeType == OBJECT_SEQUENCE,
                                    .is_cascading = node.behavior == DROP_CASCADE};
  for (const ListCell& cell : get_cells(node.objects)) {
    statement.tables.push_back(convert_dropped_table(static_cast<const List*>(cell.ptr_value)));
  }
  return statement;
}

ast::TruncateStatement Converter::convert_truncate(const TruncateStmt& node) {
  ast::TruncateStatement statement{.restarts_identity = node.restart_seqs,
                                   .is_cascading = node.behavior == DROP_CASCADE};
  for (const ListCell& cell : get_cells(node.relations)) {
    statement.tables.push_back(convert_table_name(cast_node<RangeVar>(cell.ptr_value)));
  }
  return statement;
}

}  // namespace tessera::raw_tree
