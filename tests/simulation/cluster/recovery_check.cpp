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

// Returns a description of each prepared or waiting transaction, by its id.
std::map<std::string, std::string> list_pending_transactions(SimulatedCluster& cluster) {
  SqlClient& client = open_client(cluster);
  std::map<std::string, std::string> descriptions;
  for (const std::string view : {"tessera_prepared_xacts", "tessera_lock_waits"}) {
    for (const auto& row : cluster.simulator.run_task(
             client.get_loop(), client.execute_with_retries("SELECT * FROM " + view))) {
      descriptions[row[0]] += fmt::format("{} has {}; ", view, row);
    }
  }
  return descriptions;
}

}  // namespace

std::vector<std::string> find_leaks(SimulatedCluster& cluster, const TrafficMonitor& monitor) {
  Simulator& simulator = cluster.simulator;
  simulator.run_for(kReportTimeout);
  // NOLINTNEXTLINE(performance-unnecessary-copy-initialization): the original changes.
  const std::map<std::string, Timestamp> earlier_snapshots = monitor.get_oldest_snapshots();
  const auto earlier_transactions = list_pending_transactions(cluster);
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
  // Background work, such as the removal of a rewritten table's rows, has short transactions.
  // So a leak is a transaction that the preceding or the following sample has too.
  if (const auto transactions = list_pending_transactions(cluster); !transactions.empty()) {
    simulator.run_for(kReportTimeout);
    const auto later_transactions = list_pending_transactions(cluster);
    for (const auto& [id, description] : transactions) {
      if (earlier_transactions.contains(id) || later_transactions.contains(id))
        leaks.push_back(description);
    }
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
