// A schema change is on every replica that an abandonment relies on.

#include <gtest/gtest.h>

#include "simulation/cluster/schema_decision_tap.h"
#include "simulation/cluster/schema_loss_fixture.h"

namespace tessera {
namespace {

using testing::HasSubstr;

constexpr const char* kRedistribution = "ALTER TABLE orders ALTER id TYPE bigint USING id + 1000";

class SchemaBarrier : public SchemaLossFixture {
 protected:
  explicit SchemaBarrier(Duration decision_retention = 24h)
      : SchemaLossFixture(decision_retention) {
    EXPECT_EQ(run_with_retries("CREATE TABLE orders (id int PRIMARY KEY);"
                               "SELECT create_distributed_table('orders', 'id');"
                               "INSERT INTO orders SELECT generate_series(1, 200)"),
              "");
    simulator.run_for(5s);
  }

  std::string read_key_range() {
    return run_with_retries("SELECT count(*) || ' ' || min(id) || ' ' || max(id) FROM orders");
  }
  void crash_controllers() {
    for (SimulatedProcess* controller : controllers) controller->crash_process();
  }
  void restart_controllers() {
    for (SimulatedProcess* controller : controllers) controller->restart_process();
  }
};

// The parameter is whether the lagging worker has a replica of shard 0.
class LaggingReplica : public SchemaBarrier, public testing::WithParamInterface<bool> {
 protected:
  LaggingReplica() {
    if (!GetParam()) std::swap(lagging, other);
    stop_lagging_worker();
  }
};

TEST_P(LaggingReplica, RefusalNamesTheTableAndLosesNothing) {
  ASSERT_EQ(run_with_retries(kRedistribution), "");
  // Afterwards no heartbeat repeats the request, so only the metadata has the schema lag.
  simulator.run_for(1s);
  lose_workers();
  const std::string refusal = abandon_lost_workers();
  EXPECT_THAT(refusal, HasSubstr(kSchemaLossRefusal));
  EXPECT_THAT(refusal, HasSubstr("has missed changes of: public.orders."));
  EXPECT_THAT(refusal, HasSubstr("tessera restore"));
  lost.back()->process.restart_process();
  simulator.run_for(10s);
  EXPECT_EQ(read_key_range(), "200 1001 1200");
}

TEST_P(LaggingReplica, IsNotReliedOnAfterTheLossOfAllMetadata) {
  ASSERT_EQ(run_with_retries(kRedistribution), "");
  // The maps of all other nodes have the schema lag.
  for (WorkerNode& worker : workers) worker.process.crash_process();
  for (auto& coordinator : coordinators) coordinator.process.crash_process();
  crash_controllers();
  metadata.restore_records({});
  restart_controllers();
  lagging->process.restart_process();
  simulator.run_for(10s);
  ASSERT_EQ(abandon_worker(*lost.front()), "");
  EXPECT_THAT(abandon_worker(*lost.back()), HasSubstr("since the metadata store lost writes"));
  EXPECT_EQ(abandon_worker(*lost.back(), /*accepts_table_loss=*/true), "");
}

TEST_F(SchemaBarrier, ReliesOnAReplicaThatHasCaughtUpSinceTheLossOfAllMetadata) {
  ASSERT_EQ(run_with_retries(kRedistribution), "");
  crash_controllers();
  metadata.restore_records({});
  restart_controllers();
  simulator.run_for(10s);
  stop_lagging_worker();
  lose_workers();
  ASSERT_EQ(abandon_lost_workers(), "");
  EXPECT_EQ(read_key_range(), "200 1001 1200");
}

TEST_P(LaggingReplica, IsReliedOnAfterItsCatchUp) {
  ASSERT_EQ(run_with_retries(kRedistribution), "");
  lagging->process.restart_process();
  simulator.run_for(10s);
  stop_lagging_worker();
  lose_workers();
  ASSERT_EQ(abandon_lost_workers(), "");
  EXPECT_EQ(read_key_range(), "200 1001 1200");
}

TEST_P(LaggingReplica, FailsSchemaChangesWithoutAController) {
  SqlClient& client = open_client(*this);
  // The record of an earlier change does not cover a later one.
  ASSERT_EQ(run_query(client, "ALTER TABLE orders ADD note text"), "");
  crash_controllers();
  EXPECT_EQ(run_query(client, kRedistribution), "error 40001");
  EXPECT_EQ(read_key_range(), "200 1 200");
  EXPECT_EQ(run_query(client, "CREATE TEMPORARY TABLE notes (id int)"), "");
  restart_controllers();
  EXPECT_EQ(run_with_retries(kRedistribution), "");
}

TEST_P(LaggingReplica, DoesNotContinueBesideAnEmptyReplica) {
  ASSERT_EQ(run_with_retries(kRedistribution), "");
  // A statement would wait for a second phase whose home shard is unavailable.
  simulator.run_for(1s);
  lose_workers();
  ASSERT_EQ(abandon_worker(*lost.front()), "");
  restart_with_disk(*lost.back(), {});
  simulator.run_for(10s);
  EXPECT_EQ(run_query(open_client(*this), "SELECT count(*) FROM orders"), "error 40001");
  lost.back()->process.crash_process();
  simulator.run_for(3s);
  EXPECT_THAT(abandon_worker(*lost.back()), HasSubstr(kSchemaLossRefusal));
}

INSTANTIATE_TEST_SUITE_P(SchemaBarrier, LaggingReplica, testing::Bool());

TEST_F(SchemaBarrier, CoversAChangeOfOnlyTheCatalog) {
  stop_lagging_worker();
  ASSERT_EQ(run_with_retries("CREATE VIEW report AS SELECT 1"), "");
  lose_workers();
  EXPECT_THAT(abandon_lost_workers(), HasSubstr("public.report"));
}

TEST_F(SchemaBarrier, HealthyReplicasNeedNoController) {
  crash_controllers();
  ASSERT_EQ(run_with_retries(kRedistribution), "");
  // No replica has the second phase yet.
  lagging->process.crash_process();
  lose_workers();
  restart_controllers();
  simulator.run_for(10s);
  ASSERT_EQ(abandon_lost_workers(), "");
  EXPECT_EQ(read_key_range(), "200 1001 1200");
}

TEST_F(SchemaBarrier, AbandonmentRefusesAnOlderCopy) {
  stop_lagging_worker();
  const DiskImage image = save_disk(*lagging);
  lagging->process.restart_process();
  simulator.run_for(10s);
  ASSERT_EQ(run_with_retries(kRedistribution), "");
  simulator.run_for(5s);
  for (WorkerNode* worker : lost) worker->process.crash_process();
  restart_with_disk(*lagging, image);
  simulator.run_for(3s);
  EXPECT_THAT(abandon_lost_workers(), HasSubstr("an older copy"));
  force_abandonments();
  EXPECT_EQ(read_key_range(), kLostTableError);
  EXPECT_EQ(read_balance_once(), "0");
}

// The parameter is whether the coordinator crashes, so that the participants ask the home shard.
class UnreplicatedDecision : public SchemaBarrier, public testing::WithParamInterface<bool> {};

TEST_P(UnreplicatedDecision, IsNotRevealed) {
  SqlClient& client = open_client(*this);
  const TransactionId id = std::stoull(
      run_query(client, fmt::format("BEGIN; {}; SELECT txid_current()", kRedistribution)));
  assign_roles(get_home_shard(id));
  intercept_schema_decision(*this, [this] {
    lagging->process.crash_process();
    crash_controllers();
    if (GetParam()) coordinators[0].process.crash_process();
  });
  const Reply reply = start_query(client, "COMMIT");
  simulator.run_for(5s);
  EXPECT_FALSE(reply->has_value());
  lose_workers();
  restart_controllers();
  simulator.run_for(10s);
  ASSERT_EQ(abandon_lost_workers(), "");
  EXPECT_EQ(read_key_range(), "200 1 200");
}

INSTANTIATE_TEST_SUITE_P(SchemaBarrier, UnreplicatedDecision, testing::Bool());

class ExpiringDecision : public SchemaBarrier {
 protected:
  ExpiringDecision() : SchemaBarrier(/*decision_retention=*/8s) {}
};

TEST_F(ExpiringDecision, ReplicaWithoutTheSecondPhaseIsNotReliedOn) {
  ASSERT_EQ(run_with_retries(kRedistribution), "");
  lagging->process.crash_process();
  simulator.run_for(30s);
  lose_workers();
  EXPECT_THAT(abandon_lost_workers(), HasSubstr("public.orders"));
}

TEST_F(ExpiringDecision, ReplicaWithTheSecondPhaseIsReliedOn) {
  ASSERT_EQ(run_with_retries(kRedistribution), "");
  stop_lagging_worker();
  simulator.run_for(30s);
  lose_workers();
  ASSERT_EQ(abandon_lost_workers(), "");
  EXPECT_EQ(read_key_range(), "200 1001 1200");
}

}  // namespace
}  // namespace tessera
