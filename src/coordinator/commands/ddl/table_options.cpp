#include "coordinator/commands/ddl/table_options.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include "catalog/row_expiry.h"
#include "coordinator/state/setting_definitions.h"
#include "sql/plan/speculative_update.h"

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

bool is_numeric_option(std::string_view name) {
  constexpr std::string_view kNames[] = {
      "autovacuum_analyze_scale_factor", "autovacuum_analyze_threshold",
      "autovacuum_freeze_max_age", "autovacuum_freeze_min_age", "autovacuum_freeze_table_age",
      "autovacuum_multixact_freeze_max_age", "autovacuum_multixact_freeze_min_age",
      "autovacuum_multixact_freeze_table_age", "autovacuum_vacuum_cost_delay",
      "autovacuum_vacuum_cost_limit", "autovacuum_vacuum_insert_scale_factor",
      "autovacuum_vacuum_insert_threshold",
      // From PostgreSQL 18, whose dumps are accepted.
      "autovacuum_vacuum_max_threshold", "autovacuum_vacuum_scale_factor",
      "autovacuum_vacuum_threshold", "log_autovacuum_min_duration", "parallel_workers",
      "toast_tuple_target"};
  return std::ranges::count(kNames, name) > 0;
}

void validate_relation_option(std::string_view name, const std::string& value, RelationKind kind) {
  constexpr std::string_view kBooleanOptions[] = {"autovacuum_enabled", "vacuum_truncate",
                                                  "user_catalog_table", kSpeculationOptionName};
  constexpr std::string_view kViewOptions[] = {"security_barrier", "security_invoker"};
  if (name == "check_option") {
    throw SqlError(SqlState::kFeatureNotSupported, "WITH CHECK OPTION is not supported");
  }
  const bool is_table = kind == RelationKind::kTable;
  const std::string_view base_name =
      name.starts_with("toast.") ? name.substr(name.find('.') + 1) : name;
  bool is_valid = false;
  double number = 0;
  if (is_table ? std::ranges::count(kBooleanOptions, base_name) > 0
               : std::ranges::count(kViewOptions, name) > 0) {
    is_valid = parse_boolean_word(value).has_value();
  } else if (is_table && base_name == "vacuum_index_cleanup") {
    is_valid = absl::EqualsIgnoreCase(value, "auto") || parse_boolean_word(value).has_value();
  } else if (is_table && is_expiry_option(name)) {
    // parse_row_expiry needs the table's final columns.
    is_valid = true;
  } else if (is_table && name == "fillfactor") {
    is_valid = absl::SimpleAtod(value, &number) && number >= 10 && number <= 100;
  } else if (is_table && is_numeric_option(base_name)) {
    is_valid = absl::SimpleAtod(value, &number) &&
               (!name.ends_with("_scale_factor") || (number >= 0 && number <= 100));
  } else {
    throw SqlError(SqlState::kInvalidParameterValue, R"(unrecognized parameter "{}")", name);
  }
  if (!is_valid) {
    throw SqlError(SqlState::kInvalidParameterValue, R"(invalid value for option "{}": {})", name,
                   value);
  }
}

}  // namespace

bool is_valid_relation_option(std::string_view name, const std::string& value, RelationKind kind) {
  try {
    validate_relation_option(name, value, kind);
  } catch (const SqlError&) {
    return false;
  }
  return true;
}

void apply_relation_options(std::span<const ast::Option> options, bool is_reset,
                            RelationDescriptor& relation) {
  for (const ast::Option& option : options) {
    if (is_reset) {
      if (option.value)
        throw SqlError(SqlState::kSyntaxError, "RESET must not include values for parameters");
      relation.options.erase(option.name);
      continue;
    }
    const std::string value = option.value.value_or("true");
    if (option.name == "oids") {
      if (parse_boolean_word(value) == false) continue;
      throw SqlError(SqlState::kFeatureNotSupported, "tables declared WITH OIDS are not supported");
    }
    if (std::ranges::count(options, option.name, &ast::Option::name) > 1) {
      throw SqlError(SqlState::kInvalidParameterValue, R"(parameter "{}" specified more than once)",
                     option.name);
    }
    validate_relation_option(option.name, value, relation.kind);
    // No table has a TOAST table.
    if (option.name.starts_with("toast.")) continue;
    // The planner reads this option, so it is stored in one spelling.
    relation.options[option.name] = option.name == kSpeculationOptionName
                                        ? fmt::format("{}", parse_boolean_word(value) == true)
                                        : value;
  }
}

void apply_column_option(const ast::Option& option, bool is_reset, uint32_t column_index,
                         RelationDescriptor& relation) {
  // PostgreSQL 15.20 keeps a column's version in this option, which pg_dump 17 and 18 copy.
  if (option.name == "pg_attver") return;
  ColumnDescriptor& column = relation.columns[column_index];
  column.is_escrow = parse_escrow_option(option, is_reset);
  if (!column.is_escrow) return;
  if (!is_integer_type(column.type.id) && column.type.id != TypeId::kNumeric) {
    throw SqlError(SqlState::kDatatypeMismatch, R"(column "{}" of type {} cannot use escrow)",
                   column.name, format_type_name(column.type.id))
        .with_hint("Escrow columns have the type smallint, integer, bigint or numeric.");
  }
  if (relation.is_key_column(column_index)) {
    throw SqlError(SqlState::kInvalidTableDefinition, R"(key column "{}" cannot use escrow)",
                   column.name)
        .with_detail("It is the distribution column or part of the primary key.");
  }
}

}  // namespace tessera
