#pragma once

#include "controller/state_change.h"

namespace tessera {

// Gives the highest supported version to a new cluster, and to one of release 0.8 or earlier.
void assign_cluster_version(StateChange& change);

// The first step of a finalization raises ClusterState::required_version to the highest version
// that any node supports. Throws 55000 if another node does not support it, or a worker is down.
void start_finalization(StateChange& change);

// The second step raises ClusterState::cluster_version, once no worker can start an older binary.
void advance_finalization(StateChange& change);

}  // namespace tessera
