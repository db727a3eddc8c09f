// Reads of many shards check them together, and skip those without keys in their ranges.

#include <gtest/gtest.h>

#include "coordinator/schema/catalog/invalidation.pb.h"
#include "simulation/cluster/scenario_cluster.h"
#include "transaction/messages.pb.h"

namespace tessera {
namespace {

using Account = ScenarioCluster::Account;

std::string make_lookup(int balance) {
  return fmt::format("SELECT count(*) FROM accounts WHERE balance = {}", balance);
}

class AllShardRead : public testing::Test {
 protected:
  explicit AllShardRead(SpillOptions spill = {})
      : cluster_({.spare_worker_count = 1,
                  .shard_count = 32,
                  .row_cache_budget = 1 << 20,
                  .spill = spill}) {}

  void SetUp() override {
    ASSERT_EQ(run_writer("CREATE INDEX ON accounts (balance)"), "");
    build_directories();
  }
  void TearDown() override {
    cluster_.heal_cluster();
    EXPECT_EQ(find_leaks(cluster_, cluster_.monitor), std::vector<std::string>());
  }

  void build_directories() {
    for (int count = 0; count < 20; ++count) ASSERT_EQ(run_reader(make_lookup(-1)), "0");
  }
  std::string run_writer(const std::string& text) { return cluster_.run_query(writer_, text); }
  std::string run_reader(const std::string& text) { return cluster_.run_query(reader_, text); }
  // Returns the number of shards on which `query` opens cursors.
  std::string count_visited_shards(const std::string& query, const std::string& expected_result) {
    for (int count = 0; count < 20; ++count) EXPECT_EQ(run_reader(query), expected_result);
    // The rates of earlier reads decay.
    cluster_.simulator.run_for(30s);
    for (int count = 0; count < 20; ++count) EXPECT_EQ(run_reader(query), expected_result);
    return run_reader(
        "SELECT count(*) FROM tessera_shards WHERE reads_per_second > 2 AND shard_id <> 0");
  }
  void move_shard(const Account& account, const SimulatedProcess& target) {
    ASSERT_EQ(cluster_.run_with_retries(fmt::format("SELECT tessera_move_shard({}, '{}')",
                                                    account.shard_id, target.get_name())),
              "");
  }

