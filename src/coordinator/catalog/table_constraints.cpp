#include "coordinator/catalog/table_constraints.h"

namespace tessera {

Task<> name_primary_key(SessionContext& session, const ast::TableConstraints& constraints,
                        RelationDescriptor& table) {
  if (!constraints.primary_key || !constraints.primary_key->name.empty()) co_return;
  std::vector<std::string> used_names{table.name};
  for (const CheckConstraint& check : table.check_constraints) used_names.push_back(check.name);
  table.primary_key_name = co_await session.catalog.choose_relation_name(
      table.schema, table.name, "", "pkey", std::move(used_names));
}

Task<DescriptorPtr> add_enforcing_constraints(
    [[maybe_unused]] SessionContext& session, DescriptorPtr table,
    [[maybe_unused]] const ast::TableConstraints& constraints) {
  co_return table;
}

}  // namespace tessera
