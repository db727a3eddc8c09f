#include "coordinator/migration/legacy_queries.h"

#include <fmt/ranges.h>

#include "catalog/routines.h"
#include "sql/binder/body_binder.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/modification_binder.h"
#include "sql/binder/select_binder.h"
#include "sql/binder/stored_query_writer.h"
#include "sql/binder/view_binder.h"
#include "sql/parser/parser.h"

namespace tessera {
namespace {

using Syntax = ast::ExpressionKind;

constexpr std::string_view kLastReleaseWithoutFieldDomains = "0.5";

// What the binder has found in a text, up to its first error.
struct BindingResult {
  // Indexes among the function calls in the text's FROM clauses: see
  // StatementState::aliased_row_calls.
  std::set<int> aliased_call_indexes;
  int call_count = 0;
  std::optional<SqlError> error;
};

using BindText = absl::FunctionRef<BindingResult(const std::string& text)>;

ast::Expression make_column_reference(std::string name) {
  return {.kind = Syntax::kColumn, .text = std::move(name)};
}

// Unlike the value itself, it is no reference to a FROM item, and has no domain.
ast::Expression make_coalesce(ast::Expression value) {
  return {.kind = Syntax::kCoalesce, .arguments = {std::move(value), {.kind = Syntax::kNull}}};
}

// Replaces the source of `item` by a subquery that selects `outputs` from it.
void wrap_source(ast::FromItem& item, std::vector<ast::SelectItem> outputs) {
  const ast::FromItem source{.source = item.source,
                             .has_ordinality = std::exchange(item.has_ordinality, false)};
  item.is_rows_from = false;
  item.is_lateral = true;
  item.source = std::make_shared<const ast::SelectStatement>(
      ast::SelectStatement{.items = std::move(outputs), .from = {source}});
}

// Adds the calls of `statement`, which `state` has bound within `view_depth` views.
void add_calls(const StatementState& state, const ast::Statement& statement, size_t view_depth,
               BindingResult& result) {
  format_statement(statement, {.change_function = [&](ast::FromItem& item) {
                     const int position = std::get<ast::Expression>(item.source).position;
                     if (state.aliased_row_calls.contains({view_depth, position}))
                       result.aliased_call_indexes.insert(result.call_count);
                     ++result.call_count;
                   }});
}

// Binds `statement` as the definition of a view or of the routine `owner` does.
void bind_definition(StatementState& state, ViewRecorder& recorder, const ast::Statement& statement,
                     BindingResult& result) {
  state.view_recorder = &recorder;
  state.adds_presence_markers = true;
  try {
    bind_command(state, statement, nullptr);
  } catch (const SqlError& error) {
    result.error = error;
  }
  add_calls(state, statement, /*view_depth=*/0, result);
}

BindingResult bind_statements(const BindingContext& context, const RelationDescriptor& owner,
                              std::span<const ast::Statement> statements) {
  BindingResult result;
  for (const ast::Statement& statement : statements) {
    StatementState state(context, list_input_types(owner));
    ViewRecorder recorder;
    bind_definition(state, recorder, statement, result);
  }
  return result;
}

BindingResult bind_stored_view(const BindingContext& context, const RelationDescriptor& view) {
  BindingResult result;
  StatementState state(context);
  state.adds_presence_markers = true;
  try {
    expand_view(state, view);
  } catch (const SqlError& error) {
    result.error = error;
  }
  add_calls(state, {.node = parse_view_query(view)}, /*view_depth=*/1, result);
  return result;
}

// (alias).* ignored the column aliases of a table or view.
std::string convert_row_expansions(const std::string& text) {
  std::set<std::string> aliases;
  rewrite_stored_statements(text, {.change_table = [&](ast::FromItem& item) {
                              if (!item.column_aliases.empty()) aliases.insert(item.alias);
                            }});
  bool has_changed = false;
  const auto replace_expansion = [&](const ast::Expression& node) {
    if (!is_field_expansion(node)) return std::string();
    const ast::Expression& row = node.arguments[0];
    const bool is_name = row.kind == Syntax::kColumn && row.qualifier.empty();
    if (!row.arguments.empty() || (!is_name && row.kind != Syntax::kStar) ||
        !aliases.contains(is_name ? row.text : row.qualifier))
      return std::string();
    has_changed = true;
    ast::Expression expansion = node;
    expansion.arguments[0] = make_coalesce(row);
    return format_expression(expansion);
  };
  std::string converted =
      rewrite_stored_statements(text, {.replace_expression = replace_expansion});
  return has_changed ? converted : text;
}

// The column aliases of a function renamed the fields of its whole row, as those of a subquery do.
// From release 0.7 on, those of ROWS FROM were only second names of the fields.
std::string wrap_aliased_calls(const std::string& text, const std::set<int>& call_indexes,
                               bool includes_rows_from) {
  int call_index = 0;
  bool has_changed = false;
  const auto wrap_call = [&](ast::FromItem& item) {
    // The formatter visits the call again within the new subquery.
    ast::Expression& call = std::get<ast::Expression>(item.source);
    if (call.position < 0 || !call_indexes.contains(call_index++) ||
        (item.is_rows_from && !includes_rows_from))
      return;
    has_changed = true;
    call.position = -1;
    wrap_source(item, {{.expression = {.kind = Syntax::kStar}}});
  };
  std::string converted = rewrite_stored_statements(text, {.change_function = wrap_call});
  return has_changed ? converted : text;
}

// Returns the columns that the query of `owner` sees of the relation `name`, with their names in
// that query. Returns none for a WITH query.
std::vector<ColumnDescriptor> list_visible_columns(const BindingContext& context,
                                                   const RelationDescriptor& owner,
                                                   const ast::TableName& name) {
  std::shared_ptr<const RelationDescriptor> relation;
  try {
    relation = resolve_source(context, &owner, name).relation;
  } catch (const SqlError&) {
    return {};
  }
  std::vector<ColumnDescriptor> columns = relation->columns;
  const std::vector<ViewSource>& sources = owner.get_sources();
  if (const auto source = std::ranges::find(sources, relation->oid, &ViewSource::oid);
      source != sources.end()) {
    columns.resize(std::min<size_t>(columns.size(), source->column_count));
    const size_t name_count = std::min(columns.size(), source->local_column_names.size());
    for (size_t index = 0; index < name_count; ++index)
      columns[index].name = source->local_column_names[index];
  }
  std::erase_if(columns, [](const ColumnDescriptor& column) { return column.is_dropped; });
  return columns;
}

// Up to release 0.5, LSNs had the type text, and up to 0.8 they had an implicit cast to it. Returns
// nothing if `text` reads no relation with an LSN.
std::optional<std::string> cast_lsn_columns(const BindingContext& context,
                                            const RelationDescriptor& owner,
                                            const std::string& text) {
  const auto is_lsn = [](const ColumnDescriptor& column) {
    return column.type.id == TypeId::kPgLsn;
  };
  bool has_changed = false;
  const auto wrap_relation = [&](ast::FromItem& item) {
    ast::TableName& name = std::get<ast::TableName>(item.source);
    if (name.position < 0) return;
    const std::vector<ColumnDescriptor> columns = list_visible_columns(context, owner, name);
    if (std::ranges::none_of(columns, is_lsn)) return;
    std::vector<ast::SelectItem> outputs;
    outputs.reserve(columns.size());
    for (const ColumnDescriptor& column : columns) {
      outputs.push_back({.expression = is_lsn(column)
                                           ? parse_expression(format_name(column.name) + "::text")
                                           : make_column_reference(column.name)});
    }
    if (item.alias.empty()) item.alias = name.name;
    name.position = -1;
    has_changed = true;
    wrap_source(item, std::move(outputs));
  };
  std::string converted = rewrite_stored_statements(text, {.change_table = wrap_relation});
  return has_changed ? std::optional(std::move(converted)) : std::nullopt;
}

// A binding can end at the first use of an alias, so each can find further calls. Returns the error
// of the last one.
std::optional<SqlError> convert_aliased_calls(std::string& text, BindText bind_text,
                                              bool includes_rows_from) {
  while (true) {
    const BindingResult result = bind_text(text);
    std::string converted =
        wrap_aliased_calls(text, result.aliased_call_indexes, includes_rows_from);
    if (converted == text) return result.error;
    text = std::move(converted);
  }
}

ConvertedQuery convert_query(const BindingContext& context, const RelationDescriptor& owner,
                             std::string text, BindText bind_text) {
  if (owner.kind == RelationKind::kView) text = convert_row_expansions(text);
  bool has_aliased_call = false;
  rewrite_stored_statements(text, {.change_function = [&](ast::FromItem& item) {
                              has_aliased_call |= !item.column_aliases.empty();
                            }});
  // Binding all queries of a large catalog would delay the first statement.
  if (!has_aliased_call && !cast_lsn_columns(context, owner, text)) return {std::move(text)};
  const std::optional<SqlError> error =
      convert_aliased_calls(text, bind_text, /*includes_rows_from=*/false);
  if (!error) return {std::move(text)};
  if (std::string candidate = text;
      !convert_aliased_calls(candidate, bind_text, /*includes_rows_from=*/true)) {
    return {std::move(candidate), "the column aliases of a function rename the fields of its row"};
  }
  if (std::optional<std::string> candidate = cast_lsn_columns(context, owner, text);
      candidate && !convert_aliased_calls(*candidate, bind_text, /*includes_rows_from=*/false)) {
    return {std::move(*candidate), "it compares LSNs as text"};
  }
  return {.text = std::move(text), .error = error->message};
}

// Returns the operand from which an output without an alias inherits its column name.
const ast::Expression& find_name_source(const ast::Expression& output) {
  const bool inherits_name = output.kind == Syntax::kCast || output.kind == Syntax::kSubscript ||
                             output.kind == Syntax::kCollate;
  return inherits_name ? find_name_source(output.arguments[0]) : output;
}

// A field of an anonymous record had the base type of its domain, and so selected that overload.
std::string remove_field_domains(const BindingContext& context, const RelationDescriptor& owner,
                                 const ast::Statement& statement) {
  StatementState state(context, list_input_types(owner));
  ViewRecorder recorder;
  BindingResult result;
  bind_definition(state, recorder, statement, result);
  // COALESCE cannot contain a set-returning call, so the fields of one keep their domains.
  const auto find_type = [&](const ast::Expression& node) {
    const auto bound = recorder.expressions.find({node.position, node.kind});
    return bound == recorder.expressions.end() ||
                   bound->second->contains_kind(ExpressionKind::kSetReturningCall)
               ? DataType()
               : bound->second->type;
  };
  const auto has_domain = [](const RecordField& field) {
    return field.type.domain != TypeId::kNone;
  };
  const auto has_anonymous_operand = [&](const ast::Expression& node) {
    const TypeId record_type = find_type(node.arguments[0]).id;
    return is_record_type(record_type) && !is_composite_type(record_type);
  };
  const auto selects_domain = [&](const ast::Expression& node) {
    return node.kind == Syntax::kField && !is_field_expansion(node) &&
           find_type(node).domain != TypeId::kNone && has_anonymous_operand(node);
  };
  // Returns the OUT parameters of the function that `call` calls, if one of them has a domain.
  const auto list_domain_outputs = [&](const ast::Expression& call) {
    const auto function = state.called_functions.find(call.position);
    std::vector<RecordField> fields;
    if (call.kind == Syntax::kFunction && function != state.called_functions.end())
      fields = list_output_fields(*function->second);
    if (fields.size() < 2 || std::ranges::none_of(fields, has_domain)) fields.clear();
    return fields;
  };
  FormatHooks hooks;
  hooks.replace_expression = [&](const ast::Expression& node) {
    if (!selects_domain(node)) return std::string();
    ast::Expression selection = node;
    selection.position = -1;
    return format_expression(make_coalesce(std::move(selection)), hooks);
  };
  const auto format_output = [&](const ast::Expression& value, std::string_view name) {
    return format_expression(value, hooks) + " AS " + format_name(name);
  };
  // Writes (call).* as a list of fields.
  const auto format_expansion = [&](const ast::Expression& expansion) {
    std::vector<std::string> outputs;
    for (const RecordField& field : list_domain_outputs(expansion.arguments[0])) {
      const ast::Expression selection{.kind = Syntax::kField,
                                      .position = -1,
                                      .text = field.name,
                                      .arguments = expansion.arguments};
      outputs.push_back(
          format_output(has_domain(field) ? make_coalesce(selection) : selection, field.name));
    }
    return fmt::format("{}", fmt::join(outputs, ", "));
  };
  hooks.replace_item = [&](const ast::SelectItem& item) {
    if (is_field_expansion(item.expression) && has_anonymous_operand(item.expression))
      return format_expansion(item.expression);
    const ast::Expression& name_source = find_name_source(item.expression);
    if (!item.alias.empty() || !selects_domain(name_source)) return std::string();
    return format_output(item.expression, name_source.text);
  };
  hooks.change_function = [&](ast::FromItem& item) {
    ast::Expression& call = std::get<ast::Expression>(item.source);
    const std::vector<RecordField> fields = list_domain_outputs(call);
    if (fields.empty()) return;
    std::vector<ast::SelectItem> outputs;
    for (const RecordField& field : fields) {
      const ast::Expression column = make_column_reference(field.name);
      outputs.push_back(
          {.expression = has_domain(field) ? make_coalesce(column) : column, .alias = field.name});
    }
    if (item.has_ordinality) outputs.push_back({.expression = make_column_reference("ordinality")});
    if (item.alias.empty()) item.alias = call.text;
    call.position = -1;
    wrap_source(item, std::move(outputs));
  };
  return format_statement(statement, hooks);
}

using ParseText = absl::FunctionRef<std::vector<ast::Statement>(const std::string& text)>;

std::string convert_dumped_text(const BindingContext& context, const RelationDescriptor& owner,
                                std::span<const ast::Statement> statements,
                                std::string_view release, ParseText parse_text) {
  const auto join_statements = [](std::span<const ast::Statement> list, const auto& format) {
    std::vector<std::string> texts;
    std::ranges::transform(list, std::back_inserter(texts), format);
    return fmt::format("{}", fmt::join(texts, ";"));
  };
  std::string text = join_statements(
      statements, [](const ast::Statement& statement) { return format_statement(statement, {}); });
  const auto bind_text = [&](const std::string& candidate) {
    return bind_statements(context, owner, parse_text(candidate));
  };
  if (release > kLastReleaseWithoutFieldDomains)
    return convert_query(context, owner, text, bind_text).text;
  // A dump has no column types of views. So the casts are needed even if the query binds without
  // them, for the queries that use this one.
  if (std::optional<std::string> candidate = cast_lsn_columns(context, owner, text);
      candidate && !bind_text(*candidate).error)
    text = std::move(*candidate);
  text = convert_query(context, owner, text, bind_text).text;
  return join_statements(parse_text(text), [&](const ast::Statement& statement) {
    return remove_field_domains(context, owner, statement);
  });
}

}  // namespace

ConvertedQuery convert_stored_query(const BindingContext& context,
                                    const RelationDescriptor& owner) {
  const bool is_view = owner.kind == RelationKind::kView;
  RelationDescriptor copy = owner;
  std::string& stored_text = *list_query_texts(copy).front();
  const auto bind_text = [&](const std::string& candidate) {
    stored_text = candidate;
    return is_view ? bind_stored_view(context, copy)
                   : bind_statements(context, copy, parse_body_statements(copy));
  };
  try {
    return convert_query(context, owner, stored_text, bind_text);
  } catch (const SqlError& error) {
    return {.text = std::string(owner.get_query_text()), .error = error.message};
  }
}

std::optional<std::string> find_dump_release(const SessionSettings& settings) {
  std::string release = settings.get_setting("tessera.legacy_dump");
  if (release == "off") return std::nullopt;
  return release == "on" ? std::string(kLastReleaseWithoutFieldDomains) : release;
}

ast::Statement convert_dumped_view(const BindingContext& context, const ast::Statement& query,
                                   std::string_view release) {
  const auto parse_text = [](const std::string& text) { return parse_statements(text); };
  return parse_text(convert_dumped_text(context, {.kind = RelationKind::kView}, {&query, 1},
                                        release, parse_text))
      .at(0);
}

void convert_dumped_body(const BindingContext& context, std::string_view release,
                         RelationDescriptor& routine) {
  std::string& body = std::get<RoutineDefinition>(routine.definition).body;
  const auto parse_text = [&](const std::string& text) {
    body = text;
    return parse_body_statements(routine);
  };
  body = convert_dumped_text(context, routine, parse_body_statements(routine), release, parse_text);
}

}  // namespace tessera
