#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "simulation/cluster/sql_client.h"
#include "simulation/environment.h"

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
    return fmt::format("UPDATE counters SET value = value + 1 WHERE id = {}", id);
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

}  // namespace
}  // namespace tessera
