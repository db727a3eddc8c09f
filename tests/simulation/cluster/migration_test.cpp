// Open transactions that move with their shard in a cutover. TESSERA_FIRST_SEED and
// TESSERA_SEED_COUNT select the seeds of the random tests.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <deque>

#include "metadata/heartbeat.pb.h"
#include "simulation/cluster/scenario_cluster.h"
#include "simulation/environment.h"
#include "transaction/messages.pb.h"

namespace tessera {
namespace {

using testing::IsEmpty;

constexpr SpillOptions kSpillingOptions{.shard_memory_size = 1, .batch_row_count = 2};

// Adds 1 to `row_count` accounts. It writes each row before it locks the next one.
std::string make_upsert(int first_id, int row_count) {
  return fmt::format(
      "INSERT INTO accounts (id, balance) SELECT generate_series({}, {}), 1 "
      "ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 1",
      first_id, first_id + row_count - 1);
}

// Starts with `worker` down.
class FailbackCluster : public ScenarioCluster {
 public:
  explicit FailbackCluster(uint32_t shard_count = 1, uint64_t seed = 1, SpillOptions spill = {})
      : ScenarioCluster({.shard_count = shard_count, .spill = spill}, seed) {
    worker.crash_process();
    simulator.run_for(2s);
    tap.add_listener([this](const TappedFrame& frame) {
      const auto heartbeat = frame.parse_request<proto::NodeHeartbeatRequest>();
      if (!heartbeat) return;
      for (const auto& progress : heartbeat->shard_progress()) {
        if (progress.is_drained()) drained_worker = &frame.source;
      }
    });
  }

  std::string get_primary_name() {
    return run_with_retries(fmt::format(
        "SELECT primary_worker FROM tessera_shards WHERE shard_id = {}", accounts[0].shard_id));
  }
  void fail_back() {
    worker.restart_process();
    simulator.run_for(10s);
    ASSERT_EQ(get_primary_name(), worker.get_name());
  }
  void run_until_drained() {
    worker.restart_process();
    ASSERT_TRUE(simulator.run_until([this] { return drained_worker != nullptr; }));
  }

