#pragma once

#include "coordinator/state/session_context.h"

namespace tessera {

// Returns `entry`, which has `has_unbound_names`, with its stored text bound. `entries` are all
// entries of the database. For a view, `context.tables` must have the relations that it reads.
RelationDescriptor upgrade_entry(const BindingContext& context,
                                 std::span<const DescriptorPtr> entries, RelationDescriptor entry);

// Binds the stored text of each entry of the session's database that has `has_unbound_names`, in
// the session's transaction. Call it before DDL that changes a name or looks for dependents.
Task<> upgrade_catalog(SessionContext& session);

}  // namespace tessera
