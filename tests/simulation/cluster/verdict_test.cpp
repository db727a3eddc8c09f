// Verdicts while decisions expire, and after commits whose outcome the coordinator has not learned.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "replication/log/shard_append.h"
#include "simulation/cluster/scenario_cluster.h"
#include "transaction/log_entries.pb.h"
#include "transaction/messages.pb.h"

namespace tessera {
namespace {

using Account = ScenarioCluster::Account;
using Reply = ScenarioCluster::Reply;

constexpr Duration kRetention = 8s;

std::string make_lookup(const std::string& id) {
  return fmt::format("SELECT coalesce(pg_xact_status('{}'), 'expired')", id);
}

// Only a full batch of decisions can expire.
void fill_decision_batch(ScenarioCluster& cluster, const Account& account) {
  const Account& neighbor = *std::ranges::find_if(cluster.accounts, [&](const Account& other) {
    return other.shard_id == account.shard_id && other.id != account.id;
  });
  SqlClient& client = open_client(cluster);
  for (int index = 0; index < 128; ++index)
    ASSERT_EQ(cluster.run_query(client, make_deposit(neighbor)), "");
}

// An EXPIRE entry without batches only advances the retention clock.
bool wait_for_expire_entry(ScenarioCluster& cluster, ShardId shard_id) {
  const auto is_appended = std::make_shared<bool>(false);
  cluster.tap.add_listener([is_appended, shard_id](const TappedFrame& frame) {
    const auto request = frame.parse_request<proto::ReplicationRequest>();
    if (!request) return;
    for (const auto appends = parse_appends(request->appends());
         const ShardAppend& append : appends.value()) {
      for (const LogEntryView& log_entry : append.entries) {
        proto::ShardEntry entry;
        *is_appended |=
            append.shard_id == shard_id && entry.ParseFromString(std::string(log_entry.content)) &&
            entry.kind() == proto::ShardEntry::EXPIRE && !entry.expired_batch_ids().empty();
      }
    }
  });
  return cluster.simulator.run_until([&] { return *is_appended; });
}

struct ExpiryShape {
  const char* name;
  bool is_parallel;
  bool expires_on_home;
};

void PrintTo(const ExpiryShape& shape, std::ostream* stream) { *stream << shape.name; }

// A transfer whose vote or COMMIT entry follows the EXPIRE entry for its id. Only the latter has
// been applied.
class CommitAtExpiry : public testing::TestWithParam<ExpiryShape> {
 protected:
  void SetUp() override {
    SqlClient& writer = open_client(cluster);
    cluster.run_query(observer, "SELECT 1");
    cluster.run_query(writer,
                      fmt::format("SET tessera.parallel_commit = {}", GetParam().is_parallel));
    id = cluster.run_query(writer, "BEGIN;" + make_deposit(home) + make_deposit(participant) +
                                       "SELECT pg_current_xact_id()");
    fill_decision_batch(cluster, expiring);
    for (SimulatedProcess* follower : expiring.followers) follower->set_delays({.network = 100ms});
    ASSERT_TRUE(wait_for_expire_entry(cluster, expiring.shard_id));
    cluster.simulator.run_for(50ms);
    commit = ScenarioCluster::start_query(writer, "COMMIT");
    cluster.simulator.run_for(60ms);
    ASSERT_EQ(*commit, std::nullopt);
  }
  void expect_commit() {
    cluster.simulator.run_for(500ms);
    cluster.heal_cluster();
    EXPECT_EQ(cluster.run_with_retries(make_lookup(id)), "committed");
    EXPECT_EQ(cluster.run_with_retries(make_balance_query(home)), "1");
    EXPECT_EQ(cluster.run_with_retries(make_balance_query(participant)), "1");
  }

