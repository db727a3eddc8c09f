#include "coordinator/catalog/stored_sql.h"

#include "sql/binder/view_binder.h"
#include "sql/parser/parser.h"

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

}  // namespace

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
}

}  // namespace tessera
