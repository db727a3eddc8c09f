#include "coordinator/system_catalogs/object_definitions.h"

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <numeric>

#include "coordinator/catalog/session_catalog.h"
#include "sql/binder/deparser.h"
#include "sql/binder/select_binder.h"
#include "sql/binder/view_binder.h"
#include "sql/functions/quoting.h"
#include "sql/parser/parser.h"

namespace tessera {
namespace {

// Separates the fields of a pg_node_tree: the target column's number or 0, then the expressions.
constexpr char kTreeSeparator = '\n';

const RelationObject* find_named_relation(const CatalogReader& catalog, std::string_view text) {
  const ast::TableName name = parse_table_name(text);
  return catalog.find_relation(name.schema, name.name);
}

DeparsedExpression deparse_text(const CatalogReader& catalog, const RelationDescriptor& table,
                                std::string_view text, bool is_pretty,
                                std::optional<DataType> target_type = std::nullopt) {
  const DeparseOptions options{
      .is_pretty = is_pretty,
      .target_type = target_type,
      .format_type = [&](DataType type) { return catalog.format_type(type); },
      .format_relation =
          [&](std::string_view name) {
            const RelationObject* relation = find_named_relation(catalog, name);
            return relation == nullptr ? std::string(name) : catalog.format_relation(*relation);
          }};
  return deparse_expression(catalog.create_binding_context(), table, text, options);
}

std::string format_columns(const RelationDescriptor& table, std::span<const uint32_t> columns) {
  std::vector<std::string> names;
  for (const uint32_t column : columns)
    names.push_back(quote_identifier(table.columns[column].name));
  return fmt::format("({})", fmt::join(names, ", "));
}

std::string format_included_columns(const RelationObject& index) {
  const std::vector<uint32_t>& columns = index.index->included_columns;
  return columns.empty() ? "" : " INCLUDE " + format_columns(*index.descriptor, columns);
}

std::string format_key_options(const IndexKey& key) {
  std::string text = key.collation.empty() ? "" : " COLLATE " + quote_identifier(key.collation);
  if (!key.operator_class.empty()) text += ' ' + quote_identifier(key.operator_class);
  if (key.is_descending) text += " DESC";
  if (key.has_nulls_first != key.is_descending) {
    text += key.has_nulls_first ? " NULLS FIRST" : " NULLS LAST";
  }
  return text;
}

std::string_view format_timing(ConstraintTiming timing) {
  if (timing == ConstraintTiming::kNotDeferrable) return "";
  return timing == ConstraintTiming::kDeferred ? " DEFERRABLE INITIALLY DEFERRED" : " DEFERRABLE";
}

std::string format_foreign_key(const CatalogReader& catalog, const ConstraintObject& constraint) {
  const ForeignKey& key = *constraint.foreign_key;
  const RelationDescriptor& table = *constraint.table->descriptor;
  std::string text =
      fmt::format("FOREIGN KEY {} REFERENCES {}{}", format_columns(table, key.columns),
                  catalog.format_relation(*constraint.referenced_table),
                  format_columns(*constraint.referenced_table->descriptor, key.referenced_columns));
  if (key.is_match_full) text += " MATCH FULL";
  for (const auto& [event, action] :
       {std::pair("UPDATE", key.on_update), {"DELETE", key.on_delete}}) {
    if (action == ReferentialAction::kNoAction) continue;
    text += fmt::format(" ON {} {}", event, format_referential_action(action));
  }
  if (!key.delete_set_columns.empty()) text += ' ' + format_columns(table, key.delete_set_columns);
  text += format_timing(key.timing);
  return key.is_validated ? text : text + " NOT VALID";
}

std::vector<ColumnDescriptor> list_index_attributes(const CatalogReader& catalog,
                                                    const RelationObject& index) {
  const RelationDescriptor& table = *index.descriptor;
  std::vector<ColumnDescriptor> columns;
  const auto add_column = [&](const std::string& base_name, DataType type) {
    std::string name = base_name;
    for (int number = 1; std::ranges::count(columns, name, &ColumnDescriptor::name) > 0; ++number) {
      name = base_name + std::to_string(number);
    }
    columns.push_back({.name = name, .type = type});
  };
  for (const IndexKey& key : index.index->keys) {
    if (key.column) {
      add_column(table.columns[*key.column].name, table.columns[*key.column].type);
      continue;
    }
    const DeparsedExpression expression = deparse_text(catalog, table, key.expression, false);
    add_column(expression.function_name.empty() ? "expr" : expression.function_name,
               expression.type);
  }
  for (const uint32_t column : index.index->included_columns) {
    add_column(table.columns[column].name, table.columns[column].type);
  }
  return columns;
}

void collect_columns(const RelationDescriptor& table, const ast::Expression& expression,
                     std::vector<uint32_t>& columns) {
  if (expression.kind == ast::ExpressionKind::kColumn) {
    const std::optional<uint32_t> column = table.find_column(expression.text);
    if (column && std::ranges::count(columns, *column) == 0) columns.push_back(*column);
  }
  for (const auto& argument : expression.arguments) collect_columns(table, argument, columns);
}

void collect_sequences(const CatalogReader& catalog, const ast::Expression& expression,
                       std::vector<const RelationObject*>& sequences) {
  if (const std::string* name = find_sequence_argument(expression)) {
    if (const auto* sequence = find_named_relation(catalog, *name)) sequences.push_back(sequence);
  }
  for (const auto& argument : expression.arguments) collect_sequences(catalog, argument, sequences);
}

// Returns the query of `view` with unique aliases for the columns that its sources have gained
// since its definition, where they could capture a column reference or extend a NATURAL JOIN.
std::string format_view_query(const CatalogReader& catalog, const RelationDescriptor& view) {
  const auto contains_text = [&](const std::string& text) {
    return view.view_query.find(text) != std::string::npos;
  };
  int alias_count = 0;
  const auto add_aliases = [&](ast::FromItem& item) {
    const auto& name = std::get<ast::TableName>(item.source);
    const auto source = std::ranges::find(view.view_sources, QualifiedName{name.schema, name.name},
                                          &ViewSource::relation);
    const RelationObject* relation = catalog.get_objects().find_relation(name.schema, name.name);
    if (source == view.view_sources.end() || relation == nullptr) return;
    const RelationDescriptor& table = *relation->descriptor;
    std::vector<std::string> aliases;
    for (uint32_t index = 0; index < table.columns.size(); ++index) {
      const ColumnDescriptor& column = table.columns[index];
      if (column.is_dropped) continue;
      aliases.push_back(aliases.size() < item.column_aliases.size()
                            ? item.column_aliases[aliases.size()]
                            : column.name);
      if (index < source->column_count) continue;
      if (!contains_text(" NATURAL ") && !contains_text(format_name(column.name))) continue;
      std::string& alias = aliases.back();
      while (table.find_column(alias) || contains_text(format_name(alias))) {
        alias = fmt::format("unused_column_{}", ++alias_count);
      }
      item.column_aliases = aliases;
      if (item.alias.empty()) item.alias = name.name;
    }
  };
  return remove_unneeded_quotes(
      format_query(parse_view_query(view), {.change_table = add_aliases}));
}

// Returns the tables that `query` can have whole-row references to.
std::set<QualifiedName> list_whole_row_tables(const ast::SelectStatement& query) {
  std::set<std::string> names;
  const auto add_name = [&](const ast::Expression& node) {
    if (node.kind == ast::ExpressionKind::kStar) names.insert(node.qualifier);
    if (node.kind == ast::ExpressionKind::kColumn && node.qualifier.empty())
      names.insert(node.text);
    return std::string();
  };
  format_query(query, {.replace_expression = add_name});
  std::set<QualifiedName> tables;
  const auto add_table = [&](const ast::FromItem& item) {
    const auto& name = std::get<ast::TableName>(item.source);
    if (names.contains(item.alias.empty() ? name.name : item.alias))
      tables.insert({name.schema, name.name});
  };
  format_query(query, {.change_table = add_table});
  return tables;
}

// Returns `text`, the query of `view`, with a subquery for each source whose later columns would
// get a join's column alias, or be part of a `*` that ambiguous names have kept from being
// expanded.
std::string hide_added_columns(const CatalogReader& catalog, const BindingContext& context,
                               const RelationDescriptor& view, const std::string& text) {
  const ast::SelectStatement query = parse_view_query({.view_query = text});
  ViewRecorder recorder;
  StatementState state(context);
  state.view_recorder = &recorder;
  state.adds_presence_markers = true;
  try {
    bind_select(state, query, nullptr);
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
    const auto source = std::ranges::find(view.view_sources, name, &ViewSource::relation);
    const RelationObject* relation = catalog.get_objects().find_relation(name.schema, name.name);
    if (source == view.view_sources.end() || relation == nullptr || whole_row_tables.contains(name))
      return;
    const std::vector<ColumnDescriptor>& columns = relation->descriptor->columns;
    const std::deque<bool>& uses = recorder.column_uses[name];
    std::vector<std::string> visible_names;
    bool uses_added_column = false;
    for (size_t index = 0; index < std::min(columns.size(), uses.size()); ++index) {
      if (index >= source->column_count) {
        uses_added_column |= uses[index];
      } else if (!columns[index].is_dropped) {
        visible_names.push_back(format_name(columns[index].name));
      }
    }
    if (!uses_added_column) return;
    if (item.alias.empty()) item.alias = name.name;
    item.column_aliases.resize(std::min(item.column_aliases.size(), visible_names.size()));
    item.source = std::make_shared<const ast::SelectStatement>(parse_view_query(
        {.view_query = fmt::format("SELECT {} FROM {}", fmt::join(visible_names, ", "),
                                   format_qualified_name(name))}));
    is_in_new_subquery = true;
  };
  return remove_unneeded_quotes(format_query(query, {.change_table = add_subquery}));
}

}  // namespace

Value encode_expression_tree(const ExpressionTree& tree) {
  if (tree.expressions.empty()) return {};
  std::string text = std::to_string(tree.target_column ? *tree.target_column + 1 : 0);
  for (const std::string& expression : tree.expressions) {
    text += kTreeSeparator + absl::CEscape(expression);
  }
  return Value::from_string(text);
}

ExpressionTree decode_expression_tree(const Value& value) {
  const std::vector<std::string> fields =
      absl::StrSplit(std::string(value.get_string()), kTreeSeparator);
  ExpressionTree tree;
  uint32_t column_number = 0;
  bool is_valid = absl::SimpleAtoi(fields[0], &column_number);
  if (column_number > 0) tree.target_column = column_number - 1;
  for (const std::string& field : std::span(fields).subspan(1)) {
    is_valid = is_valid && absl::CUnescape(field, &tree.expressions.emplace_back());
  }
  if (!is_valid) throw SqlError(SqlState::kInvalidParameterValue, "invalid pg_node_tree value");
  return tree;
}

std::string format_expression_tree(const CatalogReader& catalog, const RelationDescriptor& table,
                                   const ExpressionTree& tree, bool is_pretty) {
  std::optional<DataType> target_type;
  if (tree.target_column && *tree.target_column < table.columns.size()) {
    target_type = table.columns[*tree.target_column].type;
  }
  std::vector<std::string> texts;
  texts.reserve(tree.expressions.size());
  for (const std::string& expression : tree.expressions) {
    texts.push_back(deparse_text(catalog, table, expression, is_pretty, target_type).text);
  }
  return fmt::format("{}", fmt::join(texts, ", "));
}

std::string format_column_default(const CatalogReader& catalog, const RelationDescriptor& table,
                                  uint32_t column_index) {
  const ColumnDescriptor& column = table.columns[column_index];
  return deparse_text(catalog, table, column.default_expression, false, column.type).text;
}

std::vector<ColumnDescriptor> list_attributes(const CatalogReader& catalog,
                                              const RelationObject& relation) {
  if (relation.index != nullptr) return list_index_attributes(catalog, relation);
  if (relation.kind == RelationObject::Kind::kSequence) {
    return {{.name = "last_value", .type = TypeId::kInt8, .is_not_null = true},
            {.name = "log_cnt", .type = TypeId::kInt8, .is_not_null = true},
            {.name = "is_called", .type = TypeId::kBool, .is_not_null = true}};
  }
  const auto first_column = relation.descriptor->columns.begin();
  return {first_column, first_column + relation.count_columns()};
}

std::vector<uint32_t> list_constraint_columns(const ConstraintObject& constraint) {
  if (constraint.foreign_key != nullptr) return constraint.foreign_key->columns;
  if (constraint.check == nullptr) return list_key_columns(*constraint.index->index);
  std::vector<uint32_t> columns;
  collect_columns(*constraint.table->descriptor, parse_expression(constraint.check->expression),
                  columns);
  return columns;
}

std::string format_index_column(const CatalogReader& catalog, const RelationObject& index,
                                size_t number, bool is_pretty) {
  const std::vector<IndexKey>& keys = index.index->keys;
  const std::vector<uint32_t>& included_columns = index.index->included_columns;
  if (number < 1 || number > keys.size() + included_columns.size()) return "";
  const std::optional<uint32_t> column =
      number > keys.size() ? included_columns[number - keys.size() - 1] : keys[number - 1].column;
  if (column) return quote_identifier(index.descriptor->columns[*column].name);
  const DeparsedExpression key =
      deparse_text(catalog, *index.descriptor, keys[number - 1].expression, is_pretty);
  return key.function_name.empty() ? '(' + key.text + ')' : key.text;
}

std::string format_index(const CatalogReader& catalog, const RelationObject& index,
                         bool is_pretty) {
  const IndexDescriptor& definition = *index.index;
  const RelationObject& table = catalog.get_objects().relations.at(index.descriptor->oid);
  std::vector<std::string> keys;
  keys.reserve(definition.keys.size());
  for (const IndexKey& key : definition.keys) {
    keys.push_back(format_index_column(catalog, index, keys.size() + 1, is_pretty) +
                   format_key_options(key));
  }
  std::string text = fmt::format(
      "CREATE {}INDEX {} ON {} USING {} ({}){}", definition.is_unique ? "UNIQUE " : "",
      quote_identifier(index.name),
      is_pretty ? catalog.format_relation(table) : format_with_schema(*table.schema, table.name),
      definition.is_hash ? "hash" : "btree", fmt::join(keys, ", "), format_included_columns(index));
  if (definition.has_equal_nulls) text += " NULLS NOT DISTINCT";
  if (definition.has_global_option) text += " WITH (global='true')";
  if (definition.predicate.empty()) return text;
  return text + " WHERE " +
         deparse_text(catalog, *index.descriptor, definition.predicate, is_pretty).text;
}

std::string format_constraint(const CatalogReader& catalog, const ConstraintObject& constraint,
                              bool is_pretty) {
  const RelationDescriptor& table = *constraint.table->descriptor;
  if (constraint.foreign_key != nullptr) return format_foreign_key(catalog, constraint);
  if (const CheckConstraint* check = constraint.check) {
    return fmt::format(
        "CHECK ({}){}",
        deparse_text(catalog, table, check->expression, is_pretty, TypeId::kBool).text,
        check->is_validated ? "" : " NOT VALID");
  }
  const IndexDescriptor& index = *constraint.index->index;
  return fmt::format("{}{} {}{}{}", constraint.index->is_primary_key() ? "PRIMARY KEY" : "UNIQUE",
                     index.has_equal_nulls ? " NULLS NOT DISTINCT" : "",
                     format_columns(table, list_key_columns(index)),
                     format_included_columns(*constraint.index), format_timing(index.timing));
}

std::string format_view(const CatalogReader& catalog, const RelationObject& view) {
  const RelationDescriptor& descriptor = *view.descriptor;
  BindingContext context = catalog.create_binding_context();
  const std::vector<DescriptorPtr> entries = list_queryable_entries(catalog);
  context.tables = entries;
  StatementState state(context);
  state.adds_presence_markers = true;
  const std::string query =
      hide_added_columns(catalog, context, descriptor, format_view_query(catalog, descriptor));
  if (std::ranges::equal(expand_view(state, descriptor).columns, descriptor.columns, {},
                         &ResultColumn::name, &ColumnDescriptor::name)) {
    return fmt::format(" {};", query);
  }
  // The definition must name the columns, which CREATE VIEW or ALTER VIEW has renamed.
  std::vector<uint32_t> columns(descriptor.columns.size());
  std::iota(columns.begin(), columns.end(), 0);
  return fmt::format(" SELECT * FROM ({}) {}{};", query, quote_identifier(view.name),
                     format_columns(descriptor, columns));
}

std::string_view format_referential_action(ReferentialAction action) {
  switch (action) {
    case ReferentialAction::kRestrict:
      return "RESTRICT";
    case ReferentialAction::kCascade:
      return "CASCADE";
    case ReferentialAction::kSetNull:
      return "SET NULL";
    case ReferentialAction::kSetDefault:
      return "SET DEFAULT";
    case ReferentialAction::kNoAction:
      break;
  }
  return "NO ACTION";
}

std::vector<const RelationObject*> list_used_sequences(const CatalogReader& catalog,
                                                       std::string_view text) {
  std::vector<const RelationObject*> sequences;
  collect_sequences(catalog, parse_expression(text), sequences);
  return sequences;
}

std::vector<DescriptorPtr> list_queryable_entries(const CatalogReader& catalog) {
  std::vector<DescriptorPtr> entries = catalog.get_objects().get_entries();
  const auto is_view = [&](const QualifiedName& name) {
    const RelationObject* relation = catalog.get_objects().find_relation(name.schema, name.name);
    return relation != nullptr && relation->descriptor->kind == RelationKind::kView;
  };
  for (DescriptorPtr& entry : entries) {
    if (!entry->sequence || std::ranges::none_of(entry->dependents, is_view)) continue;
    const auto view = std::make_shared<RelationDescriptor>(*entry);
    view->columns = list_attributes(catalog, catalog.get_objects().relations.at(entry->oid));
    view->kind = RelationKind::kView;
    view->view_query = "SELECT NULL::int8, NULL::int8, NULL::bool";
    entry = view;
  }
  return entries;
}

}  // namespace tessera
