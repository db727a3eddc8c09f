// What a colocated join reads while a committed transaction is still prepared on a shard.

#include <gtest/gtest.h>

#include "simulation/cluster/scenario_cluster.h"
#include "transaction/messages.pb.h"

namespace tessera {
namespace {

TEST(JoinVisibility, JoinOnSeveralShardsWaitsForAPreparedWriteToEitherTable) {
  for (const std::string_view tables : {"accounts LEFT JOIN credits", "credits JOIN accounts"}) {
    SCOPED_TRACE(tables);
    ScenarioCluster cluster({.worker_count = 3, .replica_count = 1});
    const ScenarioCluster::Account& home = cluster.accounts[0];
    const ScenarioCluster::Account& participant = cluster.find_remote_account(home);
    SqlClient& writer = open_client(cluster, 0);
    SqlClient& reader = open_client(cluster, 1);
    cluster.run_query(writer,
                      "CREATE TABLE credits (id int PRIMARY KEY, amount int);"
                      "SELECT create_distributed_table('credits', 'id');"
                      "SET tessera.parallel_commit = off");
    const std::string query = fmt::format("SELECT count(amount) FROM {} USING (id)", tables);
    ASSERT_EQ(cluster.run_query(reader, query), "0");
    ASSERT_EQ(cluster.run_query(writer, fmt::format("BEGIN; INSERT INTO credits VALUES ({}, 1);"
                                                    "INSERT INTO credits VALUES ({}, 1)",
                                                    home.id, participant.id)),
              "");

    // The participant does not learn the outcome of the acknowledged commit.
    cluster.raise_worker_clock(*home.primary, 60s);
    cluster.intercept_request<proto::FinishRequest>([&] { cluster.tap.stall_frame(5s); });
    ASSERT_EQ(cluster.run_query(writer, "COMMIT"), "");
    EXPECT_EQ(cluster.run_query(reader, query), "2");
  }
}

// The cursor on the first table has no prepared row to wait for.
TEST(JoinVisibility, JoinOnOneShardFindsAnAcknowledgedCommitAboveItsClock) {
  for (const std::string_view tables : {"accounts LEFT JOIN credits", "credits JOIN accounts"}) {
    SCOPED_TRACE(tables);
    ScenarioCluster cluster({.worker_count = 4, .replica_count = 1});
    const ScenarioCluster::Account& home = cluster.accounts[0];
    const int id = cluster.find_remote_account(home).id;
    SqlClient& writer = open_client(cluster, 0);
    SqlClient& reader = open_client(cluster, 1);
    cluster.run_query(writer,
                      "CREATE TABLE credits (id int PRIMARY KEY, amount int);"
                      "SELECT create_distributed_table('credits', 'id')");
    const std::string query =
        fmt::format("SELECT count(amount) FROM {} USING (id) WHERE id = {}", tables, id);
    ASSERT_EQ(cluster.run_query(reader, query), "0");
    cluster.run_query(writer, fmt::format("BEGIN; {} INSERT INTO credits VALUES ({}, 1)",
                                          make_deposit(home), id));
    cluster.raise_worker_clock(*home.primary, 60s);
    cluster.intercept_request<proto::FinishRequest>([&] { cluster.tap.stall_frame(2s); });
    ASSERT_EQ(cluster.run_query(writer, "COMMIT"), "");
    EXPECT_EQ(cluster.run_query(reader, query), "1");
  }
}

}  // namespace
}  // namespace tessera
