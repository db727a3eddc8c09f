// Directed scenarios for the resolved timestamp and the stream of committed changes.

#include <fmt/core.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "changes/change_messages.pb.h"
#include "changes/slot_lag_clock.h"
#include "coordinator/logical/lsn.h"
#include "metadata/heartbeat.pb.h"
#include "rpc/rpc_node.h"
#include "simulation/cluster/scenario_cluster.h"
#include "simulation/cluster/subscriber.h"
#include "transaction/messages.pb.h"

namespace tessera {
namespace {

class ChangeStream : public testing::Test {
 protected:
  ChangeStream() {
    simulator_.run_task(client_.get_loop(), subscriber_.start_subscription(client_));
  }
  ~ChangeStream() override { simulator_.crash_all_processes(); }

  void run_statement(const std::string& text) {
    simulator_.run_task(client_.get_loop(), client_.execute_with_retries(text));
  }
  // A leader would pass an advanced clock on to the other workers.
  void crash_controllers() {
    for (SimulatedProcess* controller : cluster_.controllers) controller->crash_process();
  }
  void expect_equal_copy() {
    subscriber_.is_paused = false;
    EXPECT_TRUE(simulator_.run_task(client_.get_loop(), subscriber_.wait_for_table(client_)));
    EXPECT_EQ(subscriber_.violations, std::vector<std::string>());
  }
  void expect_first_deposit_before_second() { expect_deposit_before_second(first_); }
  void expect_deposit_before_second(const ScenarioCluster::Account& first) {
    cluster_.heal_cluster();
    subscriber_.check_rows = [this, id = first.id] {
      const auto is_first_unchanged = [&](const std::vector<std::string>& row) {
        return row[0] == std::to_string(id) && row[1] == "0";
      };
      EXPECT_TRUE(std::ranges::none_of(subscriber_.rows, is_first_unchanged));
    };
    expect_equal_copy();
    EXPECT_EQ(subscriber_.transaction_count, 2);
  }

