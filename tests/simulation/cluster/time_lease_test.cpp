// Directed interleavings of snapshots that come from cluster time.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "common/metrics.h"
#include "metadata/time/time_messages.pb.h"
#include "replication/hybrid_clock.h"
#include "simulation/cluster/scenario_cluster.h"
#include "transaction/messages.pb.h"

namespace tessera {
namespace {

// Coordinator 0 takes the snapshots, and coordinator 1 writes.
class TimeLeaseFixture : public testing::Test {
 protected:
  using Account = ScenarioCluster::Account;
  using Reply = ScenarioCluster::Reply;

  explicit TimeLeaseFixture(const ClusterShape& shape) : cluster_(shape) {
    cluster_.enable_clock_snapshots();
    cluster_.tap.add_listener([this](const TappedFrame& frame) {
      if (&frame.source == &coordinator_ && frame.is_request<proto::SnapshotRequest>())
        ++round_request_count_;
    });
  }

  const Account& find_account(size_t worker_index) {
    return *std::ranges::find(cluster_.accounts, &cluster_.workers[worker_index].process,
                              &Account::primary);
  }

  // Makes the upper bound of the interval of `process` 4 ms too high.
  void delay_time_requests(SimulatedProcess& process) {
    cluster_.tap.add_listener([this, &process](const TappedFrame& frame) {
      if (&frame.source != &process || !frame.is_request<proto::TimeRequest>()) return;
      simulator_.block_link(process, time_server_);
      simulator_.schedule_event(
          4ms, [this, &process] { simulator_.unblock_link(process, time_server_); });
    });
  }

  // Starts a new transaction of `reader_`, and returns whether its snapshot has needed no round.
  bool take_snapshot() {
    const int request_count = round_request_count_;
    EXPECT_EQ(
        cluster_.run_query(reader_, "ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1"),
        "1");
    return round_request_count_ == request_count;
  }

  // Takes snapshots until they have needed no round for 2.5 s.
  void wait_for_time_leases() {
    for (int attempt_count = 0, success_count = 0; success_count < 50; ++attempt_count) {
      ASSERT_LT(attempt_count, 200) << "snapshots still need rounds";
      success_count = take_snapshot() ? success_count + 1 : 0;
      simulator_.run_for(50ms);
    }
  }

  std::string read_balance(const Account& account) {
    return cluster_.run_query(reader_, make_balance_query(account));
  }

  // The session has seen no timestamp.
  std::string run_in_new_session(const std::string& text) {
    return cluster_.run_query(open_client(cluster_, 1), text);
  }

  void poll_until_result(const std::string& text, const std::string& expected_result) {
    for (int count = 0; cluster_.run_query(observer_, text) != expected_result; ++count) {
      ASSERT_LT(count, 1000) << text;
      // A query of a local view takes no simulated time.
      simulator_.run_for(100us);
    }
  }

  ScenarioCluster cluster_;
  Simulator& simulator_ = cluster_.simulator;
  SimulatedProcess& coordinator_ = cluster_.coordinators[0].process;
  SqlClient& reader_ = open_client(cluster_, 0);
  SqlClient& writer_ = open_client(cluster_, 1);
  SqlClient& observer_ = open_client(cluster_, 1);
  const size_t server_index_ = std::stoul(
      run_in_new_session("SELECT substr(name, 7) FROM tessera_nodes WHERE is_time_server"));
  SimulatedProcess& time_server_ = cluster_.workers[server_index_].process;
  // Neither is on the time server.
  const Account& first_ = find_account((server_index_ + 1) % 3);
  const Account& second_ = find_account((server_index_ + 2) % 3);
  int round_request_count_ = 0;
};

// Shards have one replica, because a follower's clock observes the timestamps of its primary.
TEST(ClockFaults, DefaultSnapshotsDoNotDependOnAClockRate) {
  ScenarioCluster cluster;
  SqlClient& reader = open_client(cluster, 0);
  SqlClient& writer = open_client(cluster, 1);
  int balance = 0;
  for (SimulatedProcess* process : {&cluster.coordinators[0].process, &cluster.workers[0].process,
                                    &cluster.workers[1].process}) {
    for (int count = 0; count < 600; ++count) {
      // The first reads would start the time leases.
      process->set_raw_clock_rate(count < 500 ? 1 : 0.91);
      ASSERT_EQ(cluster.run_query(writer, make_deposit(cluster.accounts[count % 64])), "");
      ASSERT_EQ(cluster.run_query(reader, "SELECT sum(balance) FROM accounts"),
                std::to_string(++balance));
      if (count < 500) cluster.simulator.run_for(20ms);
    }
  }
}

class TimeLeases : public TimeLeaseFixture {
 protected:
  TimeLeases() : TimeLeaseFixture({.replica_count = 1}) {}

