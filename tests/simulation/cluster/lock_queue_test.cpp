// Statements that wait for an announced table lock on their coordinator's loop.

#include <gtest/gtest.h>

#include "coordinator/schema/locks/lock_announcements.pb.h"
#include "coordinator/schema/locks/queued_lock_request.h"
#include "simulation/cluster/scenario_cluster.h"
#include "transaction/messages.pb.h"

namespace tessera {
namespace {

class LockQueues : public ::testing::Test {
 protected:
  static constexpr size_t kClientCount = 64;
  static constexpr size_t kMaxSentCount = QueuedLockRequest::kMaxSentCount;
  static constexpr const char* kRead = "SELECT balance FROM accounts WHERE id = 0";
  static constexpr const char* kAlter = "BEGIN; ALTER TABLE accounts ADD COLUMN extra int";

  LockQueues() {
    cluster_.coordinators[0].session_startup.process_id = 1000;
    cluster_.tap.add_listener([this](const TappedFrame& frame) {
      const auto request = frame.parse_request<proto::ExecuteRequest>();
      if (!request || &frame.source != &cluster_.coordinators[1].process) return;
      ++request_count_;
      lock_request_count_ += request->has_acquire_advisory_lock();
    });
  }

  // Returns sessions of coordinator 1 that have run `text`.
  std::vector<SqlClient*> open_clients(const std::string& text, size_t count = kClientCount) {
    std::vector<SqlClient*> clients;
    while (clients.size() < count) {
      ++cluster_.coordinators[1].session_startup.process_id;
      clients.push_back(&open_client(cluster_, 1));
      EXPECT_FALSE(cluster_.run_query(*clients.back(), text).starts_with("error"));
    }
    return clients;
  }

  void start_queries(const std::vector<SqlClient*>& clients, const std::string& text) {
    for (SqlClient* client : clients)
      replies_.push_back(ScenarioCluster::start_query(*client, text));
    cluster_.simulator.run_for(500ms);
  }

  // Starts the blocked statements behind which a further session of coordinator 1 waits.
  void fill_sent_requests(const std::string& text = kRead) {
    start_queries(open_clients("SELECT 1", kMaxSentCount), text);
  }

  void expect_replies(const std::string& expected) {
    for (const ScenarioCluster::Reply& reply : replies_)
      EXPECT_EQ(cluster_.wait_for_reply(reply), expected);
  }

