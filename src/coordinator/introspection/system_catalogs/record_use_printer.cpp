#include "coordinator/introspection/system_catalogs/record_use_printer.h"

#include <fmt/ranges.h>

#include "sql/binder/select_list.h"

namespace tessera {

RecordUsePrinter::RecordUsePrinter(const BindingContext& context, const RelationDescriptor& view,
                                   const ast::SelectStatement& query, const FormatHooks& hooks)
    : hooks_(hooks), query_text_(view.get_view().query) {
  if (!has_changed_sources(context, view) && view.get_view().query.find(").*") == std::string::npos)
    return;
  try {
    uses_ = list_record_uses(context, view, query, /*uses_original_rows=*/false);
  } catch (const SqlError&) {  // NOLINT(bugprone-empty-catch)
    // A view in a cycle, or from an earlier release, need not bind. It keeps its text.
  }
}

const RecordUse* RecordUsePrinter::find_changed_use(const ast::Expression& node) const {
  const RecordUse* use = uses_.find_use(node);
  if (use == nullptr) return nullptr;
  // In a statement, unlike in stored text, (alias).* has the column aliases.
  const bool has_column_aliases = is_field_expansion(node) && !use->column_names.empty() &&
                                  use->column_names != use->original_names;
  return has_column_aliases || use->original_names != use->current_names ? use : nullptr;
}

std::string RecordUsePrinter::format_fields(const ast::Expression& node, const RecordUse& use,
                                            bool has_aliases) const {
  const std::string record = format_expression(node.arguments[0], hooks_);
  const auto& names = use.column_names.empty() ? use.current_names : use.column_names;
  std::vector<std::string> fields;
  for (size_t index = 0; index < use.original_names.size(); ++index) {
    const std::string& original_name = use.original_names[index];
    std::string field = fmt::format("({}).{}", record, format_name(names[index]));
    if (!is_field_expansion(node) && original_name == node.text) return field;
    fields.push_back(has_aliases ? field + " AS " + format_name(original_name) : field);
  }
  return fmt::format("{}", fmt::join(fields, ", "));
}

std::string RecordUsePrinter::replace_expression(const ast::Expression& node) const {
  const RecordUse* use = find_changed_use(node);
  return use != nullptr && use->has_record_operand
             ? format_fields(node, *use, /*has_aliases=*/false)
             : "";
}

std::string RecordUsePrinter::replace_item(const ast::SelectItem& item) const {
  const ast::Expression& node = get_naming_node(item.expression);
  const RecordUse* use = find_changed_use(node);
  if (use == nullptr) return "";
  if (is_field_expansion(node)) return format_fields(node, *use, /*has_aliases=*/true);
  return format_expression(item.expression, hooks_) + " AS " +
         format_name(item.alias.empty() ? node.text : item.alias);
}

void RecordUsePrinter::change_function(ast::FromItem& item) const {
  const auto& call = std::get<ast::Expression>(item.source);
  const RecordUse* use = find_changed_use(call);
  if (use == nullptr) return;
  item.column_aliases = list_function_aliases(item, use->original_names, use->current_names.size());
  if (item.alias.empty()) item.alias = use->function_name;
  // WITH ORDINALITY, the generated aliases keep the later fields out of the whole row. Otherwise,
  // such a field has its name unless the query could refer to that.
  if (item.has_ordinality) return;
  const bool has_natural_join = query_text_.find("NATURAL") != std::string::npos;
  for (size_t index = use->original_names.size(); index < use->current_names.size(); ++index) {
    const std::string& name = use->current_names[index];
    if (!has_natural_join && query_text_.find(format_name(name)) == std::string::npos &&
        std::ranges::count(item.column_aliases, name) == 0)
      item.column_aliases[index] = name;
  }
}

}  // namespace tessera