  ScenarioCluster cluster{{.worker_count = 6, .shard_count = 12, .decision_retention = kRetention}};
  const Account& expiring = cluster.accounts[0];
  // The delays do not affect its shard.
  const Account& other = *std::ranges::find_if(cluster.accounts, [this](const Account& account) {
    const auto is_delayed = [this](SimulatedProcess* process) {
      return std::ranges::count(expiring.followers, process) > 0;
    };
    return !is_delayed(account.primary) && !std::ranges::all_of(account.followers, is_delayed);
  });
  const Account& home = GetParam().expires_on_home ? expiring : other;
  const Account& participant = GetParam().expires_on_home ? other : expiring;
  SqlClient& observer = open_client(cluster, 1);
  std::string id;
  Reply commit;
};

TEST_P(CommitAtExpiry, LookupLeavesAllWrites) {
  EXPECT_THAT(cluster.run_query(observer, make_lookup(id)),
              testing::AnyOf("in progress", "committed"));
  EXPECT_EQ(cluster.wait_for_reply(commit), "");
  expect_commit();
}

TEST_P(CommitAtExpiry, RecoveryLeavesAllWrites) {
  cluster.coordinators[0].process.crash_process();
  expect_commit();
}

INSTANTIATE_TEST_SUITE_P(Shapes, CommitAtExpiry,
                         testing::Values(ExpiryShape{"Sequential", false, true},
                                         ExpiryShape{"HomeVote", true, true},
                                         ExpiryShape{"ParticipantVote", true, false}),
                         testing::PrintToStringParamName());

// A committed transaction whose decision is in a full batch.
class DecisionRetention : public testing::Test {
 protected:
  DecisionRetention() { fill_decision_batch(cluster, account); }
  void expect_full_retention() {
    cluster.heal_cluster();
    cluster.simulator.run_for(kRetention / 2);
    EXPECT_EQ(cluster.run_with_retries(make_lookup(id)), "committed");
    cluster.simulator.run_for(3 * kRetention);
    EXPECT_EQ(cluster.run_with_retries(make_lookup(id)), "expired");
  }