  ScenarioCluster cluster_;
  SqlClient& writer_ = open_client(cluster_, 0);
  SqlClient& reader_ = open_client(cluster_, 1);
  // Shard 0 also has the catalog.
  const Account& home_ = *std::ranges::find_if(cluster_.accounts, &Account::shard_id);
  const Account& remote_ = cluster_.find_remote_account(home_);
};

TEST_F(AllShardRead, LookupVisitsOnlyTheShardWithTheKey) {
  ASSERT_EQ(run_writer(make_deposit(home_)), "");
  EXPECT_EQ(count_visited_shards(make_lookup(1), "1"), "1");
}

// The cursor of each shard finds other keys between these, so no read is empty.
TEST_F(AllShardRead, LookupOfManyKeysVisitsOnlyTheirShards) {
  ASSERT_EQ(run_writer("UPDATE accounts SET balance = id"), "");
  ASSERT_EQ(run_writer("CREATE INDEX ON accounts ((balance * 2))"), "");
  const std::string query =
      "SELECT count(*) FROM accounts WHERE balance * 2 IN (-1, 1, 3, 5, 7, 9, 11, 2, 4, 1001)";
  EXPECT_LE(std::stoi(count_visited_shards(query, "2")), 2);
}

TEST_F(AllShardRead, FirstRowsComeFromFewShards) {
  ASSERT_EQ(run_writer("UPDATE accounts SET balance = id"), "");
  const std::string query =
      "SELECT sum(id) FROM (SELECT id FROM accounts ORDER BY balance {} LIMIT 2) AS first_rows";
  // Each of the three workers finds its own first two rows.
  EXPECT_LE(std::stoi(count_visited_shards(fmt::format(fmt::runtime(query), "DESC"), "125")), 6);
  EXPECT_LE(std::stoi(count_visited_shards(fmt::format(fmt::runtime(query), "ASC"), "1")), 6);
}

TEST_F(AllShardRead, ShortRangeOfTheDistributionColumnNamesOnlyItsShards) {
  const auto shard_count = std::make_shared<int>();
  cluster_.tap.add_listener([shard_count](const TappedFrame& frame) {
    // The coordinators poll the catalog in the background.
    const auto request = frame.parse_request<proto::ExecuteRequest>();
    if (request && request->relation_id() >= kFirstUserRelationId)
      *shard_count += request->shard_ids_size();
  });
  EXPECT_EQ(run_reader("SELECT sum(id) FROM accounts WHERE id > 9 AND id <= 12"), "33");
  EXPECT_LE(*shard_count, 3);
  EXPECT_EQ(run_reader("SELECT sum(id) FROM accounts WHERE id >= 9 AND id < 12.5"), "42");
  EXPECT_EQ(run_reader("SELECT count(*) FROM accounts WHERE id BETWEEN 9 AND 8"), "0");
  EXPECT_EQ(run_reader("SELECT count(*) FROM accounts WHERE id BETWEEN -9223372036854775807 AND "
                       "9223372036854775807"),
            "64");
}

TEST_F(AllShardRead, OldSnapshotFindsADeletedKey) {
  ASSERT_EQ(run_writer(make_deposit(home_)), "");
  ASSERT_EQ(run_reader("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"), "1");
  ASSERT_EQ(run_writer(make_deposit(home_)), "");
  EXPECT_EQ(run_reader(make_lookup(1)), "1");
  EXPECT_EQ(run_reader(make_lookup(2)), "0");
  EXPECT_EQ(run_reader("COMMIT;" + make_lookup(2)), "1");
}

TEST_F(AllShardRead, TransactionFindsItsOwnWrites) {
  ASSERT_EQ(run_writer("BEGIN;" + make_deposit(home_) + make_deposit(remote_)), "");
  EXPECT_EQ(run_writer(make_lookup(1)), "2");
  EXPECT_EQ(run_reader(make_lookup(1)), "0");
  ASSERT_EQ(run_writer("ROLLBACK"), "");
}

// The loaded rows have timestamps below the reader's snapshot.
TEST_F(AllShardRead, CachesRevealNoTableThatIsNewerThanTheSnapshot) {
  ASSERT_EQ(run_writer(R"(BEGIN;
      CREATE TABLE orders AS SELECT id, id AS code FROM generate_series(1, 100) id;
      ALTER TABLE orders ADD PRIMARY KEY (id); SELECT create_distributed_table('orders', 'id');
      CREATE INDEX ON orders (code))"),
            "");
  ASSERT_EQ(run_reader("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"), "1");
  ASSERT_EQ(run_writer("COMMIT"), "");
  const std::string range_query = "SELECT count(*) FROM orders WHERE id BETWEEN 1 AND 60";
  const std::string lookup_query = "SELECT count(*) FROM orders WHERE code = 1";
  const std::string first_row_query = "SELECT code FROM orders ORDER BY code LIMIT 1";
  for (int count = 0; count < 20; ++count) {
    ASSERT_EQ(run_writer(range_query), "60");
    ASSERT_EQ(run_writer(lookup_query), "1");
    ASSERT_EQ(run_writer(first_row_query), "1");
  }
  EXPECT_EQ(run_reader(range_query), "0");
  EXPECT_EQ(run_reader(lookup_query), "0");
  EXPECT_EQ(run_reader(first_row_query), "");
  ASSERT_EQ(run_reader("INSERT INTO orders VALUES (101, 101)"), "");
  EXPECT_EQ(run_reader(first_row_query), "101");
  ASSERT_EQ(run_reader("COMMIT"), "");
}

// Trap 2.
TEST_F(AllShardRead, FindsAnAcknowledgedCommitThatIsStillPrepared) {
  ASSERT_EQ(run_writer("BEGIN;" + make_deposit(home_) + make_deposit(remote_)), "");
  cluster_.tap.add_listener([this](const TappedFrame& frame) {
    if (frame.is_request<proto::FinishRequest>() && &frame.target == remote_.primary)
      cluster_.tap.stall_frame(500ms);
  });
  ASSERT_EQ(run_writer("COMMIT"), "");
  EXPECT_EQ(run_reader(make_lookup(1)), "2");
}

TEST_F(AllShardRead, ListedKeysHaveOwnWritesAndPreparedCommits) {
  const std::string query = "SELECT sum(balance) FROM accounts WHERE id BETWEEN 0 AND 63";
  ASSERT_EQ(run_reader(query), "0");
  ASSERT_EQ(run_writer("BEGIN;" + make_deposit(home_) + make_deposit(remote_)), "");
  EXPECT_EQ(run_writer(query), "2");
  cluster_.tap.add_listener([this](const TappedFrame& frame) {
    if (frame.is_request<proto::FinishRequest>() && &frame.target == remote_.primary)
      cluster_.tap.stall_frame(500ms);
  });
  ASSERT_EQ(run_writer("COMMIT"), "");
  EXPECT_EQ(run_reader(query), "2");
}

// The commit timestamp comes from the home shard's clock, and the read's range has no row there.
TEST_F(AllShardRead, WaitsOnlyForPreparedWritesOfItsOwnKeys) {
  const Account& participant = *std::ranges::find_if(
      cluster_.accounts,
      [&](const Account& account) { return account.id >= 32 && account.primary != home_.primary; });
  std::string ids = std::to_string(participant.id);
  for (const Account& account : cluster_.accounts) {
    if (account.primary != home_.primary) ids += fmt::format(", {}", account.id);
  }
  ASSERT_EQ(run_writer("BEGIN;" + make_deposit(home_) + make_deposit(participant)), "");
  cluster_.raise_worker_clock(*home_.primary, 60s);
  cluster_.tap.add_listener([this, &participant](const TappedFrame& frame) {
    if (frame.is_request<proto::FinishRequest>() && &frame.target == participant.primary) {
      cluster_.tap.stall_frame(2s);
      cluster_.simulator.partition_processes(*home_.primary, *participant.primary);
    }
  });
  ASSERT_EQ(run_writer("COMMIT"), "");
  const auto reply = ScenarioCluster::start_query(
      reader_, fmt::format("SELECT sum(balance) FROM accounts WHERE id IN ({})", ids));
  EXPECT_EQ(
      cluster_.run_query(open_client(cluster_, 1), "SELECT count(*) FROM accounts WHERE id < 32"),
      "32");
  EXPECT_EQ(*reply, std::nullopt);
  cluster_.heal_cluster();
  EXPECT_EQ(cluster_.wait_for_reply(reply), "1");
}

// Trap 1.
TEST_F(AllShardRead, NeverFindsPartOfACommit) {
  for (int balance = 1; balance <= 100; ++balance) {
    const auto reply = ScenarioCluster::start_query(
        writer_, "BEGIN;" + make_deposit(home_) + make_deposit(remote_) + "COMMIT");
    cluster_.simulator.run_for(balance * 20us);
    while (!reply->has_value()) ASSERT_NE(run_reader(make_lookup(balance)), "1");
    ASSERT_EQ(run_reader(make_lookup(balance)), "2");
  }
}

// Trap 4. The reader's coordinator keeps the map in which the isolated worker is the primary.
TEST_F(AllShardRead, DeposedPrimaryDoesNotReportAMissingKey) {
  SimulatedProcess& coordinator = cluster_.coordinators[1].process;
  for (SimulatedProcess* process : cluster_.list_processes()) {
    if (process != home_.primary && process != &coordinator)
      cluster_.simulator.partition_processes(*process, *home_.primary);
  }
  for (SimulatedProcess* controller : cluster_.controllers)
    cluster_.simulator.partition_processes(*controller, coordinator);
  std::string result;
  for (int count = 0; count < 5; ++count) {
    result = run_writer(make_deposit(home_));
    if (result.empty()) break;
  }
  ASSERT_EQ(result, "");
  EXPECT_NE(run_reader(make_lookup(1)), "0");
  cluster_.heal_cluster();
  EXPECT_EQ(cluster_.run_with_retries(make_lookup(1)), "1");
}

// Trap 9.
TEST_F(AllShardRead, FindsAKeyThatWasWrittenWhileTheShardWasElsewhere) {
  move_shard(home_, cluster_.workers[3].process);
  cluster_.simulator.run_for(5s);
  ASSERT_EQ(cluster_.run_with_retries(make_deposit(home_)), "");
  move_shard(home_, *home_.primary);
  EXPECT_EQ(cluster_.run_with_retries(make_lookup(1)), "1");
}

TEST_F(AllShardRead, StalePlanIsRejectedAlthoughNoShardHasTheKey) {
  const std::string query = "SELECT count(*) FROM accounts WHERE balance = -1 AND note = ''";
  ASSERT_EQ(run_reader(query), "0");
  // The reader's coordinator misses the broadcast of the change.
  cluster_.tap.add_listener([this](const TappedFrame& frame) {
    if (frame.is_request<proto::CatalogChange>()) cluster_.tap.stall_frame(5s);
  });
  ASSERT_EQ(run_writer("ALTER TABLE accounts DROP COLUMN note"), "");
  cluster_.simulator.run_for(10ms);
  EXPECT_EQ(run_reader(query), "error 42703");
}

// A coordinator usually learns of DDL before it sends a request, so the test sends a copy itself.
TEST_F(AllShardRead, StalePlanIsRejectedByTheWorker) {
  const auto request = std::make_shared<std::optional<proto::ExecuteRequest>>();
  cluster_.tap.add_listener([request, primary = home_.primary](const TappedFrame& frame) {
    auto sent = frame.parse_request<proto::ExecuteRequest>();
    if (!*request && sent && &frame.target == primary && sent->shard_ids_size() > 1)
      *request = std::move(sent);
  });
  ASSERT_EQ(run_reader(make_lookup(-1)), "0");
  ASSERT_TRUE(request->has_value());
  proto::ExecuteRequest copy = request->value_or(proto::ExecuteRequest());
  copy.clear_lock_tokens();
  SimulatedProcess& process = cluster_.simulator.add_process("reader");
  RpcServer& server = process.own_object(create_rpc_server(process, "", "tessera"));
  const auto list_sqlstates = [&] {
    std::vector<SqlState> sqlstates;
    for (uint32_t index = 0; index < home_.primary->get_loop_count(); ++index) {
      RpcPeer& worker = server.get_node(0).get_peer(home_.primary->get_name() + ":1", index);
      const auto result = cluster_.simulator.run_task(
          process.get_loop(0), worker.call_method<proto::ExecuteResponse>(copy));
      // The shards of the request are on one of the loops.
      if (result.error && result.error->sqlstate != SqlState::kNotPrimary)
        sqlstates.push_back(result.error->sqlstate);
    }
    return sqlstates;
  };
  ASSERT_EQ(list_sqlstates(), std::vector<SqlState>());
  ASSERT_EQ(run_writer("ALTER TABLE accounts DROP COLUMN note"), "");
  cluster_.simulator.run_for(100ms);
  EXPECT_EQ(list_sqlstates(), std::vector{SqlState::kStalePlan});
}

TEST_F(AllShardRead, SerializableLookupConflictsWithAWriteToAShardWithoutTheKey) {
  const std::string begin = "BEGIN ISOLATION LEVEL SERIALIZABLE;";
  ASSERT_EQ(run_reader(begin + make_lookup(1)), "0");
  ASSERT_EQ(run_writer(begin + make_lookup(1)), "0");
  ASSERT_EQ(run_reader(make_deposit(remote_)), "");
  ASSERT_EQ(run_writer(make_deposit(home_) + "COMMIT"), "");
  EXPECT_EQ(run_reader("COMMIT"), "error 40001");
}

TEST_F(AllShardRead, SerializablePageConflictsWithANewFirstRow) {
  ASSERT_EQ(run_writer("UPDATE accounts SET balance = id"), "");
  const std::string begin = "BEGIN ISOLATION LEVEL SERIALIZABLE;";
  int new_id = 1000;
  for (const auto& [direction, sign] : {std::pair("ASC", -1), std::pair("DESC", 1)}) {
    const std::string page =
        fmt::format("SELECT id FROM accounts ORDER BY balance {} LIMIT 1", direction);
    for (int count = 0; count < 8; ++count, ++new_id) {
      ASSERT_EQ(run_reader(begin + page), run_writer(begin + page));
      ASSERT_EQ(run_reader(fmt::format("UPDATE accounts SET note = '{}' WHERE id = 30", new_id)),
                "");
      ASSERT_EQ(run_writer(fmt::format("INSERT INTO accounts (id, balance) VALUES ({}, {}); COMMIT",
                                       new_id, sign * new_id)),
                "");
      EXPECT_EQ(run_reader("COMMIT"), "error 40001");
    }
  }
}

TEST_F(AllShardRead, SerializableLookupVisitsOnlyTheShardWithTheKey) {
  ASSERT_EQ(run_writer(make_deposit(home_)), "");
  ASSERT_EQ(run_reader("SET default_transaction_isolation = serializable"), "");
  EXPECT_EQ(count_visited_shards(make_lookup(1), "1"), "1");
}

TEST_F(AllShardRead, WriteLocksOnlyTheShardsWithAMatch) {
  ASSERT_EQ(run_writer(make_deposit(home_)), "");
  const auto shard_count = std::make_shared<int>();
  cluster_.tap.add_listener([shard_count](const TappedFrame& frame) {
    const auto request = frame.parse_request<proto::ExecuteRequest>();
    if (request && request->has_locking()) *shard_count += request->shard_ids_size();
  });
  ASSERT_EQ(run_writer("BEGIN;" + make_deposit(remote_)), "");
  ASSERT_EQ(run_writer("UPDATE accounts SET note = 'found' WHERE balance = 1"), "");
  ASSERT_EQ(run_writer("DELETE FROM accounts WHERE note = 'missing'; COMMIT"), "");
  EXPECT_EQ(*shard_count, 4);
  EXPECT_EQ(run_reader("SELECT count(*) FROM accounts WHERE note = 'found'"), "2");
  EXPECT_EQ(run_writer("DELETE FROM accounts WHERE balance = 0"), "");
  EXPECT_EQ(run_reader("SELECT count(*) FROM accounts"), "2");
}

TEST_F(AllShardRead, SerializableWriteWithoutAMatchConflictsWithALaterMatch) {
  const std::string begin = "BEGIN ISOLATION LEVEL SERIALIZABLE;";
  ASSERT_EQ(run_reader(begin + "DELETE FROM accounts WHERE balance = 1"), "");
  ASSERT_EQ(run_writer(begin + make_balance_query(remote_)), "0");
  ASSERT_EQ(run_reader(make_deposit(remote_)), "");
  ASSERT_EQ(run_writer(make_deposit(home_) + "COMMIT"), "");
  EXPECT_EQ(run_reader("COMMIT"), "error 40001");
}

class AllShardReadOfSpills : public AllShardRead {
 protected:
  AllShardReadOfSpills() : AllShardRead({.shard_memory_size = 1, .batch_row_count = 2}) {}
};

TEST_F(AllShardReadOfSpills, FindsACommitBeforeItsMerge) {
  ASSERT_EQ(run_writer("BEGIN; UPDATE accounts SET balance = 1"), "");
  // An overloaded store pauses the merge.
  for (auto& worker : cluster_.workers) worker.key_value_store.set_overloaded(true);
  ASSERT_EQ(run_writer("COMMIT"), "");
  EXPECT_EQ(run_reader(make_lookup(1)), "64");
  for (auto& worker : cluster_.workers) worker.key_value_store.set_overloaded(false);
}

}  // namespace
}  // namespace tessera