  SimulatedProcess& worker = *accounts[0].primary;
  SimulatedProcess* drained_worker = nullptr;
};

class Migration : public testing::Test, public FailbackCluster {
 protected:
  SqlClient& client = open_client(*this);
  SqlClient& other_client = open_client(*this, 1);
};

TEST_F(Migration, KeepsWritesLocksAndSavepoints) {
  ASSERT_EQ(run_query(client, R"(BEGIN;
      UPDATE accounts SET balance = 1 WHERE id = 0; SELECT 1 FROM accounts WHERE id = 1 FOR SHARE;
      SAVEPOINT second; UPDATE accounts SET balance = balance + 10 WHERE id < 3;
      DELETE FROM accounts WHERE id = 3)"),
            "1");
  fail_back();
  const auto try_lock = [&](int id, std::string_view mode) {
    return run_query(
        other_client,
        fmt::format("SELECT balance FROM accounts WHERE id = {} FOR {} NOWAIT", id, mode));
  };
  const std::string totals_query = "SELECT sum(balance) || ' ' || count(*) FROM accounts";
  EXPECT_EQ(run_query(client, totals_query), "31 63");
  EXPECT_EQ(run_query(other_client, totals_query), "0 64");
  EXPECT_EQ(try_lock(1, "SHARE"), "error 55P03");
  EXPECT_EQ(run_query(client, "ROLLBACK TO second"), "");
  EXPECT_EQ(try_lock(1, "SHARE"), "0");
  EXPECT_EQ(try_lock(1, "UPDATE"), "error 55P03");
  EXPECT_EQ(try_lock(2, "UPDATE"), "0");
  EXPECT_EQ(run_query(client, "COMMIT"), "");
  EXPECT_EQ(run_query(other_client, totals_query), "1 64");
}

TEST(MigrationAbort, NextTransactionDoesNotSkipTheRow) {
  const std::string claim_query = "SELECT id FROM accounts WHERE id = 0 FOR UPDATE SKIP LOCKED";
  for (const uint64_t seed : list_seeds(12)) {
    SCOPED_TRACE(fmt::format("TESSERA_FIRST_SEED={} TESSERA_SEED_COUNT=1", seed));
    FailbackCluster cluster(/*shard_count=*/1, seed);
    Simulator& simulator = cluster.simulator;
    SqlClient& client = open_client(cluster);
    ASSERT_EQ(cluster.run_query(client, "BEGIN;" + claim_query), "0");
    SqlClient* next_client = &client;
    cluster.run_until_drained();
    if (seed % 2 == 0) {
      // The appointment takes longer than kReleaseTimeout.
      for (SimulatedProcess* controller : cluster.controllers) controller->pause_process();
      simulator.schedule_event(simulator.generate_duration(200ms, 400ms), [&cluster] {
        for (SimulatedProcess* controller : cluster.controllers) controller->resume_process();
      });
    } else {
      // The coordinator knows the new primary, and has not bound the transaction to it.
      cluster.coordinators[0].process.pause_process();
      simulator.run_for(200ms);
      next_client = &open_client(cluster, 1);
      ASSERT_EQ(cluster.run_query(*next_client, claim_query), "");
      cluster.coordinators[0].process.resume_process();
      bool is_adopting = false;
      cluster.intercept_request<proto::AdoptRequest>([&] { is_adopting = true; });
      ASSERT_TRUE(simulator.run_until([&] { return is_adopting; }));
    }
    ASSERT_EQ(cluster.run_query(client, "ROLLBACK"), "");
    EXPECT_EQ(cluster.run_query(*next_client, claim_query), "0");
  }
}

TEST_F(Migration, KeepsGeneratedKeysAndKeyChanges) {
  ASSERT_EQ(run_query(client, "CREATE TABLE events (id int)"), "");
  ASSERT_EQ(
      run_query(client,
                "BEGIN; INSERT INTO events VALUES (1); UPDATE accounts SET id = 100 WHERE id = 0"),
      "");
  fail_back();
  const Reply update = start_query(other_client, "UPDATE accounts SET balance = 1");
  simulator.run_for(100ms);
  EXPECT_EQ(run_query(client, "INSERT INTO events VALUES (2); COMMIT"), "");
  EXPECT_EQ(wait_for_reply(update), "");
  EXPECT_EQ(run_query(client, "SELECT sum(id) FROM events"), "3");
  EXPECT_EQ(run_query(client, "SELECT balance FROM accounts WHERE id = 100"), "1");
}

TEST_F(Migration, KeepsSchemaChangesAndLoadedRows) {
  ASSERT_EQ(run_query(client, R"(BEGIN; CREATE TABLE copies AS SELECT id FROM accounts;
      CREATE UNIQUE INDEX ON copies (id); ALTER TABLE accounts ALTER balance TYPE numeric)"),
            "");
  fail_back();
  EXPECT_EQ(run_query(client, "COMMIT"), "");
  EXPECT_EQ(run_query(other_client, "SELECT count(*) FROM copies JOIN accounts USING (id)"), "64");
  EXPECT_EQ(run_query(other_client, "INSERT INTO copies VALUES (5)"), "error 23505");
}

TEST_F(Migration, KeepsASessionLockAndReportsItsLaterLoss) {
  ASSERT_EQ(run_query(client, "SELECT pg_advisory_lock(7)"), "");
  const Reply lock =
      start_query(other_client, make_deposit(accounts[0]) + "SELECT pg_advisory_xact_lock(7)");
  fail_back();
  EXPECT_EQ(*lock, std::nullopt);
  EXPECT_EQ(run_query(client, make_deposit(accounts[1])), "");
  worker.crash_process();
  simulator.run_for(2s);
  EXPECT_EQ(run_query(client, "SELECT 1"), "error 57P01");
}

TEST_F(Migration, RepeatsTheLockWaitsOfDdlAndOfWriters) {
  ASSERT_EQ(run_query(client, "BEGIN; LOCK TABLE accounts IN ACCESS SHARE MODE"), "");
  const Reply change = start_query(other_client, "ALTER TABLE accounts ADD owner int DEFAULT 2");
  simulator.run_for(100ms);
  const Reply deposit = start_query(open_client(*this), make_deposit(accounts[0]));
  fail_back();
  EXPECT_EQ(*change, std::nullopt);
  EXPECT_EQ(run_query(client, "COMMIT"), "");
  EXPECT_EQ(wait_for_reply(change), "");
  EXPECT_EQ(wait_for_reply(deposit), "");
  EXPECT_EQ(run_query(client, "SELECT sum(balance * owner) FROM accounts"), "2");
}

TEST_F(Migration, DoesNotRepeatALaterStatementThatHasWritten) {
  ASSERT_EQ(run_query(client, "BEGIN;" + make_deposit(accounts[2])), "");
  ASSERT_EQ(run_query(other_client, "BEGIN;" + make_deposit(accounts[3])), "");
  const Reply update = start_query(other_client, make_upsert(0, 4));
  worker.restart_process();
  simulator.run_for(10s);
  EXPECT_EQ(run_query(client, "COMMIT"), "");
  EXPECT_EQ(wait_for_reply(update), "");
  EXPECT_EQ(run_query(other_client, "COMMIT; SELECT sum(balance) FROM accounts"), "6");
}

TEST_F(Migration, AppliesTheWritesOfRowLockWaitersOnce) {
  const std::string update = "UPDATE accounts SET balance = balance + 1 WHERE id ";
  ASSERT_EQ(run_query(client, "BEGIN;" + update + "= 9"), "");
  const std::vector<Reply> replies{
      start_query(other_client, update + "IN (1, 9)"),
      start_query(open_client(*this), "BEGIN;" + update + "= 2;" + update + "= 9; COMMIT"),
      start_query(open_client(*this),
                  "BEGIN;" + update + "= 3; SAVEPOINT a;" + update + "IN (3, 4, 9); COMMIT"),
      start_query(open_client(*this),
                  "BEGIN;" + update +
                      "= 5; SAVEPOINT a; INSERT INTO accounts VALUES (100, 1, ''), (9, 1, '') "
                      "ON CONFLICT (id) DO UPDATE SET balance = accounts.balance + 1; COMMIT")};
  worker.restart_process();
  simulator.run_for(10s);
  for (const Reply& reply : replies) EXPECT_EQ(*reply, std::nullopt);
  EXPECT_EQ(run_query(client, "COMMIT"), "");
  for (const Reply& reply : replies) EXPECT_EQ(wait_for_reply(reply), "");
  EXPECT_EQ(run_query(client,
                      "SELECT string_agg(id || ':' || balance, ' ' ORDER BY id) FROM accounts "
                      "WHERE balance > 0"),
            "1:1 2:1 3:2 4:1 5:1 9:5 100:1");
  simulator.run_for(70s);
  EXPECT_EQ(get_primary_name(), worker.get_name());
}

// Its request has no undo mark.
TEST_F(Migration, WaitsForALockWaiterWhoseWritesCannotBeUndone) {
  const std::string update = "UPDATE accounts SET balance = balance + 1 WHERE id ";
  ASSERT_EQ(run_query(client, "BEGIN;" + update + "= 9"), "");
  const Reply reply = start_query(
      other_client, "BEGIN;" + update + "= 1;" +
                        "INSERT INTO accounts VALUES (100, 1, ''), (9, 1, '') ON CONFLICT (id) DO "
                        "UPDATE SET balance = accounts.balance + 1; COMMIT");
  worker.restart_process();
  simulator.run_for(10s);
  EXPECT_EQ(run_query(client, "COMMIT"), "");
  EXPECT_EQ(wait_for_reply(reply), "");
  EXPECT_EQ(run_query(client, "SELECT sum(balance) FROM accounts"), "4");
}

TEST_F(Migration, KeepsEscrowIncrementsAndTheirBounds) {
  ASSERT_EQ(
      run_query(client,
                R"(CREATE TABLE stock (id int PRIMARY KEY, count int NOT NULL CHECK (count >= 0));
      ALTER TABLE stock ALTER count SET (escrow = true); INSERT INTO stock VALUES (1, 10))"),
      "");
  const auto make_sale = [](int count) {
    return fmt::format("UPDATE stock SET count = count - {} WHERE id = 1;", count);
  };
  ASSERT_EQ(run_query(client, "BEGIN;" + make_sale(1) + "SAVEPOINT second;" + make_sale(4)), "");
  ASSERT_EQ(run_query(other_client, "BEGIN;" + make_sale(3)), "");
  fail_back();
  EXPECT_EQ(run_query(client, "SELECT count FROM stock"), "5");
  const Reply sale = start_query(open_client(*this), make_sale(5));
  simulator.run_for(1s);
  EXPECT_EQ(*sale, std::nullopt);
  EXPECT_EQ(run_query(client, "ROLLBACK TO second"), "");
  EXPECT_EQ(wait_for_reply(sale), "");
  for (SqlClient* seller : {&client, &other_client}) EXPECT_EQ(run_query(*seller, "COMMIT"), "");
  EXPECT_EQ(run_query(client, "SELECT count FROM stock"), "1");
}

class ClaimMigration : public Migration, public testing::WithParamInterface<const char*> {};

// The second sale would make the guard of the first one false.
TEST_P(ClaimMigration, KeepsTheLimitsOfAGuard) {
  ASSERT_EQ(run_query(client, fmt::format("CREATE TABLE stock (id int PRIMARY KEY, count int);"
                                          "INSERT INTO stock VALUES (1, 10); ALTER TABLE stock {}",
                                          GetParam())),
            "");
  ASSERT_EQ(
      run_query(client, "BEGIN; UPDATE stock SET count = count - 1 WHERE id = 1 AND count >= 8"),
      "");
  fail_back();
  constexpr char kSale[] = "UPDATE stock SET count = count - 2 WHERE id = 1";
  EXPECT_EQ(run_query(other_client, kSale), "");
  const Reply sale = start_query(other_client, kSale);
  simulator.run_for(1s);
  EXPECT_EQ(*sale, std::nullopt);
  EXPECT_EQ(run_query(client, "COMMIT"), "");
  EXPECT_EQ(wait_for_reply(sale), "");
  EXPECT_EQ(run_query(client, "SELECT count FROM stock"), "5");
}

INSTANTIATE_TEST_SUITE_P(Options, ClaimMigration,
                         testing::Values("SET (speculative_increments)",
                                         "ALTER count SET (escrow)"));

TEST_F(Migration, KeepsASpeculationWindowAndItsRevalidation) {
  ASSERT_EQ(run_query(client,
                      "CREATE TABLE stock (id int PRIMARY KEY, count int) WITH "
                      "(speculative_increments); INSERT INTO stock VALUES (1, 10)"),
            "");
  ASSERT_EQ(run_query(client,
                      "BEGIN; UPDATE stock SET count = count - 1 WHERE id = 1;"
                      "UPDATE accounts SET note = 'a' WHERE id = 1"),
            "");
  fail_back();
  EXPECT_EQ(run_query(other_client, "SELECT id FROM accounts WHERE id = 1 FOR UPDATE NOWAIT"),
            "error 40001");
  EXPECT_EQ(run_query(client, "SELECT count FROM stock"), "9");
  EXPECT_EQ(run_query(client, "COMMIT"), "");
  EXPECT_EQ(run_query(client, "SELECT count FROM stock"), "9");
}

class SpillMigration : public testing::Test, public FailbackCluster {
 protected:
  SpillMigration() : FailbackCluster(/*shard_count=*/1, /*seed=*/1, kSpillingOptions) {}

