// NOTIFY while its coordinator or the worker with the queue fails.

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "changes/notification_messages.pb.h"
#include "simulation/cluster/scenario_cluster.h"
#include "transaction/messages.pb.h"

namespace tessera {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Update = proto::NotificationUpdateRequest;

Task<> listen_to_events(SqlClient& client) {
  co_await client.execute_with_retries("LISTEN events");
  client.enter_idle_state();
}

class Notifications : public testing::Test {
 protected:
  SqlClient& open_listener() {
    SqlClient& client = open_client(cluster, 1);
    client.get_loop().spawn_task(listen_to_events(client));
    cluster.simulator.run_for(1s);
    return client;
  }

  // The first update in `state` of coordinator 0 arrives only after `delay`.
  void delay_update(Update::State state, Duration delay, std::function<void()> action) {
    cluster.tap.add_listener([=, this](const TappedFrame& frame) mutable {
      const auto update = frame.parse_request<Update>();
      if (!action || !update || update->state() != state || &frame.source != &sender_process)
        return;
      if (delay > 0s) cluster.tap.stall_frame(delay);
      cluster.simulator.schedule_event(0s, std::exchange(action, nullptr));
    });
  }

  SimulatedProcess& get_queue_worker() {
    return *std::ranges::find(cluster.accounts, 0, &ScenarioCluster::Account::shard_id)->primary;
  }

  ScenarioCluster cluster;
  SimulatedProcess& sender_process = cluster.coordinators[0].process;
  SqlClient& sender = open_client(cluster, 0);
};

TEST_F(Notifications, CommitOfACrashedCoordinatorIsDeliveredInOrder) {
  const SqlClient& listener = open_listener();
  delay_update(Update::COMMITTED, 1h, [&] { sender_process.crash_process(); });
  ScenarioCluster::start_query(sender,
                               make_deposit(cluster.accounts[1]) + "NOTIFY events, 'first'");
  cluster.simulator.run_for(100ms);
  ASSERT_EQ(cluster.run_with_retries(make_balance_query(cluster.accounts[1])), "1");
  cluster.run_with_retries("NOTIFY events, 'second'");
  cluster.simulator.run_for(5s);
  EXPECT_THAT(listener.get_notification_payloads(), ElementsAre("first", "second"));
  EXPECT_FALSE(listener.is_terminated());
}

TEST_F(Notifications, AbortOfACrashedCoordinatorIsNotDelivered) {
  const SqlClient& listener = open_listener();
  delay_update(Update::UNDECIDED, 10ms, [&] { sender_process.crash_process(); });
  ScenarioCluster::start_query(sender,
                               make_deposit(cluster.accounts[1]) + "NOTIFY events, 'first'");
  cluster.simulator.run_for(100ms);
  cluster.run_with_retries("NOTIFY events, 'second'");
  cluster.simulator.run_for(30s);
  ASSERT_EQ(cluster.run_with_retries(make_balance_query(cluster.accounts[1])), "0");
  EXPECT_THAT(listener.get_notification_payloads(), ElementsAre("second"));
}

TEST_F(Notifications, ListenerIsDisconnectedWhenTheQueueIsLost) {
  const SqlClient& listener = open_listener();
  get_queue_worker().crash_process();
  cluster.simulator.run_for(3s);
  const SqlClient& later_listener = open_listener();
  cluster.run_with_retries("NOTIFY events, 'later'");
  cluster.simulator.run_for(10s);
  EXPECT_TRUE(listener.is_terminated());
  EXPECT_THAT(listener.get_notification_payloads(), IsEmpty());
  EXPECT_THAT(later_listener.get_notification_payloads(), ElementsAre("later"));
}

TEST_F(Notifications, ListenerIsDisconnectedByANewQueueAtTheSamePosition) {
  const SqlClient& listener = open_listener();
  get_queue_worker().crash_process();
  cluster.simulator.run_for(30s);
  EXPECT_TRUE(listener.is_terminated());
}

TEST_F(Notifications, ListenerGetsEachNotificationAcrossMoves) {
  const SqlClient& listener = open_listener();
  std::vector<std::string> payloads;
  for (const size_t worker_index : {0, 1, 2, 0}) {
    const auto move = ScenarioCluster::start_query(
        open_client(cluster, 1),
        fmt::format("SELECT tessera_move_shard(0, 'worker{}')", worker_index));
    while (!move->has_value()) {
      payloads.push_back(std::to_string(payloads.size()));
      ASSERT_EQ(cluster.run_query(sender, fmt::format("NOTIFY events, '{}'", payloads.back())), "");
    }
    ASSERT_EQ(*move, "");
  }
  cluster.simulator.run_for(2s);
  EXPECT_FALSE(listener.is_terminated());
  EXPECT_EQ(listener.get_notification_payloads(), payloads);
}

// The first worker still has its queue, which lacks the notification of the second one's epoch.
TEST_F(Notifications, QueueOfAnEarlierPrimaryIsNotContinued) {
  const SqlClient& listener = open_listener();
  SimulatedProcess& first = get_queue_worker();
  SimulatedProcess& second =
      *std::ranges::find(cluster.accounts, 0, &ScenarioCluster::Account::shard_id)->followers[0];
  const auto move_queue = [&](const SimulatedProcess& worker) {
    ASSERT_EQ(cluster.run_query(
                  sender, fmt::format("SELECT tessera_move_shard(0, '{}')", worker.get_name())),
              "");
  };
  cluster.coordinators[1].process.pause_process();
  move_queue(second);
  cluster.tap.add_listener([&](const TappedFrame& frame) {
    if (frame.is_request<proto::NotificationHandoverRequest>() && &frame.source == &second)
      cluster.tap.stall_frame(1h);
  });
  ASSERT_EQ(cluster.run_query(sender, "NOTIFY events, 'unread'"), "");
  second.crash_process();
  cluster.simulator.run_for(300ms);
  move_queue(first);
  cluster.coordinators[1].process.resume_process();
  cluster.simulator.run_for(6s);
  EXPECT_TRUE(listener.is_terminated());
}

// The commit is in flight while the queue is replaced, and its coordinator never reports it.
TEST_F(Notifications, TransactionOfALostQueueCannotCommitAfterAListen) {
  const ScenarioCluster::Account& account = cluster.find_remote_account(
      *std::ranges::find(cluster.accounts, 0, &ScenarioCluster::Account::shard_id));
  ASSERT_EQ(cluster.run_query(sender, "SET tessera.parallel_commit = off"), "");
  ASSERT_EQ(cluster.run_query(sender, "BEGIN;" + make_deposit(account) + "NOTIFY events"), "");
  cluster.intercept_request<proto::CommitRequest>([&] {
    sender_process.set_delays({.network = 3s});
    cluster.simulator.schedule_event(0s, [&] { get_queue_worker().crash_process(); });
  });
  delay_update(Update::COMMITTED, 1h, [&] { sender_process.crash_process(); });
  ScenarioCluster::start_query(sender, "COMMIT");
  cluster.simulator.run_for(100ms);
  SqlClient& listener = open_client(cluster, 1);
  while (cluster.run_query(listener, "LISTEN events") == "error 40001") continue;
  const std::string first_balance = cluster.run_query(listener, make_balance_query(account));
  cluster.simulator.run_for(30s);
  EXPECT_EQ(cluster.run_with_retries(make_balance_query(account)), "1");
  EXPECT_EQ(first_balance, "1");
}

}  // namespace
}  // namespace tessera