  // Moves `first_` to a new worker, while coordinator 0 keeps the last window of the old term.
  void move_to_nonmember(Duration wall_clock_offset) {
    simulator_.block_link(coordinator_, time_server_);
    cluster_.add_worker();
    cluster_.workers[3].process.shift_wall_clock(wall_clock_offset);
    poll_until_result("SELECT is_alive FROM tessera_nodes WHERE name = 'worker3'", "t");
    const std::string reply = run_in_new_session(
        fmt::format("SELECT tessera_move_shard({}, 'worker3')", first_.shard_id));
    ASSERT_FALSE(reply.starts_with("error")) << reply;
  }
};

TEST_F(TimeLeases, SnapshotHasAnAcknowledgedCommit) {
  delay_time_requests(*first_.primary);
  wait_for_time_leases();
  const std::string deposits = make_deposit(second_) + make_deposit(first_);
  int balance = 0;
  for (const std::string& text : {make_deposit(first_), "BEGIN;" + make_deposit(first_) + "COMMIT",
                                  deposits, "SET tessera.parallel_commit = off;" + deposits}) {
    ASSERT_EQ(run_in_new_session(text), "");
    EXPECT_TRUE(take_snapshot());
    EXPECT_EQ(read_balance(first_), std::to_string(++balance)) << text;
    simulator_.run_for(20ms);
  }
}

TEST_F(TimeLeases, SnapshotHasACommitThatWasRead) {
  delay_time_requests(*first_.primary);
  wait_for_time_leases();
  ScenarioCluster::start_query(writer_, make_deposit(first_));
  poll_until_result(make_balance_query(first_), "1");
  EXPECT_TRUE(take_snapshot());
  EXPECT_EQ(read_balance(first_), "1");
}

TEST_F(TimeLeases, SnapshotHasACommitWhoseStatusWasReported) {
  delay_time_requests(*first_.primary);
  wait_for_time_leases();
  for (int balance = 1; balance <= 10; ++balance) {
    const std::string id =
        cluster_.run_query(writer_, "BEGIN;" + make_deposit(first_) + "SELECT txid_current()");
    ScenarioCluster::start_query(writer_, "COMMIT");
    poll_until_result(fmt::format("SELECT txid_status({})", id), "committed");
    EXPECT_TRUE(take_snapshot());
    EXPECT_EQ(read_balance(first_), std::to_string(balance));
    simulator_.run_for(20ms);
  }
}

TEST_F(TimeLeases, SnapshotHasTheCommitOfAnAdvisoryLocksPreviousHolder) {
  delay_time_requests(*first_.primary);
  wait_for_time_leases();
  for (int key = 1; key <= 8; ++key) {
    const std::string lock = fmt::format("SELECT pg_advisory_xact_lock({});", key);
    cluster_.run_query(writer_, "BEGIN;" + lock + make_deposit(first_));
    const Reply grant = ScenarioCluster::start_query(open_client(cluster_, 1), "BEGIN;" + lock);
    simulator_.run_for(20ms);
    ScenarioCluster::start_query(writer_, "COMMIT");
    ASSERT_EQ(cluster_.wait_for_reply(grant), "");
    EXPECT_TRUE(take_snapshot());
    EXPECT_EQ(read_balance(first_), std::to_string(key));
  }
}

TEST_F(TimeLeases, SnapshotLacksACommitThatStartsAfterItsStatement) {
  delay_time_requests(coordinator_);
  first_.primary->shift_wall_clock(-1h);
  wait_for_time_leases();
  for (int balance = 0; balance < 10; ++balance) {
    EXPECT_TRUE(take_snapshot());
    ASSERT_EQ(cluster_.run_query(writer_, make_deposit(first_)), "");
    EXPECT_EQ(read_balance(first_), std::to_string(balance));
    simulator_.run_for(20ms);
  }
}

TEST_F(TimeLeases, SnapshotLacksAnUpdateThatWasWaitingForALock) {
  first_.primary->shift_wall_clock(-1h);
  wait_for_time_leases();
  ASSERT_EQ(cluster_.run_query(writer_, "BEGIN;" + make_deposit(first_)), "");
  const Reply update = ScenarioCluster::start_query(open_client(cluster_, 1), make_deposit(first_));
  simulator_.run_for(50ms);
  EXPECT_TRUE(take_snapshot());
  ASSERT_EQ(cluster_.run_query(writer_, "ROLLBACK"), "");
  ASSERT_EQ(cluster_.wait_for_reply(update), "");
  EXPECT_EQ(read_balance(first_), "0");
}

TEST_F(TimeLeases, SnapshotLacksACommitAfterTheLeaseHasExpired) {
  first_.primary->shift_wall_clock(-1h);
  wait_for_time_leases();
  first_.primary->pause_process();
  simulator_.run_for(50ms);
  EXPECT_TRUE(take_snapshot());
  simulator_.run_for(700ms);
  first_.primary->resume_process();
  ASSERT_EQ(run_in_new_session(make_deposit(first_)), "");
  EXPECT_EQ(read_balance(first_), "0");
}

TEST_F(TimeLeases, WallClockStepStartsATermAfterThePreviousOneHasEnded) {
  wait_for_time_leases();
  simulator_.block_link(coordinator_, time_server_);
  first_.primary->shift_wall_clock(1h);
  simulator_.schedule_event(700ms, [this] { simulator_.heal_partitions(); });
  for (int balance = 1; balance <= 80; ++balance) {
    ASSERT_EQ(run_in_new_session(make_deposit(first_)), "");
    reader_.close_session();
    take_snapshot();
    ASSERT_EQ(read_balance(first_), std::to_string(balance));
    simulator_.run_for(10ms);
  }
  wait_for_time_leases();
}

TEST_F(TimeLeases, SuspendedTimeServerStartsANewTerm) {
  ASSERT_EQ(cluster_.run_query(writer_, "BEGIN;" + make_deposit(first_)), "");
  wait_for_time_leases();
  // Neither a new map nor a member's clock ends the term.
  for (SimulatedProcess* controller : cluster_.controllers) controller->crash_process();
  for (auto& worker : cluster_.workers) simulator_.block_link(worker.process, time_server_);
  time_server_.shift_wall_clock(-1h);
  time_server_.pause_process();
  time_server_.set_raw_clock_rate(0);
  simulator_.run_for(1s);
  ASSERT_EQ(cluster_.run_query(writer_, "COMMIT"), "");
  time_server_.set_raw_clock_rate(1);
  time_server_.resume_process();
  simulator_.run_for(150ms);
  take_snapshot();
  EXPECT_EQ(read_balance(first_), "1");
}

class LateTimeClient : public TimeLeaseFixture {
 protected:
  LateTimeClient() : TimeLeaseFixture({.coordinator_count = 3, .replica_count = 1}) {}
};

// The third coordinator has no sample from before the suspension, so it detects no rate change.
TEST_F(LateTimeClient, GetsNoSnapshotFromBeforeASuspensionOfTheServer) {
  SqlClient& late_reader = open_client(cluster_, 2);
  ASSERT_EQ(cluster_.run_query(late_reader, make_balance_query(first_)), "0");
  ASSERT_EQ(cluster_.run_query(writer_, "BEGIN;" + make_deposit(first_)), "");
  wait_for_time_leases();
  for (SimulatedProcess* controller : cluster_.controllers) controller->crash_process();
  for (auto& worker : cluster_.workers) simulator_.block_link(worker.process, time_server_);
  time_server_.shift_wall_clock(-1h);
  time_server_.pause_process();
  time_server_.set_raw_clock_rate(0);
  // These rounds start the polling for windows, and time out before they return a timestamp.
  const std::string begin = "ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ;";
  for (int count = 0; count < 50; ++count)
    cluster_.run_query(late_reader, begin + "SET LOCAL statement_timeout = 1; SELECT 1");
  simulator_.run_for(1s);
  ASSERT_EQ(cluster_.run_query(writer_, "COMMIT"), "");
  time_server_.set_raw_clock_rate(1);
  time_server_.resume_process();
  simulator_.run_for(150ms);
  ASSERT_EQ(cluster_.run_query(late_reader, begin + "SELECT 1"), "1");
  EXPECT_EQ(cluster_.run_query(late_reader, make_balance_query(first_)), "1");
}

TEST_F(TimeLeases, NonmemberWithAFastClockWaitsBeforeItsTakeover) {
  wait_for_time_leases();
  move_to_nonmember(1h);
  ASSERT_EQ(run_in_new_session(make_deposit(first_)), "");
  simulator_.schedule_event(10ms, [this] { simulator_.heal_partitions(); });
  take_snapshot();
  EXPECT_EQ(read_balance(first_), "1");
}

TEST_F(TimeLeases, NonmemberWithASlowClockCommitsAboveTheSnapshots) {
  wait_for_time_leases();
  // By then the old primary has released the shard.
  Reply snapshot;
  simulator_.schedule_event(400ms, [&] {
    snapshot = ScenarioCluster::start_query(
        reader_, "ROLLBACK; BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
  });
  move_to_nonmember(-1h);
  simulator_.heal_partitions();
  ASSERT_TRUE(simulator_.run_until([&] { return snapshot && *snapshot; }));
  ASSERT_EQ(run_in_new_session(make_deposit(first_)), "");
  EXPECT_EQ(read_balance(first_), "0");
}

TEST_F(TimeLeases, OneWorkerServesWithoutTheTimeServerAndTheControllers) {
  ASSERT_EQ(run_in_new_session(make_balance_query(first_)), "0");
  wait_for_time_leases();
  for (SimulatedProcess* controller : cluster_.controllers) controller->crash_process();
  time_server_.crash_process();
  second_.primary->crash_process();
  for (int balance = 1; balance <= 10; ++balance) {
    ASSERT_EQ(cluster_.run_query(writer_, make_deposit(first_)), "");
    take_snapshot();
    ASSERT_EQ(read_balance(first_), std::to_string(balance));
    simulator_.run_for(100ms);
  }
}

TEST_F(TimeLeases, RateChangeIsReportedAndDoesNotAffectRounds) {
  const auto& violations = get_counter("clock_rate_violations_total", "");
  const double initial_count = violations.Value();
  first_.primary->set_raw_clock_rate(0.91);
  wait_for_time_leases();
  EXPECT_EQ(violations.Value(), initial_count);
  ASSERT_EQ(cluster_.run_query(reader_, "COMMIT; SET tessera.clock_snapshots = off"), "");
  first_.primary->set_raw_clock_rate(1);
  for (int balance = 1; balance <= 20; ++balance) {
    simulator_.run_for(10ms);
    ASSERT_EQ(run_in_new_session(make_deposit(first_)), "");
    EXPECT_FALSE(take_snapshot());
    EXPECT_EQ(read_balance(first_), std::to_string(balance));
  }
  EXPECT_GT(violations.Value(), initial_count);
}

TEST_F(TimeLeases, SnapshotsUseRoundsUntilAChangedRateIsStable) {
  for (SimulatedProcess* process : {&coordinator_, first_.primary, &time_server_}) {
    wait_for_time_leases();
    for (const double rate : {0.95, 1.0}) {
      process->set_raw_clock_rate(rate);
      // A worker's next sample and then the coordinator's. The time leases last longer.
      simulator_.run_for(250ms);
      for (int count = 0; count < 100; ++count) {
        ASSERT_FALSE(take_snapshot()) << "snapshot " << count << " at rate " << rate;
        simulator_.run_for(50ms);
      }
    }
  }
  wait_for_time_leases();
}

TEST_F(TimeLeases, RareSnapshotsUseTheLeasesOfAnotherCoordinator) {
  int clock_snapshot_count = 0;
  for (int second = 0; second < 15; ++second) {
    for (int count = 0; count < 10; ++count) {
      ASSERT_EQ(cluster_.run_query(observer_, "SELECT count(*) FROM accounts"), "64");
      simulator_.run_for(100ms);
    }
    clock_snapshot_count += take_snapshot() ? 1 : 0;
  }
  EXPECT_GE(clock_snapshot_count, 9);
}

TEST_F(TimeLeases, IdleClusterSendsNoTimeRequests) {
  wait_for_time_leases();
  simulator_.run_for(7s);
  cluster_.tap.add_listener(
      [](const TappedFrame& frame) { EXPECT_FALSE(frame.is_request<proto::TimeRequest>()); });
  simulator_.run_for(5s);
}

class TimeLeaseFailover : public TimeLeaseFixture, public testing::WithParamInterface<bool> {
 protected:
  TimeLeaseFailover() : TimeLeaseFixture({}) {}
};

TEST_P(TimeLeaseFailover, NoCommitWaitsForTheCeilingOfTheOldPrimary) {
  const Account& account = GetParam() ? find_account(server_index_) : first_;
  ASSERT_EQ(run_in_new_session(make_deposit(account)), "");
  wait_for_time_leases();
  account.primary->crash_process();
  const Duration crash_time = simulator_.get_elapsed_time();
  simulator_.run_for(1ms);
  ASSERT_EQ(run_in_new_session(make_deposit(account)), "");
  EXPECT_LT((simulator_.get_elapsed_time() - crash_time) / 1ms, 300);
  for (int count = 0; count < 100; ++count) {
    const Duration start_time = simulator_.get_elapsed_time();
    ASSERT_EQ(cluster_.run_query(writer_, make_deposit(account) + make_deposit(second_)), "");
    EXPECT_LT((simulator_.get_elapsed_time() - start_time) / 1ms, 40);
    simulator_.run_for(20ms);
  }
  EXPECT_EQ(read_balance(account), "1");
  wait_for_time_leases();
}

TEST_P(TimeLeaseFailover, SnapshotsNeedNoRoundsBesideASlowWorker) {
  const Account& account = GetParam() ? find_account(server_index_) : first_;
  wait_for_time_leases();
  account.primary->set_delays({.network = 60ms});
  for (int count = 0; count < 100; ++count) {
    ASSERT_EQ(cluster_.run_with_retries(make_deposit(second_)), "");
    simulator_.run_for(30ms);
  }
  wait_for_time_leases();
  ASSERT_EQ(run_in_new_session(make_deposit(account)), "");
  EXPECT_TRUE(take_snapshot());
  EXPECT_EQ(read_balance(account), "1");
}

INSTANTIATE_TEST_SUITE_P(OfTimeServer, TimeLeaseFailover, testing::Bool());

TEST(HybridClock, StaysAboveAnExpiredTimeLease) {
  Simulator simulator(1);
  EventLoop& loop = simulator.add_process("worker").get_loop(0);
  HybridClock clock(loop);
  const Timestamp cluster_time = loop.get_wall_time() + Duration(1h).count();
  const TimeLease lease{1, cluster_time + kTimeLeaseDuration.count(), loop.get_time() + 1s};
  clock.renew_lease(lease, {loop.get_raw_time(), cluster_time, cluster_time});
  simulator.run_for(2s);
  EXPECT_GT(clock.generate_timestamp(), lease.end);
}

TEST(HybridClock, FollowsTheLeadingClockAfterTheEndOfATimeLease) {
  Simulator simulator(1);
  EventLoop& loop = simulator.add_process("worker").get_loop(0);
  HybridClock clock(loop);
  clock.set_leading_clock_offset(1h);
  const Timestamp cluster_time = clock.get_leading_time();
  clock.renew_lease({1, cluster_time + kTimeLeaseDuration.count(), loop.get_time() + 1s},
                    {loop.get_raw_time(), cluster_time, cluster_time});
  // The second sample is between the lease's end and its expiry.
  for (int sample_index = 0; sample_index < 3; ++sample_index) {
    simulator.run_for(400ms);
    EXPECT_GE(clock.generate_timestamp(), clock.get_leading_time()) << sample_index;
  }
}

}  // namespace
}  // namespace tessera
