#include <absl/strings/ascii.h>

#include "sql/parser/raw_tree.h"

namespace tessera::raw_tree {
namespace {

void reject_table_options(const CreateStmt& node) {
  if (node.inhRelations != nullptr && node.partbound == nullptr) throw_unsupported("INHERITS");
  if (node.ofTypename != nullptr) throw_unsupported("a typed table");
  if (node.tablespacename != nullptr && std::string_view(node.tablespacename) != "pg_default")
    throw_unsupported("TABLESPACE");
  if (node.accessMethod != nullptr && std::string_view(node.accessMethod) != "heap")
    throw_unsupported("a table access method");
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

ast::LikeClause convert_like(const TableLikeClause& node, size_t column_offset) {
  const auto includes = [&](TableLikeOption option) { return (node.options & option) != 0; };
  return {.table = convert_table_name(*node.relation),
          .column_offset = column_offset,
          .includes_defaults = includes(CREATE_TABLE_LIKE_DEFAULTS),
          .includes_checks = includes(CREATE_TABLE_LIKE_CONSTRAINTS),
          .includes_identity = includes(CREATE_TABLE_LIKE_IDENTITY),
          .includes_generated = includes(CREATE_TABLE_LIKE_GENERATED),
          .includes_indexes = includes(CREATE_TABLE_LIKE_INDEXES),
          .includes_comments = includes(CREATE_TABLE_LIKE_COMMENTS)};
}

ast::PartitionKey convert_partition_key(const PartitionSpec& node) {
  const std::string strategy = absl::AsciiStrToLower(node.strategy);
  if (strategy != "range" && strategy != "list" && strategy != "hash") {
    throw SqlError(SqlState::kInvalidParameterValue, R"(unrecognized partitioning strategy "{}")",
                   node.strategy);
  }
  ast::PartitionKey key{.strategy = strategy[0]};
  for (const ListCell& cell : get_cells(node.partParams)) {
    const auto& element = cast_node<PartitionElem>(cell.ptr_value);
    if (element.name == nullptr)
      throw_unsupported("an expression in PARTITION BY", element.location);
    if (element.collation != nullptr || element.opclass != nullptr)
      throw_unsupported("a collation or an operator class in PARTITION BY", element.location);
    key.columns.push_back({element.name, element.location + 1});
  }
  return key;
}

}  // namespace

ast::TableName convert_qualified_name(std::span<const ListCell> parts) {
  if (parts.size() > 2) throw_unsupported("a database-qualified name");
  return {.schema = std::string(parts.size() == 2 ? get_string(parts[0]) : ""),
          .name = std::string(get_string(parts.back()))};
}

ast::CreateTableStatement Converter::convert_create_table(const CreateStmt& node) {
  reject_table_options(node);
  ast::CreateTableStatement statement{
      .table = convert_table_name(*node.relation),
      .if_not_exists = node.if_not_exists,
      .persistence = node.relation->relpersistence,
      .commit_action = static_cast<ast::CreateTableStatement::CommitAction>(node.oncommit),
      .options = convert_options(node.options)};
  for (const ListCell& cell : get_cells(node.tableElts)) {
    if (const auto* column = get_if_tagged<ColumnDef>(cell.ptr_value, T_ColumnDef)) {
      statement.columns.push_back(
          convert_column_definition(*column, statement.table.name, statement.constraints));
    } else if (const auto* constraint = get_if_tagged<Constraint>(cell.ptr_value, T_Constraint)) {
      add_constraint(*constraint, convert_names(constraint->keys), statement.table.name,
                     statement.constraints);
    } else {
      statement.like_clauses.push_back(
          convert_like(cast_node<TableLikeClause>(cell.ptr_value), statement.columns.size()));
    }
  }
  if (node.partspec != nullptr) statement.partition_key = convert_partition_key(*node.partspec);
  if (node.partbound != nullptr) {
    statement.parent = {
        convert_table_name(cast_node<RangeVar>(get_cells(node.inhRelations)[0].ptr_value)),
        convert_partition_bound(*node.partbound)};
  }
  if (statement.constraints.index_constraint) throw_unsupported("USING INDEX in CREATE TABLE");
  return statement;
}

ast::PartitionBound Converter::convert_partition_bound(const PartitionBoundSpec& node) {
  const auto convert_values = [&](const List* list) {
    std::vector<ast::Expression> values;
    for (const ListCell& cell : get_cells(list))
      values.push_back(convert_expression(cell.ptr_value));
    return values;
  };
  if (node.is_default) return {};
  return {node.strategy,
          convert_values(node.listdatums),
          convert_values(node.lowerdatums),
          convert_values(node.upperdatums),
          node.modulus,
          node.remainder};
}

ast::ColumnDefinition Converter::convert_column_definition(const ColumnDef& node,
                                                           std::string_view table_name,
                                                           ast::TableConstraints& constraints) {
  if (node.compression != nullptr) throw_unsupported("COMPRESSION", node.location);
  if (node.fdwoptions != nullptr) throw_unsupported("OPTIONS", node.location);
  ast::ColumnDefinition column{
      .name = {copy_optional_string(node.colname), node.location + 1},
      .type = node.typeName != nullptr ? convert_type_name(*node.typeName) : ast::TypeName{}};
  if (node.collClause != nullptr)
    column.collation = get_builtin_name(node.collClause->collname, node.collClause->location);
  expand_serial_type(column);
  bool has_nullability = column.is_not_null;
  const std::span<const ListCell> clauses = get_cells(node.constraints);
  for (size_t index = 0; index < clauses.size(); ++index) {
    const auto& constraint = cast_node<Constraint>(clauses[index].ptr_value);
    const auto throw_conflict = [&](std::string_view problem) {
      throw_at(SqlError(SqlState::kSyntaxError, "{} for column \"{}\" of table \"{}\"", problem,
                        column.name.name, table_name),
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
      column.sequence_options = convert_identity_options(constraint.options);
    } else if (constraint.contype == CONSTR_GENERATED) {
      if (has_default) throw_conflict("both default and generation expression specified");
      column.generation = Generation::kStored;
      column.default_value = convert_expression(constraint.raw_expr);
    } else {
      add_constraint(constraint, {column.name.name}, table_name, constraints);
      const auto apply_timing = [&](auto& key) {
        index += apply_timing_clauses(clauses.subspan(index + 1), key.is_deferrable,
                                      key.is_initially_deferred);
      };
      if (constraint.contype == CONSTR_FOREIGN) apply_timing(constraints.foreign_keys.back());
      if (constraint.contype == CONSTR_UNIQUE) apply_timing(constraints.unique_constraints.back());
    }
  }
  return column;
}

ast::CreateSequenceStatement Converter::convert_create_sequence(const CreateSeqStmt& node) {
  return {convert_table_name(*node.sequence), node.if_not_exists, convert_options(node.options),
          node.sequence->relpersistence};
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
