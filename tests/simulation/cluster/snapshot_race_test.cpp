// Directed interleavings in which a snapshot could have a commit without one that preceded it.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "simulation/cluster/scenario_cluster.h"
#include "transaction/messages.pb.h"

namespace tessera {
namespace {

// Shards have one replica, because a follower's clock observes the timestamps of its primary.
class SnapshotRace : public testing::Test {
 protected:
  using Account = ScenarioCluster::Account;
  using Reply = ScenarioCluster::Reply;

  void make_clock_fastest(SimulatedProcess& worker) {
    max_clock_offset_ += 2s;
    worker.shift_wall_clock(max_clock_offset_ - worker.get_max_wall_clock_error());
  }

  // Blocks the link from a coordinator to `worker` at its next frame for which `is_match` is true.
  void block_at_frame(size_t coordinator_index, SimulatedProcess& worker,
                      bool (*is_match)(const TappedFrame&)) {
    cluster_.tap.add_listener([this, &source = cluster_.coordinators[coordinator_index].process,
                               &worker, is_match](const TappedFrame& frame) mutable {
      if (is_match == nullptr || &frame.source != &source || &frame.target != &worker ||
          !is_match(frame)) {
        return;
      }
      is_match = nullptr;
      cluster_.simulator.block_link(source, worker);
    });
  }

  // Commits `text`, which stays prepared on `worker` until the link is unblocked.
  void commit_without_outcome(size_t coordinator_index, SimulatedProcess& worker,
                              const std::string& text) {
    block_at_frame(coordinator_index, worker, [](const TappedFrame& frame) {
      return frame.is_request<proto::FinishRequest>();
    });
    ASSERT_EQ(cluster_.run_query(open_client(cluster_, coordinator_index), text), "");
  }

  // Returns the balance of `first_` minus that of `second_`, read through coordinator 0.
  Reply start_reader() {
    return ScenarioCluster::start_query(
        reader_, fmt::format("SELECT sum(CASE id WHEN {0} THEN balance ELSE -balance END)"
                             " FROM accounts WHERE id IN ({0}, {1})",
                             first_.id, second_.id));
  }

  // Makes coordinator 0 ask for acknowledgement delays of over 500 ms.
  void raise_acknowledgement_delay() {
    cluster_.coordinators[0].process.set_delays({.network = 150ms});
    for (int count = 0; count < 30; ++count) cluster_.wait_for_reply(start_reader());
    cluster_.coordinators[0].process.set_delays({});
    cluster_.simulator.run_for(2s);
  }

  // Starts a reader whose announcement reaches only the worker of `first_`. Its snapshot is above
  // the clock of `second_`, and below that of `third_`.
  Reply start_stalled_reader() {
    make_clock_fastest(*first_.primary);
    block_at_frame(0, *second_.primary, [](const TappedFrame& frame) {
      const auto request = frame.parse_request<proto::SnapshotRequest>();
      return request && request->min_timestamp() != 0;
    });
    Reply difference = start_reader();
    cluster_.simulator.run_for(10ms);
    make_clock_fastest(*third_.primary);
    return difference;
  }

  // Deposits on `second_` in a session that has seen no timestamp, and returns the stalled reader's
  // result.
  std::string finish_reader(const Reply& difference) {
    const Reply deposit =
        ScenarioCluster::start_query(open_client(cluster_, 2), make_deposit(second_));
    cluster_.simulator.run_for(60ms);
    cluster_.simulator.unblock_link(cluster_.coordinators[0].process, *second_.primary);
    cluster_.simulator.run_for(60ms);
    cluster_.simulator.heal_partitions();
    EXPECT_EQ(cluster_.wait_for_reply(deposit), "");
    return cluster_.wait_for_reply(difference);
  }

  void move_shard(const Account& account, const SimulatedProcess& worker) {
    const std::string reply = cluster_.run_query(
        client_,
        fmt::format("SELECT tessera_move_shard({}, '{}')", account.shard_id, worker.get_name()));
    ASSERT_FALSE(reply.starts_with("error")) << reply;
  }

