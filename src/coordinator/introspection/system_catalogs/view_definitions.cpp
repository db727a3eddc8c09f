// Prints the query of a view or the body of a routine so that it has its stored meaning in the
// current catalog.

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include "catalog/policies.h"
#include "coordinator/introspection/system_catalogs/object_definitions.h"
#include "coordinator/introspection/system_catalogs/portable_query.h"
#include "coordinator/introspection/system_catalogs/record_use_printer.h"
#include "coordinator/schema/catalog/session_catalog.h"
#include "sql/binder/body_binder.h"
#include "sql/binder/deparser.h"
#include "sql/binder/expression_binder.h"
#include "sql/binder/modification_binder.h"
#include "sql/binder/select_binder.h"
#include "sql/binder/type_binder.h"
#include "sql/binder/view_binder.h"
#include "sql/functions/quoting.h"
#include "sql/parser/parser.h"
#include "sql/plan/stored_text.h"

namespace tessera {
namespace {

// Returns an empty string unless `cast` gives a literal the type of an interval array with a
// modifier, which does not select the unit of its elements in PostgreSQL.
std::string add_interval_units(const ast::Expression& cast) {
  if (cast.arguments[0].kind != ast::ExpressionKind::kString || cast.type->modifiers.empty())
    return "";
  const DataType type = bind_type(*cast.type);
  if (type.id != get_array_type(TypeId::kInterval)) return "";
  ast::Expression result = cast;
  std::string& text = result.arguments[0].text;
  text = format_value(parse_text_value(text, type, {}), type.id);
  return format_expression(result);
}

// Gives each FROM item the current name of its source, and aliases where the local names differ.
class QueryPrinter {
 public:
  // `statement` is the view's query or a part of the routine's body, with the current names.
  QueryPrinter(const CatalogReader& catalog, const RelationDescriptor& owner,
               const ast::Statement& statement)
      : catalog_(catalog), owner_(owner), statement_(statement) {
    format_statement(statement_, {.replace_expression = [&](const ast::Expression& node) {
                       if (get_column_schema(node).empty())
                         plain_qualifiers_.insert(node.qualifier);
                       return std::string();
                     }});
  }

  std::string print_query(const BindingContext& context) {
    FormatHooks hooks{.replace_expression = std::bind_front(&QueryPrinter::replace_node, this),
                      .change_table = std::bind_front(&QueryPrinter::change_table, this)};
    if (owner_.kind == RelationKind::kRoutine) return format_statement(statement_, hooks);
    const auto& query = std::get<ast::SelectStatement>(statement_.node);
    const RecordUsePrinter records(context, owner_, query, hooks);
    hooks.replace_expression = [&](const ast::Expression& node) {
      const std::string text = records.replace_expression(node);
      return text.empty() ? replace_node(node) : text;
    };
    hooks.replace_item = std::bind_front(&RecordUsePrinter::replace_item, &records);
    hooks.change_function = std::bind_front(&RecordUsePrinter::change_function, &records);
    return format_query(query, hooks);
  }

 private:
  [[nodiscard]] const ViewSource* find_source(std::string_view schema,
                                              const std::string& name) const {
    const auto source = std::ranges::find(
        owner_.get_sources(), QualifiedName{std::string(schema), name}, &ViewSource::local_name);
    return source == owner_.get_sources().end() ? nullptr : &*source;
  }

  [[nodiscard]] QualifiedName get_current_name(const ViewSource& source) const {
    const RelationObject* relation = find_object(catalog_.get_objects().relations, source.oid);
    return relation != nullptr ? relation->descriptor->get_qualified_name() : source.local_name;
  }

  [[nodiscard]] bool contains_text(const std::string& text) const {
    return owner_.get_query_text().find(text) != std::string::npos;
  }

