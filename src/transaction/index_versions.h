#pragma once

#include "common/ids.h"

namespace tessera {

// The version of an index's relation during a concurrent drop. Plans for the valid index still run,
// but its entries no longer show whether a range has changed. No table has this version.
inline constexpr uint64_t kDroppingIndexVersion = 1 | kAcceptsPreviousVersion;

// The version of a relation that a rewrite of release 0.8 or earlier has replaced: see
// retired_relations.h. No plan of a client has it.
inline constexpr uint64_t kRetiredRelationVersion = kAcceptsPreviousVersion - 1;

}  // namespace tessera
