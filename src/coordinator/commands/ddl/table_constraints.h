#pragma once

#include "coordinator/state/session_context.h"

// The constraints of CREATE TABLE and of ALTER TABLE ... ADD.
namespace tessera {

// Makes the generated name of a new primary key of `table` unique in its schema. It can be
// `dropped_name`, that of a former primary key which the catalog still has.
Task<> name_primary_key(SessionContext& session, const ast::TableConstraints& constraints,
                        RelationDescriptor& table, std::string dropped_name = {});

// Adds the constraints that involve other relations to a locked and stored table, and returns its
// new descriptor.
Task<DescriptorPtr> add_enforcing_constraints(SessionContext& session, DescriptorPtr table,
                                              const ast::TableConstraints& constraints);

}  // namespace tessera