  ScenarioCluster cluster_{
      {.worker_count = 7, .spill = {.shard_memory_size = 2000, .batch_row_count = 1}}};
  Simulator& simulator_ = cluster_.simulator;
  SqlClient& client_ = open_client(cluster_);
  Subscriber subscriber_{cluster_, "accounts"};
  const ScenarioCluster::Account& first_ = cluster_.accounts[0];
  const ScenarioCluster::Account& second_ = cluster_.find_remote_account(first_);
};

// The parameter is whether a worker's wall clock steps. Otherwise only its logical clock does.
class ClockStep : public ChangeStream, public testing::WithParamInterface<bool> {
 protected:
  void advance_clock(SimulatedProcess& worker, Duration offset) {
    if (GetParam()) {
      worker.shift_wall_clock(offset);
    } else {
      cluster_.raise_worker_clock(worker, offset);
    }
  }
  // `query`, unless it is empty, runs before each commit.
  void expect_commits_within_two_rounds(const std::string& query) {
    subscriber_.is_paused = true;
    simulator_.run_for(10s);
    advance_clock(*first_.primary, 1h);
    subscriber_.is_paused = false;
    for (int count = 1; count <= 30; ++count) {
      if (!query.empty()) run_statement(query);
      run_statement(make_deposit(first_));
      ASSERT_TRUE(
          simulator_.run_until([&] { return subscriber_.transaction_count == count; }, 250ms));
    }
    expect_equal_copy();
  }
};

INSTANTIATE_TEST_SUITE_P(ChangeStream, ClockStep, testing::Bool());

TEST_P(ClockStep, CommitArrivesWithinTwoRoundsDespiteAWallClockThatIsAhead) {
  expect_commits_within_two_rounds(/*query=*/"");
}

TEST_P(ClockStep, CommitArrivesWithinTwoRoundsBesideSnapshots) {
  expect_commits_within_two_rounds("SELECT sum(balance) FROM accounts");
}

TEST_F(ChangeStream, LargeTransactionArrivesWholeAfterItsMerge) {
  subscriber_.check_rows = [this] { EXPECT_EQ(subscriber_.rows.size(), 3000); };
  run_statement("INSERT INTO accounts SELECT generate_series(64, 2999), 0");
  expect_equal_copy();
}

TEST_F(ChangeStream, BacklogOfSeveralBatchesIsReadInSpansThatNoLoopExceeds) {
  const std::string note(1500, 'x');
  subscriber_.is_paused = true;
  for (int count = 0; count < 3000; ++count) {
    run_statement(fmt::format("UPDATE accounts SET balance = {}, note = '{}' WHERE id = {}", count,
                              note, count % 2 == 0 ? first_.id : count % 64));
  }
  std::set<std::pair<Timestamp, Timestamp>> ranges;
  cluster_.tap.add_listener([&](const TappedFrame& frame) {
    if (const auto request = frame.parse_request<proto::ChangeBatchRequest>())
      ranges.emplace(request->first_timestamp(), request->last_timestamp());
  });
  expect_equal_copy();
  EXPECT_EQ(subscriber_.transaction_count, 3000);
  ASSERT_GE(ranges.size(), 4);
  // Only the first two batches, which precede the estimate of a span, can end early.
  const auto overlaps_next = [](const auto& left, const auto& right) {
    return left.second >= right.first;
  };
  EXPECT_EQ(std::adjacent_find(std::next(ranges.begin(), 2), ranges.end(), overlaps_next),
            ranges.end());
}

TEST_F(ChangeStream, PausedConsumerGetsTheChangesOfADroppedRelationAfterARestart) {
  subscriber_.is_paused = true;
  simulator_.run_for(1s);
  run_statement(make_deposit(first_));
  run_statement("UPDATE accounts SET note = 'a'; ALTER TABLE accounts ALTER balance TYPE numeric");
  run_statement(make_deposit(second_));
  simulator_.run_for(15s);
  for (auto& worker : cluster_.workers) worker.process.crash_process({.is_power_loss = true});
  simulator_.run_for(1s);
  cluster_.heal_cluster();
  simulator_.run_for(15s);
  ASSERT_EQ(subscriber_.transaction_count, 0);
  expect_equal_copy();
  EXPECT_EQ(subscriber_.transaction_count, 3);
}

TEST_F(ChangeStream, WorkerWithoutReplicasKeepsTheHorizonDuringAnOutage) {
  subscriber_.is_paused = true;
  simulator_.run_for(1s);
  run_statement(make_deposit(first_));
  for (auto& worker : cluster_.workers) worker.process.crash_process();
  cluster_.add_worker();
  simulator_.run_for(40s);
  cluster_.heal_cluster();
  simulator_.run_for(5s);
  expect_equal_copy();
}

// A step of the wall clocks counts as lag only after this time, at one check per second.
constexpr Duration kStepGracePeriod = SlotLagClock::kWindowSize * 1s;

TEST_F(ChangeStream, DefaultLagLimitFollowsTheMajorityOfTheWallClocks) {
  const std::string query = "SELECT wal_status FROM pg_replication_slots";
  subscriber_.is_paused = true;
  simulator_.run_for(1s);
  first_.primary->shift_wall_clock(48h);
  simulator_.run_for(kStepGracePeriod + 10s);
  EXPECT_EQ(cluster_.run_with_retries(query), "reserved");
  for (auto& worker : cluster_.workers) worker.process.shift_wall_clock(48h);
  simulator_.run_for(kStepGracePeriod - 2s);
  EXPECT_EQ(cluster_.run_with_retries(query), "reserved");
  simulator_.run_for(7s);
  EXPECT_EQ(cluster_.run_with_retries(query), "lost");
}

TEST_F(ChangeStream, ClockStepsWithoutControllersInvalidateNoCurrentSlot) {
  const std::string query = "SELECT wal_status FROM pg_replication_slots";
  simulator_.run_for(5s);
  crash_controllers();
  // Only the sum of the steps exceeds the limit of a day.
  for (int count = 0; count < 4; ++count) {
    for (auto& worker : cluster_.workers) worker.process.shift_wall_clock(10h);
    simulator_.run_for(5s);
  }
  ASSERT_EQ(cluster_.run_with_retries(query), "reserved");
  subscriber_.is_paused = true;
  cluster_.heal_cluster();
  simulator_.run_for(10s);
  subscriber_.is_paused = false;
  simulator_.run_for(60s);
  EXPECT_EQ(cluster_.run_with_retries(query), "reserved");
  subscriber_.is_paused = true;
  simulator_.run_for(1s);
  for (auto& worker : cluster_.workers) worker.process.shift_wall_clock(25h);
  simulator_.run_for(60s);
  EXPECT_EQ(cluster_.run_with_retries(query), "lost");
}

TEST_F(ChangeStream, SingleClockStepInvalidatesNoCurrentSlot) {
  for (int count = 0; count < 6; ++count) {
    simulator_.run_for(40s + 170ms);
    for (auto& worker : cluster_.workers) worker.process.shift_wall_clock(25h);
  }
  simulator_.run_for(40s);
  EXPECT_EQ(cluster_.run_with_retries("SELECT wal_status FROM pg_replication_slots"), "reserved");
}

TEST_F(ChangeStream, ConsecutiveClockStepsInvalidateNoCurrentSlot) {
  simulator_.run_for(5s);
  // The client confirms nothing between the steps.
  subscriber_.is_paused = true;
  for (int count = 0; count < 2; ++count) {
    for (auto& worker : cluster_.workers) worker.process.shift_wall_clock(25h);
    simulator_.run_for(3s);
  }
  subscriber_.is_paused = false;
  simulator_.run_for(60s);
  EXPECT_EQ(cluster_.run_with_retries("SELECT wal_status FROM pg_replication_slots"), "reserved");
}

TEST_F(ChangeStream, RepeatedClockStepsKeepNoLaggingSlot) {
  subscriber_.is_paused = true;
  simulator_.run_for(1s);
  // A step is always within its grace period, and their sum exceeds a day after 30 s.
  for (int count = 0; count < 12; ++count) {
    for (auto& worker : cluster_.workers) worker.process.shift_wall_clock(5h);
    simulator_.run_for(5s);
  }
  EXPECT_EQ(cluster_.run_with_retries("SELECT wal_status FROM pg_replication_slots"), "lost");
}

TEST_F(ChangeStream, ConfirmingTheNextLsnSkipsNoCommitOfTheNextNanosecond) {
  // A clock that is ahead of the hints advances in steps of 1.
  subscriber_.is_paused = true;
  simulator_.run_for(10s);
  cluster_.raise_worker_clock(*first_.primary, 1h);
  run_statement(make_deposit(first_));
  std::vector<SqlClient*> clients;
  for (const ScenarioCluster::Account& account : cluster_.accounts) {
    if (account.shard_id != first_.shard_id) continue;
    SqlClient& client = *clients.emplace_back(&open_client(cluster_));
    simulator_.run_task(client.get_loop(),
                        client.execute_with_retries("BEGIN; " + make_deposit(account)));
  }
  for (SqlClient* client : clients) ScenarioCluster::start_query(*client, "COMMIT");
  simulator_.run_for(100ms);
  subscriber_.confirms_next_lsn = true;
  expect_equal_copy();
  const std::vector<Timestamp>& timestamps = subscriber_.commit_timestamps;
  EXPECT_EQ(timestamps.size(), 1 + clients.size());
  const auto is_successor = [](Timestamp first, Timestamp second) { return second == first + 1; };
  EXPECT_NE(std::ranges::adjacent_find(timestamps, is_successor), timestamps.end())
      << testing::PrintToString(timestamps);
}

TEST_F(ChangeStream, WriteIgnoresTheDefinitionNumbersOfACommitWithTheSameTimestamp) {
  constexpr int kRoundCount = 80;
  run_statement("CREATE TABLE others (id int)");
  SqlClient& writer = open_client(cluster_);
  const auto make_insertion = [](int id) {
    return fmt::format("INSERT INTO accounts VALUES ({}, 0)", id);
  };
  // The other clocks then advance in steps of 1.
  subscriber_.is_paused = true;
  simulator_.run_for(10s);
  cluster_.raise_worker_clock(*first_.primary, 1h);
  run_statement(make_deposit(first_));
  for (int round = 0; round < kRoundCount; ++round) {
    // Two schema changes can have the same timestamp only if their home shards differ.
    run_statement("BEGIN;" + make_deposit(first_) +
                  "ALTER PUBLICATION accounts DROP TABLE accounts;"
                  "ALTER PUBLICATION accounts ADD TABLE accounts;" +
                  make_insertion(1000 + round));
    ASSERT_EQ(cluster_.run_query(writer, "BEGIN;" + make_deposit(second_) +
                                             "COMMENT ON TABLE others IS 'text';" +
                                             make_insertion(2000 + round)),
              "");
    const Timestamp timestamp =
        first_.primary->get_loop(0).get_wall_time() + Duration(2h + round * 1min).count();
    for (SimulatedProcess* home : {first_.primary, second_.primary})
      cluster_.raise_worker_clock(*home, Duration(timestamp - home->get_loop(0).get_wall_time()));
    const auto reply = ScenarioCluster::start_query(writer, "COMMIT");
    ASSERT_EQ(cluster_.run_query(client_, "COMMIT"), "");
    ASSERT_EQ(cluster_.wait_for_reply(reply), "");
  }
  expect_equal_copy();
  // Commits with the same timestamp arrive as one transaction.
  EXPECT_LT(subscriber_.transaction_count, 1 + 2 * kRoundCount);
}

TEST_F(ChangeStream, SpilledInsertionsFollowTheDdlOfTheirTransaction) {
  run_statement(R"(BEGIN; ALTER PUBLICATION accounts DROP TABLE accounts;
      INSERT INTO accounts SELECT generate_series(100, 299), 0;
      ALTER PUBLICATION accounts ADD TABLE accounts;
      INSERT INTO accounts SELECT generate_series(300, 399), 0; COMMIT)");
  ASSERT_TRUE(simulator_.run_until([&] { return subscriber_.transaction_count == 1; }));
  // Only the second insertion is published.
  EXPECT_EQ(subscriber_.rows.size(), 164);
}

TEST_F(ChangeStream, SpilledUpdatesOfPendingVersionsFollowTheDdlOfTheirTransaction) {
  run_statement(R"(BEGIN; INSERT INTO accounts SELECT generate_series(100, 299), 0;
      ALTER PUBLICATION accounts DROP TABLE accounts;
      UPDATE accounts SET balance = 1 WHERE id >= 100;
      ALTER PUBLICATION accounts ADD TABLE accounts; COMMIT)");
  ASSERT_TRUE(simulator_.run_until([&] { return subscriber_.transaction_count == 1; }));
  EXPECT_GT(PathCounts(cluster_.monitor.get_path_counts())["pending version"], 0);
  EXPECT_EQ(subscriber_.rows.size(), 264);
  // The updates are not published.
  for (const std::vector<std::string>& row : subscriber_.rows) ASSERT_EQ(row[1], "0");
}

TEST_F(ChangeStream, UnpublishedRowsNeedNoPages) {
  cluster_.tap.add_listener(
      [](const TappedFrame& frame) { EXPECT_FALSE(frame.is_request<proto::ChangePageRequest>()); });
  run_statement("CREATE TABLE audit AS SELECT generate_series(1, 5000) AS id");
  run_statement(make_deposit(first_));
  expect_equal_copy();
}

TEST_P(ClockStep, CommitFollowsOneWhoseCoordinatorIsCutOffFromItsWorker) {
  subscriber_.is_paused = true;
  simulator_.run_for(10s);
  SqlClient other_client(cluster_.coordinators[1]);
  // A follower of the first shard would get the timestamp from its log.
  const auto second = std::ranges::find_if(cluster_.accounts, [&](const auto& account) {
    return account.primary != first_.primary &&
           !std::ranges::count(first_.followers, account.primary);
  });
  ASSERT_NE(second, cluster_.accounts.end());
  ASSERT_EQ(cluster_.run_query(other_client, make_balance_query(*second)), "0");
  crash_controllers();
  simulator_.partition_processes(cluster_.coordinators[0].process, *second->primary);
  advance_clock(*first_.primary, 1h);
  const auto start_time = client_.get_loop().get_time();
  ASSERT_EQ(cluster_.run_query(client_, make_deposit(first_)), "");
  EXPECT_LT(client_.get_loop().get_time() - start_time, 100ms);
  ASSERT_EQ(cluster_.run_query(other_client, make_deposit(*second)), "");
  expect_first_deposit_before_second();
}

TEST_P(ClockStep, CommitFollowsOneWhoseCoordinatorIsCutOffFromItsWorkerAndCoordinator) {
  subscriber_.is_paused = true;
  simulator_.run_for(10s);
  SqlClient other_client(cluster_.coordinators[1]);
  ASSERT_EQ(cluster_.run_query(other_client, make_balance_query(second_)), "0");
  crash_controllers();
  for (SimulatedProcess* process : {second_.primary, &cluster_.coordinators[1].process})
    simulator_.partition_processes(cluster_.coordinators[0].process, *process);
  advance_clock(*first_.primary, 3s);
  const auto start_time = client_.get_loop().get_time();
  ASSERT_EQ(cluster_.run_query(client_, make_deposit(first_)), "");
  EXPECT_LT(client_.get_loop().get_time() - start_time, 100ms);
  ASSERT_EQ(cluster_.run_query(other_client, make_deposit(second_)), "");
  expect_first_deposit_before_second();
}

// A partition separates the replicas of `second_` and coordinator 1 from all other nodes.
class IsolatedMajority : public ChangeStream {
 protected:
  void SetUp() override {
    subscriber_.is_paused = true;
    isolated_.push_back(second_.primary);
    const auto is_isolated = [&](const SimulatedProcess* process) {
      return std::ranges::count(isolated_, process) != 0;
    };
    const auto found = std::ranges::find_if(cluster_.accounts, [&](const auto& account) {
      return !is_isolated(account.primary) && !std::ranges::all_of(account.followers, is_isolated);
    });
    ASSERT_NE(found, cluster_.accounts.end());
    connected_ = &*found;
    isolated_.push_back(&cluster_.coordinators[1].process);
  }
  // A wall clock alone moves no timestamp, so the logical clock of `worker` follows it.
  void step_clocks(SimulatedProcess& worker, Duration offset) {
    worker.shift_wall_clock(offset);
    cluster_.raise_worker_clock(worker, 0s);
  }
  void shift_wall_clock(Duration offset) {
    step_clocks(*connected_->primary, offset);
    simulator_.run_for(20s);
  }
  void start_partition() {
    // This caches the table and reserves ids.
    ASSERT_EQ(cluster_.run_query(other_client_, "BEGIN;" + make_deposit(second_) + "ROLLBACK"), "");
    for (SimulatedProcess* process : isolated_) simulator_.isolate_process(*process);
    for (SimulatedProcess* source : isolated_) {
      for (SimulatedProcess* target : isolated_) simulator_.unblock_link(*source, *target);
    }
  }
  // Exactly one side has a majority of the timestamp quorum, and commits.
  void expect_ordered_commits() {
    simulator_.run_for(5s);
    const std::string first_reply = cluster_.run_query(client_, make_deposit(*connected_));
    const std::string second_reply = cluster_.run_query(other_client_, make_deposit(second_));
    ASSERT_THAT((std::array{first_reply, second_reply}),
                testing::UnorderedElementsAre("", "error 40001"));
    cluster_.heal_cluster();
    if (!first_reply.empty()) run_statement(make_deposit(*connected_));
    if (!second_reply.empty()) run_statement(make_deposit(second_));
    expect_deposit_before_second(second_reply.empty() ? second_ : *connected_);
  }

