// Parallel commits that stop between two votes, and transactions that follow them in a row lock.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "replication/log/shard_append.h"
#include "simulation/cluster/scenario_cluster.h"
#include "transaction/log_entries.pb.h"
#include "transaction/messages.pb.h"

namespace tessera {
namespace {

using Account = ScenarioCluster::Account;
using Reply = ScenarioCluster::Reply;

// Far longer than a commit, and shorter than any timeout.
constexpr Duration kSettleDuration = 100ms;

// A transaction of the first coordinator that has deposited to `home` and `participant`.
class ParallelCommit : public testing::Test {
 protected:
  explicit ParallelCommit(bool has_default_options = false)
      : cluster({.worker_count = has_default_options ? 4U : 3U}),
        participant(has_default_options ? find_unreplicated_account()
                                        : cluster.find_remote_account(home)) {
    if (has_default_options) {
      EXPECT_EQ(cluster.run_query(writer, "ALTER TABLE accounts RESET (speculative_increments)"),
                "");
    }
    id = cluster.run_query(writer, "BEGIN;" + make_deposit(home) + make_deposit(participant) +
                                       "SELECT pg_current_xact_id()");
  }
  void TearDown() override {
    cluster.heal_cluster();
    EXPECT_THAT(find_leaks(cluster, cluster.monitor), testing::IsEmpty());
  }

  // The home shard votes, and the request to the participant is delayed until finish_commit.
  void start_commit() {
    cluster.simulator.block_link(coordinator, *participant.primary);
    commit = start_and_settle(writer, "COMMIT");
    ASSERT_EQ(*commit, std::nullopt);
  }
  void finish_commit(bool is_committed) {
    if (!is_committed) {
      ASSERT_EQ(look_up("tessera_resolve_xact"), "aborted");
    }
    cluster.heal_cluster();
    ASSERT_EQ(cluster.wait_for_reply(commit), is_committed ? "" : "error 40001");
  }
  Reply start_and_settle(SqlClient& client, std::string text) {
    Reply reply = ScenarioCluster::start_query(client, std::move(text));
    cluster.simulator.run_for(kSettleDuration);
    return reply;
  }
  std::string look_up(std::string_view function = "pg_xact_status") {
    return cluster.run_with_retries(fmt::format("SELECT {}('{}')", function, id));
  }
  std::string read_balance(const Account& account) {
    return cluster.run_with_retries(make_balance_query(account));
  }
  // Its primary can send receipts to that of `home` while it cannot reach its followers.
  [[nodiscard]] const Account& find_unreplicated_account() const {
    return *std::ranges::find_if(cluster.accounts, [&](const Account& account) {
      return account.primary != home.primary &&
             std::ranges::count(account.followers, home.primary) == 0;
    });
  }
  [[nodiscard]] const Account& find_third_account() const {
    return *std::ranges::find_if(cluster.accounts, [&](const Account& account) {
      return account.primary != home.primary && account.primary != participant.primary;
    });
  }

