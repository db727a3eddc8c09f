#include "sql/binder/stored_text_writer.h"

#include <fmt/ranges.h>

#include "catalog/column_order.h"
#include "sql/binder/deparser.h"
#include "sql/binder/expression_binder.h"
#include "sql/functions/registry.h"
#include "sql/parser/parser.h"
#include "sql/plan/stored_text.h"
#include "types/array.h"
#include "types/type_dependencies.h"

namespace tessera {
namespace {

using Syntax = ast::ExpressionKind;
using Kind = Placeholder::Kind;

std::optional<Kind> find_alias_kind(TypeId type) {
  switch (type) {
    case TypeId::kRegtype:
      return Kind::kRegtype;
    case TypeId::kRegnamespace:
      return Kind::kRegnamespace;
    case TypeId::kRegrole:
      return Kind::kRegrole;
    case TypeId::kRegclass:
      return Kind::kRegclass;
    default:
      return std::nullopt;
  }
}

// Returns an empty string unless `text` is an array that a constructor can give, and its
// `element_type` has placeholders.
std::string write_alias_array(const std::string& text, TypeId element_type) {
  const std::optional<Kind> kind = find_alias_kind(element_type);
  if (!kind) return {};
  const Value names = parse_text_value(text, TypeId::kTextArray, {});
  const ArrayView view(names);
  if (view.get_shape().size() != 1 || view.get_shape()[0].lower_bound != 1) return {};
  std::vector<std::string> elements;
  for (const Value& name : view) {
    elements.push_back(
        name.is_null() ? "NULL" : format_placeholder({*kind, 0, std::string(name.get_string())}));
  }
  return fmt::format("CAST(ARRAY[{}] AS {}[])", fmt::join(elements, ", "),
                     get_type_info(element_type).name);
}

bool is_table_row(const ast::Expression& node, const RelationDescriptor& table) {
  return node.kind == Syntax::kStar ||
         (node.kind == Syntax::kColumn && !table.find_column(node.text));
}

// If `node` is (record).name or name(record), returns the column of `table` with that name.
std::optional<uint32_t> find_selected_column(const ast::Expression& node,
                                             const RelationDescriptor& table) {
  const bool is_selection =
      node.kind == Syntax::kField ||
      (node.kind == Syntax::kFunction && node.arguments.size() == 1 &&
       is_table_row(node.arguments[0], table) && get_function_overloads(node.text).empty());
  return is_selection ? table.find_column(node.text) : std::nullopt;
}

// Returns "old" or "new" if `node` of a WHEN clause is that row, and otherwise null. Each column
// there has a qualifier.
const std::string* find_trigger_row(const ast::Expression& node) {
  if (node.kind == Syntax::kStar) return &node.qualifier;
  return node.kind == Syntax::kColumn && node.qualifier.empty() ? &node.text : nullptr;
}

}  // namespace

std::optional<ast::Expression> expand_table_rows(const ast::Expression& row,
                                                 const RelationDescriptor& table) {
  const auto is_expansion = [&](const ast::Expression& field) {
    return field.kind == Syntax::kStar ||
           (is_field_expansion(field) && is_table_row(field.arguments[0], table));
  };
  if (row.kind != Syntax::kRow || std::ranges::none_of(row.arguments, is_expansion))
    return std::nullopt;
  ast::Expression result{.kind = Syntax::kRow};
  result.integer = 1;
  for (const ast::Expression& field : row.arguments) {
    if (!is_expansion(field)) {
      result.arguments.push_back(field);
      continue;
    }
    for (const uint32_t index : list_ordered_columns(table)) {
      if (const ColumnDescriptor& column = table.columns[index]; !column.is_dropped)
        result.arguments.push_back({.kind = Syntax::kColumn, .text = column.name});
    }
  }
  return result;
}

StoredTextWriter::StoredTextWriter(StatementState& state)
    : format_context_(state.context.format_context),
      literal_types_(std::exchange(state.builder.get_literal_types(), {})),
      catalog_literals_(std::exchange(state.builder.get_catalog_literals(), {})),
      named_types_(std::exchange(state.named_types, {})),
      called_functions_(std::exchange(state.called_functions, {})),
      rewritten_nodes_(std::exchange(state.rewritten_nodes, {})) {}

std::string StoredTextWriter::write_expression(const ast::Expression& expression,
                                               const RelationDescriptor& table) {
  const auto replace_node = [&](const ast::Expression& node) {
    if (node.kind == Syntax::kStar) return format_placeholder({Kind::kTable}) + ".*";
    if (const std::optional<ast::Expression> row = expand_table_rows(node, table))
      return write_expression(*row, table);
    if (const ast::Expression* replacement = find_replacement(node))
      return write_expression(*replacement, table);
    if (const std::optional<uint32_t> index = find_selected_column(node, table)) {
      std::string column = format_placeholder({Kind::kColumn, *index});
      if (is_table_row(node.arguments[0], table)) return column;
      const std::string record = write_expression(node.arguments[0], table);
      return fmt::format("({}).{}", record,
                         mentions_whole_row(record) ? column : format_name(node.text));
    }
    if (node.kind != Syntax::kColumn) return replace_literal(node);
    const std::optional<uint32_t> index = table.find_column(node.text);
    return format_placeholder({index ? Kind::kColumn : Kind::kTable, index.value_or(0)});
  };
  return format_expression(
      expression,
      {.replace_expression = replace_node,
       .replace_type = std::bind_front(&StoredTextWriter::replace_type, this),
       .replace_function_name = std::bind_front(&StoredTextWriter::replace_function_name, this)});
}

std::string StoredTextWriter::write_trigger_condition(const ast::Expression& condition,
                                                      const RelationDescriptor& table) {
  const auto write_column = [](const std::string& row_name, uint32_t index) {
    return row_name + '.' + format_placeholder({Kind::kColumn, index});
  };
  const auto replace_node = [&](const ast::Expression& node) -> std::string {
    if (const ast::Expression* replacement = find_replacement(node))
      return write_trigger_condition(*replacement, table);
    // A later column can be called "old" or "new".
    if (const std::string* row_name = find_trigger_row(node)) return format_name(*row_name) + ".*";
    if (node.kind == Syntax::kRow) {
      std::vector<std::string> fields;
      for (const ast::Expression& field : node.arguments) {
        const bool is_expansion = field.kind == Syntax::kStar || is_field_expansion(field);
        const std::string* row_name =
            find_trigger_row(is_field_expansion(field) ? field.arguments[0] : field);
        if (row_name == nullptr || !is_expansion) {
          const std::string text = write_trigger_condition(field, table);
          fields.push_back(row_name == nullptr ? text : fmt::format("COALESCE({})", text));
          continue;
        }
        for (const uint32_t index : list_ordered_columns(table)) {
          if (!table.columns[index].is_dropped) fields.push_back(write_column(*row_name, index));
        }
      }
      return fmt::format("ROW({})", fmt::join(fields, ", "));
    }
    const std::optional<uint32_t> index = table.find_column(node.text);
    if (index && node.kind == Syntax::kColumn) return write_column(node.qualifier, *index);
    if (!index || !find_selected_column(node, table)) return replace_literal(node);
    if (const std::string* row_name = find_trigger_row(node.arguments[0]))
      return write_column(*row_name, *index);
    const std::string record = write_trigger_condition(node.arguments[0], table);
    const bool has_row = record.find(R"("old".*)") != std::string::npos ||
                         record.find(R"("new".*)") != std::string::npos;
    return fmt::format(
        "({}).{}", record,
        has_row ? format_placeholder({Kind::kColumn, *index}) : format_name(node.text));
  };
  return format_expression(
      condition,
      {.replace_expression = replace_node,
       .replace_type = std::bind_front(&StoredTextWriter::replace_type, this),
       .replace_function_name = std::bind_front(&StoredTextWriter::replace_function_name, this)});
}

std::string StoredTextWriter::replace_literal(const ast::Expression& node) {
  if (find_sequence_argument(node) != nullptr) sequence_arguments_.insert(node.arguments.data());
  const bool is_cast = node.kind == Syntax::kCast;
  const ast::Expression& literal = is_cast ? node.arguments[0] : node;
  if (literal.kind != Syntax::kString) return {};
  // The replacement of a cast has only the base type, so a cast to a domain must remain.
  if (is_cast) {
    const auto target = named_types_.find({node.type->schema, node.type->name});
    if (target != named_types_.end() && is_domain_type(find_named_type(target->second))) return {};
  }
  const auto recorded = catalog_literals_.find(literal.position);
  const TypeId type = recorded == catalog_literals_.end() ? TypeId::kNone : recorded->second;
  if (find_named_type(type) != TypeId::kNone) return write_typed_literal(literal.text, type);
  if (const std::optional<Kind> kind = find_alias_kind(type); kind && kind != Kind::kRegclass)
    return format_placeholder({*kind, 0, literal.text});
  if (type != TypeId::kNone && is_array_type(type))
    return write_alias_array(literal.text, get_element_type(type));
  // nextval('name'::text) resolves the name in each call.
  const bool is_sequence = sequence_arguments_.erase(&node) > 0;
  if (is_cast ? node.type->name == "regclass" && !node.type->is_array
              : is_sequence || type == TypeId::kRegclass) {
    return format_placeholder({is_sequence ? Kind::kSequence : Kind::kRegclass, 0, literal.text});
  }
  const auto& types = literal_types_[literal.position];
  if (is_cast || std::ranges::none_of(types, has_session_dependent_input)) return {};
  return format_expression(
      {.kind = Syntax::kString,
       .text = make_session_independent_literal(literal.text, types, format_context_)});
}

std::string StoredTextWriter::replace_type(const ast::TypeName& type_name) {
  const auto match = named_types_.find({type_name.schema, type_name.name});
  if (match != named_types_.end())
    return write_named_type(find_named_type(match->second)) +
           (is_array_type(match->second) ? "[]" : "");
  // The schema of the extension can be renamed.
  return type_name.name == "citext" ? format_name(type_name.name) : "";
}

std::string StoredTextWriter::replace_function_name(const ast::Expression& call) const {
  const auto match = called_functions_.find(call.position);
  if (match == called_functions_.end() || !has_function_name(*match->second, call.text))
    return format_name(call.text);
  return format_placeholder({Kind::kFunction, match->second->oid});
}

void StoredTextWriter::add_references(RelationDescriptor& owner) const {
  for (const auto& [position, function] : called_functions_)
    add_function_reference(*function, owner);
  for (const TypeId type : used_types_) add_named_type_reference(type, owner);
}

std::string StoredTextWriter::write_named_type(TypeId type) {
  used_types_.push_back(type);
  return format_placeholder({Kind::kType, get_type_oid(type)});
}

std::string StoredTextWriter::write_typed_literal(const std::string& text, TypeId type) {
  const bool is_array = is_array_type(type);
  const TypeId named_type = find_named_type(type);
  const std::string positions = format_value(parse_text_value(text, type, format_context_),
                                             replace_enums_with_positions(type));
  return fmt::format("CAST({} AS {}{})",
                     format_placeholder({is_array ? Kind::kLabelArray : Kind::kLabel,
                                         get_type_oid(named_type), positions}),
                     write_named_type(named_type), is_array ? "[]" : "");
}

}  // namespace tessera
