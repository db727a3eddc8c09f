#include "coordinator/schema/catalog/stored_sql.h"

#include "coordinator/schema/catalog/session_catalog.h"
#include "sql/binder/deparser.h"
#include "sql/binder/index_definition.h"
#include "sql/binder/stored_expressions.h"
#include "sql/binder/stored_text_writer.h"
#include "sql/parser/parser.h"
#include "sql/plan/stored_text.h"
#include "types/type_dependencies.h"

namespace tessera {

std::string format_stored_type(DataType type) {
  const TypeId declared_type = type.get_declared_type();
  const bool is_array = is_array_type(declared_type);
  const TypeId scalar_type = is_array ? get_element_type(declared_type) : declared_type;
  const std::string suffix = is_array ? "[]" : "";
  if (find_named_type(type) != TypeId::kNone) {
    const TypeIdentity& definition = get_type_identity(scalar_type);
    return format_name(definition.schema) + '.' + format_name(definition.name) + suffix;
  }
  // The SQL name `character` implies the length 1.
  if (scalar_type == TypeId::kBpchar && type.typmod == kNoTypmod) return "bpchar" + suffix;
  if (scalar_type == TypeId::kBit && type.typmod == kNoTypmod) return R"("bit")" + suffix;
  return format_type_name(type);
}

ast::Expression parse_named_expression(const RelationDescriptor& table, std::string_view text) {
  return parse_expression(expand_with_exact_calls(table, text, /*has_oid_literals=*/true));
}

void rebind_conditions(RelationDescriptor& table, const RelationDescriptor& old_table,
                       const BindingContext& context,
                       absl::FunctionRef<std::string(const std::string&)> convert) {
  const auto rebind_text = [&](std::string& text, auto bind) {
    const std::string converted = text.empty() ? "" : convert(text);
    if (converted.empty()) return;
    const ast::Expression expression = parse_expression(converted);
    const RelationDescriptor inputs = copy_binding_inputs(old_table, text);
    StatementState state(context);
    bind(state, inputs, expression);
    StoredTextWriter writer(state);
    text = writer.write_expression(expression, old_table);
    writer.add_references(table);
  };
  for (CheckConstraint& check : table.check_constraints) rebind_text(check.expression, bind_check);
  for (IndexDescriptor& index : table.indexes) {
    for (IndexKey& key : index.keys) {
      rebind_text(key.expression, bind_index_key);
      key.expression = remove_unneeded_quotes(key.expression);
    }
    rebind_text(index.predicate, bind_index_predicate);
  }
}

void add_explicit_casts(RelationDescriptor& table, const RelationDescriptor& old_table,
                        uint32_t column_index, BindingContext context) {
  // Stored literals must not depend on DateStyle or TimeZone.
  context.format_context = {};
  const std::vector<DescriptorPtr> enums = list_type_entries(old_table);
  context.tables = enums;
  const DeparseOptions options{.format_type = format_stored_type, .has_typed_comparisons = true};
  rebind_conditions(table, old_table, context, [&](const std::string& text) {
    if (!mentions_column(text, column_index)) return std::string();
    return deparse_expression(context, copy_binding_inputs(old_table, text),
                              expand_stored_text(old_table, text), options)
        .text;
  });
}

Task<bool> resolve_overloads(SessionCatalog& catalog, RelationDescriptor& table,
                             const RelationDescriptor& old_table, BindingContext context) {
  std::vector<DescriptorPtr> overloads;
  for (const ObjectReference& reference : table.references) {
    if (reference.encoded_routine.empty()) continue;
    const RelationDescriptor routine = decode_relation_descriptor(reference.encoded_routine);
    const ast::TableName name{.schema = routine.schema, .name = routine.name};
    const std::vector<DescriptorPtr> routines =
        co_await catalog.find_routines(name, SessionCatalog::Source::kCatalog);
    if (routines.size() > 1) overloads.insert(overloads.end(), routines.begin(), routines.end());
  }
  if (overloads.empty()) co_return false;
  std::vector<DescriptorPtr> entries = list_type_entries(table);
  entries.insert(entries.end(), overloads.begin(), overloads.end());
  context.format_context = {};
  context.tables = entries;
  const RelationDescriptor original = table;
  rebind_conditions(table, original, context, [&](const std::string& text) {
    bool has_retyped_column = false;
    for (uint32_t index = 0; index < old_table.columns.size(); ++index) {
      has_retyped_column |= old_table.columns[index].type.get_declared_type() !=
                                original.columns[index].type.get_declared_type() &&
                            mentions_column(text, index);
    }
    const bool has_overloaded_call = std::ranges::any_of(
        overloads, [&](const auto& routine) { return mentions_object(text, routine->oid); });
    return has_retyped_column && has_overloaded_call ? expand_stored_text(original, text) : "";
  });
  co_return table.check_constraints != original.check_constraints ||
      table.indexes != original.indexes;
}

bool is_identity_sequence(const RelationDescriptor& table, const RelationDescriptor& sequence) {
  const SequenceDefinition* definition = sequence.find_sequence();
  if (definition == nullptr || definition->owner_table_oid != table.oid) return false;
  const ColumnDescriptor& column = table.columns.at(definition->owner_column_index);
  return column.identity != ColumnIdentity::kNone &&
         mentions_object(column.default_expression, sequence.oid);
}

}  // namespace tessera
