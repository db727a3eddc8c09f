#pragma once

#include "coordinator/state/session_context.h"

namespace tessera {

// Gives the tables, views and routines whose stored text calls `function` a copy of this version.
Task<> update_function_users(SessionContext& session, DescriptorPtr function);

// Throws 0A000 if a view that calls `function` does not bind. Call it once all users of a changed
// composite type have its new version.
Task<> validate_function_users(SessionContext& session, DescriptorPtr function);

// Compiles the statements of the stored SQL routine `entry`, and checks its result. A body of BEGIN
// ATOMIC or RETURN gets qualified names and its dependencies.
Task<DescriptorPtr> validate_sql_body(SessionContext& session, DescriptorPtr entry);
// Throws 0A000 if such a body, which is text, names `entry`.
Task<> reject_rename_in_bodies(SessionContext& session, const RelationDescriptor& entry);

}  // namespace tessera
