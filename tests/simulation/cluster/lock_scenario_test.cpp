// Locks and validated reads when a coordinator or a primary fails.

#include <gtest/gtest.h>

#include "simulation/cluster/scenario_cluster.h"
#include "transaction/messages.pb.h"

namespace tessera {
namespace {

using Account = ScenarioCluster::Account;

TEST(LockScenario, CrashOfACoordinatorReleasesItsAdvisoryLocks) {
  ScenarioCluster cluster;
  SqlClient& holder = open_client(cluster, 0);
  SqlClient& waiter = open_client(cluster, 1);
  ASSERT_EQ(cluster.run_query(holder, "SELECT pg_try_advisory_lock(1)"), "t");
  ASSERT_EQ(cluster.run_query(waiter, "SELECT pg_try_advisory_lock(1)"), "f");
  const auto reply =
      ScenarioCluster::start_query(waiter, "SELECT 1 FROM (SELECT pg_advisory_lock(1)) AS locked");
  cluster.coordinators[0].process.crash_process();
  EXPECT_EQ(cluster.wait_for_reply(reply), "1");
}

TEST(LockScenario, SessionThatHasLostAnAdvisoryLockRunsNoStatement) {
  ScenarioCluster cluster;
  SqlClient& holder = open_client(cluster);
  ASSERT_EQ(cluster.run_query(holder, "SELECT pg_try_advisory_lock(1)"), "t");
  for (auto& worker : cluster.workers) worker.process.restart_process();
  ASSERT_EQ(cluster.run_with_retries("SELECT pg_try_advisory_xact_lock(1)"), "t");
  EXPECT_EQ(cluster.run_query(holder, "SELECT 1"), "error 57P01");
}

// Takes and returns a session-level lock whose primary differs from that of `account`.
std::pair<int, SimulatedProcess*> acquire_remote_lock(ScenarioCluster& cluster, SqlClient& client,
                                                      const Account& account) {
  const auto primary = std::make_shared<SimulatedProcess*>();
  cluster.tap.add_listener([primary](const TappedFrame& frame) {
    const auto request = frame.parse_request<proto::ExecuteRequest>();
    if (request && request->locking().lock_group_id() != 0) *primary = &frame.target;
  });
  for (int key = 0;; ++key) {
    EXPECT_EQ(cluster.run_query(client, fmt::format("SELECT pg_try_advisory_lock({})", key)), "t");
    if (*primary != account.primary) return {key, *primary};
    EXPECT_EQ(cluster.run_query(client, fmt::format("SELECT pg_advisory_unlock({})", key)), "t");
  }
}

// `lose_lock` runs while the holder of a session-level lock waits for a row lock.
void expect_no_commit_after_lock_loss(
    const std::function<void(ScenarioCluster&, int key, SimulatedProcess& lock_primary)>& lose_lock,
    const std::string& expected_result) {
  ScenarioCluster cluster;
  const Account& account = cluster.accounts[0];
  SqlClient& holder = open_client(cluster);
  SqlClient& blocker = open_client(cluster, 1);
  const auto [key, lock_primary] = acquire_remote_lock(cluster, holder, account);
  ASSERT_EQ(cluster.run_query(holder, make_deposit(account)), "");
  ASSERT_EQ(cluster.run_query(blocker, "BEGIN; SELECT 1 FROM accounts WHERE id = 0 FOR UPDATE"),
            "1");
  const auto reply = ScenarioCluster::start_query(holder, make_deposit(account));
  cluster.simulator.run_for(100ms);
  lose_lock(cluster, key, *lock_primary);
  ASSERT_EQ(cluster.run_query(blocker, "COMMIT"), "");
  EXPECT_EQ(cluster.wait_for_reply(reply), expected_result);
  EXPECT_EQ(cluster.run_query(blocker, make_balance_query(account)), "1");
}

TEST(LockScenario, RunningStatementCannotCommitAfterItsSessionLockIsLost) {
  expect_no_commit_after_lock_loss(
      [](ScenarioCluster& cluster, int /*key*/, SimulatedProcess& lock_primary) {
        // The holder's coordinator does not notice the loss, which would cancel the statement.
        cluster.simulator.partition_processes(cluster.coordinators[0].process, lock_primary);
        lock_primary.restart_process();
        cluster.simulator.run_for(1s);
      },
      "error 40001");
}

TEST(LockScenario, RunningStatementCannotCommitAfterItsSessionLockHasASuccessor) {
  expect_no_commit_after_lock_loss(
      [](ScenarioCluster& cluster, int key, SimulatedProcess& lock_primary) {
        lock_primary.restart_process();
        ASSERT_EQ(cluster.run_with_retries(fmt::format("SELECT pg_try_advisory_lock({})", key)),
                  "t");
      },
      "error 57P01");
}

TEST(LockScenario, LostLockIsNotGrantedAgainToItsHolder) {
  ScenarioCluster cluster;
  SqlClient& holder = open_client(cluster);
  const auto [key, lock_primary] = acquire_remote_lock(cluster, holder, cluster.accounts[0]);
  cluster.simulator.partition_processes(cluster.coordinators[0].process, *lock_primary);
  lock_primary->restart_process();
  cluster.simulator.run_for(1s);
  EXPECT_EQ(cluster.run_query(holder, fmt::format("SELECT pg_try_advisory_lock({})", key)),
            "error 40001");
}

// The primary's receive timeout expires up to 3 s before that of the holder's coordinator.
TEST(LockScenario, SuccessorWaitsUntilTheSessionOfAnIsolatedHolderHasEnded) {
  ScenarioCluster cluster;
  SqlClient& holder = open_client(cluster);
  SqlClient& successor = open_client(cluster, 1);
  const auto [key, lock_primary] = acquire_remote_lock(cluster, holder, cluster.accounts[0]);
  const auto sleep = ScenarioCluster::start_query(holder, "SELECT pg_sleep(600)");
  const auto lock =
      ScenarioCluster::start_query(successor, fmt::format("SELECT pg_advisory_lock({})", key));
  cluster.simulator.block_link(cluster.coordinators[0].process, *lock_primary);
  cluster.simulator.run_for(2s);
  cluster.simulator.isolate_process(cluster.coordinators[0].process);
  EXPECT_EQ(cluster.wait_for_reply(lock), "");
  EXPECT_EQ(*sleep, "error 57P01");
}

// Commits `statements` until they are prepared on `participant`, whose primary then restarts. The
// transaction stays in doubt, because its coordinator and its home shard are down.
void leave_in_doubt(ScenarioCluster& cluster, const Account& home, const Account& participant,
                    const std::string& statements) {
  SqlClient& client = open_client(cluster);
  ASSERT_EQ(cluster.run_query(client, "SET tessera.parallel_commit = off"), "");
  ASSERT_EQ(cluster.run_query(client, statements), "0");
  cluster.intercept_request<proto::CommitRequest>([&] {
    cluster.simulator.schedule_event(0ms, [&] {
      cluster.coordinators[0].process.crash_process();
      home.primary->crash_process();
      participant.primary->restart_process();
    });
  });
  ScenarioCluster::start_query(client, "COMMIT");
  cluster.simulator.run_for(15s);
}

TEST(LockScenario, PreparedTransactionKeepsItsLockModeThroughARestart) {
  ScenarioCluster cluster({.worker_count = 3, .replica_count = 1});
  const Account& home = cluster.accounts[0];
  const Account& participant = cluster.find_remote_account(home);
  const std::string query =
      fmt::format("SELECT balance FROM accounts WHERE id = {} FOR ", participant.id);
  ASSERT_EQ(cluster.run_with_retries(query + "UPDATE"), "0");
  leave_in_doubt(cluster, home, participant, "BEGIN;" + make_deposit(home) + query + "KEY SHARE");
  EXPECT_EQ(cluster.run_with_retries(query + "NO KEY UPDATE NOWAIT"), "0");
  EXPECT_EQ(cluster.run_with_retries(query + "UPDATE NOWAIT"), "error 55P03");
}

TEST(LockScenario, NowaitAndLockTimeoutEndTheWaitForAWriteInDoubt) {
  ScenarioCluster cluster({.worker_count = 3, .replica_count = 1});
  const Account& home = cluster.accounts[0];
  const Account& participant = cluster.find_remote_account(home);
  const std::string query =
      fmt::format("SELECT balance FROM accounts WHERE id = {} FOR UPDATE NOWAIT", participant.id);
  ASSERT_EQ(cluster.run_with_retries(query), "0");
  leave_in_doubt(cluster, home, participant,
                 "BEGIN;" + make_deposit(home) + make_deposit(participant) + "SELECT 0");
  EXPECT_EQ(cluster.run_with_retries(query), "error 55P03");
  EXPECT_EQ(cluster.run_with_retries("SET lock_timeout = 10;" + make_deposit(participant)),
            "error 55P03");
}

TEST(LockScenario, NowaitByGlobalKeyIgnoresAWriteOfAnotherRowInDoubt) {
  ScenarioCluster cluster;
  SqlClient& writer = open_client(cluster);
  const Account& home = cluster.accounts[0];
  const Account& participant = cluster.find_remote_account(home);
  const Account& neighbor = *std::ranges::find_if(cluster.accounts, [&](const Account& account) {
    return account.shard_id == participant.shard_id && account.id != participant.id;
  });
  ASSERT_EQ(cluster.run_query(writer, "UPDATE accounts SET note = id"), "");
  ASSERT_EQ(cluster.run_query(writer, "CREATE UNIQUE INDEX ON accounts (note)"), "");
  ASSERT_EQ(cluster.run_query(writer, "SET tessera.parallel_commit = off; BEGIN;" +
                                          make_deposit(home) + make_deposit(participant)),
            "");
  cluster.intercept_request<proto::CommitRequest>(
      [&] { cluster.simulator.block_link(cluster.coordinators[0].process, *home.primary); });
  ScenarioCluster::start_query(writer, "COMMIT");
  cluster.simulator.run_for(50ms);
  const auto reply = ScenarioCluster::start_query(
      open_client(cluster, 1),
      fmt::format("SELECT balance FROM accounts WHERE note = '{}' FOR UPDATE NOWAIT", neighbor.id));
  const auto blocked_reply =
      ScenarioCluster::start_query(open_client(cluster, 1), make_balance_query(participant));
  cluster.simulator.run_for(500ms);
  EXPECT_EQ(*reply, "0");
  EXPECT_EQ(*blocked_reply, std::nullopt);
}

// The UPDATE waits for row 1 while row 2 is replaced.
TEST(LockScenario, UpdateSkipsARowThatWasReinsertedAfterItsSnapshot) {
  for (const std::string separator : {"", "COMMIT;"}) {
    ScenarioCluster cluster;
    SqlClient& blocker = open_client(cluster);
    ASSERT_EQ(cluster.run_query(blocker,
                                "CREATE TABLE items (id int PRIMARY KEY, amount int);"
                                "INSERT INTO items VALUES (1, 0), (2, 0)"),
              "");
    ASSERT_EQ(cluster.run_query(blocker, "BEGIN; SELECT id FROM items WHERE id = 1 FOR UPDATE"),
              "1");
    const auto reply =
        ScenarioCluster::start_query(open_client(cluster), "UPDATE items SET amount = 5");
    cluster.simulator.run_for(100ms);
    ASSERT_EQ(cluster.run_with_retries("BEGIN; DELETE FROM items WHERE id = 2;" + separator +
                                       "INSERT INTO items VALUES (2, 0); COMMIT"),
              "");
    ASSERT_EQ(cluster.run_query(blocker, "COMMIT"), "");
    EXPECT_EQ(cluster.wait_for_reply(reply), "");
    EXPECT_EQ(cluster.run_with_retries("SELECT sum(amount) FROM items"), "5") << separator;
  }
}

TEST(LockScenario, PreparedTransactionKeepsItsSessionLockThroughARestart) {
  ScenarioCluster cluster({.worker_count = 3, .replica_count = 1});
  const Account& home = cluster.accounts[0];
  SqlClient& client = open_client(cluster);
  const auto [key, lock_primary] = acquire_remote_lock(cluster, client, home);
  ASSERT_EQ(cluster.run_query(client, fmt::format("SELECT pg_advisory_unlock({})", key)), "t");
  const std::string try_lock = fmt::format("SELECT pg_try_advisory_lock({});", key);
  leave_in_doubt(
      cluster, home, {.primary = lock_primary},
      "BEGIN;" + make_deposit(home) + fmt::format("SELECT 0 WHERE pg_try_advisory_lock({})", key));
  // The lock is neither free nor known to be held.
  EXPECT_EQ(cluster.run_with_retries(try_lock), "error 40001");
  home.primary->restart_process();
  cluster.simulator.run_for(5s);
  EXPECT_EQ(cluster.run_with_retries(try_lock), "t");
}

TEST(LockScenario, PreparedTransactionProtectsItsReadsThroughARestart) {
  ScenarioCluster cluster({.worker_count = 3, .replica_count = 1});
  const Account& home = cluster.accounts[0];
  const Account& participant = cluster.find_remote_account(home);
  const std::string begin = "BEGIN ISOLATION LEVEL SERIALIZABLE;";
  ASSERT_EQ(cluster.run_with_retries(make_balance_query(participant)), "0");
  // A later snapshot would not cover the participant.
  SqlClient& writer = open_client(cluster, 1);
  ASSERT_EQ(cluster.run_query(writer, begin + "SELECT 1"), "1");
  leave_in_doubt(cluster, home, participant,
                 begin + make_deposit(home) + make_balance_query(participant));
  ASSERT_EQ(cluster.run_query(writer, make_deposit(participant)), "");
  const auto reply = ScenarioCluster::start_query(writer, "COMMIT");
  cluster.simulator.run_for(2s);
  EXPECT_FALSE(reply->has_value());
  home.primary->restart_process();
  EXPECT_EQ(cluster.wait_for_reply(reply), "");
}

// The writer's validation waits for a reader that stays in doubt.
TEST(LockScenario, AbortEndsARequestThatWaitsForAnotherTransaction) {
  ScenarioCluster cluster({.worker_count = 3, .replica_count = 1});
  const Account& home = cluster.accounts[0];
  const Account& participant = cluster.find_remote_account(home);
  const std::string begin = "BEGIN ISOLATION LEVEL SERIALIZABLE;";
  ASSERT_EQ(cluster.run_with_retries(make_balance_query(participant)), "0");
  SqlClient& writer = open_client(cluster, 1);
  ASSERT_EQ(cluster.run_query(writer, begin + "SELECT 1"), "1");
  leave_in_doubt(cluster, home, participant,
                 begin + make_deposit(home) + make_balance_query(participant));
  ASSERT_EQ(cluster.run_query(writer, make_deposit(participant)), "");
  const std::string id = cluster.run_query(writer, "SELECT pg_current_xact_id()");
  const auto reply = ScenarioCluster::start_query(writer, "COMMIT");
  cluster.simulator.run_for(1s);
  ASSERT_FALSE(reply->has_value());
  ASSERT_EQ(cluster.run_with_retries(fmt::format("SELECT tessera_resolve_xact('{}')", id)),
            "aborted");
  EXPECT_EQ(cluster.wait_for_reply(reply), "error 40001");
}

}  // namespace
}  // namespace tessera