  SqlClient& client = open_client(*this);
  SqlClient& other_client = open_client(*this, 1);
};

TEST_F(SpillMigration, KeepsWritesLocksAndUndoneLevels) {
  const std::string update = "UPDATE accounts SET balance = balance + 1 WHERE id ";
  ASSERT_EQ(run_query(client, "BEGIN;" + update + "< 10; SAVEPOINT a;" + update +
                                  "< 40; ROLLBACK TO a;" + update + "< 20"),
            "");
  const Reply reply = start_query(other_client, update + "= 5");
  fail_back();
  EXPECT_EQ(*reply, std::nullopt);
  EXPECT_EQ(run_query(client, "SELECT sum(balance) FROM accounts"), "30");
  EXPECT_EQ(run_query(client, "ROLLBACK TO a;" + update + "= 6; COMMIT"), "");
  EXPECT_EQ(wait_for_reply(reply), "");
  EXPECT_EQ(run_query(other_client, "SELECT sum(balance) FROM accounts"), "12");
}

// The old primary drops the spill after it has logged the transaction.
TEST_F(SpillMigration, RestoresNoTransactionThatHasLostItsSpill) {
  ASSERT_EQ(run_query(client, "BEGIN; UPDATE accounts SET balance = 1"), "");
  run_until_drained();
  for (SimulatedProcess* controller : controllers) controller->pause_process();
  simulator.reset_connections(coordinators[0].process);
  simulator.run_for(50ms);
  for (SimulatedProcess* controller : controllers) controller->resume_process();
  simulator.run_for(2s);
  EXPECT_EQ(run_query(client, "COMMIT"), "error 40001");
  EXPECT_EQ(run_with_retries("SELECT sum(balance) FROM accounts"), "0");
}

TEST_F(Migration, CommitAndRollbackDuringTheCutoverReachTheNewPrimary) {
  ASSERT_EQ(run_query(client, "BEGIN;" + make_deposit(accounts[0])), "");
  ASSERT_EQ(run_query(other_client, "BEGIN;" + make_deposit(accounts[1])), "");
  run_until_drained();
  const Reply commit = start_query(client, "COMMIT");
  EXPECT_EQ(run_query(other_client,
                      "ROLLBACK; SELECT balance FROM accounts WHERE id = 1 FOR UPDATE NOWAIT"),
            "0");
  EXPECT_EQ(wait_for_reply(commit), "");
  EXPECT_EQ(get_primary_name(), worker.get_name());
  EXPECT_EQ(run_query(client, "SELECT sum(balance) FROM accounts"), "1");
}

TEST_F(Migration, ReleasesTheLocksOfACoordinatorThatCrashes) {
  ASSERT_EQ(run_query(client, "BEGIN;" + make_deposit(accounts[0])), "");
  run_until_drained();
  coordinators[0].process.crash_process();
  EXPECT_EQ(run_query(other_client, make_deposit(accounts[0]) + make_balance_query(accounts[0])),
            "1");
}

// The logged state lacks the second deposit.
TEST_F(Migration, FailoverRestoresNoTransactionThatHasContinued) {
  ASSERT_EQ(run_query(client, "BEGIN;" + make_deposit(accounts[0])), "");
  run_until_drained();
  for (SimulatedProcess* controller : controllers) controller->pause_process();
  ASSERT_EQ(run_query(client, make_deposit(accounts[1])), "");
  drained_worker->crash_process();
  for (SimulatedProcess* controller : controllers) controller->resume_process();
  simulator.run_for(10s);
  EXPECT_EQ(run_query(client, "COMMIT"), "error 40001");
  EXPECT_EQ(run_with_retries("SELECT sum(balance) FROM accounts"), "0");
}

// The writer's transaction is too large to migrate, so the move aborts it after 30 s.
TEST(SessionLockMigration, SurvivesTheAbortOfOtherTransactions) {
  ScenarioCluster cluster({.shard_count = 1});
  SqlClient& holder = open_client(cluster);
  SqlClient& writer = open_client(cluster, 1);
  ASSERT_EQ(cluster.run_query(holder, "SELECT pg_advisory_lock(7)"), "");
  ASSERT_EQ(cluster.run_query(writer, "BEGIN; UPDATE accounts SET note = repeat('x', 40000)"), "");
  const ScenarioCluster::Reply move = ScenarioCluster::start_query(
      open_client(cluster),
      fmt::format("SELECT 1 FROM (SELECT tessera_move_shard(0, '{}')) AS move",
                  cluster.accounts[0].followers[0]->get_name()));
  cluster.simulator.run_for(25s);
  ASSERT_EQ(*move, std::nullopt);
  cluster.simulator.run_for(15s);
  EXPECT_EQ(*move, "1");
  EXPECT_EQ(cluster.run_query(writer, "COMMIT"), "error 40001");
  EXPECT_EQ(cluster.run_query(writer, "SELECT pg_try_advisory_lock(7)"), "f");
  EXPECT_EQ(cluster.run_query(holder, "SELECT pg_advisory_unlock(7)"), "t");
  EXPECT_EQ(cluster.run_query(writer, "SELECT pg_try_advisory_lock(7)"), "t");
}

// Transactions of about 3 s, each of which adds 1 to the same four accounts of its client.
struct LongWriter {
  Task<> run_transactions(Simulator& simulator, const bool& is_stopped) {
    while (!is_stopped) {
      const std::string ids = fmt::format("{}, {}", first_id + 2, first_id + 3);
      const std::string update = "UPDATE accounts SET balance = balance + 1 WHERE id";
      const std::vector<std::string> statements{
          fmt::format("ROLLBACK; BEGIN; {} = {}", update, first_id),
          fmt::format("SAVEPOINT undone; {} IN ({}, {})", update, first_id, ids),
          "ROLLBACK TO undone",
          fmt::format("{} IN ({})", update, ids),
          fmt::format("{} = {}", update, first_id + 1),
          "COMMIT"};
      try {
        for (const std::string& statement : statements) {
          co_await wakeup.wait_for_notification(
              client.get_loop(),
              client.get_loop().get_time() + simulator.generate_duration(0s, 1s));
          co_await client.get_loop().sleep_for(simulator.generate_duration(0s, 8ms));
          co_await client.execute_query(statement);
        }
        ++commit_count;
      } catch (const SqlError& error) {
        errors.push_back(error.message);
        unknown_count += error.sqlstate == SqlState::kTransactionResolutionUnknown ? 1 : 0;
      }
    }
    co_await client.execute_query("ROLLBACK");
    has_finished = true;
  }

