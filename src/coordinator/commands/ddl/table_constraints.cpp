#include "coordinator/commands/ddl/table_constraints.h"

#include "coordinator/commands/ddl/key_ddl.h"
#include "coordinator/commands/indexes/index_ddl.h"

namespace tessera {

Task<> name_primary_key(SessionContext& session, const ast::TableConstraints& constraints,
                        RelationDescriptor& table, std::string dropped_name) {
  if (!constraints.primary_key || !constraints.primary_key->name.empty()) co_return;
  std::vector<std::string> used_names{table.name};
  for (const CheckConstraint& check : table.check_constraints) used_names.push_back(check.name);
  table.primary_key_name = co_await session.catalog.choose_relation_name(
      table.schema, table.name, "", "pkey", std::move(used_names), std::move(dropped_name));
}

Task<DescriptorPtr> add_enforcing_constraints(SessionContext& session, DescriptorPtr table,
                                              const ast::TableConstraints& constraints) {
  table = co_await add_unique_constraints(session, table, constraints.unique_constraints,
                                          constraints.primary_key.has_value());
  for (const ast::ForeignKeyConstraint& key : constraints.foreign_keys) {
    table = co_await add_foreign_key(session, table, key);
  }
  co_return table;
}

}  // namespace tessera
