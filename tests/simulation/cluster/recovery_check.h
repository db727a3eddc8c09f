#pragma once

#include <string>
#include <vector>

#include "simulation/cluster/sql_client.h"
#include "simulation/cluster/traffic_monitor.h"

namespace tessera {

// After the last fault has ended, writes must resume and every verdict must be final by then.
inline constexpr Duration kRecoveryTimeout = 30s;

// For a healed cluster without open transactions: returns a description of each prepared
// transaction, lock wait or snapshot that is left, and of each unexpected termination. A stream
// that is left retains its snapshot.
std::vector<std::string> find_leaks(SimulatedCluster& cluster, const TrafficMonitor& monitor);

}  // namespace tessera