  ScenarioCluster cluster;
  SimulatedProcess& coordinator = cluster.coordinators[0].process;
  const Account& home = cluster.accounts[0];
  const Account& participant;
  SqlClient& writer = open_client(cluster);
  SqlClient& successor = open_client(cluster, 1);
  std::string id;
  Reply commit;
};

TEST_F(ParallelCommit, LookupDoesNotAbortATransactionWithAMissingVote) {
  start_commit();
  EXPECT_EQ(look_up(), "in progress");
  finish_commit(/*is_committed=*/true);
  EXPECT_EQ(look_up(), "committed");
}

TEST_F(ParallelCommit, MissingVoteAbortsWithoutTheCoordinator) {
  start_commit();
  coordinator.crash_process({.is_silent = true});
  EXPECT_EQ(read_balance(home), "0");
  EXPECT_EQ(look_up(), "aborted");
  EXPECT_EQ(cluster.run_with_retries(make_deposit(participant) + make_balance_query(participant)),
            "1");
}

TEST_F(ParallelCommit, VoteIsRefusedWhileAFenceIsNotDurable) {
  start_commit();
  for (SimulatedProcess* follower : participant.followers) {
    cluster.simulator.block_link(*participant.primary, *follower);
  }
  const Reply verdict =
      start_and_settle(successor, fmt::format("SELECT tessera_resolve_xact('{}')", id));
  cluster.simulator.unblock_link(coordinator, *participant.primary);
  cluster.simulator.run_for(kSettleDuration);
  EXPECT_EQ(*commit, "error 40001");
  cluster.heal_cluster();
  EXPECT_EQ(cluster.wait_for_reply(verdict), "aborted");
}

TEST_F(ParallelCommit, HomeShardLearnsTheCommitFromAParticipantThatHasAppliedIt) {
  start_commit();
  cluster.simulator.block_link(coordinator, *home.primary);
  cluster.simulator.unblock_link(coordinator, *participant.primary);
  ASSERT_EQ(cluster.wait_for_reply(commit), "");
  cluster.simulator.run_for(kSettleDuration);
  EXPECT_EQ(look_up(), "committed");
  EXPECT_EQ(read_balance(home), "1");
}

// `successor` has all of its votes, but they are conditional on a commit with a missing vote.
TEST_F(ParallelCommit, ConditionalVoteReleasesNoDefaultRowLock) {
  SqlClient& waiter = open_client(cluster, 1);
  ASSERT_EQ(cluster.run_query(waiter, "CREATE TABLE counters (id int PRIMARY KEY, value int)"), "");
  cluster.run_query(waiter, "SELECT create_distributed_table('counters', 'id')");
  const std::string counter_id = std::to_string(find_third_account().id);
  ASSERT_EQ(cluster.run_query(waiter, "INSERT INTO counters VALUES (" + counter_id + ", 0)"), "");
  const std::string increment =
      "BEGIN; UPDATE counters SET value = value + 1 WHERE id = " + counter_id;
  ASSERT_EQ(cluster.run_query(successor, increment), "");
  const Reply update = start_and_settle(waiter, increment);
  start_commit();
  ASSERT_EQ(*start_and_settle(successor, make_deposit(home)), "");
  const Reply successor_commit = start_and_settle(successor, "COMMIT");
  EXPECT_EQ(*update, std::nullopt);
  finish_commit(/*is_committed=*/false);
  EXPECT_EQ(cluster.wait_for_reply(successor_commit), "error 40001");
  EXPECT_EQ(cluster.wait_for_reply(update), "");
  EXPECT_EQ(cluster.run_query(waiter, "COMMIT"), "");
  EXPECT_EQ(cluster.run_with_retries("SELECT value FROM counters"), "1");
}

class DefaultRowLock : public ParallelCommit {
 protected:
  DefaultRowLock() : ParallelCommit(/*has_default_options=*/true) {}
};

TEST_F(DefaultRowLock, IsGrantedOnlyWhenOtherSessionsSeeThePreviousHolder) {
  const Reply update = start_and_settle(successor, "BEGIN;" + make_deposit(home));
  start_commit();
  EXPECT_EQ(read_balance(participant), "0");
  EXPECT_EQ(*update, std::nullopt);
  finish_commit(/*is_committed=*/true);
  EXPECT_EQ(cluster.wait_for_reply(update), "");
  EXPECT_EQ(read_balance(participant), "1");
  cluster.run_query(successor, "ROLLBACK");
}

TEST_F(DefaultRowLock, IsNotGrantedWithAMissingReceipt) {
  const Reply update = start_and_settle(successor, "BEGIN;" + make_deposit(home));
  ASSERT_EQ(cluster.run_query(writer, make_deposit(home)), "");
  start_commit();
  EXPECT_EQ(*update, std::nullopt);
  finish_commit(/*is_committed=*/false);
  EXPECT_EQ(cluster.wait_for_reply(update), "");
  EXPECT_EQ(cluster.run_query(successor, "COMMIT"), "");
  EXPECT_EQ(read_balance(home), "1");
}

// The successor has its lock, and no vote of the predecessor is durable.
class ReleaseAfterReceipts : public DefaultRowLock {
 protected:
  // With `locks_contended_row`, a response of the predecessor asks for the receipts.
  void release_lock(bool locks_contended_row = true) {
    const Reply update = start_and_settle(successor, "BEGIN;" + make_deposit(home));
    if (locks_contended_row) {
      ASSERT_EQ(cluster.run_query(writer, make_deposit(home)), "");
    }
    for (const Account* account : {&home, &participant}) {
      for (SimulatedProcess* follower : account->followers)
        cluster.simulator.block_link(*account->primary, *follower);
    }
    // The participant's clock stays below the commit timestamp.
    cluster.simulator.block_link(*home.primary, *participant.primary);
    commit = ScenarioCluster::start_query(writer, "COMMIT");
    ASSERT_TRUE(cluster.simulator.run_until([&] { return update->has_value(); }, kSettleDuration));
    ASSERT_EQ(*update, "");
    ASSERT_EQ(*commit, std::nullopt);
  }
  // Returns the answer to `text`, which another session sends directly after the release.
  std::string observe_release(const std::string& text) {
    release_lock();
    const Reply reply = ScenarioCluster::start_query(observer, text);
    cluster.simulator.run_for(30ms);
    finish_commit(/*is_committed=*/true);
    std::string answer = cluster.wait_for_reply(reply);
    EXPECT_EQ(cluster.run_query(successor, "COMMIT"), "");
    EXPECT_EQ(read_balance(home), "3");
    return answer;
  }
  // `query` returns the participant's balance. The home shard's clock sets the commit timestamp.
  void check_visibility(const std::string& query) {
    ASSERT_EQ(*start_and_settle(observer, query), "0");
    cluster.raise_worker_clock(*home.primary, 500ms);
    EXPECT_EQ(observe_release(query), "1");
  }
  [[nodiscard]] std::string make_sum_query() const {
    return fmt::format("SELECT sum(balance) FROM accounts WHERE id IN ({}, {})", participant.id,
                       find_third_account().id);
  }

