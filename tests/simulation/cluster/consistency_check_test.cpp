// The checks behind `tessera check`, on damaged stores.

#include <gtest/gtest.h>

#include "simulation/cluster/scenario_cluster.h"
#include "storage/key_format.h"

namespace tessera {
namespace {

constexpr const char* kReplicaCheck = "SELECT tessera_check_replicas('accounts')";
constexpr const char* kPlacementCheck = "SELECT tessera_check_indexes('accounts')";

// Each of the three workers has a replica of every shard.
class ConsistencyCheck : public testing::Test {
 protected:
  void SetUp() override {
    for (auto& worker : cluster_.workers)
      worker.key_value_store.set_write_buffer_budget(size_t{16} << 10);
    restart_workers();
    // These rows exceed the write buffers, so they reach the stores.
    cluster_.run_with_retries("UPDATE accounts SET note = repeat('x', 1000)");
    cluster_.simulator.run_for(5s);
    ASSERT_EQ(cluster_.run_with_retries(kReplicaCheck), "64");
  }

  void restart_workers() {
    for (auto& worker : cluster_.workers) {
      worker.process.restart_process();
      cluster_.simulator.run_for(5s);
    }
  }

  // Stores a copy of a row of shard 1 in shard 2.
  static void misplace_row(SimulatedCluster::WorkerNode& worker) {
    const auto cursor = worker.key_value_store.open_cursor({});
    const std::string prefix = make_shard_prefix(2);
    cursor->seek_backward(prefix);
    ASSERT_TRUE(cursor->is_valid() && find_shard_id(cursor->get_key()) == 1U);
    const auto batch = worker.key_value_store.create_batch(0);
    batch->write_entry(prefix + std::string(cursor->get_key().substr(prefix.size())),
                       cursor->get_value());
    batch->commit_batch();
  }

  ScenarioCluster cluster_;
};

TEST_F(ConsistencyCheck, FindsOneDifferentReplica) {
  misplace_row(cluster_.workers[0]);
  EXPECT_EQ(cluster_.run_with_retries(kReplicaCheck), "error XX001");
}

TEST_F(ConsistencyCheck, FindsRowOnWrongShardOfAllReplicas) {
  for (auto& worker : cluster_.workers) misplace_row(worker);
  // The row caches still have the shard without that row.
  restart_workers();
  EXPECT_EQ(cluster_.run_with_retries(kReplicaCheck), "65");
  EXPECT_EQ(cluster_.run_with_retries(kPlacementCheck), "error XX001");
}

TEST_F(ConsistencyCheck, DoesNotReportALaggingReplicaAsDifferent) {
  // The controller does not declare a worker dead that only one other worker cannot reach.
  cluster_.simulator.partition_processes(cluster_.workers[0].process, cluster_.workers[1].process);
  cluster_.simulator.run_for(5s);
  ASSERT_EQ(cluster_.run_with_retries("UPDATE accounts SET note = 'new'"), "");
  SqlClient client(cluster_.coordinators[0]);
  EXPECT_EQ(cluster_.run_query(client, kReplicaCheck), "error 40001");
  cluster_.simulator.heal_partitions();
  EXPECT_EQ(cluster_.run_with_retries(kReplicaCheck), "64");
}

TEST_F(ConsistencyCheck, DoesNotPassWithoutOneReplica) {
  cluster_.workers[0].process.crash_process({});
  cluster_.simulator.run_for(5s);
  SqlClient client(cluster_.coordinators[0]);
  EXPECT_EQ(cluster_.run_query(client, kReplicaCheck), "error 40001");
}

}  // namespace
}  // namespace tessera
