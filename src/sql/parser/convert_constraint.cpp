#include "sql/parser/raw_tree.h"

namespace tessera::raw_tree {
namespace {

void reject_constraint_options(const Constraint& node) {
  const int location = node.location;
  if (node.deferrable || node.initdeferred) throw_unsupported("DEFERRABLE", location);
  if (node.is_no_inherit) throw_unsupported("NO INHERIT", location);
  if (node.skip_validation && node.contype != CONSTR_CHECK)
    throw_unsupported("NOT VALID", location);
  if (node.including != nullptr) throw_unsupported("INCLUDE", location);
  if (node.indexspace != nullptr) throw_unsupported("TABLESPACE", location);
}

}  // namespace

void Converter::add_constraint(const Constraint& node, std::vector<std::string> key_columns,
                               std::string_view table_name, ast::TableConstraints& constraints) {
  if (node.indexname != nullptr) {
    reject_constraint_options(node);
    constraints.index_constraint = {copy_optional_string(node.conname), node.indexname,
                                    node.contype == CONSTR_PRIMARY};
    return;
  }
  if (node.contype == CONSTR_UNIQUE || node.contype == CONSTR_EXCLUSION) {
    constraints.unique_constraints.push_back(
        convert_unique_constraint(node, std::move(key_columns)));
    return;
  }
  if (node.contype == CONSTR_FOREIGN) {
    constraints.foreign_keys.push_back(convert_foreign_key(node, std::move(key_columns)));
    return;
  }
  if (node.contype != CONSTR_CHECK && node.contype != CONSTR_PRIMARY) {
    throw_unsupported("a DEFERRABLE or INITIALLY clause", node.location);
  }
  reject_constraint_options(node);
  std::string name = copy_optional_string(node.conname);
  if (node.contype == CONSTR_CHECK) {
    constraints.checks.push_back(
        {std::move(name), convert_expression(node.raw_expr), !node.skip_validation});
    return;
  }
  if (constraints.primary_key) {
    throw_at(SqlError(SqlState::kInvalidTableDefinition,
                      "multiple primary keys for table \"{}\" are not allowed", table_name),
             node.location);
  }
  ast::IndexDefinition index = convert_unique_constraint(node, {});
  if (index.has_global_option) throw_unsupported("a global option of a primary key", node.location);
  constraints.primary_key = {std::move(name), std::move(key_columns), node.location + 1,
                             std::move(index.storage_options)};
}

}  // namespace tessera::raw_tree
