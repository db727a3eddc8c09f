#pragma once

#include <string>

#include "controller/state_change.h"

namespace tessera {

// Tells the process of `coordinator` to exit with `reason`, and returns true once it has had time
// to. Only then may it leave the map, after which other coordinators ignore its table locks. It can
// be serving although the controller has lost it, and then gets the request from a worker.
bool request_coordinator_exit(StateChange& change, proto::ClusterNodeRecord& coordinator,
                              const std::string& reason);

// Call it before the record of `node` is replaced or marked as removed. It ignores workers.
void record_departure(StateChange& change, const proto::ClusterNodeRecord& node);
// Repeats the departures that `map` has and outdated metadata lacks.
void adopt_departures(StateChange& change, const proto::ClusterMapDelta& map);
// Resets ClusterState::departure_version once no departed process can have a membership lease.
void expire_departure(StateChange& change);

}  // namespace tessera
