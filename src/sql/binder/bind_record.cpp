#include <absl/algorithm/container.h>

#include "catalog/entry_types.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/record_uses.h"
#include "sql/binder/view_binder.h"
#include "sql/functions/internal_functions.h"
#include "sql/parser/parser.h"

// Row constructors, whole-row references and field selection.

namespace tessera {
namespace {

using Syntax = ast::ExpressionKind;

// Returns the name of the FROM item that `node` is a whole-row reference to, or null.
const std::string* find_row_name(const Scope& scope, const ast::Expression& node) {
  if (!node.arguments.empty() || scope.resolves_to_variable(node)) return nullptr;
  if (node.kind == Syntax::kStar) return &node.qualifier;
  const bool is_name = node.kind == Syntax::kColumn && node.qualifier.empty();
  return is_name && !scope.resolve_column(node) ? &node.text : nullptr;
}

}  // namespace

std::vector<std::string> ExpressionBinder::list_operand_fields(const ast::Expression& node,
                                                               const Expression& record) {
  std::vector<std::string> names = list_field_names(state_, node, record.type.id);
  // (alias).* has the column aliases, and is stored like a `*` if they rename a column.
  ViewRecorder* recorder = state_.view_recorder;
  const std::string* expanded_name =
      is_field_expansion(node) ? find_row_name(scope_, node.arguments[0]) : nullptr;
  bool has_aliases = false;
  if (expanded_name != nullptr) {
    const Scope::WholeRow row = scope_.resolve_whole_row(*expanded_name);
    const auto columns = std::span(row.columns).first(std::min(names.size(), row.columns.size()));
    has_aliases = !row.is_scalar && !std::ranges::equal(columns, names, {}, &Scope::Column::name);
    if (has_aliases) std::ranges::transform(columns, names.begin(), &Scope::Column::name);
    if (has_aliases && recorder != nullptr && state_.expanding_views.empty()) {
      recorder->star_texts[&node] = format_name(*expanded_name) + ".*";
      recorder->record_star(scope_, node, row.columns);
    }
  }
  if (recorder != nullptr && state_.expanding_views.empty()) {
    for (size_t index = 0; index < names.size(); ++index) {
      if (is_field_expansion(node) || names[index] == node.text)
        recorder->record_field_selection(record.type.id, index);
    }
  }
  if (find_body_recorder(state_) != nullptr && is_field_expansion(node))
    recorder->expanded_fields[&node] = names;
  RecordUse* use = find_recorded_use(state_, node);
  if (use == nullptr) return names;
  use->has_record_operand = true;
  if (has_aliases) use->original_names = names;
  if (const std::string* row_name = find_row_name(scope_, node.arguments[0])) {
    for (const Scope::Column& column : scope_.resolve_whole_row(*row_name).columns)
      use->column_names.emplace_back(column.name);
  }
  return names;
}

ExpressionPtr ExpressionBinder::find_field(const ast::Expression& node,
                                           const ExpressionPtr& record) {
  const std::vector<std::string> names = list_operand_fields(node, *record);
  const auto name = absl::c_find(names, node.text);
  return name == names.end() ? nullptr : builder_.build_field(record, name - names.begin());
}

ExpressionList ExpressionBinder::bind_row_fields(std::span<const ast::Expression> expressions) {
  ExpressionList fields;
  for (const ast::Expression& field : expressions) {
    const ptrdiff_t first_index = std::ssize(fields);
    if (field.kind == Syntax::kStar) {
      const std::vector<Scope::Column> columns = scope_.expand_star(field);
      if (state_.view_recorder != nullptr)
        state_.view_recorder->record_star(scope_, field, columns);
      for (const Scope::Column& column : columns) fields.push_back(column.make_value());
    } else if (is_field_expansion(field)) {
      const ExpressionPtr record = bind_expression(field.arguments[0]);
      ExpressionList values = builder_.expand_record(record);
      values.resize(list_operand_fields(field, *record).size());
      absl::c_move(values, std::back_inserter(fields));
    } else {
      fields.push_back(bind_expression(field));
      continue;
    }
    if (state_.view_recorder != nullptr && state_.expanding_views.empty()) {
      state_.view_recorder->row_expansions[{field.position, field.kind}].assign(
          fields.begin() + first_index, fields.end());
    }
  }
  return fields;
}

ExpressionPtr ExpressionBinder::bind_whole_row(std::string_view relation_name) {
  const Scope::WholeRow row = scope_.resolve_whole_row(relation_name);
  if (row.is_scalar) return row.columns[0].make_value();
  ExpressionList values;
  std::vector<std::string_view> names;
  bool is_relation_row = true;
  ViewRecorder* recorder = state_.view_recorder;
  const bool defers_uses = recorder != nullptr && recorder->row_columns;
  for (Scope::Column column : row.columns) {
    is_relation_row &= !column.declared_name.empty();
    if (defers_uses) column.is_used = nullptr;
    values.push_back(column.make_value());
    names.push_back(column.declared_name.empty() ? column.name : column.declared_name);
  }
  // A row in a view or expression has no type name, so that its owner does not depend on the row
  // type.
  std::optional<DataType> row_type;
  if (rules_.allows_subqueries && (recorder == nullptr || recorder->body) &&
      state_.find_text_owner() == nullptr) {
    row_type = row.table != nullptr && row.table->version != 0
                   ? DataType(find_entry_type(*row.table))
                   : row.function_row_type;
  }
  ExpressionPtr record =
      row_type
          ? set_domain(builder_.build_internal_call(kMakeRecord, row_type->id, std::move(values)),
                       row_type->domain)
          : builder_.build_record(std::move(values), names, is_relation_row);
  for (size_t index = 0; defers_uses && index < names.size(); ++index) {
    const Scope::Column& column = row.columns[index];
    if (column.is_used == nullptr) continue;
    recorder->row_columns->push_back(
        {column.is_used, std::string(names[index]), record->type.id, column.relation_oid});
  }
  if (row.aliased_call_position != 0)
    state_.aliased_row_calls.emplace(state_.expanding_views.size(), row.aliased_call_position);
  if (BodyRecorder* body = find_body_recorder(state_))
    body->has_aliased_fields |= row.has_numbered_rows;
  if (replaces_row_type(record->type.id) && !row.columns.empty()) {
    const uint32_t oid = row.columns[0].relation_oid;
    uint32_t& recorded_oid =
        state_.row_relation_oids.try_emplace(record->type.id, oid).first->second;
    if (recorded_oid != oid) recorded_oid = 0;
  }
  if (row.presence_marker == nullptr) return record;
  const DataType type = record->type;
  return make_expression(
      ExpressionKind::kCase, type,
      {make_expression(ExpressionKind::kIsNull, TypeId::kBool, {row.presence_marker}),
       make_constant({}, type), std::move(record)});
}

ExpressionPtr ExpressionBinder::bind_field(const ast::Expression& selection) {
  // In SET (a, b) = ROW(alias.*), the row is followed by the index of the field and the field
  // count.
  if (const auto& arguments = selection.arguments; arguments.size() > 1) {
    const ExpressionList fields = bind_row_fields(arguments[0].arguments);
    if (std::ssize(fields) == arguments[2].integer) return fields[arguments[1].integer];
    throw SqlError(SqlState::kSyntaxError, "number of columns does not match number of values");
  }
  if (is_field_expansion(selection)) {
    // As one value, variable.* is the whole record.
    if (selection.arguments[0].kind == Syntax::kParameter)
      return bind_expression(selection.arguments[0]);
    throw SqlError(SqlState::kFeatureNotSupported, "row expansion via \"*\" is not supported here");
  }
  // A repeated binding skips the search for a field, which would take exponential time in a chain.
  if (state_.expanding_views.empty()) {
    if (const ast::Expression* call = state_.rewritten_nodes.find_replacement(selection))
      return bind_expression(*call);
  }
  // (table).name is the column table.name.
  if (const std::string* row_name =
          rules_.allows_subqueries ? find_row_name(scope_, selection.arguments[0]) : nullptr) {
    return bind_qualified_name(
        {.kind = Syntax::kColumn, .text = selection.text, .qualifier = *row_name}, selection);
  }
  const ExpressionPtr record = bind_expression(selection.arguments[0]);
  if (!is_record_type(record->type.id)) {
    return bind_field_call(
        selection, selection.arguments[0],
        SqlError(SqlState::kWrongObjectType,
                 "column notation .{} applied to type {}, which is not a composite type",
                 selection.text, format_type_name(record->type.id)));
  }
  if (ExpressionPtr field = find_field(selection, record)) return field;
  return bind_field_call(
      selection, selection.arguments[0],
      SqlError(SqlState::kUndefinedColumn, "could not identify column \"{}\" in record data type",
               selection.text));
}

ExpressionPtr ExpressionBinder::bind_qualified_name(const ast::Expression& reference,
                                                    const ast::Expression& node) {
  try {
    return scope_.resolve_column(reference);
  } catch (const SqlError& error) {
    if (error.sqlstate != SqlState::kUndefinedColumn) throw;
    return bind_field_call(node,
                           {.kind = Syntax::kStar,
                            .position = state_.rewritten_nodes.allocate_position(),
                            .qualifier = reference.qualifier},
                           error);
  }
}

ExpressionPtr ExpressionBinder::bind_field_call(const ast::Expression& node,
                                                const ast::Expression& argument,
                                                const SqlError& error) {
  // Stored text has the notation of a call.
  if (state_.find_text_owner() != nullptr || state_.query_owner != nullptr ||
      (node.kind == Syntax::kField && node.integer == ast::kVariableField))
    throw SqlError(error);
  // The fields of a chain share their position, which identifies a call.
  const ast::Expression& call = state_.rewritten_nodes.add_replacement(
      node, {.kind = Syntax::kFunction,
             .position = state_.rewritten_nodes.allocate_position(),
             .text = node.text,
             .arguments = {argument}});
  try {
    return bind_expression(call);
  } catch (const MissingPresenceMarker&) {
    throw;
  } catch (SqlError& call_error) {
    constexpr SqlState kMismatches[] = {SqlState::kUndefinedFunction, SqlState::kAmbiguousFunction,
                                        SqlState::kWrongObjectType, SqlState::kFeatureNotSupported};
    if (!state_.called_functions.contains(call.position) &&
        absl::c_linear_search(kMismatches, call_error.sqlstate)) {
      state_.rewritten_nodes.remove_replacement(node);
      throw SqlError(error);
    }
    if (call_error.position < 0) call_error.position = node.position;
    throw;
  }
}

}  // namespace tessera
