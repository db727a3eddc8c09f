#include "coordinator/events/foreign_keys/key_definition.h"

#include <absl/algorithm/container.h>
#include <absl/strings/str_join.h>

#include <algorithm>
#include <set>

#include "catalog/table_indexes.h"
#include "sql/binder/binder.h"
#include "sql/binder/scope.h"
#include "sql/functions/casts.h"

namespace tessera {
namespace {

constexpr size_t kMaxKeyColumnCount = 32;

std::vector<uint32_t> resolve_columns(const RelationDescriptor& table,
                                      std::span<const std::string> names) {
  std::vector<uint32_t> columns;
  for (const std::string& name : names) {
    const std::optional<uint32_t> index = table.find_column(name);
    if (!index && is_system_column_name(name))
      throw SqlError(SqlState::kFeatureNotSupported,
                     "system columns cannot be used in foreign keys");
    if (!index) {
      throw SqlError(SqlState::kUndefinedColumn,
                     R"(column "{}" referenced in foreign key constraint does not exist)", name);
    }
    if (columns.size() == kMaxKeyColumnCount) {
      throw SqlError(SqlState::kTooManyColumns, "cannot have more than {} keys in a foreign key",
                     kMaxKeyColumnCount);
    }
    columns.push_back(*index);
  }
  return columns;
}

void reject_deferrable_key(const RelationDescriptor& table, const std::vector<uint32_t>& columns) {
  for (const IndexDescriptor& index : table.indexes) {
    if (index.is_deferrable() &&
        std::ranges::is_permutation(index.keys, columns, {}, &IndexKey::column,
                                    [](uint32_t column) { return std::optional(column); })) {
      throw SqlError(SqlState::kObjectNotInPrerequisiteState,
                     R"(cannot use a deferrable unique constraint for referenced table "{}")",
                     table.name);
    }
  }
}

// An action must not assign a generated column.
void check_generated_columns(const ForeignKey& key, const RelationDescriptor& table) {
  if (absl::c_none_of(key.columns,
                      [&](uint32_t index) { return table.columns[index].is_generated; }))
    return;
  using enum ReferentialAction;
  const bool assigns_on_update = key.on_update != kNoAction && key.on_update != kRestrict;
  if (assigns_on_update || key.on_delete == kSetNull || key.on_delete == kSetDefault) {
    throw SqlError(SqlState::kSyntaxError,
                   "invalid {} action for foreign key constraint containing generated column",
                   assigns_on_update ? "ON UPDATE" : "ON DELETE");
  }
}

std::vector<uint32_t> resolve_referenced_columns(const RelationDescriptor& table,
                                                 std::span<const std::string> names) {
  if (names.empty()) {
    if (!table.primary_key.empty()) return table.primary_key;
    throw SqlError(SqlState::kUndefinedObject,
                   R"(there is no primary key for referenced table "{}")", table.name);
  }
  std::vector<uint32_t> columns = resolve_columns(table, names);
  if (std::set(columns.begin(), columns.end()).size() < columns.size()) {
    throw SqlError(SqlState::kInvalidForeignKey,
                   "foreign key referenced-columns list must not contain duplicates");
  }
  if (find_oldest_key_oid(table, columns) == 0) {
    reject_deferrable_key(table, columns);
    throw SqlError(SqlState::kInvalidForeignKey,
                   R"(there is no unique constraint matching given keys for referenced table "{}")",
                   table.name);
  }
  return columns;
}

std::string choose_key_name(const ast::ForeignKeyConstraint& syntax,
                            const RelationDescriptor& table) {
  if (!syntax.name.empty()) {
    if (!has_constraint(table, syntax.name)) return syntax.name;
    throw SqlError(SqlState::kDuplicateObject,
                   R"(constraint "{}" for relation "{}" already exists)", syntax.name, table.name);
  }
  for (int number = 0;; ++number) {
    std::string name = join_name(table.name, absl::StrJoin(syntax.columns, "_"),
                                 number == 0 ? "fkey" : fmt::format("fkey{}", number));
    if (!has_constraint(table, name)) return name;
  }
}

// The types of one B-tree operator family have equality operators for each pair.
bool is_same_operator_family(TypeId type, TypeId referenced_type) {
  const auto are_both_among = [&](std::initializer_list<TypeId> family) {
    return absl::c_linear_search(family, type) && absl::c_linear_search(family, referenced_type);
  };
  using enum TypeId;
  return get_type_oid(type) == get_type_oid(referenced_type) ||
         are_both_among({kInt2, kInt4, kInt8}) || are_both_among({kFloat4, kFloat8}) ||
         are_both_among({kDate, kTimestamp, kTimestamptz}) || are_both_among({kText, kVarchar});
}

bool can_reference(TypeId type, TypeId referenced_type) {
  return is_same_operator_family(type, referenced_type) ||
         find_cast(type, referenced_type, CastContext::kImplicit).has_value();
}

}  // namespace

std::string format_key_cast(TypeId type, TypeId referenced_type) {
  if (is_same_operator_family(type, referenced_type) || is_array_type(referenced_type)) return "";
  return fmt::format(R"(::pg_catalog."{}")", get_type_info(referenced_type).name);
}

const ForeignKey* find_foreign_key(const RelationDescriptor& table, std::string_view name) {
  const auto key = std::ranges::find(table.foreign_keys, name, &ForeignKey::name);
  return key == table.foreign_keys.end() || !table.is_covered(key->partition_oid) ? nullptr : &*key;
}

bool has_constraint(const RelationDescriptor& table, std::string_view name) {
  const IndexDescriptor* index = find_index(table, name);
  return (!table.primary_key.empty() && table.primary_key_name == name) ||
         (index != nullptr && index->is_constraint && table.is_covered(index->partition_oid)) ||
         find_foreign_key(table, name) != nullptr ||
         std::ranges::any_of(table.check_constraints, [&](const CheckConstraint& check) {
           return check.name == name && table.is_covered(check.partition_oid);
         });
}

void check_key_types(const ForeignKey& key, const RelationDescriptor& table,
                     const RelationDescriptor& referenced_table) {
  for (size_t index = 0; index < key.columns.size(); ++index) {
    const ColumnDescriptor& column = table.columns[key.columns[index]];
    const ColumnDescriptor& referenced = referenced_table.columns[key.referenced_columns[index]];
    if (can_reference(column.type.id, referenced.type.id)) continue;
    throw SqlError(SqlState::kDatatypeMismatch,
                   R"(foreign key constraint "{}" cannot be implemented)", key.name)
        .with_detail(
            fmt::format(R"(Key columns "{}" and "{}" are of incompatible types: {} and {}.)",
                        column.name, referenced.name, format_type_name(column.type.id),
                        format_type_name(referenced.type.id)));
  }
}

ForeignKey bind_foreign_key(const ast::ForeignKeyConstraint& syntax,
                            const RelationDescriptor& table,
                            const RelationDescriptor& referenced_table) {
  if (is_temporary_schema(table.schema) != is_temporary_schema(referenced_table.schema)) {
    throw SqlError(SqlState::kInvalidTableDefinition,
                   "a foreign key cannot link a temporary table and a permanent one");
  }
  ForeignKey key{.name = choose_key_name(syntax, table),
                 .columns = resolve_columns(table, syntax.columns),
                 .referenced_table_oid = referenced_table.oid,
                 .on_update = static_cast<ReferentialAction>(syntax.on_update),
                 .on_delete = static_cast<ReferentialAction>(syntax.on_delete),
                 .is_match_full = syntax.is_match_full,
                 .timing = syntax.is_initially_deferred ? ConstraintTiming::kDeferred
                           : syntax.is_deferrable       ? ConstraintTiming::kImmediate
                                                        : ConstraintTiming::kNotDeferrable,
                 .is_validated = !syntax.is_not_valid};
  for (const uint32_t column : resolve_columns(table, syntax.delete_set_columns)) {
    if (!absl::c_linear_search(key.columns, column)) {
      throw SqlError(
          SqlState::kInvalidColumnReference,
          R"(column "{}" referenced in ON DELETE SET action must be part of foreign key)",
          table.columns[column].name);
    }
    if (!absl::c_linear_search(key.delete_set_columns, column))
      key.delete_set_columns.push_back(column);
  }
  key.referenced_columns = resolve_referenced_columns(referenced_table, syntax.referenced_columns);
  if (key.columns.size() != key.referenced_columns.size()) {
    throw SqlError(SqlState::kInvalidForeignKey,
                   "number of referencing and referenced columns for foreign key disagree");
  }
  check_generated_columns(key, table);
  check_key_types(key, table, referenced_table);
  return key;
}

}  // namespace tessera
