#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "simulation/cluster/message_tap.h"
#include "simulation/cluster/sql_client.h"
#include "simulation/environment.h"
#include "transaction/messages.pb.h"

namespace tessera {
namespace {

// Member i locks row i, and then requests the row of the next member.
class LockChain {
 public:
  LockChain(uint64_t seed, int member_count)
      : cluster_(seed, {.shard_count = 16, .loop_count = 2}) {
    spdlog::set_level(spdlog::level::off);
    for (int index = 0; index < member_count; ++index) {
      auto& node = cluster_.coordinators[index % cluster_.coordinators.size()];
      clients_.push_back(&node.process.own_object(std::make_unique<SqlClient>(node)));
    }
    execute_query(
        0,
        "CREATE TABLE counters (id int PRIMARY KEY, value int) WITH (speculative_increments);"
        "SELECT create_distributed_table('counters', 'id');"
        "INSERT INTO counters SELECT id, 0 FROM generate_series(0, 9) AS id");
    for (int index = 0; index < member_count; ++index) {
      execute_query(index, "BEGIN; " + make_update(index));
    }
  }

  static std::string make_update(size_t id) {
    return fmt::format("UPDATE counters SET value = abs(value) + 1 WHERE id = {}", id);
  }
  void execute_query(int index, const std::string& text) {
    cluster_.simulator.run_task(clients_[index]->get_loop(),
                                clients_[index]->execute_with_retries(text));
  }
  void request_next_row(int index) {
    clients_[index]->get_loop().spawn_task(
        record_outcome(index, make_update((index + 1) % clients_.size()) + "; COMMIT"));
  }
  void run_for(Duration duration) { cluster_.simulator.run_for(duration); }

  std::vector<int> committed_members;
  std::vector<std::pair<int, SqlState>> failed_members;

 private:
  Task<> record_outcome(int index, std::string text) {
    try {
      co_await clients_[index]->execute_query(text);
      committed_members.push_back(index);
    } catch (const SqlError& error) {
      failed_members.emplace_back(index, error.sqlstate);
    }
  }

  SimulatedCluster cluster_;
  std::vector<SqlClient*> clients_;
};

TEST(Deadlock, AbortsOnlyTheYoungestMemberOfACycle) {
  for (int member_count = 2; member_count <= 5; ++member_count) {
    for (const uint64_t seed : list_seeds(10)) {
      SCOPED_TRACE(fmt::format("member_count={} seed={}", member_count, seed));
      LockChain chain(seed, member_count);
      for (int index = 0; index < member_count; ++index) {
        chain.request_next_row(static_cast<int>((index + seed) % member_count));
        if (seed % 2 == 0 && index + 1 < member_count) chain.run_for(700ms);
      }
      chain.run_for(20ms);
      const std::vector<std::pair<int, SqlState>> expected = {
          {member_count - 1, SqlState::kDeadlockDetected}};
      EXPECT_EQ(chain.failed_members, expected);
      chain.run_for(1s);
      EXPECT_EQ(chain.committed_members.size(), member_count - 1);
    }
  }
}

TEST(Deadlock, LongWaitWithoutACycleAbortsNobody) {
  LockChain chain(1, 5);
  for (int index = 0; index < 4; ++index) chain.request_next_row(index);
  chain.run_for(120s);
  EXPECT_TRUE(chain.committed_members.empty());
  chain.execute_query(4, "COMMIT");
  chain.run_for(1s);
  EXPECT_EQ(chain.committed_members.size(), 4);
  EXPECT_TRUE(chain.failed_members.empty());
}

class ManyBlockers : public testing::Test {
 protected:
  static constexpr int kSessionCount = 100;

  ManyBlockers() {
    spdlog::set_level(spdlog::level::off);
    open_session(
        "CREATE TABLE counters (id int PRIMARY KEY, value int); CREATE TABLE orders (id int);"
        "SELECT create_distributed_table('counters', 'id');"
        "INSERT INTO counters SELECT id, 0 FROM generate_series(0, 200) AS id");
  }
  ~ManyBlockers() override { cluster_.simulator.crash_all_processes(); }

