// SKIP LOCKED with a limit on a distributed table skips rows without a request for their locks.

#include <gtest/gtest.h>

#include <set>

#include "simulation/cluster/scenario_cluster.h"
#include "sql/executor/lock_attempts.h"
#include "transaction/messages.pb.h"

namespace tessera {
namespace {

constexpr const char* kFirstJob =
    "SELECT id FROM accounts WHERE balance = 0 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED";

class JobQueue : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.tap.add_listener([count = lock_request_count_](const TappedFrame& frame) {
      const auto request = frame.parse_request<proto::ExecuteRequest>();
      if (request && request->has_locking() && request->has_run_program()) ++*count;
    });
  }
  void TearDown() override {
    cluster_.heal_cluster();
    EXPECT_EQ(find_leaks(cluster_, cluster_.monitor), std::vector<std::string>());
  }

  std::string run_query(SqlClient& client, const std::string& text) {
    return cluster_.run_query(client, text);
  }
  std::string start_job(SqlClient& client) {
    return run_query(client, std::string("BEGIN;") + kFirstJob);
  }
  void roll_back(std::initializer_list<SqlClient*> clients) {
    for (SqlClient* client : clients) ASSERT_EQ(run_query(*client, "ROLLBACK"), "");
  }

  ScenarioCluster cluster_{{.shard_count = 32}};
  SqlClient& first_ = open_client(cluster_, 1);
  SqlClient& second_ = open_client(cluster_, 1);
  std::shared_ptr<int> lock_request_count_ = std::make_shared<int>();
};

TEST_F(JobQueue, LockedRowsCostNoRequest) {
  ASSERT_EQ(run_query(first_, "BEGIN; UPDATE accounts SET note = 'held' WHERE id < 40"), "");
  *lock_request_count_ = 0;
  EXPECT_EQ(start_job(second_), "40");
  EXPECT_EQ(*lock_request_count_, 1);
  roll_back({&first_, &second_});
}

TEST_F(JobQueue, ConcurrentConsumersRequestDifferentRows) {
  constexpr int kConsumerCount = 12;
  std::vector<SqlClient*> clients;
  for (int index = 0; index < kConsumerCount; ++index) {
    clients.push_back(&open_client(cluster_, 1));
    ASSERT_EQ(run_query(*clients.back(), kFirstJob), "0");
    ASSERT_EQ(run_query(*clients.back(), "BEGIN"), "");
  }
  *lock_request_count_ = 0;
  std::vector<ScenarioCluster::Reply> replies;
  replies.reserve(clients.size());
  for (SqlClient* client : clients)
    replies.push_back(ScenarioCluster::start_query(*client, kFirstJob));
  std::set<int> ids;
  for (const auto& reply : replies) ids.insert(std::stoi(cluster_.wait_for_reply(reply)));
  EXPECT_EQ(ids.size(), kConsumerCount);
  EXPECT_EQ(*ids.rbegin(), kConsumerCount - 1);
  // The sessions are on several event loops. Without shared attempts, there are 78 requests.
  EXPECT_LE(*lock_request_count_, 2 * kConsumerCount);
  for (SqlClient* client : clients) roll_back({client});
}

TEST_F(JobQueue, OwnLockIsNotSkipped) {
  EXPECT_EQ(start_job(first_), "0");
  EXPECT_EQ(run_query(first_, kFirstJob), "0");
  roll_back({&first_});
}

TEST_F(JobQueue, WeakerLockIsNotSkipped) {
  ASSERT_EQ(run_query(first_, "BEGIN; SELECT id FROM accounts WHERE id = 0 FOR KEY SHARE"), "0");
  EXPECT_EQ(run_query(second_,
                      "SELECT id FROM accounts ORDER BY id LIMIT 1 FOR NO KEY UPDATE SKIP LOCKED"),
            "0");
  EXPECT_EQ(run_query(second_, kFirstJob), "1");
  roll_back({&first_});
}

// The oldest consumer keeps the attempts in memory.
TEST_F(JobQueue, AttemptBeforeTheStatementDoesNotCount) {
  LockAttempts attempts(cluster_.coordinators[1].process.get_loop(0));
  const LockAttempts::RowId row{1, 0, "key", 7, kUpdateLock};
  LockAttempts::Consumer oldest(attempts, 1);
  LockAttempts::Consumer earlier(attempts, 1);
  EXPECT_TRUE(earlier.try_start_attempt(row));
  earlier.finish_attempts();
  EXPECT_FALSE(oldest.try_start_attempt(row));
  EXPECT_TRUE(oldest.try_start_attempt({1, 0, "key", 8, kUpdateLock}));
  EXPECT_TRUE(LockAttempts::Consumer(attempts, 1).try_start_attempt(row));
}

TEST_F(JobQueue, LaterFetchFindsAReleasedRow) {
  ASSERT_EQ(run_query(first_, "BEGIN; SELECT id FROM accounts WHERE id = 1 FOR UPDATE"), "1");
  ASSERT_EQ(run_query(second_,
                      "BEGIN; DECLARE jobs CURSOR FOR SELECT id FROM accounts ORDER BY id LIMIT 5 "
                      "FOR UPDATE SKIP LOCKED"),
            "");
  ASSERT_EQ(run_query(first_, "UPDATE accounts SET note = 'changed' WHERE id = 0; COMMIT"), "");
  EXPECT_EQ(run_query(second_, "FETCH jobs"), "0");
  EXPECT_EQ(run_query(second_, "FETCH jobs"), "1");
  roll_back({&second_});
}

TEST_F(JobQueue, RepeatableReadFailsOnAChangedRow) {
  ASSERT_EQ(run_query(first_, "BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1 FROM accounts"),
            "1");
  ASSERT_EQ(run_query(second_, "DELETE FROM accounts WHERE id = 0"), "");
  EXPECT_EQ(run_query(first_, kFirstJob), "error 40001");
  roll_back({&first_});
}

}  // namespace
}  // namespace tessera
