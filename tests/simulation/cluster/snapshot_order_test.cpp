// Directed interleavings in which a snapshot could miss an earlier commit, or have a later one.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "changes/change_messages.pb.h"
#include "metadata/heartbeat.pb.h"
#include "metadata/quorum/quorum.pb.h"
#include "metadata/quorum/quorum_values.h"
#include "simulation/cluster/scenario_cluster.h"
#include "simulation/cluster/subscriber.h"
#include "transaction/messages.pb.h"

namespace tessera {
namespace {

// `reader_`, `writer_` and `client_` have different coordinators.
class SnapshotFixture : public testing::Test {
 protected:
  using Account = ScenarioCluster::Account;
  using Reply = ScenarioCluster::Reply;

  explicit SnapshotFixture(uint32_t replica_count)
      : cluster_({.worker_count = 5, .coordinator_count = 3, .replica_count = replica_count}) {
    // This caches the table and reserves transaction ids.
    for (SqlClient* client : {&reader_, &writer_, &client_}) {
      run_query(*client, "BEGIN;" + make_deposit(first_) + make_deposit(second_) + "ROLLBACK");
      run_query(*client, make_difference_query());
    }
  }

  std::string run_query(SqlClient& client, std::string text) {
    return cluster_.run_query(client, std::move(text));
  }
  // A leader would make an advanced clock stable, and pass it on to the other workers.
  void crash_controllers() {
    for (SimulatedProcess* controller : cluster_.controllers) controller->crash_process();
  }
  // Puts the clock of the account's primary an hour ahead of all others.
  void advance_clock(const Account& account) {
    cluster_.raise_worker_clock(*account.primary, max_clock_offset_ += 1h);
  }
  // Commits `text`, which stays prepared on `worker` until the partitions are healed.
  void commit_without_outcome(SqlClient& client, SimulatedProcess& worker, std::string text) {
    const auto is_armed = std::make_shared<bool>(true);
    cluster_.tap.add_listener([this, &worker, is_armed](const TappedFrame& frame) {
      if (&frame.target == &worker && frame.is_request<proto::FinishRequest>() &&
          std::exchange(*is_armed, false))
        simulator_.block_link(frame.source, worker);
    });
    ASSERT_EQ(run_query(client, std::move(text)), "");
  }
  // The query returns the balance of `first_` minus that of `second_`.
  [[nodiscard]] std::string make_difference_query() const {
    return fmt::format(
        "SELECT sum(CASE id WHEN {0} THEN balance ELSE -balance END)"
        " FROM accounts WHERE id IN ({0}, {1})",
        first_.id, second_.id);
  }
  const Account& find_account(size_t worker_index) {
    return *std::ranges::find(cluster_.accounts, &cluster_.workers[worker_index].process,
                              &Account::primary);
  }

