// The repair of tables and indexes after an abandonment, beside other failures and sessions.

#include <gtest/gtest.h>

#include "simulation/cluster/lost_member_fixture.h"

namespace tessera {
namespace {

constexpr int kTableCount = 12;

// Shard 0 loses commits, and the shards with a replica on `other` lose none.
class AbandonmentRepair : public LostMember {
 protected:
  AbandonmentRepair() : LostMember({.worker_count = 4, .shard_count = 32}) {
    const std::string names =
        run_with_retries("SELECT replica_workers FROM tessera_shards WHERE shard_id = 0");
    for (WorkerNode& worker : workers) {
      if (names.find(worker.process.get_name()) == std::string::npos) {
        other = &worker;
      } else if (lagging == nullptr) {
        lagging = &worker;
      } else {
        lost.push_back(&worker);
      }
    }
  }

  // In `text`, {0} is the table's name.
  void run_for_each_table(std::string_view text) {
    for (int index = 0; index < kTableCount; ++index)
      ASSERT_EQ(run_with_retries(fmt::format(fmt::runtime(text), fmt::format("t{}", index))), "");
  }
  void stop_lagging_worker() {
    simulator.run_for(5s);
    lagging->process.crash_process();
    simulator.run_for(3s);
  }
  void lose_workers() {
    for (WorkerNode* worker : lost) worker->process.crash_process();
    lagging->process.restart_process();
    simulator.run_for(3s);
  }
  void abandon_lost_workers() {
    for (WorkerNode* worker : lost) ASSERT_EQ(abandon_worker(*worker), "");
  }

