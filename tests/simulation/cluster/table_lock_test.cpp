// Table locks when coordinators are partitioned or restart, or a lock's shard fails over.

#include <gtest/gtest.h>

#include "coordinator/routines/advisory_locks.h"
#include "simulation/cluster/scenario_cluster.h"
#include "simulation/cluster/schema_decision_tap.h"
#include "transaction/messages.pb.h"
#include "types/distribution.h"

namespace tessera {
namespace {

constexpr const char* kRead = "BEGIN; SELECT balance FROM accounts WHERE id = 0";
constexpr const char* kLock = "BEGIN; LOCK accounts; UPDATE accounts SET balance = 10 WHERE id = 0";

TEST(TableLock, LockerDoesNotPassAnUnreachableReader) {
  ScenarioCluster cluster;
  SqlClient& locker = open_client(cluster, 0);
  SqlClient& reader = open_client(cluster, 1);
  ASSERT_EQ(cluster.run_query(locker, "CREATE TABLE audits (balance bigint)"), "");
  ASSERT_EQ(cluster.run_query(reader, kRead), "0");
  cluster.simulator.partition_processes(cluster.coordinators[0].process,
                                        cluster.coordinators[1].process);
  EXPECT_EQ(cluster.run_query(locker, kLock), "error 40001");
  EXPECT_EQ(cluster.run_query(reader, "INSERT INTO audits VALUES (0); COMMIT"), "");
}

TEST(TableLock, WriteTakesItsSnapshotAfterAnAnnouncedLock) {
  ScenarioCluster cluster;
  SqlClient& locker = open_client(cluster, 0);
  ASSERT_EQ(cluster.run_query(locker, "BEGIN; LOCK accounts IN SHARE MODE"), "");
  const auto reply = ScenarioCluster::start_query(
      open_client(cluster, 1), "DELETE FROM accounts WHERE balance = 77 RETURNING id");
  cluster.simulator.run_for(1s);
  ASSERT_EQ(cluster.run_query(locker, "UPDATE accounts SET balance = 77 WHERE id = 1; COMMIT"), "");
  EXPECT_EQ(cluster.wait_for_reply(reply), "1");
}

TEST(TableLock, WaiterSeesAReplacedViewBeforeItsInvalidation) {
  ScenarioCluster cluster;
  SqlClient& migration = open_client(cluster, 0);
  SqlClient& reader = open_client(cluster, 1);
  ASSERT_EQ(cluster.run_query(migration, "CREATE VIEW fee AS SELECT 5"), "");
  ASSERT_EQ(cluster.run_query(reader, "TABLE fee"), "5");
  ASSERT_EQ(cluster.run_query(migration, "BEGIN; CREATE OR REPLACE VIEW fee AS SELECT 7"), "");
  const auto reply = ScenarioCluster::start_query(reader, "TABLE fee");
  cluster.simulator.run_for(100ms);
  cluster.simulator.partition_processes(cluster.coordinators[0].process,
                                        cluster.coordinators[1].process);
  ASSERT_EQ(cluster.run_query(migration, "COMMIT"), "");
  EXPECT_EQ(cluster.wait_for_reply(reply), "7");
}

// The error of the old default arises before a shard could reject the plan.
TEST(TableLock, CacheFollowsDdlWhoseCoordinatorCrashesAtItsCommit) {
  ScenarioCluster cluster;
  SqlClient& writer = open_client(cluster, 1);
  const std::string insert = "INSERT INTO events DEFAULT VALUES RETURNING id";
  ASSERT_EQ(cluster.run_query(writer, "CREATE TABLE events (id serial)"), "");
  ASSERT_EQ(cluster.run_query(writer, insert), "1");
  SqlClient& migration = open_client(cluster, 0);
  ASSERT_EQ(cluster.run_query(migration, "BEGIN; ALTER SEQUENCE events_id_seq RENAME TO ids"), "");
  cluster.simulator.partition_processes(cluster.coordinators[0].process,
                                        cluster.coordinators[1].process);
  ScenarioCluster::start_query(migration, "COMMIT");
  cluster.simulator.run_for(100ms);
  cluster.coordinators[0].process.crash_process();
  cluster.simulator.run_for(5s);
  EXPECT_EQ(cluster.run_query(writer, insert), "2");
}

TEST(TableLock, CacheFollowsDdlOfAnUnreachableCoordinator) {
  ScenarioCluster cluster;
  SqlClient& writer = open_client(cluster, 1);
  const std::string insert = "INSERT INTO events DEFAULT VALUES RETURNING id";
  ASSERT_EQ(cluster.run_query(writer, "CREATE TABLE events (id serial)"), "");
  ASSERT_EQ(cluster.run_query(writer, insert), "1");
  cluster.simulator.partition_processes(cluster.coordinators[0].process,
                                        cluster.coordinators[1].process);
  ASSERT_EQ(
      cluster.run_query(open_client(cluster, 0), "ALTER SEQUENCE events_id_seq RENAME TO ids"), "");
  EXPECT_EQ(cluster.run_query(writer, insert), "2");
}

TEST(TableLock, CacheFollowsDdlOfAnUnreachableCoordinatorThatCrashesAtItsCommit) {
  ScenarioCluster cluster;
  SqlClient& writer = open_client(cluster, 1);
  const std::string insert = "INSERT INTO events DEFAULT VALUES RETURNING id";
  ASSERT_EQ(cluster.run_query(writer, "CREATE TABLE events (id serial)"), "");
  ASSERT_EQ(cluster.run_query(writer, insert), "1");
  SimulatedProcess& coordinator = cluster.coordinators[0].process;
  cluster.simulator.partition_processes(coordinator, cluster.coordinators[1].process);
  SqlClient& migration = open_client(cluster, 0);
  ASSERT_EQ(cluster.run_query(migration, "BEGIN; ALTER SEQUENCE events_id_seq RENAME TO ids"), "");
  bool is_commit_sent = false;
  cluster.intercept_request<proto::CommitRequest>([&] {
    is_commit_sent = true;
    cluster.simulator.schedule_event(1us, [&] { coordinator.pause_process(); });
  });
  ScenarioCluster::start_query(migration, "COMMIT");
  ASSERT_TRUE(cluster.simulator.run_until([&] { return is_commit_sent; }));
  cluster.simulator.run_for(100ms);
  coordinator.crash_process();
  cluster.simulator.run_for(5s);
  EXPECT_EQ(cluster.run_query(writer, insert), "2");
  EXPECT_EQ(cluster.run_query(writer, "SELECT currval('ids')"), "2");
}

TEST(TableLock, ShareWaitsForAWriteThatHasOnlyItsSnapshot) {
  ScenarioCluster cluster;
  SqlClient& locker = open_client(cluster, 0);
  ASSERT_EQ(cluster.run_query(locker, "SELECT pg_advisory_lock(1)"), "");
  const auto reply = ScenarioCluster::start_query(
      open_client(cluster, 1),
      "UPDATE accounts SET balance = 77 WHERE id = "
      "(SELECT length(pg_advisory_xact_lock(1)::text) + min(id) FROM accounts)");
  cluster.simulator.run_for(1s);
  EXPECT_EQ(cluster.run_query(locker, "BEGIN; LOCK accounts IN SHARE MODE NOWAIT"), "error 55P03");
  ASSERT_EQ(cluster.run_query(locker, "ROLLBACK; SELECT pg_advisory_unlock(1)"), "t");
  EXPECT_EQ(cluster.wait_for_reply(reply), "");
}

TEST(TableLock, RestartedCoordinatorFindsTheLockOfAnUnreachableOne) {
  ScenarioCluster cluster;
  SqlClient& locker = open_client(cluster, 0);
  ASSERT_EQ(cluster.run_query(locker, kLock), "");
  cluster.simulator.partition_processes(cluster.coordinators[0].process,
                                        cluster.coordinators[1].process);
  cluster.coordinators[1].process.restart_process();
  cluster.simulator.run_for(5s);
  const auto reply = ScenarioCluster::start_query(open_client(cluster, 1), kRead);
  cluster.simulator.run_for(1s);
  ASSERT_EQ(cluster.run_query(locker, "COMMIT"), "");
  EXPECT_EQ(cluster.wait_for_reply(reply), "10");
}

// The stale map cannot tell the locker whether the new coordinator has another address.
TEST(TableLock, LockerNeedsAMapWithEveryStartedCoordinator) {
  ScenarioCluster cluster;
  SqlClient& locker = open_client(cluster, 0);
  for (SimulatedProcess* controller : cluster.controllers) {
    cluster.simulator.partition_processes(cluster.coordinators[0].process, *controller);
    // Workers would relay the map.
    for (auto& worker : cluster.workers)
      cluster.simulator.partition_processes(worker.process, *controller);
  }
  cluster.coordinators[1].process.restart_process();
  cluster.simulator.run_for(5s);
  EXPECT_EQ(cluster.run_query(locker, kLock), "error 40001");
  cluster.simulator.heal_partitions();
  cluster.simulator.run_for(5s);
  EXPECT_EQ(cluster.run_query(locker, std::string("ROLLBACK; ") + kLock), "");
}

TEST(TableLock, InvalidationNeedsAMapWithEveryStartedCoordinator) {
  ScenarioCluster cluster;
  SqlClient& migration = open_client(cluster, 0);
  ASSERT_EQ(cluster.run_query(migration, "CREATE SEQUENCE ids CACHE 100"), "");
  for (SimulatedProcess* controller : cluster.controllers) {
    cluster.simulator.partition_processes(cluster.coordinators[0].process, *controller);
    // Workers would relay the map.
    for (auto& worker : cluster.workers)
      cluster.simulator.partition_processes(worker.process, *controller);
  }
  cluster.add_coordinator();
  // Waits until the new coordinator has reserved ids.
  ASSERT_EQ(cluster.run_with_retries("SELECT txid_current() > 0"), "t");
  SqlClient& client = open_client(cluster, 2);
  ASSERT_EQ(cluster.run_query(client, "SELECT nextval('ids')"), "1");
  ASSERT_EQ(cluster.run_query(migration, "SELECT setval('ids', 5000)"), "5000");
  EXPECT_EQ(cluster.run_query(client, "SELECT nextval('ids')"), "5001");
}

struct DefinitionChange {
  std::string query;
  std::string change;
  std::string expected_result;
};

// `start_fault` follows COMMIT, and keeps the second coordinator from getting the invalidation.
void verify_changes_follow_rows(const std::function<void(ScenarioCluster&)>& start_fault) {
  const DefinitionChange kChanges[] = {
      {"SELECT get_fee()",
       "CREATE OR REPLACE FUNCTION get_fee() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 2; END'",
       "2"},
      {"SELECT 5::cents", "ALTER DOMAIN cents ADD CHECK (VALUE < 3)", "error 23514"},
      {"SET LOCAL ROLE clerk; SELECT count(*) FROM accounts",
       "REVOKE SELECT ON accounts FROM clerk", "error 42501"}};
  for (const auto& [query, change, expected_result] : kChanges) {
    SCOPED_TRACE(change);
    ScenarioCluster cluster;
    SqlClient& migration = open_client(cluster, 0);
    SqlClient& reader = open_client(cluster, 1);
    ASSERT_EQ(cluster.run_query(migration, R"(CREATE DOMAIN cents AS int; CREATE ROLE clerk;
        CREATE FUNCTION get_fee() RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN 1; END';
        GRANT SELECT ON accounts TO clerk; CREATE TABLE migrations (id int))"),
              "");
    ASSERT_EQ(cluster.run_query(migration, "BEGIN; INSERT INTO migrations VALUES (1);" + change),
              "");
    ASSERT_NE(cluster.run_query(reader, query), expected_result);
    ScenarioCluster::start_query(migration, "COMMIT");
    start_fault(cluster);
    const Duration deadline = cluster.simulator.get_elapsed_time() + 30s;
    while (cluster.run_query(reader, "SELECT count(*) FROM migrations") != "1") {
      ASSERT_LT(cluster.simulator.get_elapsed_time(), deadline);
      cluster.run_query(reader, query);
      cluster.simulator.run_for(5ms);
    }
    EXPECT_EQ(cluster.run_query(reader, query), expected_result);
  }
}

TEST(TableLock, CommittedDefinitionAppliesOnACoordinatorThatIsCutOff) {
  verify_changes_follow_rows([](ScenarioCluster& cluster) {
    cluster.simulator.partition_processes(cluster.coordinators[0].process,
                                          cluster.coordinators[1].process);
  });
}

TEST(TableLock, CommittedDefinitionAppliesWithoutItsWithdrawal) {
  verify_changes_follow_rows([](ScenarioCluster& cluster) {
    // The announcements precede the commit's first request.
    cluster.intercept_request<proto::PrepareRequest>([&cluster] {
      cluster.simulator.partition_processes(cluster.coordinators[0].process,
                                            cluster.coordinators[1].process);
    });
  });
}

TEST(TableLock, DdlRepeatsACanceledAnnouncement) {
  ScenarioCluster cluster;
  SqlClient& migration = open_client(cluster, 0);
  SqlClient& reader = open_client(cluster, 1);
  ASSERT_EQ(cluster.run_query(reader, kRead), "0");
  cluster.simulator.partition_processes(cluster.coordinators[0].process,
                                        cluster.coordinators[1].process);
  ASSERT_EQ(cluster.run_query(migration, "BEGIN; SAVEPOINT s; SET LOCAL statement_timeout = 500"),
            "");
  ASSERT_EQ(cluster.run_query(migration, "LOCK accounts"), "error 57014");
  cluster.simulator.heal_partitions();
  cluster.simulator.run_for(5s);
  EXPECT_EQ(
      cluster.run_query(migration, "ROLLBACK TO s; SET lock_timeout = 500; TRUNCATE accounts"),
      "error 55P03");
}

TEST(TableLock, CrashedCoordinatorDoesNotBlockTheLock) {
  ScenarioCluster cluster;
  ASSERT_EQ(cluster.run_query(open_client(cluster, 1), kRead), "0");
  cluster.coordinators[1].process.crash_process();
  EXPECT_EQ(cluster.run_query(open_client(cluster, 0), kLock), "");
}

TEST(TableLock, ReaderThatDdlCouldNotReachCannotUseTheTableAgain) {
  ScenarioCluster cluster;
  SqlClient& reader = open_client(cluster, 1);
  ASSERT_EQ(cluster.run_query(reader, kRead), "0");
  cluster.simulator.partition_processes(cluster.coordinators[0].process,
                                        cluster.coordinators[1].process);
  ASSERT_EQ(cluster.run_query(open_client(cluster, 0),
                              "ALTER TABLE accounts ALTER balance TYPE numeric USING balance + 10"),
            "");
  EXPECT_EQ(cluster.run_query(reader, "UPDATE accounts SET balance = 1 WHERE id = 0"),
            "error 40001");
}

TEST(TableLock, ReaderThatDdlCouldNotReachCannotUseOtherTables) {
  constexpr const char* kWrite = "INSERT INTO audits VALUES (0);";
  constexpr const char* kWriteShards = "INSERT INTO audits SELECT generate_series(1, 3);";
  // The reader's statements before and after the DDL.
  const std::vector<std::pair<std::string, std::string>> kReaderSteps{
      {"", kWrite}, {"", "TABLE audits"}, {kWrite, "COMMIT"}, {kWriteShards, "COMMIT"}};
  for (const char* ddl : {"TRUNCATE prices", "DROP TABLE prices CASCADE",
                          "CREATE OR REPLACE VIEW offers AS SELECT 2 AS price"}) {
    for (const std::string prefix : {"", "BEGIN;"}) {
      for (const auto& [before, after] : kReaderSteps) {
        SCOPED_TRACE(fmt::format("{} | {}{} | {}", before, prefix, ddl, after));
        ScenarioCluster cluster;
        SqlClient& migration = open_client(cluster, 0);
        SqlClient& reader = open_client(cluster, 1);
        ASSERT_EQ(cluster.run_query(migration,
                                    "CREATE TABLE prices AS SELECT 1 AS price;"
                                    "CREATE VIEW offers AS TABLE prices;"
                                    "CREATE TABLE audits (price int);"
                                    "SELECT create_distributed_table('audits', 'price')"),
                  "");
        ASSERT_EQ(cluster.run_query(reader, "BEGIN;" + before + "TABLE offers"), "1");
        cluster.simulator.partition_processes(cluster.coordinators[0].process,
                                              cluster.coordinators[1].process);
        ASSERT_EQ(cluster.run_query(migration, prefix + ddl), "");
        EXPECT_EQ(cluster.run_query(reader, after), "error 40001");
        EXPECT_EQ(cluster.run_query(migration, "COMMIT; SELECT count(*) FROM audits"), "0");
        EXPECT_EQ(cluster.run_query(reader, std::string("ROLLBACK;") + kWrite), "");
      }
    }
  }
}

// The account's new primary has the DDL's vote, and cannot learn its outcome.
TEST(TableLock, PreparedRevocationOutlastsAFailover) {
  ScenarioCluster cluster({.worker_count = 8});
  SqlClient& migration = open_client(cluster, 0);
  SqlClient& reader = open_client(cluster, 1);
  ASSERT_EQ(cluster.run_query(migration, "CREATE TABLE prices AS SELECT 1 AS price"), "");
  ASSERT_EQ(cluster.run_query(reader, "SELECT count(*) FROM accounts"), "64");
  ASSERT_EQ(cluster.run_query(reader, "BEGIN; TABLE prices"), "1");
  SimulatedProcess& coordinator = cluster.coordinators[0].process;
  cluster.simulator.partition_processes(coordinator, cluster.coordinators[1].process);
  // The home shard is random. The reader needs the catalog, so shard 0 must keep its majority, as
  // must the timestamp quorum.
  const auto find_replicas = [&](ShardId shard_id) {
    const auto& member =
        *std::ranges::find(cluster.accounts, shard_id, &ScenarioCluster::Account::shard_id);
    std::vector<SimulatedProcess*> replicas = member.followers;
    replicas.push_back(member.primary);
    return replicas;
  };
  std::vector<SimulatedProcess*> crashed_workers;
  const auto count_crashed_replicas = [&](ShardId shard_id) {
    return std::ranges::count_if(find_replicas(shard_id), [&](SimulatedProcess* worker) {
      return std::ranges::count(crashed_workers, worker) > 0;
    });
  };
  const std::string member_names = cluster.run_query(
      migration, "SELECT string_agg(name, ',') FROM tessera_nodes WHERE is_quorum_member");
  const auto is_quorum_member = [&](SimulatedProcess* worker) {
    return member_names.find(worker->get_name()) != std::string::npos;
  };
  auto account = cluster.accounts.end();
  for (int attempt = 0; account == cluster.accounts.end() || count_crashed_replicas(0) > 1 ||
                        std::ranges::count_if(crashed_workers, is_quorum_member) > 2;
       ++attempt) {
    ASSERT_LT(attempt, 100);
    crashed_workers = find_replicas(get_home_shard(
        std::stoull(cluster.run_query(migration, "ROLLBACK; BEGIN; SELECT txid_current()"))));
    account = std::ranges::find_if(cluster.accounts, [&](const auto& candidate) {
      return count_crashed_replicas(candidate.shard_id) == 0 &&
             (!is_quorum_member(candidate.primary) ||
              std::ranges::count_if(crashed_workers, is_quorum_member) < 2);
    });
    if (account != cluster.accounts.end()) crashed_workers.push_back(account->primary);
  }
  ASSERT_EQ(cluster.run_query(migration, "TRUNCATE prices"), "");
  cluster.intercept_request<proto::FinishRequest>([&] {
    for (SimulatedProcess* worker : crashed_workers) worker->crash_process();
  });
  ASSERT_EQ(cluster.run_query(migration, "COMMIT"), "");
  cluster.simulator.run_for(2s);
  EXPECT_EQ(cluster.run_query(reader, make_deposit(*account) + "; COMMIT"), "error 40001");
  EXPECT_EQ(cluster.run_query(reader, "ROLLBACK;" + make_balance_query(*account)), "0");
}

TEST(TableLock, RevokedReaderCannotReadATableThatItLocksOnAShard) {
  ScenarioCluster cluster;
  SqlClient& migration = open_client(cluster, 0);
  SqlClient& reader = open_client(cluster, 1);
  ASSERT_EQ(cluster.run_query(migration, "CREATE TABLE prices AS SELECT 1 AS price"), "");
  ASSERT_EQ(cluster.run_query(reader, "BEGIN; TABLE prices"), "1");
  // The announcement remains without its lock.
  ASSERT_EQ(cluster.run_query(migration, "BEGIN; SAVEPOINT s; LOCK accounts; ROLLBACK TO s"), "");
  cluster.simulator.partition_processes(cluster.coordinators[0].process,
                                        cluster.coordinators[1].process);
  ASSERT_EQ(cluster.run_query(open_client(cluster, 0), "TRUNCATE prices"), "");
  EXPECT_EQ(cluster.run_query(reader, "SELECT count(*) FROM accounts"), "error 40001");
}

TEST(TableLock, UserOfASequenceThatDdlCouldNotReachCannotCommit) {
  for (const std::string write : {"", "INSERT INTO orders VALUES (0);"}) {
    ScenarioCluster cluster;
    SqlClient& migration = open_client(cluster, 0);
    SqlClient& writer = open_client(cluster, 1);
    ASSERT_EQ(cluster.run_query(migration, "CREATE TABLE orders (id serial)"), "");
    ASSERT_EQ(cluster.run_query(writer, "BEGIN; SELECT nextval('orders_id_seq');" + write), "1");
    cluster.simulator.partition_processes(cluster.coordinators[0].process,
                                          cluster.coordinators[1].process);
    ASSERT_EQ(cluster.run_query(migration, "ALTER SEQUENCE orders_id_seq RESTART"), "");
    EXPECT_EQ(cluster.run_query(writer, write.empty() ? "INSERT INTO orders VALUES (1)" : "COMMIT"),
              "error 40001");
    EXPECT_EQ(cluster.run_query(writer, "ROLLBACK; INSERT INTO orders DEFAULT VALUES RETURNING id"),
              "1");
  }
}

TEST(TableLock, RevocationSparesLaterReadersAndOtherTables) {
  ScenarioCluster cluster;
  SqlClient& migration = open_client(cluster, 0);
  SqlClient& client = open_client(cluster, 1);
  ASSERT_EQ(cluster.run_query(migration, "CREATE TABLE prices AS SELECT 1 AS price"), "");
  ASSERT_EQ(cluster.run_query(client, "TABLE prices"), "1");
  ASSERT_EQ(cluster.run_query(client, kRead), "0");
  cluster.simulator.partition_processes(cluster.coordinators[0].process,
                                        cluster.coordinators[1].process);
  for (int round = 0; round < 2; ++round) {
    ASSERT_EQ(
        cluster.run_query(migration, "ALTER TABLE prices ALTER price TYPE int USING price + 1"),
        "");
  }
  EXPECT_EQ(cluster.run_query(client,
                              "UPDATE accounts SET balance = (TABLE prices) WHERE id = 0; COMMIT"),
            "");
  EXPECT_EQ(cluster.run_query(migration, kRead), "3");
}

TEST(TableLock, ConcurrentIndexOperationWaitsForTheOutcomeOfItsStep) {
  ScenarioCluster cluster({.worker_count = 5});
  SqlClient& migration = open_client(cluster, 0);
  ASSERT_EQ(cluster.run_query(migration, "CREATE INDEX by_note ON accounts (note)"), "");
  const auto& catalog =
      *std::ranges::find(cluster.accounts, 0, &ScenarioCluster::Account::shard_id);
  intercept_schema_decision(cluster, [&] {
    for (SimulatedProcess* worker : catalog.followers) worker->crash_process();
  });
  const auto reply = ScenarioCluster::start_query(migration, "DROP INDEX CONCURRENTLY by_note");
  cluster.simulator.run_for(60s);
  ASSERT_EQ(*reply, std::nullopt);
  for (SimulatedProcess* worker : catalog.followers) worker->restart_process();
  EXPECT_EQ(cluster.wait_for_reply(reply), "");
  EXPECT_EQ(cluster.run_with_retries("SELECT count(*) FROM pg_class WHERE relname = 'by_note'"),
            "0");
}

TEST(TableLock, LocksOfAnAcknowledgedCommitRollbackOrErrorAreFree) {
  const std::vector<std::pair<std::string, std::string>> kRequests{
      {"SELECT bool_and(pg_try_advisory_xact_lock(key)) FROM generate_series(1, 4) key", "t"},
      {"SELECT 1 FROM accounts WHERE id IN (0, 1, 2, 3) FOR UPDATE NOWAIT", "1"},
      {"LOCK accounts IN EXCLUSIVE MODE NOWAIT", ""}};
  ScenarioCluster cluster;
  SqlClient& holder = open_client(cluster, 0);
  SqlClient& successor = open_client(cluster, 1);
  SimulatedProcess& coordinator = cluster.coordinators[0].process;
  bool delays_outcome = false;
  cluster.tap.add_listener([&](const TappedFrame& frame) {
    if (!delays_outcome || &frame.source != &coordinator) return;
    if (!frame.is_request<proto::FinishRequest>() && !frame.is_request<proto::ExecuteRequest>())
      return;
    cluster.simulator.block_link(coordinator, frame.target);
    cluster.simulator.schedule_event(20ms, [&] { cluster.simulator.heal_partitions(); });
  });
  // The statements before and after the request.
  const std::vector<std::pair<std::string, std::string>> kTransactions{
      {"BEGIN;", "COMMIT"},
      {"BEGIN;", "ROLLBACK"},
      {"BEGIN;", "SELECT 1 / 0"},
      {"BEGIN; SAVEPOINT s;", "ROLLBACK TO s"},
      {"BEGIN; SAVEPOINT s;", "SELECT 1 / 0"}};
  for (const auto& [start, ending] : kTransactions) {
    for (const auto& [request, expected] : kRequests) {
      ASSERT_EQ(cluster.run_query(holder, start + request), expected);
      delays_outcome = true;
      ASSERT_EQ(cluster.run_query(holder, ending), ending.ends_with('0') ? "error 22012" : "");
      delays_outcome = false;
      EXPECT_EQ(cluster.run_query(successor, "BEGIN;" + request), expected)
          << start << request << ending;
      cluster.run_query(successor, "ROLLBACK");
      cluster.run_query(holder, "ROLLBACK");
      cluster.simulator.run_for(1s);
    }
  }
}

// Crashes the primary of the shard that has the advisory lock `number` of a database.
void fail_over_lock(ScenarioCluster& cluster, uint32_t database_oid, int64_t number) {
  const Value argument = Value::from_integer(number);
  const ShardId shard_id =
      get_shard_for_value(Value::from_string(encode_advisory_key(database_oid, {&argument, 1})),
                          ClusterShape().shard_count);
  std::ranges::find(cluster.accounts, shard_id, &ScenarioCluster::Account::shard_id)
      ->primary->crash_process();
  cluster.simulator.run_for(5s);
}

TEST(TableLock, HolderOfALostLockOnATableFails) {
  for (const char* statement : {"SELECT count(*) FROM accounts", "TABLE prices", "COMMIT",
                                "INSERT INTO prices VALUES (1); COMMIT"}) {
    ScenarioCluster cluster;
    SqlClient& migration = open_client(cluster, 0);
    SqlClient& reader = open_client(cluster, 1);
    const std::string oid = cluster.run_query(
        migration, "CREATE TABLE prices (price int); SELECT 'accounts'::regclass::oid");
    ASSERT_EQ(cluster.run_query(reader, kRead), "0");
    const auto reply = ScenarioCluster::start_query(migration, "TRUNCATE accounts");
    cluster.simulator.run_for(1s);
    fail_over_lock(cluster, /*database_oid=*/0, std::stoll(oid));
    ASSERT_EQ(cluster.wait_for_reply(reply), "error 40001");
    ASSERT_EQ(cluster.run_query(migration, "TRUNCATE accounts"), "");
    EXPECT_EQ(cluster.run_query(reader, statement), "error 40001") << statement;
  }
}

// One writer waits on each shard, so that most of them outlast the failover.
TEST(TableLock, CommitInFlightDoesNotOutlastALostLock) {
  ScenarioCluster cluster;
  SqlClient& migration = open_client(cluster, 0);
  const std::string oid = cluster.run_query(
      migration, "CREATE TABLE prices AS SELECT 1 AS price; SELECT 'prices'::regclass::oid");
  std::map<ShardId, SqlClient*> blockers;
  std::vector<ScenarioCluster::Reply> writes;
  for (const auto& account : cluster.accounts) {
    if (blockers.contains(account.shard_id)) continue;
    SqlClient& blocker = *(blockers[account.shard_id] = &open_client(cluster, 0));
    ASSERT_EQ(cluster.run_query(blocker, "BEGIN;" + make_deposit(account)), "");
    writes.push_back(ScenarioCluster::start_query(open_client(cluster, 1),
                                                  "TABLE prices;" + make_deposit(account)));
  }
  cluster.simulator.run_for(1s);
  const auto reply = ScenarioCluster::start_query(migration, "TRUNCATE prices");
  cluster.simulator.run_for(1s);
  fail_over_lock(cluster, /*database_oid=*/0, std::stoll(oid));
  ASSERT_EQ(cluster.wait_for_reply(reply), "error 40001");
  EXPECT_EQ(cluster.run_query(migration, "BEGIN; LOCK prices"), "error 40001");
  ASSERT_EQ(cluster.run_query(migration, "ROLLBACK; TRUNCATE prices"), "");
  for (const auto& [shard_id, blocker] : blockers) cluster.run_query(*blocker, "ROLLBACK");
  for (const auto& write : writes) EXPECT_TRUE(cluster.wait_for_reply(write).starts_with("error"));
  EXPECT_EQ(cluster.run_with_retries("SELECT sum(balance) FROM accounts"), "0");
}

// The writer's probe finds one shard, and its committing request to that shard is delayed. A paused
// coordinator keeps the announcement incomplete while another worker fails. The shard of the
// writer's advisory lock depends on a transaction id, hence the seeds.
TEST(TableLock, ShareWaitsForAWriteWhoseStatementLockIsLost) {
  bool has_ordered_commits = false;
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(fmt::format("seed={}", seed));
    ScenarioCluster cluster({.coordinator_count = 3, .shard_count = 64}, seed);
    const auto& found = cluster.accounts[0];
    const auto& added = cluster.find_remote_account(found);
    SqlClient& locker = open_client(cluster, 1);
    ASSERT_EQ(cluster.run_query(locker, make_deposit(found)), "");
    cluster.run_query(locker, fmt::format("SELECT tessera_next_xact_id('accounts', {})", found.id));
    cluster.tap.add_listener([&, is_blocked = false](const TappedFrame& frame) mutable {
      const auto request = frame.parse_request<proto::ExecuteRequest>();
      if (request && request->has_locking() && !std::exchange(is_blocked, true))
        cluster.simulator.block_link(cluster.coordinators[0].process, *found.primary);
    });
    const auto write = ScenarioCluster::start_query(
        open_client(cluster, 0), "UPDATE accounts SET balance = balance + 1 WHERE balance > 0");
    cluster.simulator.run_for(50ms);
    cluster.coordinators[2].process.pause_process();
    const auto commit = ScenarioCluster::start_query(
        locker, fmt::format("BEGIN; LOCK accounts IN SHARE MODE;"
                            "UPDATE accounts SET balance = 10 * (SELECT balance FROM accounts "
                            "WHERE id = {}) WHERE id = {}; COMMIT",
                            found.id, added.id));
    cluster.simulator.run_for(50ms);
    found.followers.at(seed % 2)->crash_process();
    cluster.simulator.run_for(350ms);
    cluster.coordinators[2].process.resume_process();
    cluster.simulator.run_for(200ms);
    cluster.simulator.heal_partitions();
    ASSERT_NE(cluster.wait_for_reply(write), "timeout");
    ASSERT_NE(cluster.wait_for_reply(commit), "timeout");
    // With 12, the locker has read the old balance, and the writer has missed the locker's row.
    const std::string sum = cluster.run_with_retries("SELECT sum(balance) FROM accounts");
    EXPECT_NE(sum, "12");
    has_ordered_commits |= sum == "22";
  }
  EXPECT_TRUE(has_ordered_commits);
}

TEST(TableLock, LockerWaitsForACommitInFlight) {
  for (const char* statement : {"BEGIN; LOCK prices", "TRUNCATE prices"}) {
    ScenarioCluster cluster;
    SqlClient& migration = open_client(cluster, 0);
    SqlClient& blocker = open_client(cluster, 0);
    const std::string deposit = make_deposit(cluster.accounts.front());
    ASSERT_EQ(cluster.run_query(migration, "CREATE TABLE prices AS SELECT 1 AS price"), "");
    ASSERT_EQ(cluster.run_query(blocker, "BEGIN;" + deposit), "");
    const auto write =
        ScenarioCluster::start_query(open_client(cluster, 1), "TABLE prices;" + deposit);
    cluster.simulator.run_for(1s);
    const auto reply = ScenarioCluster::start_query(migration, statement);
    cluster.simulator.run_for(1s);
    ASSERT_EQ(*reply, std::nullopt);
    cluster.run_query(blocker, "ROLLBACK");
    EXPECT_EQ(cluster.wait_for_reply(write), "1");
    EXPECT_EQ(cluster.wait_for_reply(reply), "");
  }
}

TEST(TableLock, HolderOfALostLockOfTheApplicationReadsNothing) {
  ScenarioCluster cluster;
  SqlClient& holder = open_client(cluster, 1);
  const std::string oid =
      cluster.run_query(holder, "SELECT oid FROM pg_database WHERE datname = current_database()");
  ASSERT_EQ(cluster.run_query(holder, "BEGIN; SELECT pg_advisory_xact_lock(7)"), "");
  fail_over_lock(cluster, std::stoul(oid), 7);
  const auto& account = *std::ranges::find_if(
      cluster.accounts, [](const auto& candidate) { return candidate.primary->is_running(); });
  EXPECT_EQ(cluster.run_query(holder, make_balance_query(account)), "error 40001");
}

}  // namespace
}  // namespace tessera
