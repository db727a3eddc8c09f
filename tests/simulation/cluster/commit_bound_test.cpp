// Commits, releases and locks follow the timestamp quorum: docs/internals/transactions.md.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "replication/replication.pb.h"
#include "simulation/cluster/scenario_cluster.h"
#include "transaction/messages.pb.h"

namespace tessera {
namespace {

using Account = ScenarioCluster::Account;
using Reply = ScenarioCluster::Reply;

// Writers use coordinator 0, and readers coordinator 1.
class CommitBound : public testing::Test {
 protected:
  CommitBound() {
    // Neither the coordinators' first background work nor a catalog lookup may advance a clock
    // during a scenario.
    simulator_.run_for(2500ms);
    for (SqlClient* client : {&writer_, &other_writer_, &reader_})
      EXPECT_EQ(cluster_.run_query(*client, make_balance_query(first_)), "0");
  }

  // Takes a snapshot in `reader_` that is above all earlier bounds, and that reaches no shard.
  void open_snapshot() {
    crash_controllers();
    simulator_.run_for(10ms);
    ASSERT_EQ(cluster_.run_query(reader_, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"), "1");
  }
  // The same above the hints of the next requests too.
  void open_future_snapshot() {
    crash_controllers();
    simulator_.run_for(10ms);
    const Account& third = *std::ranges::find_if(cluster_.accounts, [&](const Account& account) {
      return account.primary != first_.primary && account.primary != second_.primary;
    });
    // The error makes this clock stable, and logs nothing that would raise those of the followers.
    // A greater offset would wait for ceilings, and meanwhile spread through the heartbeats.
    cluster_.raise_worker_clock(*third.primary, 30ms);
    ASSERT_EQ(cluster_.run_query(
                  reader_, fmt::format("SELECT 1 / balance FROM accounts WHERE id = {}", third.id)),
              "error 22012");
    ASSERT_EQ(cluster_.run_query(reader_, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"), "1");
  }
  // Expects that only the snapshots after open_snapshot have the deposit on `first_`.
  void expect_deposit_after_snapshot() {
    EXPECT_EQ(cluster_.run_query(reader_, make_balance_query(first_)), "0");
    EXPECT_EQ(cluster_.run_query(reader_, "COMMIT;" + make_balance_query(first_)), "1");
  }
  // Returns the sum of all balances, for a session that has seen no timestamp.
  std::string read_total() {
    return cluster_.run_query(open_client(cluster_, 1), "SELECT sum(balance) FROM accounts");
  }
  // Pauses the writers' coordinator once it has sent a `Request`.
  template <typename Request>
  void pause_coordinator_after_request() {
    cluster_.intercept_request<Request>([this] {
      simulator_.schedule_event(0s, [this] { cluster_.coordinators[0].process.pause_process(); });
    });
  }
  // The leader makes the workers' clocks stable, and raises them to the stable timestamp.
  void crash_controllers() {
    for (SimulatedProcess* controller : cluster_.controllers) controller->crash_process();
  }
  void crash_quorum_majority() {
    crash_controllers();
    cluster_.coordinators[1].process.crash_process();
    for (SimulatedProcess* follower : first_.followers)
      simulator_.partition_processes(cluster_.coordinators[0].process, *follower);
  }

  ScenarioCluster cluster_;
  Simulator& simulator_ = cluster_.simulator;
  const Account& first_ = cluster_.accounts[0];
  const Account& second_ = cluster_.find_remote_account(first_);
  SqlClient& writer_ = open_client(cluster_, 0);
  SqlClient& other_writer_ = open_client(cluster_, 0);
  SqlClient& reader_ = open_client(cluster_, 1);
};

TEST_F(CommitBound, CommitFollowsASnapshotAfterItsLastStatement) {
  ASSERT_EQ(cluster_.run_query(writer_, "BEGIN;" + make_deposit(first_)), "");
  open_snapshot();
  ASSERT_EQ(cluster_.run_query(writer_, "COMMIT"), "");
  expect_deposit_after_snapshot();
}

TEST_F(CommitBound, AutocommitStatementFollowsASnapshot) {
  open_future_snapshot();
  ASSERT_EQ(cluster_.run_query(writer_, make_deposit(first_)), "");
  expect_deposit_after_snapshot();
}

TEST_F(CommitBound, CommitOfALongRoutineFollowsASnapshotDuringThatRoutine) {
  // Afterwards, no background round raises the clocks of the workers.
  simulator_.run_for(1s);
  for (SimulatedProcess* controller : cluster_.controllers) controller->crash_process();
  const Reply commit = ScenarioCluster::start_query(
      writer_, "DO $$ BEGIN " + make_deposit(first_) + "PERFORM pg_sleep(0.1); END $$");
  simulator_.run_for(40ms);
  open_snapshot();
  ASSERT_FALSE(commit->has_value());
  ASSERT_EQ(cluster_.wait_for_reply(commit), "");
  expect_deposit_after_snapshot();
}

TEST_F(CommitBound, RecoveredParallelCommitFollowsASnapshot) {
  ASSERT_EQ(cluster_.run_query(writer_, "BEGIN;" + make_deposit(first_) + make_deposit(second_)),
            "");
  open_snapshot();
  pause_coordinator_after_request<proto::PrepareRequest>();
  const Reply commit = ScenarioCluster::start_query(writer_, "COMMIT");
  simulator_.run_for(20ms);
  ASSERT_FALSE(commit->has_value());
  cluster_.coordinators[0].process.crash_process();
  simulator_.run_for(1s);
  expect_deposit_after_snapshot();
}

// The parameter ends the transaction or its savepoint. An empty one disconnects.
class ReleaseBound : public CommitBound, public testing::WithParamInterface<const char*> {};

TEST_P(ReleaseBound, WaitingWriteFollowsASnapshotBeforeTheRelease) {
  const std::string release = GetParam();
  ASSERT_EQ(
      cluster_.run_query(other_writer_,
                         fmt::format("BEGIN; {} SELECT id FROM accounts WHERE id = {} FOR UPDATE",
                                     release.ends_with(" s") ? "SAVEPOINT s;" : "", first_.id)),
      "0");
  const Reply deposit = ScenarioCluster::start_query(writer_, make_deposit(first_));
  open_future_snapshot();
  ASSERT_FALSE(deposit->has_value());
  if (release.empty()) {
    other_writer_.close_session();
  } else {
    ASSERT_EQ(cluster_.run_query(other_writer_, release),
              release.starts_with("SELECT") ? "error 22012" : "");
  }
  ASSERT_EQ(cluster_.wait_for_reply(deposit), "");
  expect_deposit_after_snapshot();
}

INSTANTIATE_TEST_SUITE_P(Releases, ReleaseBound,
                         testing::Values("ROLLBACK", "ROLLBACK TO s", "COMMIT", "SELECT 1 / 0",
                                         ""));

TEST_F(CommitBound, AcknowledgedCommitIsStable) {
  crash_controllers();
  cluster_.raise_worker_clock(*first_.primary, 1h);
  simulator_.block_link(cluster_.coordinators[1].process, *first_.primary);
  // The round for the commit timestamp would otherwise overtake the reader's.
  cluster_.coordinators[0].process.set_delays({.network = 20ms});
  ASSERT_EQ(cluster_.run_query(writer_, make_deposit(first_)), "");
  simulator_.heal_partitions();
  EXPECT_EQ(read_total(), "1");
}

// The parameter reveals the deposit on account 0, which has the balance 1.
class RevealedCommit : public CommitBound,
                       public testing::WithParamInterface<std::pair<const char*, const char*>> {};

TEST_P(RevealedCommit, IsInLaterSnapshotsAlthoughItsCoordinatorIsPaused) {
  crash_controllers();
  const std::string id =
      cluster_.run_query(writer_, "BEGIN;" + make_deposit(first_) + "SELECT txid_current()");
  cluster_.raise_worker_clock(*first_.primary, 1h);
  pause_coordinator_after_request<proto::CommitRequest>();
  const Reply commit = ScenarioCluster::start_query(writer_, "COMMIT");
  simulator_.run_for(20ms);
  cluster_.coordinators[1].process.set_delays({.network = 2ms});
  const auto& [query, result] = GetParam();
  ASSERT_EQ(cluster_.run_query(reader_, fmt::format(fmt::runtime(query), id)), result);
  EXPECT_EQ(read_total(), "1");
  EXPECT_FALSE(commit->has_value());
}

INSTANTIATE_TEST_SUITE_P(
    Answers, RevealedCommit,
    testing::Values(std::pair("SELECT balance FROM accounts WHERE id = 0", "1"),
                    std::pair("BEGIN; SELECT balance FROM accounts WHERE id = 0 FOR SHARE", "1"),
                    std::pair("UPDATE accounts SET balance = 1 / (balance - 1) WHERE id = 0",
                              "error 22012"),
                    std::pair("SELECT txid_status({})", "committed")));

TEST_F(CommitBound, PredecessorOfAnEarlyReleaseIsInLaterSnapshots) {
  crash_controllers();
  ASSERT_EQ(cluster_.run_query(writer_, "BEGIN;" + make_deposit(first_)), "");
  const Reply update = ScenarioCluster::start_query(reader_, "BEGIN;" + make_deposit(first_));
  simulator_.run_for(10ms);
  // It is within the disk ceilings of the members, which would otherwise wait for their logs.
  cluster_.raise_worker_clock(*first_.primary, 500ms);
  // The lease must cover the raised clock before the followers stop.
  ASSERT_EQ(cluster_.run_query(other_writer_, make_balance_query(first_)), "0");
  for (SimulatedProcess* follower : first_.followers) follower->set_delays({.log = 50ms});
  pause_coordinator_after_request<proto::CommitRequest>();
  ScenarioCluster::start_query(writer_, "COMMIT");
  const Duration commit_time = simulator_.get_elapsed_time();
  ASSERT_EQ(cluster_.wait_for_reply(update), "");
  ASSERT_LT(simulator_.get_elapsed_time() - commit_time, 50ms) << "the release was not early";
  EXPECT_EQ(read_total(), "1");
}

TEST_F(CommitBound, WriteThatFindsNoRowIsRepeatedAtTheBound) {
  constexpr int kStatementCount = 5;
  int request_count = 0;
  cluster_.tap.add_listener([&](const TappedFrame& frame) {
    const auto request = frame.parse_request<proto::ExecuteRequest>();
    request_count += request && request->has_locking() && !request->run_program().commits() ? 1 : 0;
  });
  for (int count = 0; count < kStatementCount; ++count) {
    // The bound is above the hint of coordinator 0, unless a background round has intervened, and
    // within the ceiling of `first_.primary`.
    cluster_.raise_worker_clock(*second_.primary, 40ms);
    ASSERT_EQ(cluster_.run_query(reader_, make_deposit(second_)), "");
    ASSERT_EQ(
        cluster_.run_query(writer_, "BEGIN; DELETE FROM accounts WHERE id = 0 AND balance = 7"),
        "");
    ASSERT_EQ(cluster_.run_query(writer_, "COMMIT"), "");
    simulator_.run_for(50ms);
  }
  EXPECT_GT(request_count, kStatementCount);
}

TEST_F(CommitBound, LockThatFindsNoRowBesideAnInsertPrecedesADelayedCommit) {
  ASSERT_EQ(cluster_.run_query(writer_,
                               "CREATE TABLE notes (id int, part int, body text,"
                               " PRIMARY KEY (id, part));"
                               "SELECT create_distributed_table('notes', 'id') IS NULL"),
            "f");
  // The first chunk of 4 MiB is in flight when the request for the lock is sent.
  const std::string insertion = fmt::format(
      "BEGIN; INSERT INTO notes SELECT {0}, part, repeat('x', 1000000)"
      " FROM generate_series(1, 6) part UNION ALL SELECT {0}, 0, ''"
      " FROM (SELECT id FROM accounts WHERE id = {1} AND balance = 1 FOR UPDATE) locked_accounts",
      second_.id, first_.id);
  // Loads the definitions into the caches.
  ASSERT_EQ(cluster_.run_query(writer_, insertion + "; ROLLBACK"), "");
  SqlClient& delayed_writer = open_client(cluster_, 1);
  for (SqlClient* client : {&delayed_writer, &reader_})
    ASSERT_EQ(cluster_.run_query(*client, make_balance_query(first_)), "0");
  simulator_.run_for(1s);

  simulator_.block_link(cluster_.coordinators[1].process, *first_.primary);
  const Reply deposit = ScenarioCluster::start_query(delayed_writer, make_deposit(first_));
  open_future_snapshot();
  ASSERT_EQ(cluster_.run_query(writer_, insertion), "");
  ASSERT_FALSE(deposit->has_value());
  simulator_.heal_partitions();
  ASSERT_EQ(cluster_.wait_for_reply(deposit), "");
  // The INSERT has followed the snapshot, and has not found the deposit.
  expect_deposit_after_snapshot();
}

TEST_F(CommitBound, WriteBelowTheBoundAppliesOnce) {
  for (const Duration offset : {Duration(40ms), Duration(1h)}) {
    cluster_.raise_worker_clock(*second_.primary, offset);
    ASSERT_EQ(cluster_.run_query(reader_, make_deposit(second_)), "");
    EXPECT_EQ(cluster_.run_query(writer_, "BEGIN;" + make_deposit(first_)), "");
    EXPECT_EQ(cluster_.run_query(writer_, "COMMIT"), "");
  }
  EXPECT_EQ(cluster_.run_query(reader_, make_balance_query(first_)), "2");
}

TEST(CommitRounds, OverlapTheRequestsOfATransaction) {
  constexpr Duration kRoundTrip = 4ms;
  ScenarioCluster cluster({.simulator = {.min_network_latency = kRoundTrip / 2,
                                         .max_network_latency = kRoundTrip / 2,
                                         .max_blocking_delay = 50us}});
  const std::string first = make_deposit(cluster.accounts[0]);
  const std::string second = make_deposit(cluster.find_remote_account(cluster.accounts[0]));
  // A commit takes one round trip to its shards, and one for their replication.
  const std::vector<std::pair<std::string, int>> texts_and_round_trip_counts = {
      {first, 3},     {"BEGIN;" + first, 1}, {second, 1},
      {"COMMIT", 3},  {first + second, 4},   {"BEGIN; INSERT INTO accounts VALUES (64, 0)", 1},
      {"ROLLBACK", 1}};
  SqlClient& client = open_client(cluster);
  // The minimum omits the renewals of leases and caches.
  std::vector<Duration> durations(texts_and_round_trip_counts.size(), Duration::max());
  for (int count = 0; count < 10; ++count) {
    for (size_t index = 0; index < durations.size(); ++index) {
      const Duration start_time = cluster.simulator.get_elapsed_time();
      ASSERT_EQ(cluster.run_query(client, texts_and_round_trip_counts[index].first), "");
      durations[index] =
          std::min(durations[index], cluster.simulator.get_elapsed_time() - start_time);
      cluster.simulator.run_for(2 * kRoundTrip);
    }
  }
  for (size_t index = 0; index < durations.size(); ++index) {
    const auto& [text, round_trip_count] = texts_and_round_trip_counts[index];
    EXPECT_EQ(durations[index] / kRoundTrip, round_trip_count) << text;
  }
}

TEST_F(CommitBound, StatementsWithoutAMajorityFailAndReleaseTheirLocks) {
  ASSERT_EQ(cluster_.run_query(writer_, "BEGIN;" + make_deposit(first_)), "");
  crash_quorum_majority();
  EXPECT_EQ(cluster_.run_query(writer_, "COMMIT"), "error 40001");
  EXPECT_EQ(cluster_.run_query(writer_, make_deposit(first_)), "error 40001");
  EXPECT_EQ(cluster_.run_query(writer_, "BEGIN;" + make_deposit(first_)), "error 40001");
  EXPECT_EQ(cluster_.run_query(writer_, "ROLLBACK; SELECT 1"), "1");
  cluster_.heal_cluster();
  EXPECT_EQ(cluster_.run_with_retries(make_deposit(first_) + make_balance_query(first_)), "1");
}

TEST_F(CommitBound, CommitThatLosesTheMajorityHasAnUnknownOutcome) {
  ASSERT_EQ(cluster_.run_query(writer_, "BEGIN;" + make_deposit(first_)), "");
  cluster_.raise_worker_clock(*first_.primary, 1h);
  cluster_.intercept_request<proto::CommitRequest>(
      [this] { simulator_.schedule_event(0s, [this] { crash_quorum_majority(); }); });
  EXPECT_EQ(cluster_.run_query(writer_, "COMMIT"), "error 08007");
  EXPECT_EQ(cluster_.run_query(writer_, "SELECT 1"), "1");
  cluster_.heal_cluster();
  EXPECT_EQ(cluster_.run_with_retries(make_balance_query(first_)), "1");
}

// The parameter would succeed, or violate the key, on the former primary of account 0.
class FormerPrimary : public CommitBound, public testing::WithParamInterface<const char*> {};

TEST_P(FormerPrimary, AnswersNothingAfterItsSuccessorHasGrantedALock) {
  SimulatedProcess& former = *first_.primary;
  SimulatedProcess& stale_coordinator = cluster_.coordinators[0].process;
  const std::string lock = "BEGIN; SELECT id FROM accounts WHERE id = 0 FOR KEY SHARE";
  ASSERT_EQ(cluster_.run_query(other_writer_, lock), "0");
  const std::string id = cluster_.run_query(other_writer_, "SELECT txid_current()");
  if (GetParam() == std::string_view("COMMIT")) {
    ASSERT_EQ(cluster_.run_query(writer_, lock), "0");
  }
  // The wall clocks do not reach the ceiling, and no client learns of it.
  cluster_.raise_worker_clock(former, 1h);
  ASSERT_EQ(cluster_.run_query(open_client(cluster_, 1), make_balance_query(first_)), "0");
  for (SimulatedProcess* process : cluster_.list_processes()) {
    if (process != &former && process != &stale_coordinator)
      simulator_.partition_processes(former, *process);
  }
  for (SimulatedProcess* controller : cluster_.controllers)
    simulator_.partition_processes(stale_coordinator, *controller);
  former.pause_process();
  stale_coordinator.pause_process();
  const Duration pause_time = simulator_.get_elapsed_time();
  bool has_fence = false;
  cluster_.tap.add_listener([&](const TappedFrame& frame) {
    const auto request = frame.parse_request<proto::ReplicationRequest>();
    has_fence |= request && !request->fences().empty();
  });
  ASSERT_TRUE(simulator_.run_until([&] { return has_fence; }));
  const std::string primary_query =
      fmt::format("SELECT primary_worker FROM tessera_shards WHERE shard_id = {}", first_.shard_id);
  while (cluster_.run_query(reader_, primary_query) == former.get_name()) simulator_.run_for(1ms);
  crash_controllers();
  ASSERT_EQ(cluster_.run_query(reader_, "BEGIN; SELECT id FROM accounts WHERE id = 0 FOR UPDATE"),
            "0");
  for (SimulatedProcess* process : {&former, &stale_coordinator})
    process->resume_with_stopped_clocks(simulator_.get_elapsed_time() - pause_time);

  const Reply reply =
      ScenarioCluster::start_query(writer_, fmt::format(fmt::runtime(GetParam()), id));
  simulator_.run_for(1s);
  // The successor makes the statement wait, or reports the abort.
  const std::string result = reply->value_or("error 40001");
  EXPECT_TRUE(result == "error 40001" || result == "aborted") << result;
}

INSTANTIATE_TEST_SUITE_P(
    Statements, FormerPrimary,
    testing::Values("BEGIN; SELECT id FROM accounts WHERE id = 0 FOR SHARE",
                    "SELECT id FROM accounts WHERE id = 0 FOR SHARE",
                    "BEGIN; UPDATE accounts SET balance = 1 WHERE id = 0",
                    "BEGIN; UPDATE accounts SET balance = 1 / balance WHERE id = 0",
                    "BEGIN; UPDATE accounts SET balance = 1 WHERE id IN (0, 0) AND note = ''",
                    "SELECT txid_status({})", "COMMIT"));

}  // namespace
}  // namespace tessera
