#pragma once

#include "controller/state_change.h"

namespace tessera {

// True if the sender of `heartbeat` has a map that `state` may not reflect.
bool knows_newer_map(const ClusterState& state, const proto::NodeHeartbeatRequest& heartbeat);

// Repairs metadata that has lost writes, from the counters and maps that nodes report. Returns true
// if it had, in which case every shard needs a new epoch. Call it before any other change.
bool recover_outdated_metadata(StateChange& change);

}  // namespace tessera