  ScenarioCluster cluster{{.decision_retention = kRetention}};
  const Account& account = cluster.accounts[0];
  const std::string id = cluster.run_query(open_client(cluster),
                                           make_deposit(account) + "SELECT pg_current_xact_id()");
};

TEST_F(DecisionRetention, ExcludesAnOutage) {
  for (auto& worker : cluster.workers) worker.process.crash_process();
  cluster.simulator.run_for(2 * kRetention);
  expect_full_retention();
}

TEST_F(DecisionRetention, ExcludesAPause) {
  for (SimulatedProcess* process : cluster.list_processes()) process->pause_process();
  cluster.simulator.run_for(2 * kRetention);
  expect_full_retention();
}

TEST_F(DecisionRetention, IgnoresAStepOfTheWallClock) {
  account.primary->shift_wall_clock(48h);
  cluster.simulator.run_for(kRetention / 4);
  expect_full_retention();
}

TEST_F(DecisionRetention, IgnoresAStepOfTheWallClockBeforeAFailover) {
  for (auto& worker : cluster.workers) worker.process.shift_wall_clock(48h);
  ASSERT_EQ(cluster.run_with_retries(make_deposit(account)), "");
  account.primary->crash_process();
  cluster.simulator.run_for(kRetention / 4);
  expect_full_retention();
}

TEST(DecisionExpiry, WaitsForAParticipantsUnreplicatedCommitEntry) {
  ScenarioCluster cluster({.worker_count = 6, .shard_count = 12, .decision_retention = 32ms});
  // The primary of shard 0 runs the expiry rounds, and must still reach the participant.
  const Account& home = *std::ranges::find(cluster.accounts, 0, &Account::shard_id);
  const Account& participant = *std::ranges::find_if(cluster.accounts, [&](const Account& account) {
    return account.primary != home.primary &&
           std::ranges::count(account.followers, home.primary) == 0;
  });
  // Concurrent commits fill a batch of decisions within the participant's lease.
  std::vector<SqlClient*> clients;
  for (int index = 0; index < 128; ++index) {
    clients.push_back(&open_client(cluster));
    cluster.run_query(
        *clients.back(),
        fmt::format("BEGIN; SELECT tessera_next_xact_id('accounts', {}); SELECT txid_current()",
                    home.id));
  }
  cluster.intercept_request<proto::CommitRequest>([&] {
    for (SimulatedProcess* follower : participant.followers)
      cluster.simulator.block_link(*participant.primary, *follower);
  });
  ASSERT_EQ(
      cluster.run_query(open_client(cluster), "SET tessera.parallel_commit = off;" +
                                                  make_deposit(home) + make_deposit(participant)),
      "");
  for (SqlClient* client : clients) ScenarioCluster::start_query(*client, "COMMIT");
  cluster.simulator.run_for(200ms);
  participant.primary->crash_process({.is_silent = true});
  EXPECT_EQ(cluster.run_with_retries(make_balance_query(participant)), "1");
}

// Two shards with one primary. The second keeps its majority without the followers of the first,
// and so does shard 0.
std::pair<const Account&, const Account&> find_sibling_accounts(const ScenarioCluster& cluster) {
  const Account& first = *std::ranges::find(cluster.accounts, 0, &Account::shard_id);
  for (const Account& account : cluster.accounts) {
    if (account.primary == first.primary && account.followers != first.followers)
      return {account, first};
  }
  throw std::runtime_error("all shards of the primary of shard 0 have the same followers");
}

// One PrepareRequest has both shards, and its response is the home shard's 08007.
TEST(UnknownOutcome, EndsAShardThatHasRefusedToVote) {
  ScenarioCluster cluster({.worker_count = 4, .shard_count = 16});
  const auto [home, sibling] = find_sibling_accounts(cluster);
  const auto make_insert = [](const Account& account, int row_count) {
    return fmt::format(
        "INSERT INTO accounts SELECT id, 0, '' FROM generate_series(100, 30000) AS id WHERE "
        "get_shard_id_for_distribution_column('accounts', id) = {} LIMIT {};",
        account.shard_id, row_count);
  };
  SqlClient& predecessor = open_client(cluster);
  SqlClient& successor = open_client(cluster);
  cluster.run_query(predecessor, "BEGIN;" + make_deposit(home) + make_deposit(sibling));
  // A vote of two chunks cannot be conditional, so it waits for the predecessor and times out.
  const std::string id =
      cluster.run_query(successor, "BEGIN;" + make_insert(home, 1) + make_insert(sibling, 1100) +
                                       "SELECT pg_current_xact_id()");
  const Reply update = ScenarioCluster::start_query(successor, make_deposit(sibling));
  cluster.simulator.run_for(100ms);
  for (SimulatedProcess* follower : home.followers) follower->pause_process();
  ScenarioCluster::start_query(predecessor, "COMMIT");
  ASSERT_EQ(cluster.wait_for_reply(update), "");
  ASSERT_EQ(cluster.run_query(successor, "COMMIT"), "error 08007");

  cluster.heal_cluster();
  EXPECT_EQ(cluster.run_with_retries(make_deposit(sibling)), "");
  EXPECT_EQ(cluster.run_with_retries(make_lookup(id)), "aborted");
  EXPECT_EQ(cluster.run_with_retries("SELECT count(*) FROM accounts"), "64");
  EXPECT_THAT(find_leaks(cluster, cluster.monitor), testing::IsEmpty());
}

TEST(UnknownOutcome, AbortAfterAFailoverOfTheHomeShardReleasesTheOtherLocks) {
  for (const size_t loop_index : {0, 1}) {
    ScenarioCluster cluster({.loop_count = 2});
    const Account& home = cluster.accounts[0];
    const Account& participant = cluster.find_remote_account(home);
    auto& node = cluster.coordinators[0];
    SqlClient& client = node.process.own_object(std::make_unique<SqlClient>(node, loop_index));
    const std::string id =
        cluster.run_query(client, "BEGIN;" + make_deposit(home) + make_deposit(participant) +
                                      "SELECT pg_current_xact_id()");
    home.primary->crash_process();
    ASSERT_EQ(cluster.run_with_retries(make_lookup(id)), "aborted");
    EXPECT_EQ(cluster.run_with_retries(make_deposit(participant) + make_balance_query(participant)),
              "1");
  }
}

TEST(LostRowLock, GivesARetryableErrorInsteadOfAUniqueViolation) {
  ScenarioCluster cluster;
  const Account& account = cluster.accounts[0];
  const Account& mutex = cluster.find_remote_account(account);
  ASSERT_EQ(cluster.run_with_retries("DELETE FROM accounts WHERE id = 0"), "");
  SqlClient& client = open_client(cluster);
  ASSERT_EQ(cluster.run_query(
                client,
                fmt::format("BEGIN; UPDATE accounts SET note = 'locked' WHERE id = {};", mutex.id) +
                    make_balance_query(account)),
            "");
  mutex.primary->crash_process();
  const std::string insert = "INSERT INTO accounts VALUES (0, 0, '')";
  ASSERT_EQ(cluster.run_with_retries(make_deposit(mutex) + insert), "");
  EXPECT_EQ(cluster.run_query(client, insert), "error 40001");
  EXPECT_EQ(cluster.run_with_retries(make_deposit(mutex) + insert), "error 23505");
}

TEST(LostRowLock, GivesARetryableErrorInsteadOfOtherConstraintViolations) {
  for (const char* statement :
       {"INSERT INTO items (id, parent_id) VALUES (2, 3)", "UPDATE items SET id = id - 1",
        "INSERT INTO items (id, next_id) VALUES (2, 3); COMMIT"}) {
    ScenarioCluster cluster;
    const Account& mutex =
        cluster.find_remote_account(*std::ranges::find(cluster.accounts, 0, &Account::shard_id));
    SqlClient& client = open_client(cluster);
    ASSERT_EQ(cluster.run_query(client,
                                "CREATE TABLE items (id int PRIMARY KEY CHECK (id > 0),"
                                " parent_id int REFERENCES items,"
                                " next_id int REFERENCES items INITIALLY DEFERRED);"
                                "INSERT INTO items VALUES (1)"),
              "");
    ASSERT_EQ(cluster.run_query(client, "BEGIN;" + make_deposit(mutex)), "");
    EXPECT_TRUE(cluster.run_query(client, statement).starts_with("error 23")) << statement;
    ASSERT_EQ(cluster.run_query(client, "ROLLBACK; BEGIN;" + make_deposit(mutex)), "");
    mutex.primary->crash_process();
    ASSERT_EQ(cluster.run_with_retries(make_deposit(mutex)), "");
    EXPECT_EQ(cluster.run_query(client, statement), "error 40001") << statement;
  }
}

TEST(FailedRollbackToSavepoint, MakesTheCommitFail) {
  for (const std::string end : {"COMMIT", "COMMIT AND CHAIN", "ROLLBACK"}) {
    ScenarioCluster cluster;
    const Account& account = cluster.accounts[0];
    const Account& remote = cluster.find_remote_account(account);
    SqlClient& client = open_client(cluster);
    cluster.run_query(client, "BEGIN;" + make_deposit(account) +
                                  "SAVEPOINT first; SAVEPOINT second;" + make_deposit(remote));
    remote.primary->crash_process();
    ASSERT_EQ(cluster.run_query(client, "ROLLBACK TO second"), "error 40001");
    ASSERT_EQ(cluster.run_query(client, "ROLLBACK TO first"), "error 3B001");
    EXPECT_EQ(cluster.run_query(client, end), end == "ROLLBACK" ? "" : "error 40001");
    EXPECT_EQ(cluster.run_query(client, "BEGIN;" + make_balance_query(account) + "COMMIT"), "0");
  }
}

}  // namespace
}  // namespace tessera
