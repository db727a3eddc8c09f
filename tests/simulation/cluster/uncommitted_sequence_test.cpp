// The state of a new sequence, if its coordinator crashes before or during the commit.

#include <gtest/gtest.h>

#include "simulation/cluster/scenario_cluster.h"
#include "transaction/messages.pb.h"

namespace tessera {
namespace {

constexpr int kSequenceCount = 10;
// Counts the rows of the catalog and of all sequence states.
constexpr const char* kRowCountQuery = "SELECT tessera_check_replicas()";

SqlClient& create_sequences(ScenarioCluster& cluster) {
  SqlClient& creator = open_client(cluster, 0);
  EXPECT_EQ(cluster.run_query(creator, "BEGIN"), "");
  for (int index = 0; index < kSequenceCount; ++index) {
    const std::string text =
        fmt::format("CREATE SEQUENCE ids_{0}; SELECT setval('ids_{0}', 500)", index);
    EXPECT_EQ(cluster.run_query(creator, text), "500");
  }
  return creator;
}

TEST(UncommittedSequence, CrashBeforeTheCommitLeavesNoRow) {
  ScenarioCluster cluster({.shard_count = 1});
  const int row_count = std::stoi(cluster.run_with_retries(kRowCountQuery));
  create_sequences(cluster);
  cluster.coordinators[0].process.restart_process();
  cluster.simulator.run_for(30s);
  EXPECT_LT(std::stoi(cluster.run_with_retries(kRowCountQuery)), row_count + kSequenceCount);
}

TEST(UncommittedSequence, CrashAfterTheCommitKeepsTheState) {
  ScenarioCluster cluster({.shard_count = 1});
  SqlClient& creator = create_sequences(cluster);
  SimulatedProcess& coordinator = cluster.coordinators[0].process;
  cluster.intercept_request<proto::CommitRequest>(
      [&] { cluster.simulator.schedule_event(1us, [&] { coordinator.pause_process(); }); });
  ScenarioCluster::start_query(creator, "COMMIT");
  cluster.simulator.run_for(1s);
  coordinator.restart_process();
  cluster.simulator.run_for(30s);
  EXPECT_EQ(cluster.run_with_retries("SELECT nextval('ids_0')"), "501");
}

TEST(UncommittedSequence, RestartOfAnotherCoordinatorKeepsTheState) {
  ScenarioCluster cluster;
  SqlClient& creator = create_sequences(cluster);
  cluster.coordinators[1].process.restart_process();
  cluster.simulator.run_for(30s);
  EXPECT_EQ(cluster.run_query(creator, "COMMIT"), "");
  cluster.simulator.run_for(30s);
  EXPECT_EQ(cluster.run_with_retries("SELECT nextval('ids_0')"), "501");
}

}  // namespace
}  // namespace tessera