  SqlClient& client;
  int first_id;
  WaitQueue wakeup{};
  int commit_count = 0;
  int unknown_count = 0;
  std::vector<std::string> errors{};
  bool has_finished = false;
};

void inject_fault(FailbackCluster& cluster, uint64_t seed) {
  cluster.simulator.run_for(cluster.simulator.generate_duration(0s, 15ms));
  SimulatedProcess& target = seed % 2 == 0 ? cluster.worker : *cluster.drained_worker;
  switch (seed / 2 % 5) {
    case 0:
      return target.crash_process();
    case 1:
      return target.pause_process();
    case 2:
      return cluster.simulator.reset_connections(target);
    case 3:
      return cluster.coordinators[0].process.pause_process();
    default:
      for (SimulatedProcess* controller : cluster.controllers) controller->pause_process();
  }
}

// All clients send their next statement during the cutover.
void verify_long_writers(uint64_t seed, bool has_fault) {
  SCOPED_TRACE(fmt::format("seed {}", seed));
  std::deque<LongWriter> writers;
  bool is_stopped = false;
  FailbackCluster cluster(/*shard_count=*/seed % 3 == 0 ? 1 : 8, seed,
                          seed % 4 == 3 ? kSpillingOptions : SpillOptions());
  for (int index = 0; index < 16; ++index) {
    LongWriter& writer = writers.emplace_back(open_client(cluster, index % 2), 4 * index);
    writer.client.get_loop().spawn_task(writer.run_transactions(cluster.simulator, is_stopped));
  }
  cluster.run_until_drained();
  for (LongWriter& writer : writers) writer.wakeup.notify_all();
  if (has_fault) inject_fault(cluster, seed);
  cluster.simulator.run_for(cluster.simulator.generate_duration(0s, 5s));
  cluster.heal_cluster();
  cluster.simulator.run_for(8s);
  if (!has_fault) {
    EXPECT_EQ(cluster.get_primary_name(), cluster.worker.get_name());
  }
  is_stopped = true;
  for (const LongWriter& writer : writers) {
    ASSERT_TRUE(cluster.simulator.run_until([&] { return writer.has_finished; }));
    if (!has_fault) {
      EXPECT_THAT(writer.errors, IsEmpty());
    }
    const int balance = std::stoi(cluster.run_with_retries(
        fmt::format("SELECT CASE min(balance) WHEN max(balance) THEN min(balance) ELSE -1 END FROM "
                    "accounts WHERE id / 4 * 4 = {}",
                    writer.first_id)));
    EXPECT_GE(balance, writer.commit_count);
    EXPECT_LE(balance, writer.commit_count + writer.unknown_count);
  }
  cluster.simulator.run_for(5s);
  EXPECT_THAT(find_leaks(cluster, cluster.monitor), IsEmpty());
}

// Transactions of about 2 s, each of which adds 1 to three random ranges of the first 16 accounts.
struct ContendingWriter {
  static constexpr int kAccountCount = 16;

