#include "coordinator/catalog/stored_sql.h"

#include "coordinator/catalog/session_catalog.h"
#include "sql/binder/deparser.h"
#include "sql/binder/type_binder.h"
#include "sql/binder/view_binder.h"
#include "sql/parser/parser.h"
#include "types/defined_types.h"

namespace tessera {
namespace {

bool is_column(const ast::Expression& expression, std::string_view name) {
  return expression.kind == ast::ExpressionKind::kColumn && expression.text == name;
}

// Returns the column aliases that give the columns of `new_source` the names that those of
// `old_source` had with `old_aliases`.
std::vector<std::string> compute_column_aliases(const RelationDescriptor& old_source,
                                                const RelationDescriptor& new_source,
                                                std::span<const std::string> old_aliases,
                                                uint32_t column_count) {
  if (old_source.sequence) return {old_aliases.begin(), old_aliases.end()};
  std::vector<std::string> aliases;
  size_t required_count = 0;
  size_t old_position = 0;
  for (uint32_t index = 0; index < column_count && index < old_source.columns.size(); ++index) {
    if (old_source.columns[index].is_dropped) continue;
    const std::string& name = old_position < old_aliases.size() ? old_aliases[old_position]
                                                                : old_source.columns[index].name;
    ++old_position;
    if (new_source.columns[index].is_dropped) continue;
    aliases.push_back(name);
    if (name != new_source.columns[index].name) required_count = aliases.size();
  }
  aliases.resize(required_count);
  return aliases;
}

const std::string* find_relation_literal(const ast::Expression& node) {
  const bool is_regclass_literal = node.kind == ast::ExpressionKind::kCast &&
                                   node.type->name == "regclass" && !node.type->is_array &&
                                   node.arguments[0].kind == ast::ExpressionKind::kString;
  if (is_regclass_literal) return &node.arguments[0].text;
  // nextval('name'::text) resolves the name at each call.
  const std::string* name = find_sequence_argument(node);
  return name != nullptr && node.arguments[0].kind == ast::ExpressionKind::kString ? name : nullptr;
}

}  // namespace

std::vector<DescriptorPtr> list_column_enums(const RelationDescriptor& table) {
  std::vector<DescriptorPtr> entries;
  for (const ColumnDescriptor& column : table.columns) {
    const TypeId type = find_base_enum(column.type.id);
    if (column.is_dropped || type == TypeId::kNone) continue;
    const auto entry = std::make_shared<RelationDescriptor>();
    entry->kind = RelationKind::kEnum;
    entry->schema = get_enum_definition(type).schema;
    entry->name = get_enum_definition(type).name;
    entry->enum_type = type;
    entries.push_back(entry);
  }
  return entries;
}

bool mentions_column(const std::string& expression, std::string_view column_name) {
  if (expression.empty()) return false;
  bool is_mentioned = false;
  format_expression(parse_expression(expression),
                    {.replace_expression = [&](const ast::Expression& node) {
                      is_mentioned |= is_column(node, column_name);
                      return std::string();
                    }});
  return is_mentioned;
}

void rename_column_in_expressions(RelationDescriptor& table, std::string_view old_name,
                                  const std::string& new_name) {
  const std::string reference = format_name(new_name);
  const auto rename_column = [&](std::string& text) {
    if (text.empty()) return;
    text = format_expression(parse_expression(text),
                             {.replace_expression = [&](const ast::Expression& node) {
                               return is_column(node, old_name) ? reference : "";
                             }});
  };
  for (CheckConstraint& check : table.check_constraints) rename_column(check.expression);
  for (ColumnDescriptor& column : table.columns) {
    if (column.is_generated) rename_column(column.default_expression);
  }
  for (IndexDescriptor& index : table.indexes) {
    for (IndexKey& key : index.keys) rename_column(key.expression);
    rename_column(index.predicate);
  }
}

void follow_source_change(RelationDescriptor& view, const RelationDescriptor& old_source,
                          const RelationDescriptor& new_source) {
  const auto source =
      std::ranges::find(view.view_sources, old_source.get_qualified_name(), &ViewSource::relation);
  source->relation = new_source.get_qualified_name();
  const FormatHooks hooks{
      .replace_expression =
          [&](const ast::Expression& node) {
            // A reference with a schema cannot refer to an alias.
            if (get_column_schema(node) != old_source.schema || node.qualifier != old_source.name)
              return std::string();
            ast::Expression unqualified = node;
            unqualified.arguments.clear();
            return format_expression(unqualified);
          },
      .change_table =
          [&](ast::FromItem& item) {
            auto& name = std::get<ast::TableName>(item.source);
            if (name.schema != old_source.schema || name.name != old_source.name) return;
            name = {.schema = new_source.schema, .name = new_source.name};
            item.column_aliases = compute_column_aliases(old_source, new_source,
                                                         item.column_aliases, source->column_count);
            if (item.alias.empty() &&
                (name.name != old_source.name || !item.column_aliases.empty())) {
              item.alias = old_source.name;
            }
          }};
  view.view_query = format_query(parse_view_query(view), hooks);
  const std::string old_name = format_qualified_name(old_source.get_qualified_name());
  view.view_query = replace_relation_literals(view, [&](const std::string& name) {
    return name == old_name ? format_qualified_name(new_source.get_qualified_name()) : name;
  });
}

std::string format_stored_type(DataType type) {
  const bool is_array = is_array_type(type.id);
  const TypeId scalar_type = is_array ? get_element_type(type.id) : type.id;
  const std::string suffix = is_array ? "[]" : "";
  if (is_enum_type(scalar_type)) {
    const EnumDefinition& definition = get_enum_definition(scalar_type);
    return format_name(definition.schema) + '.' + format_name(definition.name) + suffix;
  }
  // The SQL name `character` implies the length 1.
  if (scalar_type == TypeId::kBpchar && type.typmod == kNoTypmod) return "bpchar" + suffix;
  return format_type_name(type);
}

void add_explicit_casts(RelationDescriptor& table, const RelationDescriptor& old_table,
                        std::string_view column_name, BindingContext context) {
  // Stored literals must not depend on DateStyle or TimeZone.
  context.format_context = {};
  const std::vector<DescriptorPtr> enums = list_column_enums(old_table);
  context.tables = enums;
  const DeparseOptions options{.format_type = format_stored_type};
  const auto add_casts = [&](std::string& text) {
    if (!mentions_column(text, column_name)) return;
    text = format_expression(
        parse_expression(deparse_expression(context, old_table, text, options).text));
  };
  for (CheckConstraint& check : table.check_constraints) add_casts(check.expression);
  for (IndexDescriptor& index : table.indexes) {
    for (IndexKey& key : index.keys) {
      add_casts(key.expression);
      key.expression = remove_unneeded_quotes(key.expression);
    }
    add_casts(index.predicate);
  }
}

std::string replace_relation_literals(
    const RelationDescriptor& view,
    absl::FunctionRef<std::string(const std::string&)> replace_name) {
  // The formatter visits a first argument directly after its parent.
  const std::string* literal = nullptr;
  const auto replace_literal = [&](const ast::Expression& node) {
    if (std::exchange(literal, find_relation_literal(node)) != &node.text) return std::string();
    return format_expression(
        {.kind = ast::ExpressionKind::kString, .text = replace_name(node.text)});
  };
  return format_query(parse_view_query(view), {.replace_expression = replace_literal});
}

}  // namespace tessera
