#pragma once

#include "coordinator/migration/legacy_descriptors.h"
#include "coordinator/schema/access_control/role_directory.h"
#include "coordinator/state/session_context.h"

namespace tessera {

// Returns the entries of `catalog`, with placeholders for the names in the text of release 0.1.
Task<std::vector<DescriptorPtr>> bind_legacy_text(SessionContext& session, LegacyCatalog catalog);

// Release 0.4 stored the user's text for BEGIN ATOMIC and RETURN. Returns `routine` with a bound
// body, or null if that does not bind. `entries` are the queryable ones of its database.
DescriptorPtr bind_legacy_body(SessionContext& session, std::span<const DescriptorPtr> entries,
                               const RelationDescriptor& routine, const proto::Role& owner);

}  // namespace tessera
