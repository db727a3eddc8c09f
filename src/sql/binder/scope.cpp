#include "sql/binder/scope.h"

#include <absl/algorithm/container.h>

#include "catalog/column_order.h"
#include "common/sql_error.h"
#include "sql/binder/row_address.h"

namespace tessera {
namespace {

[[noreturn]] void throw_missing_relation(std::string_view name) {
  throw SqlError(SqlState::kUndefinedTable, "missing FROM-clause entry for table \"{}\"", name);
}

// For a column of `*` or of a whole row, whose names affect the result but are not in the text.
ExpressionPtr capture_expanded_column(Correlation& correlation, const Scope::Column& column) {
  return correlation.capture_value(
      column.make_value(),
      fmt::format("{}:{}{}", column.name.size(), column.name, column.declared_name));
}

}  // namespace

ExpressionPtr Correlation::capture_value(ExpressionPtr value, std::string_view qualifier,
                                         std::string_view name) {
  is_correlated = true;
  if (!is_expression && value->kind == ExpressionKind::kVariable) return value;
  const DataType type = value->type;
  std::pair<std::string, std::string> full_name(qualifier, name);
  const size_t index = name.empty() ? names.size() : absl::c_find(names, full_name) - names.begin();
  if (index == names.size()) {
    names.push_back(std::move(full_name));
    bindings.push_back({variable_count++, std::move(value)});
  }
  return make_expression(ExpressionKind::kVariable, type, {}, bindings[index].variable_index);
}

void Scope::add_table(const RelationDescriptor& relation, std::string_view alias,
                      std::span<const std::string> column_aliases, ColumnAccess access) {
  const ViewSource* source = access.source;
  const std::string& name = source != nullptr ? source->local_name.name : relation.name;
  Relation entry{.name = alias.empty() ? name : alias,
                 .table = relation.kind == RelationKind::kView ? nullptr : &relation,
                 .first_column = column_count_,
                 .row_source = access.has_original_row ? nullptr : &relation};
  if (alias.empty()) entry.schema = source != nullptr ? source->local_name.schema : relation.schema;
  if (access.uses != nullptr && access.uses->size() > relation.columns.size())
    entry.is_row_used = &access.uses->back();
  const size_t column_offset = columns_.size();
  columns_.reserve(column_offset + relation.columns.size());
  column_count_ += relation.columns.size();
  int16_t column_number = 0;
  for (const uint32_t index : list_ordered_columns(relation)) {
    const ColumnDescriptor& column = relation.columns[index];
    columns_.push_back({entry.name, column.name, column.type, relation.oid, ++column_number,
                        /*needs_qualifier=*/false, entry.first_column + index, nullptr,
                        /*is_hidden=*/relation.version == 0 && column.name == "tableoid"});
    columns_.back().schema = entry.schema;
    columns_.back().declared_name = column.name;
    if (access.uses != nullptr) columns_.back().is_used = &(*access.uses)[index];
    // A column that was dropped after the view's definition is unused, but still takes an alias.
    const bool has_local_name = source != nullptr && index < source->local_column_names.size();
    if (has_local_name) columns_.back().name = source->local_column_names[index];
    if (access.has_original_row) columns_.back().declared_name = columns_.back().name;
    if (has_local_name ? columns_.back().name.empty()
                       : column.is_dropped || index >= access.visible_count) {
      columns_.pop_back();
    }
  }
  finish_relation(entry, column_offset, column_aliases);
}

void Scope::add_computed_view(const RelationDescriptor& view, std::string_view alias,
                              ExpressionList values, uint32_t column_count, ColumnAccess access) {
  const Mark start = get_mark();
  add_table(view, alias, {}, access);
  relations_.back().row_source = nullptr;
  for (size_t index = 0; start.column_offset + index < columns_.size(); ++index) {
    columns_[start.column_offset + index].merged_value = std::move(values[index]);
  }
  column_count_ = relations_.back().first_column + column_count;
}

void Scope::add_derived_table(std::string_view alias, std::span<const ResultColumn> columns,
                              std::span<const std::string> column_aliases) {
  const size_t column_offset = columns_.size();
  for (const ResultColumn& column : columns) {
    columns_.push_back({alias, column.name, column.type, column.relation_oid, column.column_number,
                        /*needs_qualifier=*/false, column_count_++, nullptr});
    columns_.back().type.collation = make_implicit(column.type.collation);
  }
  finish_relation({alias}, column_offset, column_aliases);
}

void Scope::rename_last_columns(std::span<const ResultColumn> names) {
  const std::span<Column> columns = std::span(columns_).last(names.size());
  for (size_t index = 0; index < names.size(); ++index)
    columns[index].declared_name = std::exchange(columns[index].name, names[index].name);
}

void Scope::add_system_column(std::string_view name, ExpressionPtr value) {
  const Relation& relation = relations_.back();
  columns_.push_back({.relation_name = relation.name,
                      .name = name,
                      .type = value->type,
                      .merged_value = std::move(value),
                      .is_hidden = true,
                      .schema = relation.schema});
}

void Scope::add_row_identity() {
  relations_.back().presence_marker = make_column(column_count_, TypeId::kInt4);
  column_count_ += 2;
}

void Scope::mark_nullable(Mark start, Mark end) {
  for (size_t index = start.relation_offset; index < end.relation_offset; ++index)
    relations_[index].is_nullable = true;
}

void Scope::merge_columns(Mark start, std::vector<Column> columns) {
  columns_.erase(std::remove_if(columns_.begin() + start.column_offset, columns_.end(),
                                [](const Column& column) { return column.relation_name.empty(); }),
                 columns_.end());
  for (Column& column : std::span(columns_).subspan(start.column_offset)) {
    column.needs_qualifier = true;
  }
  for (Column& column : columns) columns_.emplace_back(std::move(column)).relation_name = {};
}

void Scope::add_join_alias(Mark start, std::string_view alias,
                           std::span<const std::string> column_aliases) {
  std::vector<Column> columns = list_columns(start, get_mark());
  columns_.resize(start.column_offset);
  // The tables remain, without names, for the rules on grouping and locking.
  for (Relation& relation : std::span(relations_).subspan(start.relation_offset)) {
    relation.name = {};
  }
  for (Column& column : columns) {
    column.declared_name = {};
    columns_.emplace_back(std::move(column)).relation_name = alias;
  }
  finish_relation({alias}, start.column_offset, column_aliases);
  // A view depends on each aliased column, because dropping one would shift the later aliases.
  for (const Column& column :
       std::span(columns_).subspan(start.column_offset, column_aliases.size())) {
    if (column.is_used != nullptr) *column.is_used = true;
  }
}

void Scope::finish_relation(Relation relation, size_t column_offset,
                            std::span<const std::string> column_aliases) {
  if (column_aliases.size() > columns_.size() - column_offset) {
    throw SqlError(SqlState::kInvalidColumnReference,
                   "table \"{}\" has {} columns available but {} columns specified", relation.name,
                   columns_.size() - column_offset, column_aliases.size());
  }
  for (const std::string& alias : column_aliases) columns_[column_offset++].name = alias;
  relations_.push_back(relation);
}

void Scope::validate_relation_names(Mark start, Mark middle) const {
  for (size_t index = start.relation_offset; index < middle.relation_offset; ++index) {
    for (const Relation& other : get_relations().subspan(middle.relation_offset)) {
      if (other.name.empty() || other.name != relations_[index].name) continue;
      const std::string_view schema = relations_[index].schema;
      if (!schema.empty() && !other.schema.empty() && schema != other.schema) continue;
      throw SqlError(SqlState::kDuplicateAlias, "table name \"{}\" specified more than once",
                     other.name);
    }
  }
}

std::vector<Scope::Column> Scope::list_columns(Mark start, Mark end) const {
  std::vector<Column> columns;
  columns.reserve(end.column_offset - start.column_offset);
  std::copy_if(columns_.begin() + start.column_offset, columns_.begin() + end.column_offset,
               std::back_inserter(columns),
               [](const Column& column) { return !column.needs_qualifier && !column.is_hidden; });
  return columns;
}

std::string Scope::format_column(uint32_t index) const {
  const auto column = absl::c_find_if(
      columns_, [&](const Column& other) { return !other.merged_value && other.index == index; });
  return column == columns_.end() ? "?" : fmt::format("{}.{}", column->relation_name, column->name);
}

const Scope::Relation* Scope::find_relation(std::string_view name, std::string_view schema) const {
  const Relation* match = nullptr;
  for (const Relation& relation : get_relations().subspan(visible_start_.relation_offset)) {
    if (relation.name != name || (!schema.empty() && relation.schema != schema)) continue;
    if (match != nullptr) {
      throw SqlError(SqlState::kAmbiguousAlias, "table reference \"{}\" is ambiguous", name);
    }
    match = &relation;
  }
  return match;
}

const Scope::Column* Scope::find_column(const ast::Expression& reference) const {
  const Column* match = nullptr;
  for (const Column& column : std::span(columns_).subspan(visible_start_.column_offset)) {
    if (column.name != reference.text) continue;
    if (reference.qualifier.empty() ? column.needs_qualifier
                                    : column.relation_name != reference.qualifier) {
      continue;
    }
    const std::string_view schema = get_column_schema(reference);
    if (!schema.empty() && column.schema != schema) continue;
    if (!reference.qualifier.empty() && find_relation(reference.qualifier, schema) == nullptr)
      continue;
    if (match != nullptr) {
      throw SqlError(SqlState::kAmbiguousColumn, "column reference \"{}\" is ambiguous",
                     reference.text);
    }
    match = &column;
  }
  return match;
}

ExpressionPtr Scope::find_row_address(const ast::Expression& reference) const {
  const bool is_table_oid = reference.text == "tableoid";
  if (reference.text != "ctid" && !is_table_oid) return nullptr;
  const Relation* qualified =
      reference.qualifier.empty()
          ? nullptr
          : find_relation(reference.qualifier, get_column_schema(reference));
  ExpressionPtr address;
  for (const Relation& relation : get_relations().subspan(visible_start_.relation_offset)) {
    if (!relation.has_row_address || relation.name.empty() ||
        (!reference.qualifier.empty() && &relation != qualified))
      continue;
    if (address)
      throw SqlError(SqlState::kAmbiguousColumn, R"(column reference "{}" is ambiguous)",
                     reference.text);
    address = is_table_oid ? make_table_oid(relation) : make_row_address(relation);
    // It reveals the primary key and a hash of the row, so no column privilege covers it. A view
    // depends on only one column.
    if (relation.is_row_used != nullptr) *relation.is_row_used = true;
    const auto column = std::ranges::find_if(columns_, [&](const Column& candidate) {
      const uint32_t index = candidate.index - relation.first_column;
      const RelationDescriptor& table = *relation.table;
      return candidate.is_used != nullptr &&
             (table.primary_key.empty() ? index < table.columns.size()
                                        : index == table.primary_key[0]);
    });
    if (column != columns_.end()) *column->is_used = true;
  }
  return address;
}

ExpressionPtr Scope::find_value(const ast::Expression& reference) const {
  if (const Column* column = find_column(reference)) return column->make_value();
  if (ExpressionPtr address = find_row_address(reference)) return address;
  const bool is_qualified = !reference.qualifier.empty();
  const bool has_relation =
      is_qualified ? find_relation(reference.qualifier, get_column_schema(reference)) != nullptr
                   : !relations_.empty();
  if (has_relation && is_system_column_name(reference.text)) {
    throw SqlError(SqlState::kFeatureNotSupported, "system column \"{}\" is not supported",
                   reference.text);
  }
  if (has_relation && is_qualified) {
    throw SqlError(SqlState::kUndefinedColumn, "column {}.{} does not exist", reference.qualifier,
                   reference.text);
  }
  if (parent_ == nullptr && is_qualified) throw_missing_relation(reference.qualifier);
  ExpressionPtr value = parent_ == nullptr ? nullptr : parent_->find_value(reference);
  if (value == nullptr || correlation_ == nullptr) return value;
  if (!reference.arguments.empty()) return correlation_->capture_value(std::move(value));
  return correlation_->capture_value(std::move(value), reference.qualifier, reference.text);
}

ExpressionPtr Scope::resolve_column(const ast::Expression& reference) const {
  if (ExpressionPtr value = find_value(reference)) return value;
  for (const Scope* scope = this; scope != nullptr; scope = scope->parent_) {
    if (scope->find_relation(reference.text) != nullptr) return nullptr;
  }
  throw SqlError(SqlState::kUndefinedColumn, "column \"{}\" does not exist", reference.text);
}

bool Scope::resolves_to_variable(const ast::Expression& reference) const {
  if (!reference.variable) return false;
  const VariableConflict conflict = reference.variable->conflict;
  if (conflict == VariableConflict::kUseVariable) return true;
  if (find_column(reference) == nullptr &&
      (!reference.qualifier.empty() || find_relation(reference.text) == nullptr))
    return parent_ == nullptr || parent_->resolves_to_variable(reference);
  if (conflict == VariableConflict::kUseColumn) return false;
  throw SqlError(SqlState::kAmbiguousColumn, R"(column reference "{}{}{}" is ambiguous)",
                 reference.qualifier, reference.qualifier.empty() ? "" : ".", reference.text)
      .with_detail("It could refer to either a PL/pgSQL variable or a table column.");
}

Scope::WholeRow Scope::resolve_whole_row(std::string_view relation_name) const {
  const Relation* relation = find_relation(relation_name);
  if (relation == nullptr) {
    if (parent_ == nullptr) throw_missing_relation(relation_name);
    WholeRow row = parent_->resolve_whole_row(relation_name);
    if (correlation_ == nullptr) return row;
    for (Column& column : row.columns) {
      // The caller decides whether the row uses the column.
      bool* const is_used = std::exchange(column.is_used, nullptr);
      column.merged_value = capture_expanded_column(*correlation_, column);
      column.is_used = is_used;
    }
    if (row.presence_marker) row.presence_marker = correlation_->capture_value(row.presence_marker);
    return row;
  }
  WholeRow row{expand_star({.qualifier = std::string(relation_name)}), relation->is_scalar};
  row.table = relation->table;
  row.function_row_type = relation->function_row_type;
  row.has_numbered_rows = relation->has_numbered_rows;
  row.aliased_call_position = relation->aliased_call_position;
  // In a view, columns added after its definition have no names, but belong to the table's row.
  if (const RelationDescriptor* table = relation->row_source;
      table != nullptr && table->version != 0) {
    uint32_t index = 0;
    for (const Column& column : row.columns)
      index = std::max(index, column.index - relation->first_column + 1);
    for (; index < table->columns.size(); ++index) {
      const ColumnDescriptor& column = table->columns[index];
      if (column.is_dropped) continue;
      if (relation->is_row_used != nullptr) *relation->is_row_used = true;
      row.columns.push_back(
          {.name = column.name, .type = column.type, .index = relation->first_column + index});
    }
  }
  if (const RelationDescriptor* table = relation->table; table != nullptr && table->version != 0) {
    std::erase_if(row.columns, [&](const Column& column) {
      return table->columns[column.index - relation->first_column].is_dropped;
    });
  }
  if (!relation->is_nullable || relation->is_scalar) return row;
  row.presence_marker = relation->presence_marker;
  for (const Column& column : row.columns) {
    if (relation->table != nullptr &&
        relation->table->columns[column.index - relation->first_column].is_not_null) {
      row.presence_marker = make_column(column.index, column.type);
    }
  }
  if (row.presence_marker == nullptr) throw MissingPresenceMarker();
  return row;
}

std::vector<Scope::Column> Scope::expand_star(const ast::Expression& star) const {
  if (star.qualifier.empty()) {
    if (!relations_.empty()) return list_columns({}, get_mark());
    throw SqlError(SqlState::kSyntaxError, "SELECT * with no tables specified is not valid");
  }
  std::vector<Column> columns;
  const std::string_view schema = get_column_schema(star);
  if (find_relation(star.qualifier, schema) != nullptr) {
    std::copy_if(columns_.begin() + visible_start_.column_offset, columns_.end(),
                 std::back_inserter(columns), [&](const Column& column) {
                   return (schema.empty() || column.schema == schema) &&
                          column.relation_name == star.qualifier && !column.is_hidden;
                 });
    return columns;
  }
  if (parent_ == nullptr) throw_missing_relation(star.qualifier);
  columns = parent_->expand_star(star);
  if (correlation_ == nullptr) return columns;
  for (Column& column : columns) {
    column.merged_value = capture_expanded_column(*correlation_, column);
  }
  return columns;
}

CommonTableName* Scope::find_common_table(std::string_view name) const {
  for (CommonTableName* table : common_tables_) {
    if (table->syntax->name == name) return table;
  }
  CommonTableName* table = parent_ == nullptr ? nullptr : parent_->find_common_table(name);
  if (table == nullptr || correlation_ == nullptr) return table;
  const bool is_work_table = table->state == CommonTableName::State::kInRecursiveTerm;
  if (is_work_table && correlation_->is_expression) {
    throw SqlError(SqlState::kInvalidRecursion,
                   "recursive reference to query \"{}\" must not appear within a subquery", name);
  }
  correlation_->is_correlated |= is_work_table || table->is_correlated;
  return table;
}

bool is_system_column_name(std::string_view name) {
  static constexpr std::string_view kNames[] = {"ctid", "xmin", "xmax", "cmin", "cmax", "tableoid"};
  return absl::c_linear_search(kNames, name);
}

}  // namespace tessera