  // Returns the aliases that give the columns of `source` the names that they have with
  // `stored_aliases`. A later column gets a unique one if it could capture a reference or extend a
  // NATURAL JOIN.
  std::vector<std::string> compute_column_aliases(const ViewSource& source,
                                                  std::span<const std::string> stored_aliases) {
    const RelationObject* relation = find_object(catalog_.get_objects().relations, source.oid);
    if (relation == nullptr || relation->descriptor->kind == RelationKind::kSequence)
      return {stored_aliases.begin(), stored_aliases.end()};
    const RelationDescriptor& table = *relation->descriptor;
    std::vector<std::string> aliases;
    size_t required_count = 0;
    for (uint32_t index = 0; index < table.columns.size(); ++index) {
      const ColumnDescriptor& column = table.columns[index];
      std::string name = index < source.local_column_names.size() ? source.local_column_names[index]
                         : column.is_dropped                      ? ""
                                                                  : column.name;
      if (!name.empty() && !stored_aliases.empty()) {
        name = stored_aliases.front();
        stored_aliases = stored_aliases.subspan(1);
      }
      if (column.is_dropped) continue;
      if (index >= source.column_count &&
          (contains_text(" NATURAL ") || contains_text(format_name(name)) ||
           std::ranges::count(aliases, name) > 0)) {
        while (table.find_column(name) || contains_text(format_name(name)))
          name = fmt::format("unused_column_{}", ++alias_count_);
      }
      aliases.push_back(name);
      if (name != column.name) required_count = aliases.size();
    }
    aliases.resize(required_count);
    return aliases;
  }

  // Returns the alias for a FROM item that has none, or an empty string if it needs none.
  std::string choose_alias(const ViewSource& source) {
    const std::string& name = source.local_name.name;
    const auto is_homonym = [&](const ViewSource& other) {
      return &other != &source && other.local_name.name == name;
    };
    const int alias_count = alias_count_;
    const bool has_column_aliases = !compute_column_aliases(source, {}).empty();
    alias_count_ = alias_count;
    if (get_current_name(source).name == name && !has_column_aliases) return "";
    // Only tables without aliases can share a name.
    return std::ranges::any_of(owner_.get_sources(), is_homonym) &&
                   !plain_qualifiers_.contains(name)
               ? fmt::format("{}_{}", name, &source - owner_.get_sources().data() + 1)
               : name;
  }

  void change_table(ast::FromItem& item) {
    auto& name = std::get<ast::TableName>(item.source);
    const ViewSource* source = find_source(name.schema, name.name);
    if (source == nullptr) return;
    const bool is_only = name.is_only;
    name = make_table_name(get_current_name(*source));
    name.is_only = is_only;
    if (item.alias.empty()) item.alias = choose_alias(*source);
    item.column_aliases = compute_column_aliases(*source, item.column_aliases);
  }

  std::string replace_node(const ast::Expression& node) {
    return node.kind == ast::ExpressionKind::kCast ? add_interval_units(node)
                                                   : replace_qualifier(node);
  }

  std::string replace_qualifier(const ast::Expression& node) {
    const ViewSource* source = find_source(get_column_schema(node), node.qualifier);
    if (source == nullptr) return "";
    ast::Expression reference = node;
    reference.arguments[0].text = get_current_name(*source).schema;
    // A reference with a schema cannot refer to an alias.
    if (const std::string alias = choose_alias(*source); !alias.empty()) {
      reference.arguments.clear();
      reference.qualifier = alias;
    }
    return format_expression(reference);
  }

