#pragma once

#include "coordinator/state/session_context.h"

namespace tessera {

// Gives the tables, views and routines whose stored text calls `function` a copy of this version.
// With `is_schema_renamed`, all functions of its schema move, so none gets a new overload.
Task<> update_function_users(SessionContext& session, DescriptorPtr function,
                             bool is_schema_renamed = false);

// Throws 0A000 if a stored query of `entry`, which is a routine or a table, or one that uses it
// cannot keep its meaning. Call it once all users of a changed composite type have its new version.
// For `changed_names`, see validate_bound_body.
Task<> validate_query_users(SessionContext& session, DescriptorPtr entry,
                            std::span<const std::string> changed_names);

// Throws 0A000 if a body of BEGIN ATOMIC or RETURN has the name of `entry`, or with `is_column`
// those of its columns, as text.
Task<> reject_rename_in_bodies(SessionContext& session, const RelationDescriptor& entry,
                               bool is_column);
// The same for the name of a unique constraint or primary key of `table`.
Task<> reject_key_rename_in_bodies(SessionContext& session, const RelationDescriptor& table,
                                   std::string name);

}  // namespace tessera