  ScenarioCluster cluster_;
  Simulator& simulator_ = cluster_.simulator;
  // None shares its primary with shard 0, which the coordinators read in the background.
  const Account& first_ = find_account(1);
  const Account& second_ = find_account(2);
  const Account& third_ = find_account(3);
  SimulatedProcess& coordinator_ = cluster_.coordinators[0].process;
  SqlClient& reader_ = open_client(cluster_, 0);
  SqlClient& writer_ = open_client(cluster_, 1);
  SqlClient& client_ = open_client(cluster_, 2);
  Duration max_clock_offset_{};
};

// Shards have one replica, because a follower's clock observes the timestamps of its primary.
class SnapshotOrder : public SnapshotFixture {
 protected:
  SnapshotOrder() : SnapshotFixture(/*replica_count=*/1) { crash_controllers(); }
};

TEST_F(SnapshotOrder, HintBelowAnAcknowledgedCommitIsRepeated) {
  for (int balance = 1; balance <= 6; ++balance) {
    advance_clock(first_);
    ASSERT_EQ(run_query(writer_, make_deposit(first_)), "");
    EXPECT_EQ(run_query(reader_, balance % 2 == 0 ? make_difference_query()
                                                  : "SELECT sum(balance) FROM accounts"),
              std::to_string(balance));
  }
}

TEST_F(SnapshotOrder, ReadJoinsNoRoundFromBeforeAnAcknowledgement) {
  SqlClient& earlier_reader = open_client(cluster_, 0);
  for (const std::string level : {"READ COMMITTED", "REPEATABLE READ"}) {
    ASSERT_EQ(run_query(writer_, "UPDATE accounts SET balance = 0"), "");
    ASSERT_EQ(run_query(earlier_reader, make_difference_query()), "0");
    for (auto& worker : cluster_.workers) simulator_.block_link(worker.process, coordinator_);
    const Reply earlier_reply =
        ScenarioCluster::start_query(earlier_reader, make_difference_query());
    advance_clock(first_);
    ASSERT_EQ(run_query(writer_, make_deposit(first_)), "");
    const Reply reply = ScenarioCluster::start_query(
        reader_, "BEGIN ISOLATION LEVEL " + level + ";" + make_difference_query());
    simulator_.run_for(1ms);
    simulator_.heal_partitions();
    EXPECT_EQ(cluster_.wait_for_reply(reply), "1") << level;
    cluster_.wait_for_reply(earlier_reply);
    ASSERT_EQ(run_query(reader_, "COMMIT"), "");
  }
}

// The read follows the commit on `first_`, and precedes the delayed one on `second_`. So no
// snapshot may have only the latter.
TEST_F(SnapshotOrder, ReadOfOneShardRaisesItsClockToTheBound) {
  SimulatedProcess& delayed_coordinator = cluster_.coordinators[2].process;
  simulator_.block_link(delayed_coordinator, *second_.primary);
  const Reply deposit = ScenarioCluster::start_query(client_, make_deposit(second_));
  simulator_.run_for(20ms);
  advance_clock(third_);
  ASSERT_EQ(run_query(writer_, make_deposit(third_)), "");
  SqlClient& observer = open_client(cluster_, 1);
  ASSERT_EQ(run_query(observer, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"), "1");
  advance_clock(first_);
  ASSERT_EQ(run_query(writer_, make_deposit(first_)), "");
  ASSERT_EQ(run_query(reader_, make_balance_query(second_)), "0");
  simulator_.heal_partitions();
  ASSERT_EQ(cluster_.wait_for_reply(deposit), "");
  EXPECT_EQ(run_query(observer, make_difference_query()), "0");
}

// A transaction's snapshots exceed the clocks that it has seen, which need not be stable.
TEST_F(SnapshotOrder, SnapshotLacksACommitThatStartsAfterItsFirstResponse) {
  int balance = 0;
  const std::string query = make_balance_query(second_);
  const std::string lock = "LOCK accounts IN ROW EXCLUSIVE MODE;";
  for (const auto& [opening_text, reading_text] : std::vector<std::pair<std::string, std::string>>{
           {"BEGIN ISOLATION LEVEL REPEATABLE READ;" + lock + "SELECT txid_current()", query},
           {"BEGIN ISOLATION LEVEL SERIALIZABLE;" + lock + "SELECT 1", query},
           {"BEGIN ISOLATION LEVEL REPEATABLE READ;" + lock +
                "SAVEPOINT s; SELECT 1 / (random() * 0)",
            "ROLLBACK TO s;" + query},
           {"BEGIN;" + make_balance_query(first_) + "DECLARE balances CURSOR FOR " + query,
            "FETCH balances"}}) {
    advance_clock(first_);
    run_query(reader_, opening_text);
    ASSERT_EQ(run_query(writer_, make_deposit(second_)), "");
    EXPECT_EQ(run_query(reader_, reading_text), std::to_string(balance++)) << opening_text;
    ASSERT_EQ(run_query(reader_, "COMMIT"), "");
  }
}

// While timestamps are ahead of the wall clocks, a hint exceeds every bound.
TEST_F(SnapshotOrder, HintedSnapshotIsFixedByAStatementThatReadsNoShard) {
  for (auto& worker : cluster_.workers) worker.process.set_delays({.network = 5ms});
  advance_clock(first_);
  ASSERT_EQ(run_query(writer_, make_deposit(first_)), "");
  // The estimate of the shortest round at most doubles in a second.
  for (int count = 0; count < 1500; ++count) run_query(reader_, make_balance_query(first_));
  for (int balance = 0; balance < 3; ++balance) {
    ASSERT_EQ(run_query(reader_, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"), "1");
    ASSERT_EQ(run_query(writer_, make_deposit(second_)), "");
    EXPECT_EQ(run_query(reader_, make_balance_query(second_)), std::to_string(balance));
    ASSERT_EQ(run_query(reader_, "COMMIT"), "");
  }
}

TEST_F(SnapshotOrder, StreamedResultLacksACommitThatStartsAfterItsFirstRow) {
  // The session function makes the snapshot the bound instead of a hint.
  for (const char* expression : {"''", "pg_sleep(0)"}) {
    ASSERT_EQ(run_query(writer_, "UPDATE accounts SET balance = 0"), "");
    advance_clock(first_);
    ASSERT_EQ(run_query(reader_, "BEGIN;" + make_balance_query(first_)), "0");
    simulator_.block_link(coordinator_, *second_.primary);
    reader_.block_output_for(100ms);
    const Reply reply = ScenarioCluster::start_query(
        reader_, fmt::format("SELECT balance, {} FROM accounts WHERE id IN ({}, {})", expression,
                             first_.id, second_.id));
    simulator_.run_for(50ms);
    ASSERT_EQ(run_query(writer_, make_deposit(second_)), "");
    simulator_.heal_partitions();
    ASSERT_EQ(cluster_.wait_for_reply(reply), "0");
    EXPECT_EQ(reader_.get_results().back().rows, (TextRows{{"0", ""}, {"0", ""}})) << expression;
    ASSERT_EQ(run_query(reader_, "COMMIT"), "");
  }
}

TEST_F(SnapshotOrder, HypervisorStopsTheClocksOfTheCoordinator) {
  ASSERT_EQ(run_query(writer_, "BEGIN;" + make_deposit(second_)), "");
  advance_clock(first_);
  cluster_.intercept_request<proto::ExecuteRequest>(
      [this] { simulator_.schedule_event(0s, [this] { coordinator_.pause_process(); }); });
  const Reply difference = ScenarioCluster::start_query(reader_, make_difference_query());
  ASSERT_TRUE(simulator_.run_until([this] { return coordinator_.is_paused(); }));
  const Duration pause_time = simulator_.get_elapsed_time();
  simulator_.run_for(10ms);
  ASSERT_EQ(run_query(client_, make_deposit(first_)), "");
  ASSERT_EQ(run_query(writer_, "COMMIT"), "");
  coordinator_.resume_with_stopped_clocks(simulator_.get_elapsed_time() - pause_time);
  EXPECT_EQ(cluster_.wait_for_reply(difference), "0");
}

TEST_F(SnapshotOrder, CommitOvertakesNoOutcomeOnOneShard) {
  SimulatedProcess& worker = *std::ranges::find(cluster_.accounts, 0, &Account::shard_id)->primary;
  ASSERT_EQ(run_query(client_,
                      "CREATE TABLE items (id int PRIMARY KEY, kind int, amount int);"
                      "CREATE INDEX ON items (kind);"
                      "INSERT INTO items SELECT generate_series(1, 3), 0, 0"),
            "");
  for (const char* query :
       {"SELECT sum(amount) FROM items WHERE kind = 0", "SELECT sum(amount) FROM items",
        "SELECT sum(amount) FROM items WHERE id >= (SELECT min(id) FROM items)",
        "SELECT sum(a.amount) FROM items AS a JOIN items AS b USING (id)"}) {
    ASSERT_EQ(run_query(client_, query), "0");
    commit_without_outcome(reader_, worker,
                           "UPDATE items SET amount = 0 WHERE id = 1;" + make_deposit(second_));
    const Reply sum = ScenarioCluster::start_query(open_client(cluster_, 2), query);
    simulator_.run_for(20ms);
    advance_clock(third_);
    commit_without_outcome(
        writer_, worker,
        "UPDATE items SET amount = amount + 1 WHERE id = 2;" + make_deposit(third_));
    ASSERT_EQ(run_query(client_, "UPDATE items SET amount = amount - 1 WHERE id = 3"), "");
    simulator_.unblock_link(coordinator_, worker);
    simulator_.run_for(20ms);
    simulator_.heal_partitions();
    EXPECT_GE(std::stoi(cluster_.wait_for_reply(sum)), 0) << query;
  }
}

TEST_F(SnapshotOrder, UnreachableWorkerDelaysNoOtherShard) {
  simulator_.isolate_process(*third_.primary);
  const Duration start_time = simulator_.get_elapsed_time();
  for (int balance = 0; balance < 5; ++balance) {
    ASSERT_EQ(run_query(reader_, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"), "1");
    ASSERT_EQ(run_query(writer_, make_deposit(first_)), "");
    ASSERT_EQ(run_query(reader_, make_difference_query()), std::to_string(balance));
    ASSERT_EQ(run_query(reader_, "COMMIT"), "");
  }
  EXPECT_LT(simulator_.get_elapsed_time() - start_time, 200ms);
}

// The coordinator fails before it makes the commit stable.
TEST_F(SnapshotOrder, SnapshotHasACommitThatAFeedHasSent) {
  Subscriber subscriber(cluster_, "accounts");
  simulator_.run_task(reader_.get_loop(), subscriber.start_subscription(reader_));
  const SimulatedProcess* streaming_process = nullptr;
  cluster_.tap.add_listener([&](const TappedFrame& frame) {
    if (frame.is_request<proto::ResolvedTimestampRequest>() &&
        frame.source.get_name().starts_with("coordinator"))
      streaming_process = &frame.source;
  });
  simulator_.run_for(2s);
  const size_t index = streaming_process == &cluster_.coordinators[1].process ? 2 : 1;
  SimulatedProcess& writing_process = cluster_.coordinators[index].process;
  simulator_.block_link(*first_.primary, writing_process);
  advance_clock(first_);
  ScenarioCluster::start_query(index == 1 ? writer_ : client_, make_deposit(first_));
  ASSERT_TRUE(simulator_.run_until([&] { return subscriber.transaction_count == 1; }, 1s));
  EXPECT_EQ(run_query(reader_, make_difference_query()), "1");
  simulator_.crash_all_processes();
}

class TimestampProgress : public SnapshotFixture {
 protected:
  TimestampProgress() : SnapshotFixture(/*replica_count=*/3) {
    cluster_.tap.add_listener([this](const TappedFrame& frame) {
      const FrameHeader& header = frame.frame.header;
      if (const auto request = frame.parse_request<proto::ExecuteRequest>()) {
        request_timestamp_ =
            std::max({request_timestamp_, request->min_timestamp(), request->snapshot()});
        if (request->snapshot() != 0) request_snapshot_ = request->snapshot();
      } else if (frame.is_request<proto::QuorumRoundRequest>()) {
        controller_request_count_ += frame.source.get_name().starts_with("controller") ? 1 : 0;
      } else if (frame.is_request<proto::NodeHeartbeatRequest>() &&
                 &frame.source == first_.primary) {
        heartbeat_request_id_ = header.request_id;
      } else if (proto::NodeHeartbeatResponse response;
                 header.type == FrameType::kResponse &&
                 header.request_id == heartbeat_request_id_ && &frame.target == first_.primary &&
                 frame.source.get_name().starts_with("controller") &&
                 response.ParseFromString(std::string(frame.frame.payload))) {
        horizon_ = std::max(horizon_, response.garbage_collection_horizon());
      }
    });
  }

  // Returns the longest time that a write and a snapshot have taken together.
  Duration run_transactions(int count, Duration interval) {
    Duration max_duration{};
    for (int index = 0; index < count; ++index) {
      const Duration start_time = simulator_.get_elapsed_time();
      EXPECT_EQ(run_query(writer_, make_deposit(first_) + make_deposit(second_)), "");
      EXPECT_EQ(run_query(reader_, make_difference_query()), "0");
      max_duration = std::max(max_duration, simulator_.get_elapsed_time() - start_time);
      simulator_.run_for(interval);
    }
    return max_duration;
  }
  Timestamp get_wall_time() { return first_.primary->get_loop(0).get_wall_time(); }
  // Returns how far the requests' highest timestamp is ahead of the latest wall clock.
  Duration get_timestamp_lead() {
    Timestamp wall_time = 0;
    for (auto& worker : cluster_.workers) {
      if (worker.process.is_running())
        wall_time = std::max(wall_time, worker.process.get_loop(0).get_wall_time());
    }
    return Duration(static_cast<int64_t>(request_timestamp_ - wall_time));
  }

  Timestamp request_timestamp_ = 0;
  Timestamp request_snapshot_ = 0;
  uint64_t heartbeat_request_id_ = 0;
  Timestamp horizon_ = 0;
  int controller_request_count_ = 0;
};

// The coordinator pauses before its round, with its requests still on their way.
TEST_F(TimestampProgress, HintBelowTheHorizonIsRepeated) {
  simulator_.run_for(2s);
  // This renews the membership lease, which the next statement would otherwise wait for.
  ASSERT_EQ(run_query(reader_, make_difference_query()), "0");
  request_snapshot_ = 0;
  for (auto& worker : cluster_.workers) simulator_.block_link(coordinator_, worker.process);
  const Reply reply = ScenarioCluster::start_query(reader_, make_difference_query());
  ASSERT_TRUE(simulator_.run_until([this] { return request_snapshot_ != 0; }));
  const Timestamp hint = request_snapshot_;
  coordinator_.pause_process();
  const Duration pause_time = simulator_.get_elapsed_time();
  ASSERT_EQ(run_query(writer_, make_deposit(first_)), "");
  ASSERT_TRUE(simulator_.run_until([&] { return horizon_ > hint; }, 60s));
  simulator_.run_for(5s);
  simulator_.heal_partitions();
  coordinator_.resume_with_stopped_clocks(simulator_.get_elapsed_time() - pause_time);
  EXPECT_EQ(cluster_.wait_for_reply(reply), "1");
}

TEST_F(TimestampProgress, NothingWaitsForWallClocksThatHaveSteppedBack) {
  for (SimulatedProcess* process : cluster_.list_processes()) process->shift_wall_clock(-1h);
  EXPECT_LT(run_transactions(/*count=*/100, /*interval=*/30ms), 100ms);
}

TEST_F(TimestampProgress, FailoverMovesTimestampsAheadOnlyBriefly) {
  run_transactions(/*count=*/100, /*interval=*/20ms);
  first_.primary->crash_process();
  ASSERT_EQ(cluster_.run_with_retries(make_deposit(first_) + make_deposit(second_)), "");
  EXPECT_LT(get_timestamp_lead(), 1s);
  EXPECT_LT(run_transactions(/*count=*/20, /*interval=*/0ms), 100ms);
}

TEST_F(TimestampProgress, WallClocksCatchUpWithContinuousHints) {
  cluster_.raise_worker_clock(*first_.primary, 1min);
  run_transactions(/*count=*/1, /*interval=*/0ms);
  const Duration initial_lead = get_timestamp_lead();
  ASSERT_GT(initial_lead, 50s);
  for (int count = 0; count < 1000; ++count) {
    // The first statement returns its hint as the clock of a worker, and the second makes it
    // stable.
    run_query(reader_, make_balance_query(first_) +
                           "COMMIT; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1; COMMIT");
  }
  EXPECT_LT(get_timestamp_lead(), initial_lead - 20ms);
}

TEST_F(TimestampProgress, HorizonPassesAnUnacknowledgedCommitOfAnIdleCluster) {
  const Timestamp min_commit_timestamp = get_wall_time() + Duration(1h).count();
  cluster_.raise_worker_clock(*first_.primary, 1h);
  simulator_.block_link(*first_.primary, cluster_.coordinators[1].process);
  ScenarioCluster::start_query(writer_, make_deposit(first_));
  simulator_.run_for(20ms);
  cluster_.coordinators[1].process.crash_process();
  simulator_.run_for(30s);
  EXPECT_GT(horizon_, min_commit_timestamp);
  EXPECT_EQ(run_query(reader_, make_difference_query()), "1");
}

TEST_F(TimestampProgress, HorizonStaysAtTheStableTimestamp) {
  simulator_.run_for(15s);
  // Only two of the five members still reach the controllers.
  for (SimulatedProcess* controller : cluster_.controllers) {
    for (const size_t index : {0, 2, 3})
      simulator_.partition_processes(*controller, cluster_.workers[index].process);
  }
  const Timestamp unstable_timestamp = get_wall_time() + Duration(1h).count();
  cluster_.raise_worker_clock(*first_.primary, 1h);
  simulator_.run_for(30s);
  EXPECT_GT(horizon_, 0);
  EXPECT_LT(horizon_, unstable_timestamp);
}

TEST_F(TimestampProgress, ControllerOfAnIdleClusterRunsFewRounds) {
  simulator_.run_for(30s);
  controller_request_count_ = 0;
  simulator_.run_for(60s);
  EXPECT_LT(controller_request_count_, 30 * kMaxQuorumSize);
}

}  // namespace
}  // namespace tessera
