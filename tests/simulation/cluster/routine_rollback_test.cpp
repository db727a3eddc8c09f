// What the rollbacks of savepoints, exception handlers and procedures find out and wait for.

#include <gtest/gtest.h>

#include "simulation/cluster/scenario_cluster.h"
#include "transaction/messages.pb.h"

namespace tessera {
namespace {

class RoutineRollback : public testing::Test {
 protected:
  std::string run_client(const std::string& text) { return cluster_.run_query(client_, text); }

  ScenarioCluster cluster_;
  SqlClient& client_ = open_client(cluster_, 0);
  const ScenarioCluster::Account& account_ = cluster_.accounts[0];
};

TEST_F(RoutineRollback, HandlerDoesNotCatchTheReadOfALostTransaction) {
  ASSERT_EQ(run_client("BEGIN;" + make_deposit(account_)), "");
  account_.primary->crash_process();
  EXPECT_EQ(run_client(fmt::format("DO 'BEGIN PERFORM FROM accounts WHERE id = {};"
                                   "EXCEPTION WHEN serialization_failure THEN NULL; END'",
                                   account_.id)),
            "error 40001");
}

TEST_F(RoutineRollback, SavepointDoesNotOutliveAFailover) {
  ASSERT_EQ(run_client("BEGIN;" + make_deposit(account_) + "SAVEPOINT s"), "");
  account_.primary->crash_process();
  cluster_.simulator.run_for(5s);
  EXPECT_EQ(run_client("ROLLBACK TO s"), "error 40001");
}

TEST_F(RoutineRollback, ProcedureWaitsForTheReleaseOfItsLocks) {
  SqlClient& other = open_client(cluster_, 1);
  const std::string lock_query =
      fmt::format("SELECT balance FROM accounts WHERE id = {} FOR UPDATE NOWAIT", account_.id);
  ASSERT_EQ(cluster_.run_query(other, lock_query), "0");
  bool is_delayed = false;
  cluster_.tap.add_listener([&](const TappedFrame& frame) {
    if (!frame.is_request<proto::FinishRequest>() || std::exchange(is_delayed, true)) return;
    cluster_.simulator.block_link(frame.source, frame.target);
    cluster_.simulator.schedule_event(50ms, [this] { cluster_.simulator.heal_partitions(); });
  });
  ASSERT_EQ(run_client(fmt::format("DO 'BEGIN {} ROLLBACK; END'", make_deposit(account_))), "");
  ASSERT_TRUE(is_delayed);
  EXPECT_EQ(cluster_.run_query(other, lock_query), "0");
}

}  // namespace
}  // namespace tessera
