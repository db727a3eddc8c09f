#include "catalog/routines.h"
#include "sql/binder/binder.h"
#include "sql/binder/from_binder.h"
#include "sql/binder/record_uses.h"
#include "sql/binder/select_binder.h"
#include "sql/binder/select_list.h"
#include "sql/binder/view_binder.h"
#include "types/type_dependencies.h"

// Function calls in FROM.
namespace tessera {
namespace {

// unnest(a, b) stands for unnest(a) and unnest(b) side by side.
std::vector<ast::Expression> split_unnest(const ast::Expression& call) {
  std::vector<ast::Expression> calls;
  if (call.kind != ast::ExpressionKind::kFunction || call.text != "unnest" ||
      call.arguments.size() < 2 || call.call != nullptr) {
    return calls;
  }
  for (const ast::Expression& argument : call.arguments) {
    calls.push_back(
        {.kind = call.kind, .position = call.position, .text = call.text, .arguments = {argument}});
  }
  return calls;
}

// Returns the name of the only output parameter of `call`, which has just been bound, if it has
// one.
std::string_view find_output_name(const StatementState& state, const ast::Expression& call) {
  if (call.kind != ast::ExpressionKind::kFunction || !state.last_called_function)
    return find_result_name(call.text);
  const RelationDescriptor& function = *state.last_called_function;
  for (size_t index = 0; index < get_parameters(function).size(); ++index) {
    if (function.get_routine().is_output(index)) return function.columns[index].name;
  }
  return {};
}

// Whether `call`, which has just been bound to `type`, returns a composite type. With original
// rows, `type` can be a record of its first fields.
bool returns_composite(const StatementState& state, const ast::Expression& call, TypeId type) {
  return is_composite_type(type) ||
         (state.uses_original_rows && call.kind == ast::ExpressionKind::kFunction &&
          state.last_called_function &&
          is_composite_type(get_result_type(*state.last_called_function).id));
}

// A set-returning function cannot read the catalog, so this one expands the result of another.
ast::Expression add_publication_lookup(ast::Expression call) {
  call.text = "tessera_describe_published_tables";
  call.arguments = {ast::Expression{.kind = call.kind,
                                    .position = call.position,
                                    .text = "tessera_publication_fields",
                                    .arguments = call.arguments}};
  return call;
}

// Returns a source with one column for each of `values`.
BoundSource build_function_source(ExpressionList values, std::vector<FunctionScanNode> calls) {
  if (calls.empty()) return ValuesNode{.rows = {std::move(values)}};
  const auto is_call = [](const ExpressionPtr& value) {
    return value->kind == ExpressionKind::kSetReturningCall;
  };
  const auto has_call = [](const ExpressionPtr& value) {
    return value->contains_kind(ExpressionKind::kSetReturningCall);
  };
  for (const FunctionScanNode& call : calls) {
    if (std::ranges::all_of(values, is_call) && std::ranges::none_of(call.arguments, has_call))
      continue;
    throw SqlError(SqlState::kFeatureNotSupported,
                   "set-returning functions must appear at top level of FROM");
  }
  if (values.size() == 1 && std::ranges::none_of(calls[0].arguments, &Expression::can_suspend)) {
    return std::move(calls[0]);
  }
  auto select =
      std::make_unique<BoundSelect>(project_source(ValuesNode{.rows = {{}}}, std::move(values)));
  select->set_returning_calls = std::move(calls);
  select->is_function_item = true;
  return select;
}

}  // namespace

BoundSource FromClause::bind_function(const ast::Expression& call, const ast::FromItem& item,
                                      const Scope& lateral_scope) {
  std::vector<FunctionScanNode> calls;
  std::vector<RecordField> defined_fields;
  for (const ast::TypeName& type : item.column_types) {
    defined_fields.push_back(
        {item.column_aliases[defined_fields.size()], bind_query_type(state_, type)});
  }
  const TypeId record_type = defined_fields.empty()
                                 ? TypeId::kRecord
                                 : remove_field_domains(intern_record_type(defined_fields));
  ExpressionBinder binder(
      state_, lateral_scope,
      {.name = kFromFunctionClause, .set_returning_calls = &calls, .record_type = record_type});
  const std::vector<ast::Expression> parts = call.text == "pg_get_publication_tables"
                                                 ? std::vector{add_publication_lookup(call)}
                                                 : split_unnest(call);
  ExpressionList values =
      parts.empty() ? ExpressionList{binder.bind_expression(call)} : binder.bind_expressions(parts);
  if (record_type != TypeId::kRecord && remove_field_domains(values[0]->type.id) != record_type) {
    if (is_record_type(values[0]->type.id)) {
      throw SqlError(
          SqlState::kFeatureNotSupported,
          "a column definition list that changes the fields of a record is not supported");
    }
    throw SqlError(SqlState::kSyntaxError,
                   R"(a column definition list is only allowed for functions returning "record")");
  }
  const std::string function_name = derive_column_name(state_, call);
  const std::string& relation_name = item.alias.empty() ? function_name : item.alias;
  ExpressionList outputs;
  std::vector<ResultColumn> columns;
  for (uint32_t index = 0; index < values.size(); ++index) {
    values[index] = state_.builder.resolve_unknown(std::move(values[index]));
    const ExpressionPtr value = make_column(index, values[index]->type);
    if (is_record_type(value->type.id)) {
      const std::span<const RecordField> fields = get_record_fields(value->type.id);
      for (const RecordField& field : fields) {
        columns.push_back({field.name, field.type});
        if (state_.view_recorder != nullptr && state_.expanding_views.empty())
          state_.view_recorder->record_field_selection(value->type.id, &field - fields.data());
      }
      std::ranges::move(state_.builder.expand_record(value), std::back_inserter(outputs));
      continue;
    }
    const std::string_view declared_name = find_output_name(state_, call);
    columns.push_back({std::string(!declared_name.empty() ? declared_name
                                   : parts.empty()        ? relation_name
                                                          : function_name),
                       value->type});
    outputs.push_back(value);
  }
  for (size_t index = 0; index < defined_fields.size(); ++index) {
    if (!is_defined_type(defined_fields[index].type.get_declared_type())) continue;
    columns[index].type = defined_fields[index].type;
    outputs[index] = state_.builder.coerce(outputs[index], columns[index].type);
  }
  const bool is_scalar =
      values.size() == 1 && !is_record_type(values[0]->type.id) && !item.has_ordinality;
  if (BodyRecorder* body = find_body_recorder(state_))
    body->has_aliased_fields |=
        !item.column_aliases.empty() && is_composite_type(values[0]->type.id);
  std::vector<ResultColumn> names;
  if (values.size() == 1 && is_record_type(values[0]->type.id) &&
      state_.view_expansion != nullptr) {
    for (std::string& alias : list_function_aliases(
             item, list_field_names(state_, call, values[0]->type.id), columns.size()))
      names.push_back({.name = std::move(alias)});
    if (RecordUse* use = find_recorded_use(state_, call)) use->function_name = function_name;
  }
  // As for a table, aliases do not rename the fields of a whole row of a named type.
  std::span<const std::string> field_aliases = item.column_aliases;
  const DataType result_type = values[0]->type;
  const bool has_composite_result =
      values.size() == 1 && returns_composite(state_, call, result_type.id);
  const bool has_named_row = has_composite_result && !item.has_ordinality;
  bool has_aliased_field = false;
  if (has_named_row && !field_aliases.empty() && field_aliases.size() <= columns.size()) {
    if (names.empty()) names = columns;
    for (size_t index = 0; index < field_aliases.size(); ++index) {
      const std::string& alias = names[index].name = field_aliases[index];
      has_aliased_field |= !alias.starts_with(kUnusedColumnPrefix) && columns[index].name != alias;
    }
    field_aliases = {};
  }
  BoundSource source = build_function_source(std::move(values), std::move(calls));
  if (item.has_ordinality) {
    columns.push_back({"ordinality", TypeId::kInt8});
    outputs.push_back(make_expression(ExpressionKind::kWindowCall, TypeId::kInt8));
    if (has_composite_result && field_aliases.size() <= columns.size()) {
      // The row has no named type, so it has the aliases and none of the type's later fields.
      for (size_t index = columns.size(); index-- > 0;) {
        std::string& name = columns[index].name;
        if (index < std::max(names.size(), field_aliases.size()))
          name = names.empty() ? field_aliases[index] : names[index].name;
        if (!name.starts_with(kUnusedColumnPrefix)) continue;
        columns.erase(columns.begin() + static_cast<ptrdiff_t>(index));
        outputs.erase(outputs.begin() + static_cast<ptrdiff_t>(index));
      }
      names.clear();
      field_aliases = {};
    }
  }
  if (!is_scalar) {
    auto select =
        std::make_unique<BoundSelect>(project_source(std::move(source), std::move(outputs)));
    // WITH ORDINALITY is row_number() OVER ().
    if (item.has_ordinality)
      select->windows.push_back({.calls = {{.function = WindowFunction::kRowNumber}}});
    source = std::move(select);
  }
  // The scope borrows the relation's name too.
  scope_.add_derived_table(store_columns({{.name = relation_name}})[0].name,
                           store_columns(std::move(columns)), field_aliases);
  scope_.rename_last_columns(store_columns(std::move(names)));
  scope_.get_last_relation().is_scalar = is_scalar;
  if (has_named_row) scope_.get_last_relation().function_row_type = result_type;
  if (has_aliased_field) scope_.get_last_relation().aliased_call_position = call.position;
  scope_.get_last_relation().has_numbered_rows = has_composite_result && item.has_ordinality;
  return source;
}

}  // namespace tessera