  ScenarioCluster cluster_;
  SqlClient& locker_ = open_client(cluster_, 0);
  std::vector<ScenarioCluster::Reply> replies_;
  // The requests of coordinator 1.
  size_t request_count_ = 0;
  size_t lock_request_count_ = 0;
};

TEST_F(LockQueues, WaitersSendFewRequestsAndShareTheCatalogReads) {
  const std::vector<SqlClient*> clients = open_clients(kRead);
  ASSERT_EQ(cluster_.run_query(locker_, std::string(kAlter) + "; UPDATE accounts SET balance = 7"),
            "");
  start_queries(clients, kRead);
  EXPECT_EQ(lock_request_count_, kMaxSentCount);
  request_count_ = 0;
  ASSERT_EQ(cluster_.run_query(locker_, "COMMIT"), "");
  expect_replies("7");
  EXPECT_LT(request_count_, 2 * kClientCount);
}

TEST_F(LockQueues, SessionsThatShareAPlanFollowDdlAndTheirOwnSearchPath) {
  ASSERT_EQ(cluster_.run_query(locker_,
                               "CREATE TABLE fees (amount int DEFAULT 1); CREATE SCHEMA other;"
                               "CREATE TABLE other.fees (amount int DEFAULT 3)"),
            "");
  const auto insert_fee = [&](SqlClient& client) {
    cluster_.simulator.run_task(
        client.get_loop(),
        client.execute_pipeline({{"INSERT INTO fees DEFAULT VALUES RETURNING amount", {}}},
                                /*is_sync_buffered=*/true));
    return client.get_results().at(0).rows.at(0).at(0);
  };
  const std::vector<SqlClient*> clients = open_clients("SELECT 1", 6);
  for (SqlClient* client : clients) EXPECT_EQ(insert_fee(*client), "1");
  ASSERT_EQ(cluster_.run_query(locker_, "ALTER TABLE fees ALTER amount SET DEFAULT 2"), "");
  ASSERT_EQ(cluster_.run_query(*clients[4], "SET search_path = other"), "");
  for (SqlClient* client : clients)
    EXPECT_EQ(insert_fee(*client), client == clients[4] ? "3" : "2");
}

TEST_F(LockQueues, WritersWaitOnTheLoopForShare) {
  const std::vector<SqlClient*> clients = open_clients(kRead);
  ASSERT_EQ(cluster_.run_query(locker_, "BEGIN; LOCK accounts IN SHARE MODE"), "");
  start_queries(clients, "UPDATE accounts SET balance = balance + 1 WHERE id = 0");
  EXPECT_EQ(cluster_.run_query(locker_,
                               "SELECT count(*) FROM pg_locks WHERE NOT granted AND "
                               "mode = 'RowExclusiveLock' AND virtualtransaction LIKE '%/0'"),
            std::to_string(kClientCount - kMaxSentCount));
  EXPECT_EQ(cluster_.run_query(open_client(cluster_, 1), std::string(kRead) + " FOR SHARE"), "0");
  ASSERT_EQ(cluster_.run_query(locker_, "COMMIT"), "");
  expect_replies("");
  EXPECT_EQ(cluster_.run_query(locker_, kRead), std::to_string(kClientCount));
}

TEST_F(LockQueues, ShortReadersEndWithoutATransferOfTheirLocks) {
  const std::vector<SqlClient*> clients = open_clients(std::string("BEGIN; ") + kRead);
  bool is_announced = false;
  cluster_.tap.add_listener([&](const TappedFrame& frame) {
    is_announced |= frame.is_request<proto::AnnounceLockRequest>();
  });
  const auto reply = ScenarioCluster::start_query(locker_, kAlter);
  ASSERT_TRUE(cluster_.simulator.run_until([&] { return is_announced; }));
  cluster_.simulator.run_for(50ms);
  start_queries(clients, "COMMIT");
  EXPECT_EQ(cluster_.wait_for_reply(reply), "");
  EXPECT_EQ(lock_request_count_, 0);
}

TEST_F(LockQueues, DdlWaitsForManyIdleReaders) {
  const std::vector<SqlClient*> clients = open_clients(std::string("BEGIN; ") + kRead);
  const auto reply = ScenarioCluster::start_query(locker_, kAlter);
  cluster_.simulator.run_for(3s);
  EXPECT_FALSE(reply->has_value());
  start_queries(clients, "COMMIT");
  EXPECT_EQ(cluster_.wait_for_reply(reply), "");
}

TEST_F(LockQueues, DeadlockThroughAWaitOnTheLoopIsFound) {
  ASSERT_EQ(cluster_.run_query(locker_, "CREATE TABLE fees AS SELECT 1 AS amount"), "");
  SqlClient& holder = *open_clients("BEGIN; UPDATE fees SET amount = 2", 1).front();
  ASSERT_EQ(cluster_.run_query(locker_, kAlter), "");
  fill_sent_requests();
  const auto holder_reply = ScenarioCluster::start_query(holder, kRead);
  cluster_.simulator.run_for(500ms);
  EXPECT_EQ(cluster_.run_query(locker_, "UPDATE fees SET amount = 3; COMMIT"), "");
  EXPECT_EQ(cluster_.wait_for_reply(holder_reply), "error 40P01");
  expect_replies("0");
}

// Neither LOCK TABLE holds a lock, so neither sends probes.
TEST_F(LockQueues, CycleOfTwoReadersAndTwoLockersIsResolved) {
  constexpr const char* kReadFee = "SELECT 0 FROM fees";
  ASSERT_EQ(cluster_.run_query(locker_, "CREATE TABLE fees AS SELECT 1 AS amount"), "");
  SqlClient& account_reader = *open_clients(std::string("BEGIN; ") + kRead, 1).front();
  SqlClient& fee_reader = *open_clients(std::string("BEGIN; ") + kReadFee, 1).front();
  const auto account_lock = ScenarioCluster::start_query(locker_, "BEGIN; LOCK accounts; COMMIT");
  const auto fee_lock =
      ScenarioCluster::start_query(open_client(cluster_, 0), "BEGIN; LOCK fees; COMMIT");
  cluster_.simulator.run_for(1s);
  fill_sent_requests();
  fill_sent_requests(kReadFee);
  start_queries({&account_reader}, std::string(kReadFee) + "; COMMIT; SELECT 0");
  start_queries({&fee_reader}, std::string(kRead) + "; COMMIT; SELECT 0");
  expect_replies("0");
  EXPECT_EQ(cluster_.wait_for_reply(account_lock), "");
  EXPECT_EQ(cluster_.wait_for_reply(fee_lock), "");
}

TEST_F(LockQueues, TimeoutCancellationAndNowaitEndAWaitOnTheLoop) {
  ASSERT_EQ(cluster_.run_query(locker_, kAlter), "");
  fill_sent_requests();
  SqlClient& client = *open_clients("SET lock_timeout = '1s'", 1).front();
  EXPECT_EQ(cluster_.run_query(client, kRead), "error 55P03");
  ASSERT_EQ(cluster_.run_query(client, "RESET lock_timeout"), "");
  const auto reply = ScenarioCluster::start_query(client, kRead);
  cluster_.simulator.run_for(500ms);
  client.cancel_statement();
  EXPECT_EQ(cluster_.wait_for_reply(reply), "error 57014");
  EXPECT_EQ(cluster_.run_query(client, "BEGIN; LOCK accounts IN ACCESS SHARE MODE NOWAIT"),
            "error 55P03");
}

TEST_F(LockQueues, LockTimeoutIncludesTheWaitOnTheLoop) {
  const std::vector<SqlClient*> first_clients =
      open_clients("SET lock_timeout = '10s'", kMaxSentCount);
  const std::vector<SqlClient*> later_clients = open_clients("SET lock_timeout = '10s'", 1);
  ASSERT_EQ(cluster_.run_query(locker_, kAlter), "");
  start_queries(first_clients, kRead);
  start_queries(later_clients, kRead);
  cluster_.simulator.run_for(12s);
  EXPECT_EQ(*replies_.back(), "error 55P03");
}

TEST_F(LockQueues, ViewsShowTheWaitsOnTheLoop) {
  const std::vector<SqlClient*> clients = open_clients(kRead);
  ASSERT_EQ(cluster_.run_query(locker_, kAlter), "");
  start_queries(clients, kRead);
  for (const char* source :
       {"pg_stat_activity WHERE wait_event = 'relation'",
        "pg_stat_activity WHERE pg_backend_pid() = ANY (pg_blocking_pids(pid))",
        "pg_locks WHERE NOT granted AND relation = 'accounts'::regclass",
        "tessera_lock_waits WHERE blocking_pid = pg_backend_pid()"}) {
    EXPECT_EQ(cluster_.run_query(locker_, std::string("SELECT count(DISTINCT pid) FROM ") + source),
              std::to_string(kClientCount))
        << source;
  }
}

TEST_F(LockQueues, WaitersContinueWhenTheAnnouncementOutlastsTheLock) {
  const std::vector<SqlClient*> clients = open_clients(kRead);
  ASSERT_EQ(cluster_.run_query(locker_, "BEGIN; SAVEPOINT start; LOCK accounts"), "");
  start_queries(clients, kRead);
  ASSERT_EQ(cluster_.run_query(locker_, "ROLLBACK TO start"), "");
  expect_replies("0");
}

TEST_F(LockQueues, WaitersContinueAfterACrashOfTheLockersCoordinator) {
  const std::vector<SqlClient*> clients = open_clients(kRead);
  ASSERT_EQ(cluster_.run_query(locker_, kAlter), "");
  start_queries(clients, kRead);
  cluster_.coordinators[0].process.crash_process();
  expect_replies("0");
}

TEST_F(LockQueues, WaitersContinueAfterAPauseOfTheLockersCoordinator) {
  const std::vector<SqlClient*> clients = open_clients(kRead);
  ASSERT_EQ(cluster_.run_query(locker_, kAlter), "");
  start_queries(clients, kRead);
  cluster_.coordinators[0].process.pause_process();
  expect_replies("0");
}

TEST_F(LockQueues, PausedCoordinatorsWaitersBlockNoOtherCoordinator) {
  const std::vector<SqlClient*> clients = open_clients(kRead);
  ASSERT_EQ(cluster_.run_query(locker_, kAlter), "");
  start_queries(clients, kRead);
  cluster_.coordinators[1].process.pause_process();
  ASSERT_EQ(cluster_.run_query(locker_, "COMMIT"), "");
  EXPECT_EQ(cluster_.run_query(locker_, "ALTER TABLE accounts DROP COLUMN extra"), "");
  EXPECT_EQ(cluster_.run_query(open_client(cluster_, 0), kRead), "0");
}

}  // namespace
}  // namespace tessera