  WorkerNode* lagging = nullptr;
  WorkerNode* other = nullptr;
  std::vector<WorkerNode*> lost;
};

TEST_F(AbandonmentRepair, KeepsTheInsertsDuringALongOutage) {
  run_for_each_table("CREATE TABLE {0} (id int PRIMARY KEY); INSERT INTO {0} VALUES (0)");
  stop_lagging_worker();
  run_for_each_table("SELECT create_distributed_table('{0}', 'id')");
  lose_workers();
  other->process.crash_process();
  abandon_lost_workers();
  simulator.run_for(5s);
  std::vector<bool> is_inserted;
  for (int index = 0; index < kTableCount; ++index) {
    const std::string text = fmt::format("INSERT INTO t{} SELECT generate_series(1, 20)", index);
    is_inserted.push_back(run_query(open_client(*this), text).empty());
  }
  simulator.run_for(60s);
  other->process.restart_process();
  simulator.run_for(20s);
  for (int index = 0; index < kTableCount; ++index) {
    EXPECT_EQ(run_with_retries(fmt::format("SELECT count(*) FROM t{}", index)),
              is_inserted[index] ? "21" : "1");
  }
}

TEST_F(AbandonmentRepair, KeepsTheDeletesThatPrecedeTheReplay) {
  run_for_each_table(
      "CREATE TABLE {0} (id int PRIMARY KEY, tenant int);"
      "INSERT INTO {0} SELECT id, id + 5000 FROM generate_series(1, 100) id");
  // Shard 0 keeps its commits if `other` is the worker that lags.
  std::swap(lagging, other);
  stop_lagging_worker();
  run_for_each_table("SELECT create_distributed_table('{0}', 'tenant')");
  const std::string key = run_with_retries(fmt::format(
      "SELECT min(id) FROM t0 WHERE NOT EXISTS (SELECT FROM tessera_shards WHERE replica_workers "
      "NOT LIKE '%{}%' AND shard_id IN (get_shard_id_for_distribution_column('t0', id), "
      "get_shard_id_for_distribution_column('t0', tenant)))",
      other->process.get_name()));
  lose_workers();
  abandon_lost_workers();
  std::vector<bool> is_deleted(kTableCount);
  auto& client = open_client(*this);
  for (int round = 0; round < 10; ++round) {
    for (int index = 0; index < kTableCount; ++index) {
      if (is_deleted[index]) continue;
      const std::string text =
          fmt::format("DELETE FROM t{} WHERE tenant = {} + 5000 RETURNING id", index, key);
      is_deleted[index] = run_query(client, text) == key;
    }
    simulator.run_for(100ms);
  }
  simulator.run_for(30s);
  for (int index = 0; index < kTableCount; ++index) {
    EXPECT_EQ(run_with_retries(fmt::format("SELECT count(*) FROM t{}", index)),
              is_deleted[index] ? "99" : "100");
  }
}

// Appends to `outcomes` whether the insertion was acknowledged.
Task<> insert_item(SqlClient& client, size_t id, std::vector<bool>& outcomes) {
  try {
    co_await client.execute_query(fmt::format("EXECUTE add_item({})", id));
    outcomes.push_back(true);
  } catch (const SqlError& error) {
    EXPECT_EQ(error.sqlstate, SqlState::kSerializationFailure) << error.message;
    outcomes.push_back(false);
  }
}

TEST_F(AbandonmentRepair, RefusesThePlansOfAPausedCoordinator) {
  ASSERT_EQ(run_with_retries("CREATE TABLE items (id int PRIMARY KEY);"
                             "SELECT create_distributed_table('items', 'id')"),
            "");
  stop_lagging_worker();
  ASSERT_EQ(run_with_retries("TRUNCATE items"), "");
  std::vector<SqlClient*> clients(20);
  for (SqlClient*& client : clients) {
    client = &open_client(*this, /*coordinator_index=*/1);
    ASSERT_EQ(run_query(*client,
                        "PREPARE add_item AS INSERT INTO items VALUES ($1);"
                        "EXECUTE add_item(0); DELETE FROM items"),
              "");
  }
  coordinators[1].process.pause_process();
  lose_workers();
  abandon_lost_workers();
  simulator.run_for(10s);
  std::vector<bool> outcomes;
  for (size_t index = 0; index < clients.size(); ++index)
    clients[index]->get_loop().spawn_task(insert_item(*clients[index], index + 1, outcomes));
  coordinators[1].process.resume_process();
  ASSERT_TRUE(simulator.run_until([&] { return outcomes.size() == clients.size(); }));
  EXPECT_EQ(run_with_retries("SELECT count(*) FROM items WHERE id > 0"),
            std::to_string(std::count(outcomes.begin(), outcomes.end(), true)));
}

TEST_F(AbandonmentRepair, FindsARecordOnAnyShard) {
  run_for_each_table(
      "CREATE TABLE {0} (id int PRIMARY KEY); INSERT INTO {0} VALUES (0);"
      "SELECT create_distributed_table('{0}', 'id')");
  stop_lagging_worker();
  run_for_each_table("SELECT undistribute_table('{0}')");
  run_for_each_table("ALTER TABLE {0} ALTER id TYPE numeric; INSERT INTO {0} VALUES (1)");
  const std::string query = fmt::format(
      "SELECT min(table_name::text) FROM tessera_tables JOIN tessera_shards USING (shard_id) "
      "WHERE shard_id >= 16 AND replica_workers LIKE '%{}%'",
      other->process.get_name());
  const std::string name = run_with_retries(query);
  lose_workers();
  abandon_lost_workers();
  simulator.run_for(20s);
  EXPECT_EQ(run_with_retries("SELECT count(*) FROM " + name), "2");
}

TEST_F(AbandonmentRepair, VerifiesIndexesBesideOpenDdl) {
  run_for_each_table(
      "CREATE TABLE {0} (id int PRIMARY KEY, code int UNIQUE);"
      "SELECT create_distributed_table('{0}', 'id')");
  other->process.crash_process();
  simulator.run_for(3s);
  ASSERT_EQ(run_query(open_client(*this), "BEGIN; ALTER TABLE t0 ADD note text"), "");
  ASSERT_EQ(abandon_worker(*other), "");
  simulator.run_for(10s);
  EXPECT_EQ(run_query(open_client(*this), "INSERT INTO t1 VALUES (1, 1)"), "");
}

}  // namespace
}  // namespace tessera
