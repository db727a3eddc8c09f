#include <absl/algorithm/container.h>

#include "sql/binder/expression_binder.h"
#include "sql/functions/internal_functions.h"

// Row constructors, whole-row references and field selection.
#include "sql/binder/view_binder.h"

namespace tessera {
namespace {

using Syntax = ast::ExpressionKind;

}  // namespace

ExpressionList ExpressionBinder::bind_row_fields(std::span<const ast::Expression> expressions) {
  ExpressionList fields;
  for (const ast::Expression& field : expressions) {
    if (field.kind == Syntax::kStar) {
      const std::vector<Scope::Column> columns = scope_.expand_star(field);
      if (state_.view_recorder != nullptr)
        state_.view_recorder->record_star(scope_, field, columns);
      for (const Scope::Column& column : columns) fields.push_back(column.make_value());
    } else if (is_field_expansion(field)) {
      absl::c_move(builder_.expand_record(bind_expression(field.arguments[0])),
                   std::back_inserter(fields));
    } else {
      fields.push_back(bind_expression(field));
    }
  }
  return fields;
}

ExpressionPtr ExpressionBinder::bind_whole_row(std::string_view relation_name) {
  const Scope::WholeRow row = scope_.resolve_whole_row(relation_name);
  if (row.is_scalar) return row.columns[0].make_value();
  ExpressionList values;
  std::vector<std::string_view> names;
  for (Scope::Column column : row.columns) {
    if (state_.view_recorder != nullptr && state_.view_recorder->whole_row_uses &&
        column.is_used != nullptr)
      state_.view_recorder->whole_row_uses->push_back(std::exchange(column.is_used, nullptr));
    values.push_back(column.make_value());
    names.push_back(column.declared_name.empty() ? column.name : column.declared_name);
  }
  ExpressionPtr record = builder_.build_record(std::move(values), names);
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
    throw SqlError(SqlState::kFeatureNotSupported, "row expansion via \"*\" is not supported here");
  }
  // (table).name is the column table.name.
  if (const ast::Expression& row = selection.arguments[0];
      rules_.allows_subqueries && row.arguments.empty() &&
      (row.kind == Syntax::kStar || (row.kind == Syntax::kColumn && !scope_.resolve_column(row)))) {
    return bind_column({.kind = Syntax::kColumn,
                        .text = selection.text,
                        .qualifier = row.kind == Syntax::kStar ? row.qualifier : row.text});
  }
  const ExpressionPtr record = bind_expression(selection.arguments[0]);
  if (!is_record_type(record->type.id)) {
    throw SqlError(SqlState::kWrongObjectType,
                   "column notation .{} applied to type {}, which is not a composite type",
                   selection.text, format_type_name(record->type.id));
  }
  const std::span<const RecordField> fields = get_record_fields(record->type.id);
  const auto field = std::ranges::find(fields, selection.text, &RecordField::name);
  if (field == fields.end()) {
    throw SqlError(SqlState::kUndefinedColumn,
                   "could not identify column \"{}\" in record data type", selection.text);
  }
  return builder_.build_field(record, field - fields.begin());
}

}  // namespace tessera