  Task<> run_transactions(Simulator& simulator, const bool& is_stopped) {
    while (!is_stopped) {
      int64_t deposit_count = 0;
      try {
        co_await client.execute_query("ROLLBACK; BEGIN");
        for (int index = 0; index < 3; ++index) {
          const auto first_id =
              static_cast<int>(client.get_loop().generate_random() % kAccountCount);
          const int row_count = client.get_loop().generate_random() % 3 == 0 ? 3 : 1;
          const std::string update =
              fmt::format("UPDATE accounts SET balance = balance + 1 WHERE id >= {} AND id < {}",
                          first_id, first_id + row_count);
          const bool is_upsert = simulator.generate_boolean(0.5);
          co_await client.execute_query(is_upsert ? make_upsert(first_id, row_count) : update);
          deposit_count += row_count;
          co_await client.get_loop().sleep_for(simulator.generate_duration(0s, 1400ms));
        }
        co_await client.execute_query("COMMIT");
        committed_sum += deposit_count;
      } catch (const SqlError& error) {
        if (error.sqlstate != SqlState::kDeadlockDetected) errors.push_back(error.message);
        if (error.sqlstate == SqlState::kTransactionResolutionUnknown) unknown_sum += deposit_count;
      }
    }
    co_await client.execute_query("ROLLBACK");
    has_finished = true;
  }

