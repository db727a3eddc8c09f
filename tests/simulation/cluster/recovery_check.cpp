#include "simulation/cluster/recovery_check.h"

#include <fmt/ranges.h>

#include "storage/key_format.h"
#include "transaction/participant/spill/spilled_row.h"

namespace tessera {
namespace {

// Longer than the interval of heartbeats.
constexpr Duration kReportTimeout = 1s;
constexpr Duration kSpillCleanupTimeout = 150s;

bool has_spilled_rows(SimulatedCluster::WorkerNode& worker, ShardId shard_count) {
  if (!worker.process.is_running()) return false;
  const auto cursor = worker.key_value_store.open_cursor({});
  for (ShardId shard_id = 0; shard_id < shard_count; ++shard_id) {
    cursor->seek_key(make_table_prefix({make_spill_id(0), shard_id}));
    const std::string end_key = make_table_prefix({make_spill_id(kMaxTimestamp), shard_id});
    if (cursor->is_valid() && cursor->get_key() < end_key) return true;
  }
  return false;
}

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
  const Duration deadline = simulator.get_elapsed_time() + kSpillCleanupTimeout;
  for (SimulatedCluster::WorkerNode& worker : cluster.workers) {
    const auto is_clean = [&] { return !has_spilled_rows(worker, cluster.shape.shard_count); };
    while (!is_clean() && simulator.get_elapsed_time() < deadline) simulator.run_for(1s);
    if (!is_clean()) leaks.push_back(worker.process.get_name() + " stores spilled rows");
  }
  return leaks;
}

}  // namespace tessera
