// Sessions and nodes that still use a definition which an abandonment has lost.

#include <gtest/gtest.h>

#include <array>

#include "simulation/cluster/schema_loss_fixture.h"

namespace tessera {
namespace {

class AbandonedSchema : public SchemaLossFixture {
 protected:
  // Runs DDL while a coordinator cannot report its readers.
  void run_with_revocation(const std::string& text) {
    coordinators[1].process.pause_process();
    EXPECT_EQ(run_query(open_client(*this), text), "") << text;
    coordinators[1].process.resume_process();
    simulator.run_for(5s);
  }
};

bool is_refusal(const std::string& result) {
  return result == "error 40001" || result == kLostTableError;
}

constexpr std::string_view kItemsDefinition =
    "CREATE TABLE items (id int PRIMARY KEY); SELECT create_distributed_table('items', 'id')";

enum class LostChange : uint8_t { kTruncation, kTruncationWithRevocation, kReplacement };
class PausedCoordinator : public AbandonedSchema, public testing::WithParamInterface<LostChange> {};

TEST_P(PausedCoordinator, CannotWriteToALostRelation) {
  ASSERT_EQ(run_with_retries(std::string(kItemsDefinition)), "");
  stop_lagging_worker();
  if (GetParam() == LostChange::kTruncationWithRevocation) run_with_revocation("TRUNCATE items");
  ASSERT_EQ(run_with_retries(GetParam() == LostChange::kReplacement
                                 ? fmt::format("DROP TABLE items; {}", kItemsDefinition)
                                 : "TRUNCATE items"),
            "");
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
  force_abandonments();
  simulator.run_for(10s);
  std::vector<Reply> replies;
  replies.reserve(clients.size());
  for (size_t index = 0; index < clients.size(); ++index)
    replies.push_back(start_query(*clients[index], fmt::format("EXECUTE add_item({})", index + 1)));
  coordinators[1].process.resume_process();
  for (const Reply& reply : replies) EXPECT_PRED1(is_refusal, wait_for_reply(reply));
  EXPECT_EQ(read_table_digest("items"), kLostTableError);
}

INSTANTIATE_TEST_SUITE_P(AbandonedSchema, PausedCoordinator,
                         testing::Values(LostChange::kTruncation,
                                         LostChange::kTruncationWithRevocation,
                                         LostChange::kReplacement));

TEST_F(AbandonedSchema, ResetsLostRevocationCounts) {
  ASSERT_EQ(run_with_retries(fmt::format("{}; CREATE TABLE notes (id int); CREATE SEQUENCE numbers;"
                                         "CREATE VIEW report AS TABLE items; CREATE ROLE reader",
                                         kItemsDefinition)),
            "");
  stop_lagging_worker();
  const std::vector<std::string> changes{
      "ALTER TABLE notes ADD body text", "CREATE OR REPLACE VIEW report AS TABLE items LIMIT 900",
      "ALTER SEQUENCE numbers INCREMENT 2", "CREATE ROLE auditor"};
  for (const std::string& text : changes) run_with_revocation(text);
  lose_workers();
  force_abandonments();
  simulator.run_for(20s);
  EXPECT_EQ(
      run_with_retries("INSERT INTO items SELECT nextval('numbers') FROM generate_series(1, 99)"),
      "");
  // The table is lost unless its shard has lost the change too.
  EXPECT_THAT(run_with_retries("SELECT count(*) FROM notes"),
              testing::AnyOf("0", std::string(kLostTableError)));
  ASSERT_EQ(run_with_retries("DROP TABLE notes; CREATE TABLE notes (id int)"), "");
  EXPECT_EQ(run_with_retries("SELECT count(*) FROM report LEFT JOIN notes USING (id)"), "99");
  for (const std::string& text : changes) run_with_revocation(text);
}

// Leaves shard 0 without the statement that has replaced the table `items`.
class LostTable : public AbandonedSchema {
 protected:
  LostTable() {
    EXPECT_EQ(run_with_retries(std::string(kItemsDefinition)), "");
    key = run_with_retries(fmt::format(
        "SELECT min(id) FROM generate_series(1, 999) id JOIN tessera_shards ON shard_id = "
        "get_shard_id_for_distribution_column('items', id) WHERE primary_worker = '{}' AND "
        "replica_workers LIKE '%{}%'",
        other->process.get_name(), lagging->process.get_name()));
    stop_lagging_worker();
    EXPECT_EQ(run_with_retries(fmt::format("DROP TABLE items; {}", kItemsDefinition)), "");
  }
  void check_insertion(const std::string& result) {
    simulator.run_for(10s);
    EXPECT_PRED1(is_refusal, result);
    EXPECT_EQ(read_table_digest("items"), kLostTableError);
  }