  SqlClient& observer = open_client(cluster, 1);
};

TEST_F(ReleaseAfterReceipts, FirstWaiterAsksForThemAndGetsThemDirectly) {
  cluster.simulator.block_link(*participant.primary, coordinator);
  release_lock(/*locks_contended_row=*/false);
  finish_commit(/*is_committed=*/true);
  EXPECT_EQ(cluster.run_query(successor, "COMMIT"), "");
  EXPECT_EQ(read_balance(home), "2");
}

TEST_F(ReleaseAfterReceipts, SnapshotOfSeveralShardsHasThePredecessor) {
  check_visibility(make_sum_query());
}

TEST_F(ReleaseAfterReceipts, JoinOnOneShardHasThePredecessor) {
  check_visibility(fmt::format(
      "SELECT a.balance FROM accounts a JOIN accounts b USING (id) WHERE id = {}", participant.id));
}

TEST_F(ReleaseAfterReceipts, NowaitFindsNoLockOfThePredecessor) {
  cluster.run_query(writer, fmt::format("SELECT 1 FROM accounts WHERE id = {} FOR UPDATE",
                                        find_third_account().id));
  const std::string query = fmt::format("SELECT 1 FROM accounts WHERE id = {} FOR UPDATE NOWAIT",
                                        find_third_account().id);
  EXPECT_EQ(cluster.run_query(observer, query), "error 55P03");
  EXPECT_EQ(observe_release(query), "1");
}

TEST_F(ReleaseAfterReceipts, PredecessorIsNotInProgress) {
  const std::string query = fmt::format("SELECT pg_xact_status('{}')", id);
  EXPECT_EQ(cluster.run_query(observer, query), "in progress");
  EXPECT_EQ(observe_release(query), "committed");
}

// Otherwise the successor's receipts would name a timestamp below that of its commit.
TEST_F(ReleaseAfterReceipts, SuccessorVotesAboveThePredecessorsCommit) {
  const auto timestamps = std::make_shared<std::map<const SimulatedProcess*, Timestamp>>();
  cluster.tap.add_listener([timestamps](const TappedFrame& frame) {
    if (const auto receipt = frame.parse_request<proto::Receipt>())
      (*timestamps)[&frame.source] = receipt->max_vote_timestamp();
  });
  cluster.raise_worker_clock(*participant.primary, 500ms);
  release_lock();
  const Timestamp predecessor_timestamp = timestamps->at(participant.primary);
  timestamps->clear();
  const Account& third = find_third_account();
  cluster.simulator.unblock_link(*home.primary, *third.primary);
  ASSERT_EQ(cluster.run_query(successor, make_deposit(third)), "");
  const Reply successor_commit = ScenarioCluster::start_query(successor, "COMMIT");
  cluster.simulator.run_for(30ms);
  EXPECT_GT((*timestamps)[home.primary], predecessor_timestamp + 1);
  finish_commit(/*is_committed=*/true);
  EXPECT_EQ(cluster.wait_for_reply(successor_commit), "");
}

TEST_F(ReleaseAfterReceipts, LostVoteAbortsTheSuccessor) {
  release_lock();
  participant.primary->crash_process();
  for (SimulatedProcess* follower : home.followers)
    cluster.simulator.unblock_link(*home.primary, *follower);
  EXPECT_EQ(cluster.wait_for_reply(commit), "error 40001");
  EXPECT_EQ(cluster.run_query(successor, "COMMIT"), "error 40001");
  EXPECT_EQ(read_balance(home), "0");
}

class EarlyRelease : public ParallelCommit, public testing::WithParamInterface<bool> {
 protected:
  static bool is_committed() { return GetParam(); }
  // Returns the answer to `text`, which must come only after the predecessor's outcome.
  std::string run_held_query(SqlClient& client, const std::string& text) {
    const Reply reply = start_and_settle(client, text);
    EXPECT_EQ(*reply, std::nullopt) << text;
    finish_commit(is_committed());
    std::string answer = cluster.wait_for_reply(reply);
    cluster.run_query(client, "ROLLBACK");
    return answer;
  }
  // Queues `text` for the lock of `home` before the commit starts.
  std::string run_held_waiter(const std::string& text) {
    const Reply reply = start_and_settle(successor, "BEGIN;" + text);
    start_commit();
    EXPECT_EQ(*reply, std::nullopt) << text;
    finish_commit(is_committed());
    std::string answer = cluster.wait_for_reply(reply);
    cluster.run_query(successor, "ROLLBACK");
    return answer;
  }
  void follow_in_home_row() {
    start_commit();
    ASSERT_EQ(*start_and_settle(successor, "BEGIN;" + make_deposit(home)), "");
  }
};

TEST_P(EarlyRelease, SuccessorProceedsAndSharesThePredecessorsOutcome) {
  const Reply update = start_and_settle(
      successor, "BEGIN; UPDATE accounts SET balance = balance + 1 WHERE id = 0 RETURNING id");
  EXPECT_EQ(*update, std::nullopt);
  start_commit();
  EXPECT_EQ(*update, "0");
  EXPECT_EQ(run_held_query(successor, "COMMIT"), is_committed() ? "" : "error 40001");
  EXPECT_EQ(read_balance(home), is_committed() ? "2" : "0");
}

TEST_P(EarlyRelease, AutocommitSuccessorSharesThePredecessorsOutcome) {
  start_commit();
  EXPECT_EQ(run_held_query(successor, make_deposit(home)), is_committed() ? "" : "error 40001");
  EXPECT_EQ(read_balance(home), is_committed() ? "2" : "0");
}

TEST_P(EarlyRelease, ReturnedProvisionalValueWaits) {
  EXPECT_EQ(run_held_waiter("UPDATE accounts SET note = balance WHERE id = 0 RETURNING note"),
            is_committed() ? "1" : "error 40001");
}

TEST_P(EarlyRelease, RowThatFailsTheFilterWaits) {
  EXPECT_EQ(run_held_waiter("UPDATE accounts SET note = '' WHERE id = 0 AND balance = 0"),
            is_committed() ? "" : "error 40001");
}

TEST_P(EarlyRelease, ErrorFromAProvisionalValueWaits) {
  EXPECT_EQ(run_held_waiter("UPDATE accounts SET balance = 1 / (balance - 1) WHERE id = 0"),
            is_committed() ? "error 22012" : "error 40001");
}

TEST_P(EarlyRelease, OtherLockModeWaitsAndSurvivesAnAbort) {
  EXPECT_EQ(run_held_waiter("SELECT balance FROM accounts WHERE id = 0 FOR SHARE"),
            is_committed() ? "1" : "0");
}

TEST_P(EarlyRelease, FilterOnAChangedColumnSeesTheOutcome) {
  start_commit();
  EXPECT_EQ(run_held_query(
                successor,
                "BEGIN; UPDATE accounts SET note = '' WHERE id = 0 AND balance = 1 RETURNING id"),
            is_committed() ? "0" : "");
}

TEST_P(EarlyRelease, SuccessorReadsItsOwnWriteOnlyAfterTheOutcome) {
  follow_in_home_row();
  EXPECT_EQ(run_held_query(successor, make_balance_query(home)),
            is_committed() ? "2" : "error 40001");
}

TEST_P(EarlyRelease, ReaderWaitsForAProvisionalVersion) {
  follow_in_home_row();
  EXPECT_EQ(run_held_query(open_client(cluster, 1), make_balance_query(home)),
            is_committed() ? "1" : "0");
  cluster.run_query(successor, "ROLLBACK");
}

TEST_P(EarlyRelease, SuccessorSeesAShardThatHasNotVotedYet) {
  follow_in_home_row();
  EXPECT_EQ(run_held_query(successor, make_balance_query(participant)), is_committed() ? "1" : "0");
}

// The participant logs several entries before its vote, and the scan starts after the first.
TEST_F(ParallelCommit, SuccessorsIndexScanSeesAShardThatIsStillPreparing) {
  ASSERT_EQ(cluster.run_with_retries(
                "CREATE TABLE cards (id bigint, code int, tag int, PRIMARY KEY (id, code));"
                "SELECT create_distributed_table('cards', 'id'); CREATE INDEX ON cards (id, tag)"),
            "");
  ASSERT_EQ(cluster.run_query(
                writer,
                fmt::format(
                    "INSERT INTO cards SELECT {}, code, code FROM generate_series(1, 2000) AS code",
                    participant.id)),
            "");
  start_commit();
  ASSERT_EQ(*start_and_settle(successor, "BEGIN;" + make_deposit(home)), "");
  const Reply scan = start_and_settle(
      successor, fmt::format("SELECT code FROM cards WHERE id = {} AND tag = 5", participant.id));
  EXPECT_EQ(*scan, std::nullopt);
  finish_commit(/*is_committed=*/true);
  EXPECT_EQ(cluster.wait_for_reply(scan), "5");
  cluster.run_query(successor, "ROLLBACK");
}

TEST_P(EarlyRelease, SuccessorsSnapshotSeesAShardThatHasNotVotedYet) {
  follow_in_home_row();
  EXPECT_EQ(run_held_query(successor,
                           fmt::format("SELECT sum(balance) FROM accounts WHERE id IN ({}, {})",
                                       participant.id, find_third_account().id)),
            is_committed() ? "1" : "0");
}

TEST_P(EarlyRelease, SuccessorOfASuccessorSeesAShardThatHasNotVotedYet) {
  follow_in_home_row();
  const Account& third = find_third_account();
  const Reply second_commit = start_and_settle(successor, make_deposit(third) + "COMMIT");
  SqlClient& last = open_client(cluster, 1);
  ASSERT_EQ(*start_and_settle(last, "BEGIN;" + make_deposit(third)), "");
  EXPECT_EQ(run_held_query(last, make_balance_query(participant)), is_committed() ? "1" : "0");
  EXPECT_EQ(cluster.wait_for_reply(second_commit), is_committed() ? "" : "error 40001");
}

TEST_P(EarlyRelease, UpdateFindsARowThatThePredecessorHasInserted) {
  const std::string key = cluster.run_query(
      writer,
      fmt::format("INSERT INTO accounts SELECT min(id), 7, '' FROM generate_series(100, 999) AS id "
                  "WHERE get_shard_id_for_distribution_column('accounts', id) = {} RETURNING id",
                  home.shard_id));
  start_commit();
  EXPECT_EQ(
      run_held_query(
          successor,
          fmt::format("BEGIN; UPDATE accounts SET note = '' WHERE id = {} RETURNING balance", key)),
      is_committed() ? "7" : "");
}

TEST_P(EarlyRelease, ConditionalVoteCommitsAboveItsPredecessor) {
  follow_in_home_row();
  cluster.raise_worker_clock(*participant.primary, 60s);
  const Account& third = find_third_account();
  EXPECT_EQ(run_held_query(successor, make_deposit(third) + "COMMIT"),
            is_committed() ? "" : "error 40001");
  cluster.simulator.run_for(5s);
  for (auto& worker : cluster.workers) worker.process.restart_process();
  EXPECT_EQ(read_balance(home), is_committed() ? "2" : "0");
  EXPECT_EQ(read_balance(third), is_committed() ? "1" : "0");
}

TEST_P(EarlyRelease, RecoverySettlesAConditionalVoteAfterItsPredecessor) {
  follow_in_home_row();
  cluster.raise_worker_clock(*participant.primary, 60s);
  const Account& third = find_third_account();
  start_and_settle(successor, make_deposit(third) + "COMMIT");
  if (is_committed()) {
    // The predecessor gets all votes, and no shard hears the outcome.
    cluster.simulator.block_link(*participant.primary, coordinator);
    cluster.simulator.unblock_link(coordinator, *participant.primary);
    cluster.simulator.run_for(kSettleDuration);
  }
  cluster.simulator.crash_all_processes();
  cluster.heal_cluster();
  EXPECT_EQ(cluster.run_with_retries(make_deposit(home) + make_balance_query(home)),
            is_committed() ? "3" : "1");
  EXPECT_EQ(read_balance(third), is_committed() ? "1" : "0");
}

// The home shard's primary has applied both commits and replicated neither.
TEST_F(ParallelCommit, NewPrimaryAppliesASuccessorAfterItsPredecessor) {
  start_commit();
  start_and_settle(successor, "BEGIN;" + make_deposit(find_third_account()) + make_deposit(home));
  const Reply second_commit = start_and_settle(successor, "COMMIT");
  // The successor's home shard knows its outcome, and the predecessor's is delayed.
  cluster.tap.add_listener([this, delayed_count = 0](const TappedFrame& frame) mutable {
    if (frame.is_request<proto::CommitVoteRequest>() && ++delayed_count <= 5)
      cluster.tap.stall_frame(1ms);
  });
  cluster.intercept_request<proto::FinishRequest>([&] {
    for (SimulatedProcess* follower : home.followers)
      cluster.simulator.block_link(*home.primary, *follower);
  });
  cluster.simulator.unblock_link(coordinator, *participant.primary);
  ASSERT_EQ(cluster.wait_for_reply(second_commit), "");
  cluster.simulator.run_for(kSettleDuration);
  home.primary->crash_process({.is_silent = true});
  const auto old_entry_count = std::ssize(cluster.monitor.get_committed_ids());
  EXPECT_EQ(cluster.run_with_retries(make_deposit(home) + make_balance_query(home)), "3");
  EXPECT_EQ(cluster.monitor.get_committed_ids().at(old_entry_count).second, std::stoull(id));
}

// Each successor commits one tick above its predecessor, and no log has those timestamps. The other
// clocks are ahead of their wall clocks, so they advance by only a few ticks during the failover.
TEST_F(ParallelCommit, ReadOfAllShardsSeesAChainOfSuccessorsAfterAFailover) {
  start_commit();
  std::vector<Reply> commits{commit};
  for (const Account& account : cluster.accounts) {
    if (account.primary != home.primary || account.shard_id == home.shard_id) continue;
    commits.push_back(ScenarioCluster::start_query(
        open_client(cluster), "BEGIN;" + make_deposit(account) + make_deposit(home) + "COMMIT"));
    cluster.simulator.run_for(10ms);
  }
  // The last successor has to log its votes before the partition.
  cluster.simulator.run_for(20ms);
  // The snapshot precedes the new primary's recovery.
  cluster.tap.add_listener([this, delayed_count = 0](const TappedFrame& frame) mutable {
    if (frame.is_request<proto::CommitVoteRequest>() && ++delayed_count <= 30)
      cluster.tap.stall_frame(300ms);
  });
  cluster.intercept_request<proto::FinishRequest>([&] {
    for (SimulatedProcess* follower : home.followers)
      cluster.simulator.partition_processes(*home.primary, *follower);
  });
  cluster.raise_worker_clock(*participant.primary, 60s);
  cluster.simulator.unblock_link(coordinator, *participant.primary);
  cluster.simulator.run_for(3 * kSettleDuration);
  const auto acknowledged_count =
      std::ranges::count_if(commits, [](const Reply& reply) { return *reply == ""; });
  EXPECT_GE(std::stoi(cluster.run_with_retries("SELECT max(balance) FROM accounts")),
            acknowledged_count);
  cluster.heal_cluster();
  for (const Reply& reply : commits) EXPECT_EQ(cluster.wait_for_reply(reply), "");
  EXPECT_EQ(read_balance(home), std::to_string(commits.size()));
}

// The successor's commit timestamp follows from the predecessor's, and is in no entry of `home`.
TEST_F(ParallelCommit, SuccessorIsAcknowledgedOnlyBelowADurableCeiling) {
  start_commit();
  const Reply successor_commit = start_and_settle(
      successor, "BEGIN;" + make_deposit(find_third_account()) + make_deposit(home) + "COMMIT");
  for (SimulatedProcess* follower : home.followers) {
    cluster.intercept_request<proto::FinishRequest>(
        [follower] { follower->set_delays({.log = 5 * kSettleDuration}); });
  }
  cluster.raise_worker_clock(*participant.primary, 60s);
  cluster.simulator.unblock_link(coordinator, *participant.primary);
  ASSERT_EQ(cluster.wait_for_reply(commit), "");
  cluster.simulator.run_for(kSettleDuration);
  EXPECT_EQ(*successor_commit, std::nullopt);
  cluster.heal_cluster();
  EXPECT_EQ(cluster.wait_for_reply(successor_commit), "");
}

TEST_F(ParallelCommit, RecoveryCommitsAtTheHighestVoteTimestamp) {
  start_commit();
  const auto timestamps = std::make_shared<std::map<proto::TransactionStatus::Code, Timestamp>>();
  cluster.tap.add_listener([this, timestamps](const TappedFrame& frame) {
    const auto request = frame.parse_request<proto::ReplicationRequest>();
    if (!request) return;
    for (const auto appends = parse_appends(request->appends());
         const ShardAppend& append : appends.value()) {
      for (const LogEntryView& log_entry : append.entries) {
        proto::ShardEntry entry;
        if (append.shard_id != participant.shard_id ||
            !entry.ParseFromString(std::string(log_entry.content)))
          continue;
        (*timestamps)[entry.has_vote() ? proto::TransactionStatus::VOTED
                                       : proto::TransactionStatus::COMMITTED] = entry.timestamp();
      }
    }
  });
  cluster.raise_worker_clock(*participant.primary, 60s);
  cluster.simulator.unblock_link(coordinator, *participant.primary);
  coordinator.pause_process();
  ASSERT_EQ(read_balance(home), "1");
  ASSERT_EQ(read_balance(participant), "1");
  cluster.simulator.run_for(kSettleDuration);
  EXPECT_EQ(timestamps->at(proto::TransactionStatus::COMMITTED),
            timestamps->at(proto::TransactionStatus::VOTED) + 1);
}

INSTANTIATE_TEST_SUITE_P(Predecessor, EarlyRelease, testing::Bool(),
                         [](const auto& info) { return info.param ? "Commits" : "Aborts"; });

TEST(VoidVote, AbortsAfterItsCoordinatorHasStoppedAsking) {
  ScenarioCluster cluster({.worker_count = 4, .replica_count = 1});
  const Account& shared = cluster.accounts[0];
  const Account& unavailable = cluster.find_remote_account(shared);
  const Account& third = *std::ranges::find_if(cluster.accounts, [&](const Account& account) {
    return account.primary != shared.primary && account.primary != unavailable.primary;
  });
  SqlClient& predecessor = open_client(cluster);
  SqlClient& successor = open_client(cluster, 1);
  cluster.run_query(predecessor, "BEGIN;" + make_deposit(shared) + make_deposit(unavailable));
  unavailable.primary->crash_process({.is_silent = true});
  ScenarioCluster::start_query(predecessor, "COMMIT");
  cluster.simulator.run_for(kSettleDuration);
  ASSERT_EQ(cluster.run_query(successor, "BEGIN;" + make_deposit(third) + make_deposit(shared)),
            "");
  const Reply commit = ScenarioCluster::start_query(successor, "COMMIT");
  cluster.simulator.run_for(60s);
  ASSERT_EQ(*commit, "error 08007");
  cluster.heal_cluster();
  EXPECT_EQ(cluster.run_query(successor, make_balance_query(third)), "0");
}

TEST(EarlyReleaseInOneLog, AutocommitUpdatesShareOneSyncAndOneFate) {
  for (const bool loses_primary : {false, true}) {
    ScenarioCluster cluster;
    const Account& account = cluster.accounts[0];
    for (SimulatedProcess* follower : account.followers) {
      cluster.simulator.block_link(*account.primary, *follower);
    }
    std::vector<Reply> replies;
    for (int index = 0; index < 50; ++index) {
      replies.push_back(ScenarioCluster::start_query(
          open_client(cluster),
          "UPDATE accounts SET balance = balance + 1 WHERE id = 0 RETURNING balance"));
    }
    cluster.simulator.run_for(kSettleDuration);
    EXPECT_THAT(replies, testing::Each(testing::Pointee(std::nullopt)));
    if (loses_primary) {
      account.primary->crash_process({.is_silent = true});
    } else {
      cluster.heal_cluster();
      // Fewer than 50 commits in turn could take.
      cluster.simulator.run_for(10ms);
      EXPECT_THAT(replies, testing::Each(testing::Pointee(testing::Ne(std::nullopt))));
    }
    std::set<std::string> answers;
    for (const Reply& reply : replies) answers.insert(cluster.wait_for_reply(reply));
    EXPECT_EQ(answers.size(), loses_primary ? 1 : 50);
    EXPECT_EQ(cluster.run_with_retries(make_balance_query(account)), loses_primary ? "0" : "50");
  }
}

}  // namespace
}  // namespace tessera