  const CatalogReader& catalog_;
  const RelationDescriptor& owner_;
  const ast::Statement& statement_;
  // The qualifiers that the query uses without a schema.
  std::set<std::string> plain_qualifiers_;
  int alias_count_ = 0;
};

// Returns the tables that `query` can have whole-row references to.
std::set<QualifiedName> list_whole_row_tables(const ast::Statement& query) {
  std::set<std::string> names;
  const auto add_name = [&](const ast::Expression& node) {
    if (node.kind == ast::ExpressionKind::kStar) names.insert(node.qualifier);
    if (node.kind == ast::ExpressionKind::kColumn && node.qualifier.empty())
      names.insert(node.text);
    return std::string();
  };
  format_statement(query, {.replace_expression = add_name});
  std::set<QualifiedName> tables;
  const auto add_table = [&](const ast::FromItem& item) {
    const auto& name = std::get<ast::TableName>(item.source);
    if (names.contains(item.alias.empty() ? name.name : item.alias))
      tables.insert({name.schema, name.name});
  };
  format_statement(query, {.change_table = add_table});
  return tables;
}

// Returns `text`, a query of `owner`, with a subquery for each source whose later columns would
// get a join's column alias, or be part of a `*` that ambiguous names have kept from being
// expanded.
std::string hide_added_columns(const CatalogReader& catalog, const BindingContext& context,
                               const RelationDescriptor& owner, const std::string& text) {
  const ast::Statement query = parse_printed_query(owner, text);
  ViewRecorder recorder;
  StatementState state(context, list_input_types(owner));
  state.view_recorder = &recorder;
  state.adds_presence_markers = true;
  try {
    bind_command(state, query, nullptr);
  } catch (const SqlError& error) {
    // An added column gives these errors in a set operation, after its use has been recorded.
    if (error.sqlstate != SqlState::kSyntaxError && error.sqlstate != SqlState::kDatatypeMismatch)
      return text;
  }
  // A whole row includes added columns.
  const std::set<QualifiedName> whole_row_tables = list_whole_row_tables(query);
  // The formatter visits the table of a new subquery next.
  bool is_in_new_subquery = false;
  const auto add_subquery = [&](ast::FromItem& item) {
    if (std::exchange(is_in_new_subquery, false)) return;
    const auto& table_name = std::get<ast::TableName>(item.source);
    const QualifiedName name{table_name.schema, table_name.name};
    const RelationObject* relation = catalog.get_objects().find_relation(name.schema, name.name);
    if (relation == nullptr) return;
    const auto source = std::ranges::find(owner.get_sources(), relation->oid, &ViewSource::oid);
    if (source == owner.get_sources().end()) return;
    const std::vector<ColumnDescriptor>& columns = relation->descriptor->columns;
    const std::deque<bool>& uses = recorder.sources[name].column_uses;
    std::vector<std::string> visible_names;
    bool uses_added_column = false;
    for (size_t index = 0; index < std::min(columns.size(), uses.size()); ++index) {
      if (index >= source->column_count) {
        uses_added_column |= recorder.star_uses.contains(&uses[index]) ||
                             (uses[index] && !whole_row_tables.contains(name));
      } else if (!columns[index].is_dropped) {
        visible_names.push_back(format_name(columns[index].name));
      }
    }
    if (!uses_added_column) return;
    if (item.alias.empty()) item.alias = name.name;
    item.column_aliases.resize(std::min(item.column_aliases.size(), visible_names.size()));
    item.source = std::make_shared<const ast::SelectStatement>(parse_query_text(
        fmt::format("SELECT {} FROM {}{}", fmt::join(visible_names, ", "),
                    table_name.is_only ? "ONLY " : "", format_qualified_name(name))));
    is_in_new_subquery = true;
  };
  return format_statement(query, {.change_table = add_subquery});
}

// Whether the query of `view` is known to give its columns their names. That of a view in a cycle,
// or from an earlier release, need not bind.
bool has_result_names(const BindingContext& context, const RelationDescriptor& view) {
  StatementState state(context);
  state.adds_presence_markers = true;
  try {
    return std::ranges::equal(expand_view(state, view).columns, view.columns, {},
                              &ResultColumn::name, &ColumnDescriptor::name);
  } catch (const SqlError&) {
    const auto get_name = [](const ast::SelectItem& item) {
      const bool is_column = item.expression.kind == ast::ExpressionKind::kColumn;
      return item.alias.empty() && is_column ? item.expression.text : item.alias;
    };
    return std::ranges::equal(parse_view_query(view).items, view.columns, {}, get_name,
                              &ColumnDescriptor::name);
  }
}

std::vector<ResultColumn> bind_result_columns(const BindingContext& context,
                                              const ast::SelectStatement& query) {
  StatementState state(context);
  state.adds_presence_markers = true;
  return bind_select(state, query, nullptr).columns;
}

// Whether `expression` is valid over the FROM clause of `query`.
bool can_select_expression(const BindingContext& context, ast::SelectStatement query,
                           const ast::Expression& expression) {
  query.items = {{expression, ""}};
  query.order_by.clear();
  try {
    bind_result_columns(context, query);
    return true;
  } catch (const SqlError&) {
    return false;
  }
}

// Returns `text`, the query of `view`, with the names of the view's columns as output aliases,
// which keep it updatable. Returns nothing unless it selects from one relation, without grouping,
// and has one item for each column.
std::optional<std::string> add_output_aliases(const BindingContext& context,
                                              const RelationDescriptor& view,
                                              const std::string& text) {
  using enum ast::ExpressionKind;
  ast::SelectStatement query = parse_query_text(text);
  const auto* table =
      query.from.size() == 1 ? std::get_if<ast::TableName>(&query.from[0].source) : nullptr;
  if (table == nullptr || !query.group_by.empty() || !query.distinct_on.empty() ||
      query.items.size() != view.columns.size())
    return std::nullopt;
  try {
    const std::vector<ResultColumn> outputs = bind_result_columns(context, query);
    for (size_t index = 0; index < query.items.size(); ++index) {
      auto& [expression, alias] = query.items[index];
      if (expression.kind == kStar || is_field_expansion(expression)) return std::nullopt;
      const std::string& name = view.columns[index].name;
      alias = expression.kind == kColumn && expression.text == name ? "" : name;
    }
    // An unqualified sort key refers to an output if one has that name, and otherwise to an input.
    for (ast::SortItem& item : query.order_by) {
      ast::Expression& key = item.expression;
      if (key.kind != kColumn || !key.qualifier.empty()) continue;
      const auto output = std::ranges::find(outputs, key.text, &ResultColumn::name);
      if (output != outputs.end()) {
        key.text = view.columns[output - outputs.begin()].name;
      } else if (view.find_column(key.text)) {
        const std::string& row_name =
            query.from[0].alias.empty() ? table->name : query.from[0].alias;
        const ast::Expression column{.kind = kColumn, .text = key.text, .qualifier = row_name};
        key = can_select_expression(context, query, column)
                  ? column
                  : ast::Expression{.kind = kStar, .qualifier = row_name};
      }
    }
    bind_result_columns(context, query);
  } catch (const SqlError&) {
    return std::nullopt;
  }
  return format_query(query, {});
}

// Replaces each format_pinned_function_name in `text` by the function's visible name.
std::string unpin_overloads(const CatalogReader& catalog, const RelationDescriptor& view,
                            std::string text) {
  for (const ObjectReference& reference : view.references) {
    const std::string pinned_name = format_pinned_function_name(view, reference.oid);
    if (pinned_name.empty()) continue;
    const std::string visible_name = expand_definition(
        catalog, view, format_placeholder({Placeholder::Kind::kFunction, reference.oid}));
    absl::StrReplaceAll({{pinned_name, visible_name}}, &text);
  }
  return text;
}

// Returns the query of a view or of a policy's condition, for format_portable_query.
std::string print_pinned_query(const CatalogReader& catalog, const BindingContext& context,
                               const RelationDescriptor& owner) {
  const ast::Statement stored_query{
      .node = parse_query_text(expand_definition(catalog, owner, owner.get_view().query,
                                                 /*pins_overloads=*/true))};
  return hide_added_columns(catalog, context, owner,
                            QueryPrinter(catalog, owner, stored_query).print_query(context));
}

}  // namespace

PolicyText format_policy_condition(const CatalogReader& catalog, const RelationDescriptor& table,
                                   const ViewDefinition& condition) {
  BindingContext context = catalog.create_binding_context();
  context.tables = catalog.get_objects().get_queryable_entries();
  const RelationDescriptor owner = make_condition_owner(table, condition);
  const ast::Statement stored_query{
      .node = parse_query_text(expand_definition(catalog, owner, condition.query))};
  const ast::SelectStatement query =
      parse_query_text(QueryPrinter(catalog, owner, stored_query).print_query(context));
  const ast::FromItem& item = query.from.at(0);
  // The aliases are the names that the table and its columns had when the policy was defined.
  std::map<std::string_view, std::string_view> column_names;
  auto alias = item.column_aliases.begin();
  for (const ColumnDescriptor& column : table.columns) {
    if (column.is_dropped) continue;
    column_names[alias != item.column_aliases.end() ? *alias++ : column.name] = column.name;
  }
  PolicyText result;
  const auto use_current_name = [&](const ast::Expression& node) {
    result.has_subquery |= node.subquery != nullptr;
    if (node.kind == ast::ExpressionKind::kStar) return format_name(table.name) + ".*";
    if (node.kind != ast::ExpressionKind::kColumn) return std::string();
    const auto name = column_names.find(node.text);
    return format_name(name != column_names.end() ? name->second : table.name);
  };
  result.text = format_expression(*query.where, {.replace_expression = use_current_name});
  if (!result.has_subquery) return result;
  const ast::SelectStatement portable_query = parse_query_text(unpin_overloads(
      catalog, owner,
      format_portable_query(catalog, context, owner, print_pinned_query(catalog, context, owner))));
  result.text = format_expression(*portable_query.where);
  if (!item.alias.empty()) {
    std::vector<std::string> aliases;
    for (const std::string& name : item.column_aliases) aliases.push_back(format_name(name));
    result.text = fmt::format("(SELECT {} FROM (SELECT {}.*) {}{})", result.text,
                              format_name(table.name), format_name(item.alias),
                              aliases.empty() ? "" : fmt::format("({})", fmt::join(aliases, ", ")));
  }
  result.text = remove_unneeded_quotes(result.text);
  return result;
}

std::string format_view(const CatalogReader& catalog, const RelationObject& view) {
  BindingContext context = catalog.create_binding_context();
  context.tables = catalog.get_objects().get_queryable_entries();
  const RelationDescriptor& descriptor = *view.descriptor;
  const std::string text = print_pinned_query(catalog, context, descriptor);
  // The definition must name the columns, which CREATE VIEW or ALTER VIEW can have renamed.
  const std::optional<std::string> named_text =
      has_result_names(context, descriptor) ? text : add_output_aliases(context, descriptor, text);
  const std::string query = remove_unneeded_quotes(unpin_overloads(
      catalog, descriptor,
      format_portable_query(catalog, context, descriptor, named_text.value_or(text))));
  if (named_text) return fmt::format(" {};", query);
  std::vector<std::string> names;
  names.reserve(descriptor.columns.size());
  for (const ColumnDescriptor& column : descriptor.columns)
    names.push_back(quote_identifier(column.name));
  return fmt::format(" SELECT * FROM ({}) {}({});", query, quote_identifier(view.name),
                     fmt::join(names, ", "));
}

std::string format_unquoted_body(const CatalogReader& catalog, const RelationDescriptor& routine) {
  BindingContext context = catalog.create_binding_context();
  context.tables = catalog.get_objects().get_queryable_entries();
  const RoutineDefinition& definition = routine.get_routine();
  const std::string sql = definition.has_bound_body
                              ? expand_definition(catalog, routine, definition.body)
                              : definition.body;
  // psql counts each BEGIN to find the end of the body.
  constexpr std::string_view kQuotedName = "begin";
  constexpr std::string_view kSelectKeyword = "SELECT";
  const std::vector<ast::Statement> statements = parse_statements(sql);
  std::string body = "BEGIN ATOMIC\n";
  for (ast::Statement statement : statements) {
    auto* select = std::get_if<ast::SelectStatement>(&statement.node);
    // RETURN (record).* has become a list of fields.
    const bool is_return = definition.body_form == RoutineDefinition::BodyForm::kReturn &&
                           statements.size() == 1 && select != nullptr && select->items.size() == 1;
    if (is_return) select->items[0].alias.clear();
    std::string text = QueryPrinter(catalog, routine, statement).print_query(context);
    text = hide_added_columns(catalog, context, routine, text);
    text =
        remove_unneeded_quotes(format_portable_query(catalog, context, routine, text), kQuotedName);
    if (is_return) return "RETURN" + text.substr(kSelectKeyword.size());
    body += fmt::format(" {};\n", text);
  }
  return body + "END";
}

}  // namespace tessera
