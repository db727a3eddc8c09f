// The catalog's dependency rows and its setup, when coordinators are unreachable or crash.

#include <gtest/gtest.h>

#include "simulation/cluster/scenario_cluster.h"
#include "transaction/messages.pb.h"

namespace tessera {
namespace {

// DROP cannot reach the creator's ACCESS SHARE lock, so only the catalog's row lock orders the two.
TEST(CatalogFaults, DropWaitsForTheViewOfAnUnreachableCoordinator) {
  ScenarioCluster cluster;
  SqlClient& creator = open_client(cluster, 0);
  ASSERT_EQ(cluster.run_query(creator, "BEGIN; CREATE VIEW ids AS SELECT id FROM accounts"), "");
  cluster.simulator.partition_processes(cluster.coordinators[0].process,
                                        cluster.coordinators[1].process);
  const auto reply = ScenarioCluster::start_query(open_client(cluster, 1), "DROP TABLE accounts");
  cluster.simulator.run_for(5s);
  const bool has_view = cluster.run_query(creator, "COMMIT").empty();
  EXPECT_EQ(cluster.wait_for_reply(reply), has_view ? "error 2BP01" : "");
  EXPECT_EQ(cluster.run_with_retries("SELECT min(id) FROM ids"), has_view ? "0" : "error 42P01");
}

// The view gets its enum from a column, so its statement does not lock the enum by name.
TEST(CatalogFaults, EnumChangeReachesAnUncommittedView) {
  ScenarioCluster cluster;
  SqlClient& creator = open_client(cluster, 0);
  ASSERT_EQ(cluster.run_query(
                creator, "CREATE TYPE state AS ENUM ('new'); CREATE TABLE orders (state state)"),
            "");
  ASSERT_EQ(cluster.run_query(creator,
                              "BEGIN; CREATE VIEW states AS TABLE orders UNION ALL SELECT 'new'"),
            "");
  const auto reply = ScenarioCluster::start_query(open_client(cluster, 1),
                                                  "ALTER TYPE state RENAME VALUE 'new' TO 'open'");
  cluster.simulator.run_for(1s);
  ASSERT_EQ(cluster.run_query(creator, "COMMIT"), "");
  EXPECT_EQ(cluster.wait_for_reply(reply), "");
  EXPECT_EQ(cluster.run_query(creator, "TABLE states"), "open");
}

// The upgrade of an earlier release's catalog is the same transaction.
TEST(CatalogFaults, SetupSurvivesACrashAtEachRequest) {
  for (int crash_index = 0; crash_index < 20; ++crash_index) {
    SimulatedCluster cluster(/*seed=*/1, {});
    MessageTap tap(cluster.simulator);
    cluster.simulator.run_for(5s);
    SimulatedProcess& coordinator = cluster.coordinators[0].process;
    int request_count = 0;
    tap.add_listener([&](const TappedFrame& frame) {
      request_count += &frame.source == &coordinator && frame.is_request<proto::ExecuteRequest>();
    });
    const auto first_reply =
        ScenarioCluster::start_query(open_client(cluster, 0), "CREATE TABLE first (id int)");
    ASSERT_TRUE(cluster.simulator.run_until(
        [&] { return request_count > crash_index || first_reply->has_value(); }));
    coordinator.crash_process();
    const auto reply = ScenarioCluster::start_query(
        open_client(cluster, 1), "CREATE TABLE second (id int); SELECT count(*) FROM pg_database");
    ASSERT_TRUE(cluster.simulator.run_until([&] { return reply->has_value(); }));
    EXPECT_EQ(*reply, "2") << "after request " << crash_index;
    cluster.simulator.crash_all_processes();
  }
}

}  // namespace
}  // namespace tessera
