#include "sql/binder/scope.h"

#include <absl/algorithm/container.h>

#include "common/sql_error.h"

namespace tessera {
namespace {

[[noreturn]] void throw_correlated_subquery() {
  throw SqlError(SqlState::kFeatureNotSupported, "a correlated subquery is not supported");
}

}  // namespace

void Scope::add_table(const RelationDescriptor& relation, std::string_view alias,
                      std::span<const std::string> column_aliases) {
  const std::string_view name = alias.empty() ? relation.name : alias;
  const size_t first_column = columns_.size();
  columns_.reserve(first_column + relation.columns.size());
  int16_t column_number = 0;
  for (const ColumnDescriptor& column : relation.columns) {
    columns_.push_back({name, column.name, column.type, relation.id, ++column_number});
  }
  finish_relation(name, first_column, column_aliases);
}

void Scope::add_derived_table(std::string_view alias, std::span<const ResultColumn> columns,
                              std::span<const std::string> column_aliases) {
  const size_t first_column = columns_.size();
  for (const ResultColumn& column : columns) {
    columns_.push_back({alias, column.name, column.type, column.relation_id, column.column_number});
  }
  finish_relation(alias, first_column, column_aliases);
}

void Scope::finish_relation(std::string_view name, size_t first_column,
                            std::span<const std::string> column_aliases) {
  if (column_aliases.size() > columns_.size() - first_column) {
    throw SqlError(SqlState::kInvalidColumnReference,
                   "table \"{}\" has {} columns available but {} columns specified", name,
                   columns_.size() - first_column, column_aliases.size());
  }
  for (const std::string& alias : column_aliases) columns_[first_column++].name = alias;
  relation_names_.push_back(name);
}

bool Scope::has_relation(std::string_view name) const {
  return absl::c_linear_search(relation_names_, name);
}

std::optional<uint32_t> Scope::find_column(const ast::Expression& reference) const {
  std::optional<uint32_t> match;
  for (uint32_t index = 0; index < columns_.size(); ++index) {
    const Column& column = columns_[index];
    if (column.name != reference.text) continue;
    if (!reference.qualifier.empty() && column.relation_name != reference.qualifier) continue;
    if (match) {
      throw SqlError(SqlState::kAmbiguousColumn, "column reference \"{}\" is ambiguous",
                     reference.text);
    }
    match = index;
  }
  return match;
}

uint32_t Scope::resolve_column(const ast::Expression& reference) const {
  if (const auto index = find_column(reference)) return *index;
  validate_qualifier(reference.qualifier);
  if (is_system_column_name(reference.text) && !relation_names_.empty()) {
    throw SqlError(SqlState::kFeatureNotSupported, "system column \"{}\" is not supported",
                   reference.text);
  }
  if (!reference.qualifier.empty()) {
    throw SqlError(SqlState::kUndefinedColumn, "column {}.{} does not exist", reference.qualifier,
                   reference.text);
  }
  for (const Scope* outer = parent_; outer != nullptr; outer = outer->parent_) {
    if (outer->find_column(reference)) throw_correlated_subquery();
  }
  if (has_relation(reference.text)) {
    throw SqlError(SqlState::kFeatureNotSupported, "a whole-row reference is not supported");
  }
  throw SqlError(SqlState::kUndefinedColumn, "column \"{}\" does not exist", reference.text);
}

std::vector<uint32_t> Scope::expand_star(const ast::Expression& star) const {
  validate_qualifier(star.qualifier);
  if (relation_names_.empty()) {
    throw SqlError(SqlState::kSyntaxError, "SELECT * with no tables specified is not valid");
  }
  std::vector<uint32_t> indexes;
  for (uint32_t index = 0; index < columns_.size(); ++index) {
    if (star.qualifier.empty() || columns_[index].relation_name == star.qualifier) {
      indexes.push_back(index);
    }
  }
  return indexes;
}

void Scope::validate_qualifier(std::string_view qualifier) const {
  if (qualifier.empty() || has_relation(qualifier)) return;
  for (const Scope* outer = parent_; outer != nullptr; outer = outer->parent_) {
    if (outer->has_relation(qualifier)) throw_correlated_subquery();
  }
  throw SqlError(SqlState::kUndefinedTable, "missing FROM-clause entry for table \"{}\"",
                 qualifier);
}

bool is_system_column_name(std::string_view name) {
  static constexpr std::string_view kNames[] = {"ctid", "xmin", "xmax", "cmin", "cmax", "tableoid"};
  return absl::c_linear_search(kNames, name);
}

}  // namespace tessera
