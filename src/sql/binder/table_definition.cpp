#include "sql/binder/table_definition.h"

#include <absl/algorithm/container.h>
#include <absl/container/btree_set.h>

#include "sql/binder/binder.h"
#include "sql/binder/bound_form.h"
#include "sql/binder/collation.h"
#include "sql/binder/errors.h"
#include "sql/binder/scope.h"
#include "sql/binder/stored_expressions.h"
#include "sql/binder/stored_text_writer.h"
#include "types/defined_types.h"
#include "types/record_type_scope.h"
#include "types/utf8.h"

namespace tessera {
namespace {

constexpr size_t kMaxNameLength = 63;
constexpr size_t kMaxKeyColumnCount = 32;
constexpr size_t kMaxCheckConstraintCount = 2000;

using NameSet = absl::btree_set<std::string>;

// Returns at most `byte_count` bytes of `text`, ending at a character boundary.
std::string_view truncate_name(std::string_view text, size_t byte_count) {
  while (byte_count > 0 && byte_count < text.size() && is_continuation_byte(text[byte_count])) {
    --byte_count;
  }
  return text.substr(0, byte_count);
}

std::string choose_constraint_name(std::string_view table, std::string_view column,
                                   const std::string& label, const NameSet& used_names) {
  std::string name = join_name(table, column, label);
  for (int number = 1; used_names.contains(name); ++number) {
    name = join_name(table, column, label + std::to_string(number));
  }
  return name;
}

void check_column_type(std::string_view name, DataType type, bool is_stored = true) {
  // Such a value contains the name of its object, which would become outdated.
  if (is_stored &&
      is_oid_alias_type(is_array_type(type.id) ? get_element_type(type.id) : type.id)) {
    throw SqlError(SqlState::kFeatureNotSupported, "a table column of type {} is not supported",
                   format_type_name(type))
        .with_hint("Store the oid or the name.");
  }
  if (is_column_type(type.id)) return;
  // PostgreSQL refuses only the result of a row constructor, whose fields have generated names.
  if (is_record_type(type.id) && is_defined_type(type.id) &&
      std::ranges::count(get_record_fields(type.id), "f1", &RecordField::name) == 0) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   R"(column "{}" with a record of this query is not supported)", name);
  }
  throw SqlError(SqlState::kInvalidTableDefinition, "column \"{}\" has pseudo-type {}", name,
                 format_type_name(type));
}

void add_primary_key(const ast::PrimaryKeyConstraint& key, const NameSet& used_names,
                     RelationDescriptor& relation) {
  if (key.columns.size() > kMaxKeyColumnCount) {
    throw SqlError(SqlState::kTooManyColumns, "cannot use more than {} columns in an index",
                   kMaxKeyColumnCount);
  }
  for (const std::string& name : key.columns) {
    const std::optional<uint32_t> index = relation.find_column(name);
    if (!index) {
      throw_at_position(key.position, SqlState::kUndefinedColumn,
                        "column \"{}\" named in key does not exist", name);
    }
    if (absl::c_linear_search(relation.primary_key, *index)) {
      throw_at_position(key.position, SqlState::kDuplicateColumn,
                        "column \"{}\" appears twice in primary key constraint", name);
    }
    if (const DataType type = relation.columns[*index].type; !is_comparable_type(type.id)) {
      throw SqlError(SqlState::kUndefinedObject, "data type {} has no default operator class",
                     format_type_name(type));
    }
    relation.primary_key.push_back(*index);
    relation.columns[*index].is_not_null = true;
  }
  if (used_names.contains(key.name)) {
    throw SqlError(SqlState::kDuplicateObject,
                   "constraint \"{}\" for relation \"{}\" already exists", key.name, relation.name);
  }
  relation.primary_key_options = key.storage_options;
  relation.primary_key_name =
      key.name.empty() ? choose_constraint_name(relation.name, {}, "pkey", used_names) : key.name;
}

