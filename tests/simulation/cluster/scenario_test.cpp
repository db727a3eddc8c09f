// Schedules that random faults reach rarely or never.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "metadata/heartbeat.pb.h"
#include "metadata/id_block_allocator.h"
#include "rpc/connection.h"
#include "rpc/transport.pb.h"
#include "simulation/cluster/scenario_cluster.h"
#include "simulation/environment.h"
#include "transaction/id_block.pb.h"
#include "transaction/messages.pb.h"

namespace tessera {
namespace {

using Account = ScenarioCluster::Account;
using testing::AnyOf;
using testing::IsEmpty;

void restart_workers(ScenarioCluster& cluster) {
  for (auto& worker : cluster.workers) worker.process.restart_process();
}

// Cuts off the account's primary and the first coordinator, and returns once a new primary has
// committed `statement`. The old primary has not stopped serving yet.
void write_behind_partition(ScenarioCluster& cluster, const Account& account,
                            const std::string& statement) {
  SimulatedProcess& coordinator = cluster.coordinators[0].process;
  for (SimulatedProcess* peer : cluster.list_processes()) {
    if (peer == account.primary || peer == &coordinator) continue;
    cluster.simulator.partition_processes(*account.primary, *peer);
    cluster.simulator.partition_processes(coordinator, *peer);
  }
  const std::string query = fmt::format(
      "SELECT primary_worker FROM tessera_shards WHERE shard_id = {}", account.shard_id);
  while (cluster.run_with_retries(query) == account.primary->get_name()) {
  }
  ASSERT_EQ(cluster.run_with_retries(statement), "");
}

TEST(Scenario, SavepointDoesNotRecoverFromALostPrimary) {
  for (const bool writes_after_savepoint : {false, true}) {
    ScenarioCluster cluster;
    const Account& lost = cluster.accounts[0];
    const Account& other = cluster.find_remote_account(lost);
    SqlClient& client = open_client(cluster);
    ASSERT_EQ(cluster.run_query(
                  client, "BEGIN;" + make_deposit(other) + make_deposit(lost) + "SAVEPOINT s"),
              "");
    lost.primary->crash_process();
    EXPECT_EQ(cluster.run_query(
                  client, writes_after_savepoint ? make_deposit(lost) : make_balance_query(lost)),
              "error 40001");
    EXPECT_EQ(cluster.run_query(client, "ROLLBACK TO s; COMMIT"), "error 40001");
    EXPECT_EQ(cluster.run_with_retries(
                  "SELECT sum(balance) FROM (SELECT * FROM accounts FOR UPDATE) AS locked"),
              "0");
  }
}

TEST(Scenario, DeposedPrimaryGivesNoAnswerFromItsOldState) {
  const std::vector<std::pair<std::string, std::string>> writes_and_queries = {
      {"UPDATE accounts SET balance = 1 WHERE id = 0", "SELECT balance FROM accounts WHERE id = 0"},
      {"UPDATE accounts SET balance = 1 WHERE id = 0",
       "BEGIN; SELECT balance FROM accounts WHERE id = 0 FOR UPDATE"},
      {"UPDATE accounts SET balance = 1 WHERE id = 0",
       "DELETE FROM accounts WHERE id = 0 AND balance = 1"},
      {"DELETE FROM accounts WHERE id = 0", "INSERT INTO accounts VALUES (0, 0, '')"}};
  for (const auto& [write, query] : writes_and_queries) {
    ScenarioCluster cluster;
    SqlClient& client = open_client(cluster);
    ASSERT_EQ(cluster.run_query(client, make_balance_query(cluster.accounts[0])), "0");
    ASSERT_EQ(cluster.run_with_retries(make_balance_query(cluster.accounts[0])), "0");
    write_behind_partition(cluster, cluster.accounts[0], write);
    EXPECT_THAT(cluster.run_query(client, query), AnyOf("error 40001", "error 08007")) << query;
  }
}

TEST(Scenario, DeposedPrimaryDoesNotReportAnAbortedTransactionAsInProgress) {
  ScenarioCluster cluster;
  const Account& account = cluster.accounts[0];
  SqlClient& client = open_client(cluster);
  const std::string id =
      cluster.run_query(client, "BEGIN;" + make_deposit(account) + "SELECT pg_current_xact_id()");
  const std::string lookup = fmt::format("SELECT pg_xact_status('{}')", id);
  write_behind_partition(cluster, account, make_deposit(account));
  ASSERT_EQ(cluster.run_with_retries(lookup), "aborted");
  EXPECT_EQ(cluster.run_query(client, lookup), "error 40001");
}

TEST(Scenario, NewPrimaryCommitsAboveTheSnapshotsThatItsPredecessorServed) {
  ScenarioCluster cluster;
  const Account& account = cluster.accounts[0];
  SqlClient& reader = open_client(cluster);
  for (SimulatedProcess* process : cluster.list_processes()) process->shift_wall_clock(60s);
  ASSERT_EQ(cluster.run_query(
                reader, "BEGIN ISOLATION LEVEL REPEATABLE READ;" + make_balance_query(account)),
            "0");
  for (SimulatedProcess* process : cluster.list_processes()) process->shift_wall_clock(-60s);
  restart_workers(cluster);
  ASSERT_EQ(cluster.run_with_retries(make_deposit(account)), "");
  EXPECT_EQ(cluster.run_query(reader, make_balance_query(account)), "0");
}

TEST(Scenario, NewPrimaryCommitsAboveASnapshotWhoseCeilingWasSlowToSync) {
  ScenarioCluster cluster;
  const Account& account = cluster.accounts[0];
  SqlClient& reader = open_client(cluster);
  ASSERT_EQ(cluster.run_query(reader, make_balance_query(account)), "0");
  for (auto& worker : cluster.workers) worker.process.set_delays({.log = 100ms});
  for (SimulatedProcess* process : cluster.list_processes()) process->shift_wall_clock(60s);
  ASSERT_EQ(cluster.run_query(
                reader, "BEGIN ISOLATION LEVEL REPEATABLE READ;" + make_balance_query(account)),
            "0");
  for (SimulatedProcess* process : cluster.list_processes()) process->shift_wall_clock(-60s);
  // The leader would pass a reported clock on to the next processes.
  for (SimulatedProcess* controller : cluster.controllers) controller->crash_process();
  for (auto& worker : cluster.workers) worker.process.crash_process({.is_power_loss = true});
  cluster.heal_cluster();
  ASSERT_EQ(cluster.run_with_retries(make_deposit(account)), "");
  EXPECT_EQ(cluster.run_query(reader, make_balance_query(account)), "0");
}

TEST(Scenario, ReadWaitsForAnAcknowledgedCommitAboveTheParticipantsClock) {
  for (const bool reads_two_shards : {false, true}) {
    ScenarioCluster cluster({.worker_count = 4, .replica_count = 1});
    const Account& home = cluster.accounts[0];
    const Account& participant = cluster.find_remote_account(home);
    const Account& other = *std::ranges::find_if(cluster.accounts, [&](const Account& account) {
      return account.primary != home.primary && account.primary != participant.primary;
    });
    SqlClient& writer = open_client(cluster);
    cluster.run_query(writer, "BEGIN;" + make_deposit(home) + make_deposit(participant));
    cluster.raise_worker_clock(*home.primary, 60s);
    cluster.intercept_request<proto::FinishRequest>([&] { cluster.tap.stall_frame(2s); });
    ASSERT_EQ(cluster.run_query(writer, "COMMIT"), "");
    EXPECT_EQ(
        cluster.run_with_retries(
            reads_two_shards ? fmt::format("SELECT sum(balance) FROM accounts WHERE id IN ({}, {})",
                                           participant.id, other.id)
                             : make_balance_query(participant)),
        "1");
  }
}

// The writer changes no index entry, so the cursor on the index has no prepared row to wait for.
TEST(Scenario, IndexScanWaitsForAnAcknowledgedCommitAboveTheParticipantsClock) {
  ScenarioCluster cluster({.worker_count = 4, .replica_count = 1});
  const Account& home = cluster.accounts[0];
  const int id = cluster.find_remote_account(home).id;
  SqlClient& writer = open_client(cluster);
  for (const std::string& statement : std::vector<std::string>{
           "CREATE TABLE cards (id bigint, code int, tag int, used int, PRIMARY KEY (id, code))",
           "SELECT create_distributed_table('cards', 'id')", "CREATE INDEX ON cards (id, tag)",
           fmt::format("INSERT INTO cards VALUES ({}, 1, 5, 0)", id), "BEGIN;" + make_deposit(home),
           fmt::format("UPDATE cards SET used = 1 WHERE id = {} AND code = 1", id)}) {
    ASSERT_FALSE(cluster.run_query(writer, statement).starts_with("error")) << statement;
  }
  cluster.raise_worker_clock(*home.primary, 60s);
  cluster.intercept_request<proto::FinishRequest>([&] { cluster.tap.stall_frame(2s); });
  ASSERT_EQ(cluster.run_query(writer, "COMMIT"), "");
  EXPECT_EQ(
      cluster.run_with_retries(fmt::format("SELECT used FROM cards WHERE id = {} AND tag = 5", id)),
      "1");
}

// With one shard, tessera_check_replicas counts the rows of the catalog and of all sequence states.
TEST(Scenario, OnlyRetiredSequenceStatesAreDeleted) {
  ScenarioCluster cluster({.shard_count = 1});
  SqlClient& client = open_client(cluster);
  const auto count_rows = [&] {
    cluster.simulator.run_for(90s);
    return std::stoi(cluster.run_query(client, "SELECT tessera_check_replicas()"));
  };
  ASSERT_EQ(cluster.run_query(client, "CREATE SEQUENCE kept; SELECT nextval('kept')"), "1");
  const int row_count = count_rows();
  for (int index = 0; index < 10; ++index) {
    ASSERT_EQ(cluster.run_query(client, "CREATE SEQUENCE ids; SELECT nextval('ids')"), "1");
    ASSERT_EQ(cluster.run_query(client, "DROP SEQUENCE ids"), "");
    ASSERT_EQ(
        cluster.run_query(client, fmt::format("ALTER SEQUENCE kept MAXVALUE {}", 100 + index)), "");
  }
  ASSERT_EQ(cluster.run_query(
                client, "BEGIN; SAVEPOINT early; DROP SEQUENCE kept; ROLLBACK TO early; COMMIT"),
            "");
  EXPECT_LT(count_rows() - row_count, 5);
  EXPECT_EQ(cluster.run_query(client, "SELECT nextval('kept')"), "2");
}

// Two insertions are planned before the index is dropped, and wait for different rows.
TEST(Scenario, OutdatedEntryOfADroppedIndexIsNoUniqueViolation) {
  ScenarioCluster cluster;
  cluster.run_with_retries(
      "CREATE TABLE cards (id int PRIMARY KEY, code int);"
      "CREATE UNIQUE INDEX by_code ON cards (code)");
  const std::array blockers = {&open_client(cluster), &open_client(cluster)};
  std::vector<ScenarioCluster::Reply> insertions;
  for (size_t id = 0; id < blockers.size(); ++id) {
    cluster.run_query(*blockers.at(id), fmt::format("BEGIN; INSERT INTO cards VALUES ({})", id));
    insertions.push_back(ScenarioCluster::start_query(
        open_client(cluster),
        fmt::format("INSERT INTO cards VALUES ({}, NULL), ({}, 7) ON CONFLICT (id) DO NOTHING", id,
                    id + 10)));
  }
  cluster.simulator.run_for(100ms);
  const auto removal =
      ScenarioCluster::start_query(open_client(cluster), "DROP INDEX CONCURRENTLY by_code");
  cluster.simulator.run_for(100ms);
  cluster.run_query(*blockers[0], "COMMIT");
  ASSERT_EQ(cluster.wait_for_reply(insertions[0]), "");
  ASSERT_EQ(cluster.run_with_retries("DELETE FROM cards WHERE id = 10 RETURNING code"), "7");
  cluster.run_query(*blockers[1], "COMMIT");
  EXPECT_EQ(cluster.wait_for_reply(insertions[1]), "");
  EXPECT_EQ(cluster.wait_for_reply(removal), "");
  EXPECT_EQ(cluster.run_with_retries("SELECT sum(id) FROM cards WHERE code = 7"), "11");
}

TEST(Scenario, DecisionOutlivesAParticipantsUnreplicatedCommitEntry) {
  ScenarioCluster cluster({.worker_count = 6, .shard_count = 12, .decision_retention = 32ms});
  // The primary of shard 0 runs the expiry rounds, and must still reach the participant.
  const Account& home = *std::ranges::find(cluster.accounts, 0, &Account::shard_id);
  const auto participant = std::ranges::find_if(cluster.accounts, [&](const Account& account) {
    return account.primary != home.primary &&
           std::ranges::count(account.followers, home.primary) == 0;
  });
  ASSERT_NE(participant, cluster.accounts.end());
  SqlClient& client = open_client(cluster);
  cluster.run_query(client, "SET tessera.parallel_commit = off");
  cluster.intercept_request<proto::FinishRequest>([&] {
    for (SimulatedProcess* follower : participant->followers) {
      cluster.simulator.block_link(*participant->primary, *follower);
    }
  });
  ASSERT_EQ(cluster.run_query(client, make_deposit(home) + make_deposit(*participant)), "");
  // Fills a batch of decisions, which can then expire, within the participant's lease.
  for (int index = 0; index < 128; ++index) cluster.run_query(client, make_deposit(home));
  cluster.simulator.run_for(200ms);
  participant->primary->crash_process({.is_silent = true});
  EXPECT_EQ(cluster.run_with_retries(make_balance_query(*participant)), "1");
}

TEST(Scenario, VerdictWaitsForACommitEntryThatIsNotDurable) {
  ScenarioCluster cluster;
  const Account& account = cluster.accounts[0];
  SqlClient& client = open_client(cluster);
  const std::string id =
      cluster.run_query(client, "BEGIN;" + make_deposit(account) + "SELECT pg_current_xact_id()");
  for (SimulatedProcess* follower : account.followers) {
    cluster.simulator.block_link(*account.primary, *follower);
  }
  const auto commit = ScenarioCluster::start_query(client, "COMMIT");
  cluster.simulator.run_for(10ms);
  const auto verdict = ScenarioCluster::start_query(
      open_client(cluster, 1), fmt::format("SELECT tessera_resolve_xact('{}')", id));
  cluster.simulator.run_for(300ms);
  cluster.heal_cluster();
  EXPECT_EQ(cluster.wait_for_reply(commit), "");
  EXPECT_EQ(cluster.wait_for_reply(verdict), "committed");
}

// The abort is the one that a coordinator sends if it has lost the reply to the statement.
TEST(Scenario, LateAbortDoesNotEndDecidedChunksOnARestartedHomeShard) {
  ScenarioCluster cluster({.shard_count = 1});
  SqlClient& client = open_client(cluster);
  proto::FinishRequest abort_request;
  abort_request.set_transaction_id(
      std::stoull(cluster.run_query(client, "SELECT tessera_next_xact_id()")));
  abort_request.add_shard_ids(0);
  SimulatedProcess& sender = cluster.simulator.add_process("sender");
  RpcServer& rpc_server =
      sender.own_object(create_rpc_server(sender, "", NodeOptions().cluster_name));
  // The restored transaction stays prepared until the abort has arrived.
  int abort_count = 0;
  cluster.tap.add_listener([&](const TappedFrame& frame) {
    if (!frame.is_request<proto::ResolveRequest>() || abort_count > 0) return;
    ++abort_count;
    cluster.tap.stall_frame(1s);
    sender.get_loop(0).post_callback([&, address = frame.source.get_name() + ":1"] {
      rpc_server.get_node(0).get_peer(address, 0).send_message(abort_request);
    });
  });

  ASSERT_EQ(cluster.run_query(client, "UPDATE accounts SET balance = 1, note = repeat('x', 50000)"),
            "");
  restart_workers(cluster);
  EXPECT_EQ(cluster.run_with_retries("SELECT sum(balance) FROM accounts"), "64");
  EXPECT_EQ(abort_count, 1);
}

TEST(Scenario, StalledAutocommitWriteDoesNotCommitAfterItsError) {
  ScenarioCluster cluster;
  SqlClient& client = open_client(cluster);
  const Account& account = cluster.accounts[0];
  ASSERT_EQ(cluster.run_query(client, make_deposit(account)), "");
  cluster.intercept_request<proto::ExecuteRequest>([&] { cluster.tap.stall_frame(1s); });
  ASSERT_EQ(cluster.run_query(client, make_deposit(account)), "error 40001");
  cluster.simulator.run_for(2s);
  EXPECT_EQ(cluster.run_with_retries(make_balance_query(account)), "1");
}

TEST(Scenario, StalledWriteOfAnEndedTransactionKeepsNoLock) {
  ScenarioCluster cluster;
  SqlClient& client = open_client(cluster);
  const Account& account = cluster.accounts[0];
  ASSERT_EQ(cluster.run_query(client, make_deposit(account)), "");
  cluster.intercept_request<proto::ExecuteRequest>([&] { cluster.tap.stall_frame(1s); });
  ASSERT_EQ(cluster.run_query(client, "BEGIN;" + make_deposit(account)), "error 40001");
  cluster.simulator.run_for(2s);
  EXPECT_EQ(cluster.run_with_retries(make_deposit(account) + make_balance_query(account)), "2");
}

TEST(Scenario, TransactionThatLostItsLocksOnAParticipantCannotContinue) {
  for (const auto& [has_later_statement, is_parallel] :
       {std::pair(false, false), {false, true}, {true, true}}) {
    ScenarioCluster cluster({.replica_count = 1});
    SqlClient& client = open_client(cluster);
    cluster.run_query(client, fmt::format("SET tessera.parallel_commit = {}", is_parallel));
    const Account& participant = cluster.find_remote_account(cluster.accounts[0]);
    cluster.run_query(client,
                      "BEGIN;" + make_deposit(cluster.accounts[0]) + make_deposit(participant));
    cluster.simulator.reset_connections(*participant.primary);
    cluster.simulator.run_for(100ms);
    EXPECT_EQ(cluster.run_query(client, has_later_statement ? make_deposit(participant) : "COMMIT"),
              "error 40001");
  }
}

TEST(Scenario, SnapshotWithoutAnyAvailableShardIsReleased) {
  ScenarioCluster cluster;
  for (auto& worker : cluster.workers) worker.process.crash_process();
  cluster.run_query(open_client(cluster),
                    "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1; COMMIT");
  cluster.heal_cluster();
  ASSERT_EQ(cluster.run_with_retries("SELECT sum(balance) FROM accounts"), "0");
  EXPECT_THAT(find_leaks(cluster, cluster.monitor), IsEmpty());
}

TEST(Scenario, WorkerWithASlowClockReadsAboveTheGarbageCollectionHorizon) {
  ScenarioCluster cluster({.replica_count = 1});
  const Account& account = cluster.accounts[0];
  account.primary->crash_process();
  account.primary->shift_wall_clock(-1h);
  cluster.simulator.run_for(40s);
  cluster.heal_cluster();
  for (int index = 0; index < 30; ++index) {
    ASSERT_EQ(cluster.run_with_retries(make_balance_query(account)), "0");
    cluster.simulator.run_for(100ms);
  }
}

TEST(Scenario, WorkerKeepsItsIncarnationWhenTheMetadataLosesItsRegistration) {
  ScenarioCluster cluster({.replica_count = 1});
  SimulatedProcess& worker = *cluster.accounts[0].primary;
  const MetadataRecords old_records = cluster.metadata.get_records();
  worker.restart_process();
  // The last heartbeat that the controller receives is the request for a registration.
  bool is_blocked = false;
  cluster.tap.add_listener([&](const TappedFrame& frame) {
    const auto heartbeat = frame.parse_request<proto::NodeHeartbeatRequest>();
    if (&frame.source == &worker && heartbeat && heartbeat->node().incarnation() != 0 &&
        !std::exchange(is_blocked, true)) {
      cluster.simulator.block_link(worker, frame.target);
    }
  });
  ASSERT_TRUE(cluster.simulator.run_until([&] { return is_blocked; }));
  cluster.simulator.run_for(300ms);
  cluster.metadata.restore_records(old_records);
  cluster.simulator.run_for(2s);
  cluster.heal_cluster();
  EXPECT_EQ(cluster.run_with_retries(make_deposit(cluster.accounts[0])), "");
}

TEST(Scenario, IdIsNotReusedWhenTheMetadataLosesABlockThatNoWorkerHasSeen) {
  ScenarioCluster cluster({.coordinator_count = 1});
  const MetadataRecords old_records = cluster.metadata.get_records();
  // The id without its home shard.
  const std::string query = "SELECT tessera_next_xact_id()::text::bigint / 8192";
  for (auto& worker : cluster.workers) worker.process.crash_process();
  cluster.coordinators[0].process.restart_process();
  const auto first_id = ScenarioCluster::start_query(open_client(cluster), query);
  cluster.simulator.run_for(5s);
  cluster.simulator.crash_all_processes();
  cluster.metadata.restore_records(old_records);
  cluster.heal_cluster();
  EXPECT_NE(cluster.run_with_retries(query), first_id->value_or("none"));
}

TEST(Scenario, IdBlocksIncreaseThroughRestoresOfTheMetadataWhileDifferentWorkersAreDown) {
  ScenarioCluster cluster({.coordinator_count = 1});
  const MetadataRecords old_records = cluster.metadata.get_records();
  const uint32_t id_shard_count = count_id_shards(cluster.shape.shard_count);
  uint64_t previous_block = 0;
  std::vector<uint64_t> requested_blocks;
  cluster.tap.add_listener([&](const TappedFrame& frame) {
    const auto request = frame.parse_request<proto::IdRangeRequest>();
    if (request && request->is_new_block())
      requested_blocks.push_back(request->first_id() >> kIdBlockBitCount);
  });
  for (size_t round = 0; round < 6; ++round) {
    SimulatedProcess& worker = cluster.workers[round % 3].process;
    worker.crash_process();
    cluster.metadata.restore_records(old_records);
    for (SimulatedProcess* controller : cluster.controllers) controller->restart_process();
    cluster.coordinators[0].process.restart_process();
    cluster.simulator.run_for(15s);
    const uint64_t block =
        get_id_block(std::stoull(cluster.run_with_retries("SELECT tessera_next_xact_id()")));
    EXPECT_GT(block, previous_block);
    ASSERT_THAT(requested_blocks, testing::Contains(block));
    // No random margin keeps them apart. A request skips at most one block of each other id shard,
    // which happens without a message if that shard is unavailable.
    for (const uint64_t requested_block : requested_blocks) {
      if (round > 0) EXPECT_LE(requested_block, previous_block + id_shard_count);
      previous_block = std::max(previous_block, requested_block);
    }
    requested_blocks.clear();
    previous_block = block;
    cluster.start_process(worker);
    cluster.simulator.run_for(15s);
  }
}

TEST(Scenario, IdleCoordinatorKeepsOnlyTheConnectionOfAnOpenTransaction) {
  ScenarioCluster cluster({.coordinator_count = 1});
  SqlClient& client = open_client(cluster);
  const std::string count_query = "SELECT count(*) FROM accounts WHERE balance = 7";
  EXPECT_EQ(cluster.run_query(client, count_query), "0");
  const std::string id = cluster.run_query(client, "SELECT min(id) FROM accounts");
  EXPECT_EQ(cluster.run_query(client, "BEGIN; UPDATE accounts SET balance = 7 WHERE id = " + id),
            "");
  cluster.simulator.run_for(kRpcIdleTimeout + 10s);
  int idle_query_count = 0;
  cluster.tap.add_listener([&](const TappedFrame& frame) {
    if (&frame.source == &cluster.coordinators[0].process &&
        frame.target.get_name().starts_with("worker") && frame.is_request<proto::RpcIdleQuery>()) {
      ++idle_query_count;
    }
  });
  cluster.simulator.run_for(kRpcIdleTimeout);
  EXPECT_EQ(idle_query_count, 1);
  EXPECT_EQ(cluster.run_query(client, "COMMIT"), "");
  EXPECT_EQ(cluster.run_query(client, count_query), "1");
}

TEST(Scenario, LockingReadThatStopsEarlyCanCommit) {
  for (const uint64_t seed : list_seeds(10)) {
    ScenarioCluster cluster({}, seed);
    SqlClient& client = open_client(cluster);
    EXPECT_EQ(cluster.run_query(client, "BEGIN; SELECT balance FROM accounts LIMIT 1 FOR UPDATE"),
              "0");
    EXPECT_EQ(cluster.run_query(client, "COMMIT"), "");
  }
}

TEST(Scenario, ErrorForAnOversizedResultHidesNoCommit) {
  ScenarioCluster cluster;
  std::string statement = "UPDATE accounts SET balance = 1 WHERE id = 0 RETURNING 0";
  for (int index = 0; index < 16; ++index) {
    statement += fmt::format(", repeat('x', {} + balance)", kMaxRpcPayloadSize / 16 + index);
  }
  const std::string reply = cluster.run_with_retries(statement);
  EXPECT_EQ(cluster.run_with_retries(make_balance_query(cluster.accounts[0])),
            reply == "0" ? "1" : "0")
      << reply;
}

TEST(Scenario, LookupAfterTheFirstStatementDoesNotAbortAReservedId) {
  ScenarioCluster cluster;
  SqlClient& client = open_client(cluster);
  const ScenarioCluster::Account& remote = cluster.find_remote_account(cluster.accounts[0]);
  ASSERT_EQ(cluster.run_query(client, make_deposit(remote)), "");
  const std::string id = cluster.run_query(client, "SELECT tessera_next_xact_id('accounts', 0)");
  cluster.accounts[0].primary->pause_process();
  const auto reply = ScenarioCluster::start_query(client, "BEGIN; " + make_deposit(remote));
  cluster.simulator.run_for(30ms);
  EXPECT_FALSE(reply->has_value()) << "the home shard does not know the transaction yet";
  cluster.accounts[0].primary->resume_process();
  EXPECT_EQ(cluster.wait_for_reply(reply), "");
  EXPECT_EQ(cluster.run_with_retries(fmt::format("SELECT pg_xact_status('{}')", id)),
            "in progress");
  EXPECT_EQ(cluster.run_query(client, "COMMIT"), "");
}

TEST(Scenario, LookupAcceptsTheHighestIdsOfAShard) {
  ScenarioCluster cluster;
  const auto look_up_status = [&](uint64_t id) {
    return cluster.run_with_retries(fmt::format("SELECT pg_xact_status('{}')", id));
  };
  EXPECT_THAT(look_up_status(0x7FFF'FFFF'FFFF'E000), AnyOf("aborted", "error 22023"));
  EXPECT_EQ(look_up_status(0xFFFF'FFFF'FFFF'E000), "error 0A000");
}

}  // namespace
}  // namespace tessera
