// TESSERA_WORKER_COUNT sets the size of the large cluster.

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <map>
#include <set>

#include "simulation/cluster/recovery_check.h"
#include "simulation/cluster/sql_client.h"
#include "simulation/environment.h"

namespace tessera {
namespace {

constexpr uint32_t kZoneCount = 10;
constexpr uint32_t kSmallWorkerCount = 40;
constexpr uint32_t kDefaultLargeWorkerCount = 120;
constexpr int kAccountCount = 2000;

// What one process has sent. A message is one write to a connection.
struct Traffic {
  double message_count = 0;
  double byte_count = 0;
  std::set<const SimulatedProcess*> receivers;
};

// The traffic of the busiest worker, and that of all controllers and all coordinators.
struct TrafficSummary {
  double idle_messages_per_second = 0;
  size_t peer_count = 0;
  double controller_message_count = 0;
  double coordinator_message_count = 0;
};

class ScaleScenario {
 public:
  explicit ScaleScenario(uint32_t worker_count)
      : cluster_(1, {.worker_count = worker_count, .shard_count = 2048, .zone_count = kZoneCount}) {
    simulator_.set_write_interceptor([this](SimulatedProcess& source, SimulatedProcess& target,
                                            std::string_view data, uint64_t) {
      Traffic& traffic = traffic_[&source];
      ++traffic.message_count;
      traffic.byte_count += static_cast<double>(data.size());
      traffic.receivers.insert(&target);
      return std::nullopt;
    });
  }

  TrafficSummary run_scenario() {
    run_statement("CREATE TABLE accounts (id int PRIMARY KEY, cents bigint)");
    run_statement("SELECT create_distributed_table('accounts', 'id')");
    run_statement(
        fmt::format("INSERT INTO accounts SELECT generate_series(1, {}), 100", kAccountCount));
    report_traffic("start and load", 1);
    run_transfers();
    report_traffic("transfers", 1);
    // Coordinators close their unused connections after a minute.
    simulator_.run_for(1s);
    const uint64_t sync_count = count_syncs();
    simulator_.run_for(4s);
    // Only the timestamp ceilings rise, once per second.
    EXPECT_LE(count_syncs() - sync_count, 5 * cluster_.workers.size());
    simulator_.run_for(60s);
    traffic_.clear();
    simulator_.run_for(5s);
    const TrafficSummary cost = report_traffic("idle, per second", 5);

    run_statement("SELECT tessera_move_shard(0, 'worker21')");
    for (size_t index = 0; index < cluster_.workers.size(); index += kZoneCount) {
      cluster_.workers[index].process.crash_process({.is_power_loss = true, .is_silent = true});
    }
    const Duration loss_time = simulator_.get_elapsed_time();
    run_statement("UPDATE accounts SET cents = cents");
    fmt::print("all shards were written {} ms after the loss of a zone\n",
               (simulator_.get_elapsed_time() - loss_time) / 1ms);
    report_traffic("move and zone loss", 1);
    run_transfers();
    EXPECT_THAT(cluster_.unexpected_terminations, testing::IsEmpty());
    return cost;
  }

 private:
  TextRows run_statement(const std::string& text) {
    return simulator_.run_task(client_.get_loop(), client_.execute_with_retries(text));
  }

  uint64_t count_syncs() {
    uint64_t sync_count = 0;
    for (auto& worker : cluster_.workers) sync_count += worker.process.get_disk().get_sync_count();
    return sync_count;
  }

  void run_transfers() {
    for (int source_id = 1; source_id <= 100; ++source_id) {
      run_statement(
          fmt::format("UPDATE accounts SET cents = cents + CASE id WHEN {0} THEN -7 ELSE 7 END "
                      "WHERE id IN ({0}, {1})",
                      source_id, kAccountCount - source_id));
    }
    moved_cents_ += 700;
    EXPECT_EQ(run_statement("SELECT sum(cents), sum(100 - cents) FILTER (WHERE id <= 100) "
                            "FROM accounts"),
              (TextRows{{std::to_string(100 * kAccountCount), std::to_string(moved_cents_)}}));
  }

  // Prints and resets the counts, divided by `divisor`.
  TrafficSummary report_traffic(std::string_view phase, double divisor) {
    TrafficSummary cost;
    double worker_byte_count = 0;
    for (const SimulatedCluster::WorkerNode& worker : cluster_.workers) {
      const Traffic& traffic = traffic_[&worker.process];
      cost.idle_messages_per_second =
          std::max(cost.idle_messages_per_second, traffic.message_count / divisor);
      cost.peer_count = std::max(cost.peer_count, traffic.receivers.size());
      worker_byte_count = std::max(worker_byte_count, traffic.byte_count / divisor);
    }
    Traffic controllers;
    for (const SimulatedProcess* controller : cluster_.controllers) {
      controllers.message_count += traffic_[controller].message_count / divisor;
      controllers.byte_count += traffic_[controller].byte_count / divisor;
    }
    cost.controller_message_count = controllers.message_count;
    for (const SimulatedCluster::CoordinatorNode& coordinator : cluster_.coordinators) {
      cost.coordinator_message_count += traffic_[&coordinator.process].message_count / divisor;
    }
    fmt::print(
        "{} workers, {}: a worker sends up to {:.0f} messages and {:.0f} bytes to {} peers; the "
        "controllers {:.0f} messages and {:.0f} bytes; the coordinators {:.0f} messages\n",
        cluster_.workers.size(), phase, cost.idle_messages_per_second, worker_byte_count,
        cost.peer_count, controllers.message_count, controllers.byte_count,
        cost.coordinator_message_count);
    traffic_.clear();
    return cost;
  }

  std::map<const SimulatedProcess*, Traffic> traffic_;
  SimulatedCluster cluster_;
  Simulator& simulator_ = cluster_.simulator;
  SqlClient& client_ = open_client(cluster_);
  int moved_cents_ = 0;
};

TEST(Scale, KeepsBackgroundTrafficFlatAndSurvivesTheLossOfAZone) {
  spdlog::set_level(spdlog::level::off);
  const TrafficSummary small = ScaleScenario(kSmallWorkerCount).run_scenario();
  const TrafficSummary large =
      ScaleScenario(read_variable("TESSERA_WORKER_COUNT", kDefaultLargeWorkerCount)).run_scenario();
  EXPECT_LE(large.idle_messages_per_second, 1.2 * small.idle_messages_per_second);
  EXPECT_LE(large.peer_count, small.peer_count + 2);
  EXPECT_LE(large.controller_message_count, 1.2 * small.controller_message_count);
  EXPECT_LE(large.coordinator_message_count, 1.2 * small.coordinator_message_count);
}

}  // namespace
}  // namespace tessera