  // Its shard loses no commit, and has its primary on `other`.
  std::string key;
};

TEST_F(LostTable, RefusesAnEarlierStatementThatWritesLater) {
  const Reply reply = start_query(
      open_client(*this), fmt::format("INSERT INTO items SELECT {} FROM pg_sleep(50)", key));
  simulator.run_for(1s);
  lose_workers();
  force_abandonments();
  ASSERT_FALSE(reply->has_value());
  check_insertion(wait_for_reply(reply));
}

TEST_F(LostTable, RefusesAWriteOfNodesThatLackTheMap) {
  SqlClient& client = open_client(*this);
  ASSERT_EQ(run_query(client, fmt::format("PREPARE add_item AS INSERT INTO items VALUES ({});"
                                          "EXECUTE add_item; DELETE FROM items",
                                          key)),
            "");
  lose_workers();
  // Both abandonments then take effect at once.
  simulator.run_for(25s);
  for (SimulatedProcess* controller : controllers) {
    simulator.block_link(*controller, other->process);
    simulator.block_link(*controller, coordinators[0].process);
  }
  simulator.schedule_event(5s, [this] { simulator.heal_partitions(); });
  force_abandonments();
  check_insertion(run_query(client, "EXECUTE add_item"));
}

// The first parameter is whether the primary and the coordinator are also paused. The second varies
// the workers that they ask for the map.
class DeadPrimary : public LostTable, public testing::WithParamInterface<std::tuple<bool, int>> {};

// Its shard has only one live replica, and so gets no other primary.
TEST_P(DeadPrimary, RefusesAWriteToALostTable) {
  const auto [is_paused, delay_index] = GetParam();
  SqlClient& client = open_client(*this);
  ASSERT_EQ(run_query(client, fmt::format("PREPARE add_item AS INSERT INTO items VALUES ({});"
                                          "EXECUTE add_item; DELETE FROM items",
                                          key)),
            "");
  lose_workers();
  simulator.run_for(25s);
  const std::array isolated_processes{&other->process, &coordinators[0].process};
  for (SimulatedProcess* controller : controllers) {
    for (SimulatedProcess* process : isolated_processes)
      simulator.block_link(*controller, *process);
  }
  simulator.run_for(3s + delay_index * 250ms);
  for (SimulatedProcess* process : isolated_processes) {
    if (is_paused) process->pause_process();
  }
  force_abandonments();
  const Reply reply = start_query(client, "EXECUTE add_item");
  for (SimulatedProcess* process : isolated_processes) {
    if (is_paused) process->resume_process();
  }
  simulator.schedule_event(5s, [this] { simulator.heal_partitions(); });
  check_insertion(wait_for_reply(reply));
}

INSTANTIATE_TEST_SUITE_P(AbandonedSchema, DeadPrimary,
                         testing::Combine(testing::Bool(), testing::Range(0, 6)));

TEST_F(AbandonedSchema, VerifiesIndexesBesideOpenDdl) {
  for (const char* name : {"t0", "t1"}) {
    ASSERT_EQ(run_with_retries(fmt::format("CREATE TABLE {0} (id int PRIMARY KEY, code int UNIQUE);"
                                           "SELECT create_distributed_table('{0}', 'id')",
                                           name)),
              "");
  }
  other->process.crash_process();
  simulator.run_for(3s);
  ASSERT_EQ(run_query(open_client(*this), "BEGIN; ALTER TABLE t0 ADD note text"), "");
  ASSERT_EQ(abandon_worker(*other), "");
  simulator.run_for(10s);
  EXPECT_EQ(run_query(open_client(*this), "INSERT INTO t1 VALUES (1, 1)"), "");
}

}  // namespace
}  // namespace tessera
