#include "coordinator/catalog/column_options.h"

#include "coordinator/setting_definitions.h"

namespace tessera {
namespace {

bool parse_escrow_option(const ast::Option& option, bool is_reset) {
  if (option.name == "n_distinct" || option.name == "n_distinct_inherited") {
    throw SqlError(SqlState::kFeatureNotSupported, "column option {} is not supported",
                   option.name);
  }
  if (option.name != "escrow") {
    throw SqlError(SqlState::kInvalidParameterValue, R"(unrecognized parameter "{}")", option.name);
  }
  const bool has_value = option.value || !option.list.empty();
  if (is_reset && has_value) {
    throw SqlError(SqlState::kSyntaxError, "RESET must not include values for parameters");
  }
  if (!has_value) return !is_reset;
  const std::string text = option.value ? *option.value : option.list.front();
  const std::optional<bool> is_enabled = parse_boolean_word(text);
  if (!is_enabled) {
    throw SqlError(SqlState::kInvalidParameterValue,
                   R"(invalid value for boolean option "escrow": {})", text);
  }
  return *is_enabled;
}

}  // namespace

void apply_column_option(const ast::AlterColumnOptionsStatement::Change& change,
                         RelationDescriptor& relation) {
  const std::optional<uint32_t> index = relation.find_column(change.column_name);
  if (!index) {
    throw SqlError(SqlState::kUndefinedColumn, R"(column "{}" of relation "{}" does not exist)",
                   change.column_name, relation.name);
  }
  ColumnDescriptor& column = relation.columns[*index];
  column.is_escrow = parse_escrow_option(change.option, change.is_reset);
  if (!column.is_escrow) return;
  if (!is_integer_type(column.type.id) && column.type.id != TypeId::kNumeric) {
    throw SqlError(SqlState::kDatatypeMismatch, R"(column "{}" of type {} cannot use escrow)",
                   column.name, format_type_name(column.type.id))
        .with_hint("Escrow columns have the type smallint, integer, bigint or numeric.");
  }
  if (relation.is_key_column(*index)) {
    throw SqlError(SqlState::kInvalidTableDefinition, R"(key column "{}" cannot use escrow)",
                   column.name)
        .with_detail("It is the distribution column or part of the primary key.");
  }
}

}  // namespace tessera
