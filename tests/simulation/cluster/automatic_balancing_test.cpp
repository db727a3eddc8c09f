#include <gtest/gtest.h>

#include "simulation/cluster/scenario_cluster.h"
#include "simulation/runtime/simulated_loop.h"

namespace tessera {
namespace {

class AutomaticBalancing : public testing::Test, public ScenarioCluster {
 protected:
  AutomaticBalancing() : ScenarioCluster({.coordinator_count = 1, .shard_count = 9}) {
    set_utilization(80);
  }

  void set_utilization(uint8_t percent) {
    static_cast<SimulatedLoop&>(hot_worker.get_loop(0)).set_utilization_percent(percent);
  }
  // Reads one account of each shard in turn, about 350 times per second.
  void start_reads(bool is_even) {
    std::map<ShardId, std::string> queries;
    for (const Account& account : accounts) {
      if (is_even || account.primary == &hot_worker)
        queries[account.shard_id] = make_balance_query(account);
    }
    SqlClient& client = open_client(*this);
    client.get_loop().spawn_task(repeat_queries(client, queries));
  }
  static Task<> repeat_queries(SqlClient& client, std::map<ShardId, std::string> queries) {
    while (true) {
      for (const auto& [shard_id, query] : queries) {
        co_await client.execute_query(query);
        co_await client.get_loop().sleep_for(2ms);
      }
    }
  }
  std::string count_moves_after(Duration duration) {
    simulator.run_for(duration);
    return run_with_retries("SELECT count(*) FROM tessera_moves WHERE reason = 'hot worker'");
  }
  std::string count_primaries() {
    return run_with_retries(fmt::format(
        "SELECT count(*) FROM tessera_shards WHERE primary_worker = '{}'", hot_worker.get_name()));
  }

  SimulatedProcess& hot_worker = *accounts[0].primary;
};

TEST_F(AutomaticBalancing, CoolsAWorkerOnceAndAbortsNoTransaction) {
  SqlClient& batch = open_client(*this);
  ASSERT_EQ(run_query(batch, "BEGIN; UPDATE accounts SET balance = 1"), "");
  start_reads(/*is_even=*/false);
  EXPECT_EQ(count_moves_after(55s), "0");
  EXPECT_EQ(count_moves_after(35s), "2");
  EXPECT_EQ(count_primaries(), "1");
  EXPECT_EQ(count_moves_after(90s), "2");
  EXPECT_EQ(run_query(batch, "COMMIT"), "");
}

TEST_F(AutomaticBalancing, IgnoresALightLoadAndAShortPeak) {
  start_reads(/*is_even=*/false);
  simulator.run_for(40s);
  set_utilization(10);
  EXPECT_EQ(count_moves_after(60s), "0");
}

TEST_F(AutomaticBalancing, IgnoresEvenRequests) {
  for (size_t count = 0; count < workers.size(); ++count) start_reads(/*is_even=*/true);
  EXPECT_EQ(count_moves_after(90s), "0");
}

TEST_F(AutomaticBalancing, RespectsRequestedMovesForAnHour) {
  run_with_retries(
      fmt::format("SELECT tessera_move_shard(shard_id, primary_worker) FROM tessera_shards "
                  "WHERE primary_worker = '{}'",
                  hot_worker.get_name()));
  start_reads(/*is_even=*/false);
  EXPECT_EQ(count_moves_after(90s), "0");
  for (SimulatedProcess* controller : controllers) controller->shift_wall_clock(1h);
  EXPECT_EQ(count_moves_after(80s), "2");
}

TEST_F(AutomaticBalancing, StaysPausedThroughControllerRestarts) {
  ASSERT_EQ(run_with_retries("SELECT tessera_pause_balancing()"), "");
  for (SimulatedProcess* controller : controllers) controller->restart_process();
  start_reads(/*is_even=*/false);
  EXPECT_EQ(count_moves_after(90s), "0");
  ASSERT_EQ(run_with_retries("SELECT tessera_resume_balancing()"), "");
  EXPECT_EQ(count_moves_after(80s), "2");
}

}  // namespace
}  // namespace tessera