  SqlClient& client;
  int64_t committed_sum = 0;
  int64_t unknown_sum = 0;
  std::vector<std::string> errors{};
  bool has_finished = false;
};

void verify_contending_writers(uint64_t seed, bool has_fault) {
  SCOPED_TRACE(fmt::format("seed {}", seed));
  std::deque<ContendingWriter> writers;
  bool is_stopped = false;
  FailbackCluster cluster(/*shard_count=*/seed % 3 == 0 ? 1 : 8, seed);
  for (int index = 0; index < 6; ++index) {
    ContendingWriter& writer = writers.emplace_back(open_client(cluster, index % 2));
    writer.client.get_loop().spawn_task(writer.run_transactions(cluster.simulator, is_stopped));
  }
  cluster.worker.restart_process();
  const auto is_drained = [&] { return cluster.drained_worker != nullptr; };
  if (has_fault && cluster.simulator.run_until(is_drained)) inject_fault(cluster, seed);
  cluster.simulator.run_for(cluster.simulator.generate_duration(0s, 5s));
  cluster.heal_cluster();
  cluster.simulator.run_for(12s);
  is_stopped = true;
  int64_t committed_sum = 0;
  int64_t unknown_sum = 0;
  for (const ContendingWriter& writer : writers) {
    ASSERT_TRUE(cluster.simulator.run_until([&] { return writer.has_finished; }));
    if (!has_fault) {
      EXPECT_THAT(writer.errors, IsEmpty());
    }
    committed_sum += writer.committed_sum;
    unknown_sum += writer.unknown_sum;
  }
  const int64_t sum = std::stoll(cluster.run_with_retries("SELECT sum(balance) FROM accounts"));
  EXPECT_GE(sum, committed_sum);
  EXPECT_LE(sum, committed_sum + unknown_sum);
  cluster.simulator.run_for(5s);
  EXPECT_THAT(find_leaks(cluster, cluster.monitor), IsEmpty());
}

TEST(RandomMigration, AppliesEachWaitingStatementOnce) {
  for (const uint64_t seed : list_seeds(4)) {
    for (const bool has_fault : {false, true}) verify_contending_writers(seed, has_fault);
  }
}

TEST(RandomMigration, FailsNoLongTransaction) {
  for (const uint64_t seed : list_seeds(6)) verify_long_writers(seed, /*has_fault=*/false);
}

TEST(RandomMigration, StaysAtomicAfterAFault) {
  for (const uint64_t seed : list_seeds(20)) verify_long_writers(seed, /*has_fault=*/true);
}

}  // namespace
}  // namespace tessera
