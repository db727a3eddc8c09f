// What continues while shard 0, which has the catalog, lacks a majority.

#include <gtest/gtest.h>

#include "simulation/cluster/scenario_cluster.h"

namespace tessera {
namespace {

class CatalogOutage : public testing::Test, public ScenarioCluster {
 protected:
  CatalogOutage() : ScenarioCluster({.worker_count = 5}) {
    EXPECT_EQ(define_procedure(1), "");
    simulator.run_for(2s);
    EXPECT_EQ(run_query(caller, "CALL deposit(NULL)"), "1");
  }

  std::string define_procedure(int amount) {
    return run_query(
        owner,
        fmt::format(
            "CREATE OR REPLACE PROCEDURE deposit(INOUT total bigint) LANGUAGE plpgsql AS $$ BEGIN "
            "UPDATE accounts SET balance = balance + {} WHERE id = {} RETURNING balance INTO "
            "total; "
            "END $$",
            amount, healthy.id));
  }
  void start_outage() {
    for (SimulatedProcess* worker : lost.followers) worker->crash_process();
    simulator.run_for(7s);
  }

  const Account& lost = *std::ranges::find(accounts, 0, &Account::shard_id);
  const Account& healthy = *std::ranges::find_if(accounts, [&](const Account& account) {
    return std::ranges::any_of(lost.followers, [&](SimulatedProcess* worker) {
      return account.primary != worker && std::ranges::count(account.followers, worker) == 0;
    });
  });
  SqlClient& owner = open_client(*this, 0);
  SqlClient& caller = open_client(*this, 1);
};

TEST_F(CatalogOutage, CallContinues) {
  start_outage();
  EXPECT_EQ(run_query(caller, "CALL deposit(NULL)"), "2");
  simulator.run_for(20s);
  EXPECT_EQ(run_with_retries("CALL deposit(NULL)"), "3");
}

class CatalogOutageWithTableFunction : public CatalogOutage,
                                       public testing::WithParamInterface<const char*> {};

TEST_P(CatalogOutageWithTableFunction, UpdateContinues) {
  ASSERT_EQ(run_query(owner, GetParam()), "");
  simulator.run_for(10s);
  ASSERT_EQ(run_query(caller, make_deposit(healthy)), "");
  start_outage();
  EXPECT_EQ(run_query(caller, make_deposit(healthy)), "");
}

INSTANTIATE_TEST_SUITE_P(
    Definitions, CatalogOutageWithTableFunction,
    testing::Values(
        "CREATE FUNCTION keep_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';"
        "CREATE TRIGGER keeper BEFORE UPDATE ON accounts FOR EACH ROW EXECUTE FUNCTION keep_row()",
        "CREATE FUNCTION is_valid(amount bigint) RETURNS bool IMMUTABLE LANGUAGE plpgsql "
        "AS 'BEGIN RETURN amount >= 0; END'; ALTER TABLE accounts ADD CHECK (is_valid(balance))"),
    [](const auto& parameter) { return parameter.index == 0 ? "Trigger" : "CheckConstraint"; });

TEST_F(CatalogOutage, CoordinatorThatMissedAReplacementRefusesTheCall) {
  simulator.partition_processes(coordinators[0].process, coordinators[1].process);
  ASSERT_EQ(define_procedure(100), "");
  start_outage();
  EXPECT_EQ(run_query(caller, "CALL deposit(NULL)"), "error 40001");
}

TEST_F(CatalogOutage, RestartedCoordinatorGetsTransactionIds) {
  const std::string old_id = run_with_retries("SELECT tessera_next_xact_id()");
  start_outage();
  coordinators[1].process.restart_process();
  const std::string id = run_with_retries("SELECT tessera_next_xact_id()");
  ASSERT_FALSE(id.starts_with("error")) << id;
  EXPECT_GT(get_id_block(std::stoull(id)), get_id_block(std::stoull(old_id)));
}

}  // namespace
}  // namespace tessera