// Returns the name of the only column that `condition` uses, or an empty string.
std::string_view find_only_column(const Expression& condition, const RelationDescriptor& relation) {
  absl::btree_set<uint32_t> indexes;
  visit_expression(condition, [&](const Expression& node) {
    if (node.kind == ExpressionKind::kColumn) indexes.insert(node.index);
  });
  return indexes.size() == 1 ? relation.columns[*indexes.begin()].name : std::string_view();
}

void add_check(StatementState& state, const ast::CheckConstraint& check, NameSet& used_names,
               RelationDescriptor& relation) {
  const ExpressionPtr condition = bind_check(state, relation, check.condition);
  if (condition->contains_kind(ExpressionKind::kSessionCall)) {
    throw_at_position(check.condition.position, SqlState::kFeatureNotSupported,
                      "a session function in a check constraint is not supported");
  }
  std::string name = check.name;
  if (name.empty()) {
    name = choose_constraint_name(relation.name, find_only_column(*condition, relation), "check",
                                  used_names);
  }
  if (!used_names.insert(name).second) {
    throw SqlError(SqlState::kDuplicateObject, "check constraint \"{}\" already exists", name);
  }
  StoredTextWriter writer(state);
  relation.check_constraints.push_back(
      {name, writer.write_expression(check.condition, relation), /*oid=*/0, check.is_validated});
  writer.add_references(relation);
}

}  // namespace

std::string join_name(std::string_view table, std::string_view column, std::string_view label) {
  const size_t available_length = kMaxNameLength - label.size() - (column.empty() ? 1 : 2);
  size_t table_length = table.size();
  size_t column_length = column.size();
  while (table_length + column_length > available_length) {
    --(table_length > column_length ? table_length : column_length);
  }
  return fmt::format("{}{}{}_{}", truncate_name(table, table_length), column.empty() ? "" : "_",
                     truncate_name(column, column_length), label);
}

uint32_t add_column(ColumnDescriptor column, RelationDescriptor& relation) {
  const std::string& name = column.name;
  if (relation.columns.size() == kMaxTableColumnCount) {
    throw SqlError(SqlState::kTooManyColumns, "tables can have at most {} columns",
                   kMaxTableColumnCount);
  }
  if (relation.find_column(name)) {
    throw SqlError(SqlState::kDuplicateColumn, "column \"{}\" specified more than once", name);
  }
  if (is_system_column_name(name) && relation.kind == RelationKind::kTable) {
    throw SqlError(SqlState::kDuplicateColumn,
                   "column name \"{}\" conflicts with a system column name", name);
  }
  check_column_type(name, column.type, relation.kind != RelationKind::kView);
  column.type.collation = make_implicit(column.type.collation);
  pin_type(column.type.id);
  relation.columns.push_back(std::move(column));
  return relation.columns.size() - 1;
}

DataType bind_column_type(const ast::ColumnDefinition& definition, const BindingContext& context) {
  DataType type = apply_type_collation(bind_type(definition.type, context));
  check_column_type(definition.name.name, type);
  if (!definition.collation.empty()) type.collation = bind_collation(definition.collation, type);
  return type;
}

ColumnIdentity convert_identity(ast::ColumnDefinition::Generation generation) {
  using enum ast::ColumnDefinition::Generation;
  return generation == kIdentityAlways      ? ColumnIdentity::kAlways
         : generation == kIdentityByDefault ? ColumnIdentity::kByDefault
                                            : ColumnIdentity::kNone;
}

uint32_t bind_column(const ast::ColumnDefinition& definition, const BindingContext& context,
                     RelationDescriptor& relation) {
  return add_column(
      {.name = definition.name.name,
       .type = bind_column_type(definition, context),
       .is_not_null = definition.is_not_null,
       .identity = convert_identity(definition.generation),
       .is_generated = definition.generation == ast::ColumnDefinition::Generation::kStored},
      relation);
}

