#pragma once

#include "catalog/legacy_descriptors.h"
#include "coordinator/state/session_context.h"

namespace tessera {

// Returns the entries of `catalog`, with placeholders for the names in the text of release 0.1.
Task<std::vector<DescriptorPtr>> bind_legacy_text(SessionContext& session, LegacyCatalog catalog);

}  // namespace tessera
