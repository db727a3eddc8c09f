// Cursors whose workers fail after they have returned a part of their rows.

#include <gtest/gtest.h>

#include <set>

#include "simulation/cluster/scenario_cluster.h"

namespace tessera {
namespace {

class ResumedRead : public testing::Test, public ScenarioCluster {
 protected:
  static constexpr size_t kRowCount = 1600;

  ResumedRead() : ScenarioCluster({.shard_count = 16}) {}

  // `owner` is the expression of the distribution column.
  void open_cursor(std::string_view owner) {
    ASSERT_EQ(run_query(client, fmt::format(R"(CREATE TABLE notes (owner int, id int, body text);
        SELECT create_distributed_table('notes', 'owner');
        INSERT INTO notes SELECT {}, id, repeat('x', 10000) FROM generate_series(1, {}) AS id)",
                                            owner, kRowCount)),
              "");
    ASSERT_EQ(run_query(client, fmt::format("BEGIN; DECLARE reader NO SCROLL CURSOR FOR SELECT id, "
                                            "body FROM notes WHERE owner = {}",
                                            owner)),
              "");
    ASSERT_EQ(fetch_ids("500"), "");
    ASSERT_EQ(run_with_retries("DELETE FROM notes WHERE id % 2 = 0"), "");
  }
  // Returns the SQLSTATE of an error, or "".
  std::string fetch_ids(std::string_view count) {
    const auto reply = std::make_shared<std::optional<std::string>>();
    client.get_loop().spawn_task(run_fetch(fmt::format("FETCH {} FROM reader", count), reply));
    return wait_for_reply(reply);
  }
  void verify_remaining_rows() {
    EXPECT_EQ(fetch_ids("ALL"), "");
    EXPECT_EQ(ids.size(), kRowCount);
    EXPECT_EQ(std::set(ids.begin(), ids.end()).size(), kRowCount);
  }

  SqlClient& client = open_client(*this);
  SimulatedProcess& worker = *accounts[0].primary;
  std::vector<std::string> ids;

 private:
  Task<> run_fetch(std::string statement, Reply reply) {
    try {
      const TextRows rows = co_await client.execute_query(statement);
      for (const auto& row : rows) ids.push_back(row[0]);
      *reply = "";
    } catch (const SqlError& error) {
      *reply = format_sqlstate(error.sqlstate);
    }
  }
};

TEST_F(ResumedRead, ContinuesOnSeveralNewPrimaries) {
  open_cursor("id");
  worker.crash_process();
  verify_remaining_rows();
}

TEST_F(ResumedRead, KeepsTheSnapshotThatTheWorkerHasTaken) {
  open_cursor("0");
  worker.crash_process();
  simulator.run_for(60s);
  verify_remaining_rows();
}

TEST_F(ResumedRead, ContinuesAfterAnIndexHasBeenCreated) {
  open_cursor("id");
  ASSERT_EQ(run_with_retries("CREATE INDEX ON notes (id)"), "");
  ASSERT_EQ(run_with_retries("DELETE FROM notes WHERE id % 3 = 0"), "");
  worker.crash_process();
  verify_remaining_rows();
}

TEST_F(ResumedRead, FailsAfterItsTableLockHasBeenRevoked) {
  open_cursor("id");
  coordinators[0].process.pause_process();
  ASSERT_EQ(run_with_retries("ALTER TABLE notes DROP COLUMN body"), "");
  coordinators[0].process.resume_process();
  worker.crash_process();
  EXPECT_EQ(fetch_ids("ALL"), "40001");
}

TEST_F(ResumedRead, ContinuesAfterEachLostConnection) {
  open_cursor("id");
  for (int count = 0; count < 2; ++count) {
    simulator.reset_connections(worker);
    simulator.run_for(5s);
    ASSERT_EQ(fetch_ids("400"), "");
  }
  verify_remaining_rows();
}

}  // namespace
}  // namespace tessera
