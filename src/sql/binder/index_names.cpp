#include "sql/binder/index_names.h"

#include <absl/algorithm/container.h>
#include <absl/strings/str_join.h>

#include "catalog/table_indexes.h"
#include "sql/binder/select_list.h"
#include "sql/binder/statement_state.h"
#include "sql/parser/parser.h"
#include "sql/plan/stored_text.h"

namespace tessera {
namespace {

std::string derive_key_name(const BindingContext& context, const ast::Expression& expression) {
  const std::string name = derive_column_name(StatementState(context), expression);
  return name == "?column?" ? "expr" : name;
}

// Appends `name`, with a number if `names` has it already.
void append_unique_name(const std::string& name, std::vector<std::string>& names) {
  std::string unused_name = name;
  for (int number = 1; absl::c_linear_search(names, unused_name); ++number)
    unused_name = name + std::to_string(number);
  names.push_back(std::move(unused_name));
}

}  // namespace

std::string join_index_column_names(const ast::IndexDefinition& definition,
                                    const BindingContext& context) {
  std::vector<std::string> names;
  for (const ast::IndexElement& element : definition.elements) {
    append_unique_name(
        element.expression ? derive_key_name(context, *element.expression) : element.column_name,
        names);
  }
  for (const std::string& name : definition.included_columns) append_unique_name(name, names);
  return absl::StrJoin(names, "_");
}

std::string join_index_column_names(const RelationDescriptor& table, const IndexDescriptor& index) {
  std::vector<std::string> names;
  for (const IndexKey& key : index.keys) {
    append_unique_name(
        key.column
            ? table.columns.at(*key.column).name
            : derive_key_name({}, parse_expression(expand_stored_text(table, key.expression))),
        names);
  }
  for (const uint32_t column : index.included_columns)
    append_unique_name(table.columns.at(column).name, names);
  return absl::StrJoin(names, "_");
}

std::pair<std::string, std::string> get_inherited_name_parts(const RelationDescriptor& table,
                                                             const IndexDescriptor& index) {
  if (index.oid == table.primary_key_oid) return {"", "pkey"};
  return {join_index_column_names(table, index), get_name_suffix(index)};
}

}  // namespace tessera
