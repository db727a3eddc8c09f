#include "simulation/cluster/recovery_check.h"

#include <fmt/ranges.h>

namespace tessera {
namespace {

// Longer than the interval of heartbeats.
constexpr Duration kReportTimeout = 1s;

}  // namespace

std::vector<std::string> find_leaks(SimulatedCluster& cluster, const TrafficMonitor& monitor) {
  Simulator& simulator = cluster.simulator;
  simulator.run_for(kReportTimeout);
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): the original changes.
  const std::map<std::string, Timestamp> earlier_snapshots = monitor.get_oldest_snapshots();
  simulator.run_for(kReportTimeout);

  std::vector<std::string> leaks = cluster.unexpected_terminations;
  for (const auto& [name, snapshot] : monitor.get_oldest_snapshots()) {
    // The last report of a worker that has been removed, and has exited, stays in the monitor.
    if (std::ranges::any_of(cluster.workers, [&](const auto& worker) {
          return worker.process.get_name() == name &&
                 worker.process.get_termination_reason().ends_with("removed from the cluster");
        })) {
      continue;
    }
    // An idle worker reports its clock, and an idle coordinator reports kMaxTimestamp.
    if (snapshot != kMaxTimestamp && snapshot == earlier_snapshots.at(name)) {
      leaks.push_back(fmt::format("{} retains snapshot {}", name, snapshot));
    }
  }
  SqlClient& client = open_client(cluster);
  for (const std::string view : {"tessera_prepared_xacts", "tessera_lock_waits"}) {
    const TextRows rows =
        simulator.run_task(client.get_loop(), client.execute_with_retries("SELECT * FROM " + view));
    if (!rows.empty()) leaks.push_back(fmt::format("{} has {}", view, rows));
  }
  return leaks;
}

}  // namespace tessera
