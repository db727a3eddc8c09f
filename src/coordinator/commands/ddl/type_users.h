#pragma once

#include <set>

#include "coordinator/commands/ddl/dependencies.h"

// A descriptor contains the whole definition of each type that it uses. So a change of a type
// stores a new version of its users, and shards reject the plans that have the old definition.
namespace tessera {

// Returns the entry for a new type, with its OID. Throws 42710 if `name` is in use.
Task<RelationDescriptor> prepare_type_entry(SessionContext& session, const ast::TableName& name);

// Makes `type` the version of the locked `entry` and of its users. `changed` is the new entry
// except for its type. Returns the tables among the users, whose writers are then excluded.
Task<std::vector<DescriptorPtr>> replace_type(SessionContext& session, DescriptorPtr entry,
                                              RelationDescriptor changed, TypeId type);
// Completes a change of the name, the schema or a column's name of the locked `entry`.
Task<> follow_type_rename(SessionContext& session, DescriptorPtr entry);
// Completes a change of the columns of the locked `table`.
Task<> follow_row_type_change(SessionContext& session, DescriptorPtr table);

// Whether `dependent` is a type that only loses attributes or constraints if `entry` is dropped.
bool survives_drop(const RelationDescriptor& dependent, const RelationDescriptor& entry);
// Drops the columns, attributes and expressions that use the type of the locked `entry`, except in
// the entries `dropped_oids`.
Task<> drop_type_uses(SessionContext& session, const RelationDescriptor& entry,
                      const std::set<uint32_t>& dropped_oids, DropCascade& cascade);

}  // namespace tessera
