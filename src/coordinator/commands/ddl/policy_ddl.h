#pragma once

#include <set>

#include "coordinator/commands/ddl/dependencies.h"
#include "sql/parser/ast_schema_change.h"

// Row security policies.
namespace tessera {

Task<> change_policy(SessionContext& session, const ast::PolicyStatement& statement);

// Throws 42704.
size_t get_policy_index(const RelationDescriptor& table, std::string_view name);

// Removes from `table` the policies that read or name the relation, function or type `oid`.
void drop_dependent_policies(RelationDescriptor& table, uint32_t oid, std::string_view object,
                             DropCascade& cascade);
// Drops the policies of all tables that use a column of `table`, which the caller stores.
Task<> drop_column_policies(SessionContext& session, RelationDescriptor& table,
                            uint32_t column_index, std::string object, DropCascade& cascade);
// Drops the policies of all tables whose GROUP BY needs the primary key of `table`.
Task<> drop_primary_key_policies(SessionContext& session, DescriptorPtr table, std::string object,
                                 DropCascade& cascade);
// Throws 0A000 if a policy uses the column.
Task<> reject_policy_column(SessionContext& session, const RelationDescriptor& table,
                            uint32_t column_index);
// Also drops the policies that have no other role. Returns the current version of `table`.
Task<DescriptorPtr> remove_policy_roles(SessionContext& session, DescriptorPtr table,
                                        const std::set<uint32_t>& role_oids);

}  // namespace tessera