  SqlClient& open_session(const std::string& text) {
    SqlClient& client = open_client(cluster_, session_count_++ % cluster_.coordinators.size());
    cluster_.simulator.run_task(client.get_loop(), client.execute_with_retries(text));
    return client;
  }
  std::vector<SqlClient*> open_sessions(const std::string& text) {
    std::vector<SqlClient*> clients(kSessionCount);
    std::ranges::generate(clients, [&] { return &open_session(text); });
    return clients;
  }
  void start_query(SqlClient& client, const std::string& text) {
    client.get_loop().spawn_task(record_outcome(client, text));
    cluster_.simulator.run_for(5ms);
  }
  static std::string make_lock(int id, std::string_view mode) {
    return fmt::format("SELECT FROM counters WHERE id = {} FOR {}", id, mode);
  }

  SimulatedCluster cluster_{/*seed=*/1, {}};
  MessageTap tap_{cluster_.simulator};
  int success_count_ = 0;
  std::vector<SqlState> errors_;

 private:
  Task<> record_outcome(SqlClient& client, std::string text) {
    try {
      co_await client.execute_query(text);
      ++success_count_;
    } catch (const SqlError& error) {
      errors_.push_back(error.sqlstate);
    }
  }

  size_t session_count_ = 0;
};

TEST_F(ManyBlockers, CycleThroughTwoSuchWaitsHasOneVictim) {
  open_sessions("BEGIN; SELECT FROM counters WHERE id < 2 FOR SHARE");
  SqlClient& first = open_session("BEGIN; " + make_lock(0, "SHARE"));
  SqlClient& second = open_session("BEGIN; " + make_lock(1, "SHARE"));
  SqlClient& third = open_session("BEGIN; " + make_lock(2, "UPDATE"));
  start_query(first, make_lock(1, "UPDATE"));
  start_query(third, make_lock(0, "UPDATE"));
  cluster_.simulator.run_for(2s);
  EXPECT_TRUE(errors_.empty());
  start_query(second, make_lock(2, "UPDATE"));
  cluster_.simulator.run_for(50ms);
  EXPECT_EQ(errors_, std::vector{SqlState::kDeadlockDetected});
  cluster_.simulator.run_for(2s);
  EXPECT_EQ(errors_.size(), 1);
}

TEST_F(ManyBlockers, ProbesOfWaitsOutsideACycleDoNotDisplaceItsOwn) {
  // All waits then share one rate limit.
  open_session("SELECT undistribute_table('counters')");
  open_sessions("BEGIN; SELECT FROM counters WHERE id < 3 FOR SHARE");
  SqlClient& first = open_session("BEGIN; SELECT FROM counters WHERE id IN (0, 2) FOR SHARE");
  SqlClient& second = open_session("BEGIN; SELECT FROM counters WHERE id IN (1, 2) FOR SHARE");
  for (int id = 3; id < 3 + kSessionCount; ++id)
    start_query(open_session("BEGIN; " + make_lock(id, "UPDATE")), make_lock(2, "UPDATE"));
  cluster_.simulator.run_for(1s);
  start_query(first, make_lock(1, "UPDATE"));
  cluster_.simulator.run_for(1s);
  EXPECT_TRUE(errors_.empty());
  start_query(second, make_lock(0, "UPDATE"));
  cluster_.simulator.run_for(5s);
  EXPECT_EQ(errors_, std::vector{SqlState::kDeadlockDetected});
}

TEST_F(ManyBlockers, WaitersOfDdlDoNotMultiplyItsProbes) {
  const std::vector<SqlClient*> readers = open_sessions("BEGIN; SELECT FROM orders");
  start_query(open_session("SELECT"), "ALTER TABLE orders ADD note text");
  cluster_.simulator.run_for(1s);
  for (int id = 0; id < kSessionCount; ++id)
    start_query(open_session("BEGIN; " + make_lock(id, "UPDATE")), "SELECT FROM orders; COMMIT");
  cluster_.simulator.run_for(1s);

  int probe_count = 0;
  tap_.add_listener([&](const TappedFrame& frame) {
    if (frame.is_request<proto::DeadlockProbe>()) ++probe_count;
  });
  cluster_.simulator.run_for(1s);
  EXPECT_EQ(success_count_, 0);
  EXPECT_GT(probe_count, 0);
  // Each wait sends four probes per second, which would become 40,000 without the rate limit.
  EXPECT_LT(probe_count, 25'000);

  for (SqlClient* reader : readers) start_query(*reader, "COMMIT");
  cluster_.simulator.run_for(2s);
  EXPECT_EQ(success_count_, 2 * kSessionCount + 1);
}

}  // namespace
}  // namespace tessera