Volatility bind_column_default(const ast::Expression& value, const BindingContext& context,
                               uint32_t column_index, RelationDescriptor& relation) {
  // finish_statement is not called: an error in a constant is raised when a row needs it.
  StatementState state(context);
  ColumnDescriptor& column = relation.columns[column_index];
  const ExpressionPtr bound = column.is_generated ? bind_generation(state, relation, column, value)
                                                  : bind_default(state, column, value);
  // DEFAULT NULL overrides the default of a domain. PostgreSQL also stores it if it needs a cast to
  // the column's type modifier, which a literal of an interval has by itself.
  const bool needs_cast = column.type.typmod != kNoTypmod && column.type.id != TypeId::kInterval;
  const bool is_null = value.kind == ast::ExpressionKind::kNull && !column.is_generated &&
                       !is_domain_type(column.type.domain) && !needs_cast;
  StoredTextWriter writer(state);
  column.default_expression = is_null ? "" : writer.write_expression(value, relation);
  writer.add_references(relation);
  return bound->volatility;
}

void validate_conversion(const ast::Expression& conversion, DataType type,
                         const BindingContext& context, const RelationDescriptor& relation) {
  StatementState state(context);
  state.assigned_type = type.id;
  bind_row_expression(state, relation, conversion, "transform expression");
}

void validate_stored_expressions(const BindingContext& context,
                                 const RelationDescriptor& relation) {
  try {
    StoredExpressionCache::load_expressions(context,
                                            std::make_shared<RelationDescriptor>(relation));
    for (const TriggerDescriptor& trigger : relation.triggers) {
      if (trigger.condition.empty()) continue;
      load_table_expression(context, relation,
                            {ExpressionSite::Kind::kTriggerCondition, trigger.condition});
    }
  } catch (SqlError& error) {
    // It refers to the stored text.
    error.position = 0;
    throw;
  }
}

void bind_constraints(const ast::TableConstraints& constraints, const BindingContext& context,
                      RelationDescriptor& relation) {
  if (relation.check_constraints.size() + constraints.checks.size() > kMaxCheckConstraintCount) {
    throw SqlError(SqlState::kProgramLimitExceeded, "tables can have at most {} check constraints",
                   kMaxCheckConstraintCount);
  }
  if (constraints.primary_key && !relation.primary_key.empty()) {
    throw SqlError(SqlState::kInvalidTableDefinition,
                   "multiple primary keys for table \"{}\" are not allowed", relation.name);
  }
  NameSet used_names;
  for (const CheckConstraint& check : relation.check_constraints) used_names.insert(check.name);
  for (const ForeignKey& key : relation.foreign_keys) used_names.insert(key.name);
  for (const IndexDescriptor& index : relation.indexes) {
    // That of a partition can be in another schema.
    if (index.is_constraint && relation.is_covered(index.partition_oid))
      used_names.insert(index.name);
  }
  if (!relation.primary_key.empty()) used_names.insert(relation.primary_key_name);
  StatementState state(context);
  for (const auto& check : constraints.checks) add_check(state, check, used_names, relation);
  std::ranges::sort(relation.check_constraints, {}, &CheckConstraint::name);
  if (constraints.primary_key) add_primary_key(*constraints.primary_key, used_names, relation);
}

void bind_table_elements(const ast::CreateTableStatement& statement, const BindingContext& context,
                         RelationDescriptor& relation) {
  for (const ast::ColumnDefinition& column : statement.columns)
    bind_column(column, context, relation);
  for (uint32_t index = 0; index < statement.columns.size(); ++index) {
    const auto& default_value = statement.columns[index].default_value;
    if (default_value) bind_column_default(*default_value, context, index, relation);
  }
  bind_constraints(statement.constraints, context, relation);
  // The table is empty.
  for (CheckConstraint& check : relation.check_constraints) check.is_validated = true;
}

}  // namespace tessera