  ScenarioCluster cluster_{{.coordinator_count = 3, .replica_count = 1}};
  const Account& first_ = *std::ranges::find(cluster_.accounts, 0, &Account::shard_id);
  const Account& second_ = cluster_.find_remote_account(first_);
  const Account& third_ = *std::ranges::find_if(cluster_.accounts, [this](const Account& account) {
    return account.primary != first_.primary && account.primary != second_.primary;
  });
  Duration max_clock_offset_{};
  SqlClient& reader_ = open_client(cluster_, 0);
  SqlClient& client_ = open_client(cluster_, 2);
};

TEST_F(SnapshotRace, CommitIsReadOnAWorkerOutsideTheRounds) {
  const std::string sequential = "SET tessera.parallel_commit = off;";
  int balance = 0;
  for (const std::string& text : {make_deposit(first_) + make_deposit(third_),
                                  sequential + make_deposit(first_) + make_deposit(third_),
                                  sequential + make_deposit(third_) + make_deposit(first_)}) {
    raise_acknowledgement_delay();
    const Reply difference = start_stalled_reader();
    ScenarioCluster::start_query(open_client(cluster_, 1), text);
    cluster_.simulator.run_for(50ms);
    ASSERT_EQ(cluster_.run_query(client_, make_balance_query(third_)), std::to_string(++balance));
    EXPECT_GE(std::stoi(finish_reader(difference)), 0) << text;
  }
}

TEST_F(SnapshotRace, CommitIsResolvedOnAWorkerOutsideTheRounds) {
  raise_acknowledgement_delay();
  SqlClient& writer = open_client(cluster_, 1);
  const std::string id = cluster_.run_query(
      writer, "BEGIN;" + make_deposit(third_) + make_deposit(first_) + "SELECT txid_current()");
  const Reply difference = start_stalled_reader();
  block_at_frame(1, *third_.primary,
                 [](const TappedFrame& frame) { return frame.is_request<proto::FinishRequest>(); });
  ScenarioCluster::start_query(writer, "COMMIT");
  cluster_.simulator.run_for(50ms);
  ASSERT_EQ(cluster_.run_query(client_, fmt::format("SELECT txid_status({})", id)), "committed");
  EXPECT_GE(std::stoi(finish_reader(difference)), 0);
}

TEST_F(SnapshotRace, ShardMovesToAWorkerOutsideTheRounds) {
  raise_acknowledgement_delay();
  const Reply difference = start_stalled_reader();
  move_shard(first_, *third_.primary);
  ASSERT_EQ(cluster_.run_query(client_, make_deposit(first_)), "");
  EXPECT_GE(std::stoi(finish_reader(difference)), 0);
}

TEST_F(SnapshotRace, RepeatedAttemptLacksTheClockOfACommit) {
  ASSERT_EQ(cluster_.wait_for_reply(start_reader()), "0");
  const Reply difference = start_stalled_reader();
  commit_without_outcome(1, *first_.primary, make_deposit(first_) + make_deposit(third_));
  third_.primary->crash_process();
  EXPECT_GE(std::stoi(finish_reader(difference)), 0);
}

TEST_F(SnapshotRace, HypervisorStopsTheClocksOfTheCoordinator) {
  raise_acknowledgement_delay();
  SqlClient& second_writer = open_client(cluster_, 1);
  ASSERT_EQ(cluster_.run_query(second_writer, "BEGIN;" + make_deposit(second_)), "");
  first_.primary->shift_wall_clock(1h);
  SimulatedProcess& coordinator = cluster_.coordinators[0].process;
  bool has_started_round = false;
  cluster_.tap.add_listener([&](const TappedFrame& frame) {
    if (&frame.source == &coordinator && frame.is_request<proto::SnapshotRequest>() &&
        !std::exchange(has_started_round, true)) {
      cluster_.simulator.schedule_event(0s, [&] { coordinator.pause_process(); });
    }
  });
  const Reply difference = start_reader();
  ASSERT_TRUE(cluster_.simulator.run_until([&] { return coordinator.is_paused(); }));
  const Duration pause_time = cluster_.simulator.get_elapsed_time();
  cluster_.simulator.run_for(10ms);
  ASSERT_EQ(cluster_.run_query(client_, make_deposit(first_)), "");
  ASSERT_EQ(cluster_.run_query(second_writer, "COMMIT"), "");
  coordinator.resume_with_stopped_clocks(cluster_.simulator.get_elapsed_time() - pause_time);
  EXPECT_EQ(cluster_.wait_for_reply(difference), "0");
}

TEST(SnapshotDuration, CountsTheWaitForFollowersOnce) {
  ScenarioCluster cluster;
  SqlClient& reader = open_client(cluster);
  Duration acknowledgement_delay{};
  cluster.tap.add_listener([&](const TappedFrame& frame) {
    const auto request = frame.parse_request<proto::SnapshotRequest>();
    if (request && request->acknowledgement_delay_nanoseconds() != 0)
      acknowledgement_delay = Duration(request->acknowledgement_delay_nanoseconds());
  });
  for (auto& worker : cluster.workers) worker.process.set_delays({.network = 10ms});
  for (int count = 0; count < 40; ++count)
    ASSERT_EQ(cluster.run_query(reader, "SELECT sum(balance) FROM accounts"), "0");
  // The delay is twice the duration of two responses and one round trip to a follower.
  EXPECT_NEAR(acknowledgement_delay / 1ms, 80, 15);
  cluster.simulator.crash_all_processes();
}

TEST_F(SnapshotRace, CommitOvertakesAnOutcomeOnOneShard) {
  ASSERT_EQ(cluster_.run_query(client_,
                               "CREATE TABLE items (id int PRIMARY KEY, kind int, amount int);"
                               "CREATE INDEX ON items (kind);"
                               "INSERT INTO items SELECT generate_series(1, 3), 0, 0"),
            "");
  for (const char* query :
       {"SELECT sum(amount) FROM items WHERE kind = 0", "SELECT sum(amount) FROM items",
        "SELECT sum(amount) FROM items WHERE id >= (SELECT min(id) FROM items)",
        "SELECT sum(a.amount) FROM items AS a JOIN items AS b USING (id)"}) {
    ASSERT_EQ(cluster_.run_query(client_, query), "0");
    commit_without_outcome(0, *first_.primary,
                           "UPDATE items SET amount = 0 WHERE id = 1;" + make_deposit(second_));
    const Reply sum = ScenarioCluster::start_query(open_client(cluster_, 2), query);
    cluster_.simulator.run_for(20ms);
    ASSERT_EQ(*sum, std::nullopt) << query;
    make_clock_fastest(*third_.primary);
    commit_without_outcome(
        1, *first_.primary,
        "UPDATE items SET amount = amount + 1 WHERE id = 2;" + make_deposit(third_));
    ASSERT_EQ(cluster_.run_query(client_, "UPDATE items SET amount = amount - 1 WHERE id = 3"), "");
    cluster_.simulator.unblock_link(cluster_.coordinators[0].process, *first_.primary);
    cluster_.simulator.run_for(20ms);
    cluster_.simulator.heal_partitions();
    EXPECT_GE(std::stoi(cluster_.wait_for_reply(sum)), 0) << query;
  }
}

TEST_F(SnapshotRace, UnreachableWorkerCausesNoLongAcknowledgementDelay) {
  for (SimulatedProcess* controller : cluster_.controllers)
    cluster_.simulator.isolate_process(*controller);
  cluster_.simulator.isolate_process(*second_.primary);
  Duration max_delay{};
  cluster_.tap.add_listener([&](const TappedFrame& frame) {
    if (const auto request = frame.parse_request<proto::SnapshotRequest>())
      max_delay = std::max(max_delay, Duration(request->acknowledgement_delay_nanoseconds()));
  });
  const std::string text = "BEGIN ISOLATION LEVEL REPEATABLE READ;" + make_balance_query(first_);
  for (int count = 0; count < 5; ++count) {
    ASSERT_EQ(cluster_.run_query(reader_, text), "0");
    ASSERT_EQ(cluster_.run_query(reader_, "COMMIT"), "");
  }
  EXPECT_GT(max_delay, 0ms);
  EXPECT_LT(max_delay, 100ms);
}

}  // namespace
}  // namespace tessera
