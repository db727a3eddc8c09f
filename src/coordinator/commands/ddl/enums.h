#pragma once

#include "coordinator/commands/ddl/dependencies.h"
#include "sql/parser/ast_schema_change.h"

// Enum types. The type of a column includes the enum's name and labels, so each change of an enum
// stores a new version of the tables and views that use it.
namespace tessera {

Task<> create_enum(SessionContext& session, const ast::CreateEnumStatement& statement);
Task<> alter_enum(SessionContext& session, const ast::AlterEnumStatement& statement);

// If `type` is an enum that one of `relations` uses, or an array of it, gives it the version that
// the relation has and returns true.
bool adopt_enum_version(std::span<const DescriptorPtr> relations, DataType& type);
// Returns `types` with the version of each enum that `relations` use, or else with its current one.
Task<std::vector<DataType>> refresh_enum_types(SessionCatalog& catalog,
                                               std::span<const DescriptorPtr> relations,
                                               std::vector<DataType> types);
// Sets each element of `types` whose element of `type_oids` is an enum or an array of one.
Task<> resolve_enum_oids(SessionCatalog& catalog, std::span<const uint32_t> type_oids,
                         std::span<DataType> types);

// PostgreSQL treats the call of an undefined function that has an enum's name as a cast. Such a
// name is looked up only after `failure`, so that other calls cost no catalog request.
Task<> reject_enum_call(SessionCatalog& catalog, const SqlError& failure);

// Completes a change of the name or the schema of the locked `entry`.
Task<> follow_enum_rename(SessionContext& session, DescriptorPtr entry);
// Drops the columns whose type is the locked `entry` or an array of it, and the expressions that
// name it.
Task<> drop_enum_uses(SessionContext& session, const RelationDescriptor& entry,
                      DropCascade& cascade);

}  // namespace tessera