  std::vector<SimulatedProcess*> isolated_ = second_.followers;
  const ScenarioCluster::Account* connected_ = nullptr;
  SqlClient& other_client_ = open_client(cluster_, 1);
};

TEST_F(IsolatedMajority, CommitFollowsOneFromAFasterClock) {
  shift_wall_clock(1h);
  start_partition();
  expect_ordered_commits();
}

TEST_F(IsolatedMajority, CommitFollowsOneAfterAClockStepInThePartition) {
  simulator_.run_for(10s);
  start_partition();
  step_clocks(*connected_->primary, 1h);
  expect_ordered_commits();
}

TEST_F(IsolatedMajority, CommitFollowsOneAfterAClockStepOfAWorkerWithoutReplicas) {
  cluster_.add_worker();
  simulator_.run_for(10s);
  start_partition();
  step_clocks(cluster_.workers.back().process, 1h);
  expect_ordered_commits();
}

TEST_F(IsolatedMajority, CommitFollowsOneAfterARestartWithAFasterClock) {
  simulator_.run_for(10s);
  start_partition();
  connected_->primary->crash_process();
  connected_->primary->shift_wall_clock(1h);
  connected_->primary->restart_process();
  expect_ordered_commits();
}

TEST_F(IsolatedMajority, CommitFollowsOneFromACorrectedClock) {
  shift_wall_clock(1h);
  shift_wall_clock(-1h);
  start_partition();
  // Each read advances the worker's clock by at least 1 ns.
  for (int count = 0; count < 1000; ++count) run_statement(make_balance_query(*connected_));
  expect_ordered_commits();
}

TEST_F(ChangeStream, CorrectedClockDelaysNoCommitWithoutControllers) {
  subscriber_.is_paused = true;
  SqlClient& other_client = open_client(cluster_, 1);
  ASSERT_EQ(cluster_.run_query(other_client, make_balance_query(second_)), "0");
  for (const Duration offset : {1h, -1h}) {
    second_.primary->shift_wall_clock(offset);
    simulator_.run_for(20s);
  }
  run_statement("CREATE TABLE others (id int)");
  crash_controllers();
  for (SimulatedProcess* process : {second_.primary, &cluster_.coordinators[1].process})
    simulator_.partition_processes(cluster_.coordinators[0].process, *process);
  simulator_.run_for(10s);
  const auto start_time = client_.get_loop().get_time();
  ASSERT_EQ(cluster_.run_query(client_, make_deposit(first_)), "");
  EXPECT_LT(client_.get_loop().get_time() - start_time, 500ms);
  ASSERT_EQ(cluster_.run_query(other_client, make_deposit(second_)), "");
  expect_first_deposit_before_second();
}

TEST_F(ChangeStream, SlotAdvancesForAClientThatConfirmsOnlyCommits) {
  simulator_.run_for(40s);
  EXPECT_EQ(subscriber_.transaction_count, 0);
  subscriber_.ignores_keepalives = true;
  for (int count = 0; count < 2; ++count) {
    run_statement(make_deposit(first_));
    simulator_.run_for(40s);
    EXPECT_EQ(cluster_.run_with_retries(
                  "SELECT now() - confirmed_flush_time < '20 s' FROM pg_replication_slots"),
              "t");
    expect_equal_copy();
  }
  EXPECT_EQ(subscriber_.transaction_count, 6);
}

TEST_F(ChangeStream, PausedCoordinatorInvalidatesNoSlotThatHasAdvanced) {
  // Clock steps cannot replace a short limit, because their grace period outlasts the pause.
  subscriber_.is_paused = true;
  run_statement("CREATE TABLE others (id int)");
  Subscriber other_subscriber(cluster_, "others");
  other_subscriber.max_slot_lag = "2s";
  simulator_.run_task(client_.get_loop(), other_subscriber.start_subscription(client_));
  simulator_.run_for(2s);
  const SimulatedProcess* streaming_process = nullptr;
  SimulatedProcess* notified_process = nullptr;
  bool is_paused = false;
  cluster_.tap.add_listener([&](const TappedFrame& frame) {
    if (is_paused) return;
    if (frame.is_request<proto::ResolvedTimestampRequest>()) streaming_process = &frame.source;
    if (frame.is_request<proto::ChangeRetentionNotice>() && streaming_process != nullptr &&
        &frame.target != streaming_process) {
      notified_process = &frame.target;
    }
    // This request reads the slots.
    if (&frame.source == notified_process && frame.is_request<proto::ExecuteRequest>()) {
      is_paused = true;
      simulator_.schedule_event(0s, [&] { notified_process->pause_process(); });
    }
  });
  ASSERT_TRUE(simulator_.run_until([&] { return is_paused; }));
  // Only the position from before the pause lags by more than the limit.
  simulator_.run_for(3s);
  notified_process->resume_process();
  simulator_.run_for(3s);
  EXPECT_EQ(cluster_.run_with_retries(
                "SELECT wal_status FROM pg_replication_slots WHERE slot_name = 'others'"),
            "reserved");
  simulator_.crash_all_processes();
}

TEST_P(ClockStep, CommitFollowsOneFromBeforeTheRestartOfItsWorkerAndCoordinator) {
  subscriber_.is_paused = true;
  simulator_.run_for(10s);
  advance_clock(*first_.primary, 1h);
  ASSERT_EQ(cluster_.run_query(client_, make_deposit(first_)), "");
  for (SimulatedProcess* process : {second_.primary, &cluster_.coordinators[1].process}) {
    process->crash_process();
    process->restart_process();
  }
  simulator_.run_for(500ms);
  SqlClient other_client(cluster_.coordinators[1]);
  simulator_.run_task(other_client.get_loop(),
                      other_client.execute_with_retries(make_deposit(second_)));
  expect_first_deposit_before_second();
}

TEST_F(ChangeStream, SlotCreationTakesFewRoundsDespiteAWallClockThatIsAhead) {
  subscriber_.is_paused = true;
  run_statement("CREATE TABLE others (id int)");
  crash_controllers();
  first_.primary->shift_wall_clock(1h);
  Subscriber other_subscriber(cluster_, "others");
  const Duration start_time = simulator_.get_elapsed_time();
  simulator_.run_task(client_.get_loop(), other_subscriber.start_subscription(client_));
  EXPECT_LT(simulator_.get_elapsed_time() - start_time, 1s);
  simulator_.crash_all_processes();
}

Task<> start_subscription(Subscriber& subscriber, SqlClient& client, bool& has_started) {
  co_await subscriber.start_subscription(client);
  has_started = true;
}

TEST_F(ChangeStream, SlotCreationTakesFewRoundsDespiteAClockThatIsAhead) {
  subscriber_.is_paused = true;
  run_statement("CREATE TABLE others (id int)");
  crash_controllers();
  simulator_.run_for(2s);
  bool is_resolving = false;
  cluster_.tap.add_listener([&](const TappedFrame& frame) {
    is_resolving |= frame.is_request<proto::ResolvedTimestampRequest>();
  });
  Subscriber other_subscriber(cluster_, "others");
  bool has_started = false;
  client_.get_loop().spawn_task(start_subscription(other_subscriber, client_, has_started));
  // The slot's first snapshot would pass an earlier lead on to all workers.
  ASSERT_TRUE(simulator_.run_until([&] { return is_resolving; }));
  cluster_.raise_worker_clock(*first_.primary, 1h);
  EXPECT_TRUE(simulator_.run_until([&] { return has_started; }, 1s));
  simulator_.crash_all_processes();
}

// Counts the complete responses to `request` without changes, until one has the error 72000.
Task<> count_empty_batches(RpcPeer& worker, proto::ChangeBatchRequest request, int& empty_count) {
  while (true) {
    const auto result = co_await worker.call_method<proto::ChangeBatch>(request);
    if (result.error && result.error->sqlstate == SqlState::kSnapshotTooOld) co_return;
    if (result.error || !result.response.unavailable_shard_ids().empty()) continue;
    if (result.response.changes().empty()) ++empty_count;
  }
}

TEST_F(ChangeStream, ReadDuringTheInvalidationOfTheLastSlotOmitsNoChange) {
  std::optional<proto::ChangeBatchRequest> request;
  cluster_.tap.add_listener([&](const TappedFrame& frame) {
    const auto sent = frame.parse_request<proto::ChangeBatchRequest>();
    if (!sent || &frame.target != first_.primary) return;
    if (!request) request = *sent;
    request->set_last_timestamp(sent->last_timestamp());
  });
  simulator_.run_for(1s);
  run_statement(make_deposit(first_));
  expect_equal_copy();
  subscriber_.is_paused = true;
  SimulatedProcess& process = simulator_.add_process("reader");
  RpcServer& server = process.own_object(create_rpc_server(process, "", "tessera"));
  RpcPeer& worker = server.get_node(0).get_peer(first_.primary->get_name() + ":1", 0);
  size_t check_count = 0;
  cluster_.tap.add_listener([&](const TappedFrame& frame) {
    check_count += frame.is_request<proto::ChangeRetentionNotice>() ? 1 : 0;
  });
  for (auto& node : cluster_.workers) node.process.shift_wall_clock(48h);
  simulator_.run_for(kStepGracePeriod - 2s);
  ASSERT_TRUE(simulator_.run_until([&] { return check_count == SlotLagClock::kWindowSize; }));
  simulator_.run_for(200ms);
  ASSERT_EQ(cluster_.run_with_retries("SELECT wal_status FROM pg_replication_slots"), "reserved");
  ASSERT_TRUE(simulator_.run_until([&] { return check_count > SlotLagClock::kWindowSize; }));
  int empty_count = 0;
  for (int count = 0; count < 200; ++count)
    process.get_loop(0).spawn_task(count_empty_batches(worker, *request, empty_count));
  simulator_.run_for(100ms);
  EXPECT_EQ(cluster_.run_with_retries("SELECT wal_status FROM pg_replication_slots"), "lost");
  EXPECT_EQ(empty_count, 0);
  simulator_.crash_all_processes();
}

TEST(Lsn, KeepsThePositionOfAnEarlierRelease) {
  constexpr Timestamp kPosition = 1'800'000'000'000'000'001;
  EXPECT_EQ(convert_lsn_to_position(kPosition), kPosition);
  EXPECT_EQ(convert_lsn_to_position(upgrade_lsn(kPosition)), kPosition);
}

TEST_F(ChangeStream, RewritesIndexBuildsAndMovesEmitNothing) {
  run_statement("ALTER TABLE accounts ALTER balance TYPE numeric");
  run_statement("CREATE INDEX ON accounts (note)");
  run_statement(fmt::format("SELECT tessera_move_shard({}, '{}')", first_.shard_id,
                            second_.primary->get_name()));
  run_statement(make_deposit(first_));
  expect_equal_copy();
  EXPECT_EQ(subscriber_.transaction_count, 1);
}

TEST_F(ChangeStream, DeposedPrimaryResolvesNoTimestampOfItsSuccessor) {
  cluster_.coordinators[1].process.crash_process();
  simulator_.run_for(5s);
  cluster_.coordinators[1].process.restart_process();
  simulator_.run_for(1s);
  ASSERT_EQ(cluster_.run_with_retries(make_balance_query(first_)), "0");
  SimulatedProcess& coordinator = cluster_.coordinators[0].process;
  for (SimulatedProcess* process : cluster_.list_processes()) {
    if (process != first_.primary && process != &coordinator)
      simulator_.partition_processes(*process, *first_.primary);
  }
  for (SimulatedProcess* controller : cluster_.controllers)
    simulator_.partition_processes(*controller, coordinator);
  ASSERT_EQ(cluster_.run_with_retries(make_deposit(first_)), "");
  simulator_.run_for(2s);
  cluster_.heal_cluster();
  expect_equal_copy();
}

TEST_F(ChangeStream, SuccessorRecoversAResolvedCommitBeforeItAnswers) {
  const auto& home = *std::ranges::find_if(cluster_.accounts, [this](const auto& account) {
    return account.primary != first_.primary &&
           std::ranges::count(first_.followers, account.primary) == 0 &&
           std::ranges::count(account.followers, first_.primary) == 0;
  });
  int request_count = 0;
  cluster_.tap.add_listener([&](const TappedFrame& frame) {
    if (&frame.target == first_.primary && frame.is_request<proto::ChangeBatchRequest>())
      ++request_count;
  });
  ASSERT_TRUE(simulator_.run_until([&] { return request_count == 20; }));
  simulator_.run_for(70ms);
  run_statement(make_deposit(home) + ";" + make_deposit(first_));
  // The followers never get the deferred COMMIT_PREPARED entry.
  for (SimulatedProcess* follower : first_.followers)
    simulator_.block_link(*first_.primary, *follower);
  ASSERT_TRUE(simulator_.run_until([&] { return request_count == 21; }));
  first_.primary->crash_process({.is_power_loss = true});
  simulator_.reset_connections(*first_.primary);
  simulator_.heal_partitions();
  simulator_.run_for(10ms);
  simulator_.isolate_process(*home.primary);
  simulator_.run_for(5s);
  cluster_.heal_cluster();
  expect_equal_copy();
}

TEST_F(ChangeStream, FullDiskInvalidatesALaggingSlotAndReleasesTheHorizon) {
  subscriber_.is_paused = true;
  for (auto& worker : cluster_.workers) worker.process.get_disk().set_free_byte_count(1 << 20);
  simulator_.run_for(35s);
  EXPECT_EQ(cluster_.run_query(client_, "SELECT wal_status FROM pg_replication_slots"), "lost");
  cluster_.tap.add_listener([](const TappedFrame& frame) {
    const auto heartbeat = frame.parse_request<proto::NodeHeartbeatRequest>();
    EXPECT_FALSE(heartbeat && heartbeat->has_horizon_limit());
    EXPECT_FALSE(frame.is_request<proto::ChangeRetentionNotice>());
  });
  subscriber_.is_paused = false;
  simulator_.run_for(3s);
  ASSERT_FALSE(subscriber_.violations.empty());
  EXPECT_EQ(subscriber_.violations.front(),
            R"(the stream failed: cannot read from logical replication slot "accounts")");
}

TEST_F(ChangeStream, StreamOfAnIsolatedCoordinatorEnds) {
  const auto sender = std::make_shared<SimulatedProcess*>();
  cluster_.tap.add_listener([sender](const TappedFrame& frame) {
    if (frame.is_request<proto::ChangeBatchRequest>()) *sender = &frame.source;
  });
  ASSERT_TRUE(simulator_.run_until([&] { return *sender != nullptr; }));
  SqlClient client(cluster_.coordinators[*sender == &cluster_.coordinators[0].process ? 1 : 0]);
  simulator_.isolate_process(**sender);
  simulator_.run_for(10s);
  simulator_.run_task(client.get_loop(), client.execute_with_retries(make_deposit(first_)));
  EXPECT_TRUE(simulator_.run_until([&] { return subscriber_.transaction_count == 1; }, 120s));
  EXPECT_EQ(subscriber_.violations, std::vector<std::string>());
}

TEST_F(ChangeStream, RoundsStopWithoutAWaitingConsumer) {
  subscriber_.is_paused = true;
  simulator_.run_for(2s);
  cluster_.tap.add_listener([](const TappedFrame& frame) {
    EXPECT_FALSE(frame.is_request<proto::ResolvedTimestampRequest>());
  });
  simulator_.run_for(2s);
}

}  // namespace
}  // namespace tessera
