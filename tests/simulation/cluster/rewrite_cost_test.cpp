// The amount of work in a rewrite, measured in its messages.

#include <gtest/gtest.h>

#include "replication/replication.pb.h"
#include "simulation/cluster/scenario_cluster.h"

namespace tessera {
namespace {

TEST(RewriteCost, ImmutableFunctionForTheDistributionColumnWritesEachRowOnce) {
  size_t replicated_size = 0;
  ScenarioCluster cluster;
  SqlClient& client = open_client(cluster);
  // The log cannot compress these values.
  ASSERT_EQ(
      cluster.run_query(client,
                        "UPDATE accounts SET note = (SELECT string_agg(md5(id || '-' || n), '') "
                        "FROM generate_series(1, 300) AS n)"),
      "");
  const size_t table_size =
      std::stoul(cluster.run_query(client, "SELECT sum(length(note)) FROM accounts"));
  // PERFORM prevents inlining.
  ASSERT_EQ(cluster.run_query(client,
                              "CREATE FUNCTION shift_id(id bigint) RETURNS bigint IMMUTABLE "
                              "LANGUAGE plpgsql AS 'BEGIN PERFORM 1; RETURN id + 1000; END'"),
            "");
  cluster.tap.add_listener([&](const TappedFrame& frame) {
    if (frame.is_request<proto::ReplicationRequest>())
      replicated_size += frame.frame.payload.size();
  });
  ASSERT_EQ(
      cluster.run_query(client, "ALTER TABLE accounts ALTER id TYPE bigint USING shift_id(id)"),
      "");
  // Each copy of the table goes to two followers.
  EXPECT_NEAR(static_cast<double>(replicated_size) / static_cast<double>(table_size), 2, 1);
}

}  // namespace
}  // namespace tessera
