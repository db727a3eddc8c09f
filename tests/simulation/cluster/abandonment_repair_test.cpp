// The repair of tables and indexes after an abandonment, beside other failures and sessions.

#include <absl/strings/str_split.h>
#include <gtest/gtest.h>

#include <array>
#include <set>
#include <utility>

#include "coordinator/schema/catalog/invalidation.pb.h"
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
    for (int index = 0; index < table_count; ++index)
      ASSERT_EQ(run_with_retries(fmt::format(fmt::runtime(text), fmt::format("t{}", index))), "");
  }
  void stop_lagging_worker() {
    simulator.run_for(5s);
    lagging->process.crash_process();
    simulator.run_for(3s);
  }
  // Runs DDL while a coordinator cannot report its readers.
  void run_with_revocation(const std::string& text) {
    coordinators[1].process.pause_process();
    EXPECT_EQ(run_query(open_client(*this), text), "") << text;
    coordinators[1].process.resume_process();
    simulator.run_for(5s);
  }
  void lose_workers() {
    for (WorkerNode* worker : lost) worker->process.crash_process();
    lagging->process.restart_process();
    simulator.run_for(3s);
  }
  void abandon_lost_workers() {
    for (WorkerNode* worker : lost) ASSERT_EQ(abandon_worker(*worker), "");
  }

  bool has_unconverted_rows(const std::string& name) {
    return run_with_retries(fmt::format(
               "SELECT count(*) FROM pg_tables WHERE tablename = '{}_unconverted'", name)) == "1";
  }

  int table_count = kTableCount;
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

constexpr std::string_view kItemsDefinition =
    "CREATE TABLE items (id int PRIMARY KEY); SELECT create_distributed_table('items', 'id')";

enum class LostChange : uint8_t { kTruncation, kTruncationWithRevocation, kReplacement };
class PausedCoordinator : public AbandonmentRepair,
                          public testing::WithParamInterface<LostChange> {};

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

INSTANTIATE_TEST_SUITE_P(AbandonmentRepair, PausedCoordinator,
                         testing::Values(LostChange::kTruncation,
                                         LostChange::kTruncationWithRevocation,
                                         LostChange::kReplacement));

TEST_F(AbandonmentRepair, ResetsLostRevocationCounts) {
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
  abandon_lost_workers();
  simulator.run_for(20s);
  EXPECT_EQ(
      run_with_retries("INSERT INTO items SELECT nextval('numbers') FROM generate_series(1, 99)"),
      "");
  EXPECT_EQ(run_with_retries("SELECT count(*) FROM report LEFT JOIN notes USING (id)"), "99");
  for (const std::string& text : changes) run_with_revocation(text);
}

TEST_F(AbandonmentRepair, RemovesALostColumnBesideDuplicateKeys) {
  ASSERT_EQ(run_with_retries("CREATE TABLE orders (id int PRIMARY KEY, tenant int);"
                             "SELECT create_distributed_table('orders', 'tenant');"
                             "INSERT INTO orders SELECT id, -id FROM generate_series(1, 100) id"),
            "");
  stop_lagging_worker();
  ASSERT_EQ(run_with_retries("ALTER TABLE orders ADD fee text, ADD tip int; DELETE FROM orders;"
                             "INSERT INTO orders SELECT id, id, 1 FROM generate_series(1, 100) id"),
            "");
  lose_workers();
  abandon_lost_workers();
  simulator.run_for(20s);
  ASSERT_EQ(run_with_retries("SELECT count(*) > count(DISTINCT id) FROM orders"), "t");
  ASSERT_EQ(run_with_retries("ALTER TABLE orders ADD discount int, ADD tax int DEFAULT 5"), "");
  EXPECT_EQ(run_with_retries(
                "SELECT count(*) FROM orders WHERE (discount, tax) IS DISTINCT FROM (NULL, 5)"),
            "0");
}

TEST_F(AbandonmentRepair, LeavesNoValueThatItsColumnExcludes) {
  ASSERT_EQ(
      run_with_retries(
          "CREATE DOMAIN quantity AS int CHECK (VALUE > 0);"
          "CREATE TABLE orders (id int PRIMARY KEY, number int GENERATED ALWAYS AS IDENTITY,"
          " total int GENERATED ALWAYS AS (id * 2) STORED, large quantity, negative quantity,"
          " valid quantity, note text NOT NULL); SELECT create_distributed_table('orders', 'id')"),
      "");
  stop_lagging_worker();
  ASSERT_EQ(run_with_retries("ALTER TABLE orders DROP number, DROP total, ALTER large TYPE bigint,"
                             " ALTER negative TYPE int, ALTER note DROP NOT NULL;"
                             "INSERT INTO orders SELECT generate_series(1, 100), 5e9, -1, 1"),
            "");
  lose_workers();
  abandon_lost_workers();
  simulator.run_for(20s);
  EXPECT_EQ(run_with_retries("SELECT bool_and(total IS NOT DISTINCT FROM id * 2) AND"
                             " count(DISTINCT number) = count(*) FROM orders"),
            "t");
  EXPECT_EQ(run_with_retries(
                "SELECT string_agg(atttypid::regtype || ' ' || attnotnull, ', ' ORDER BY attnum)"
                " FROM pg_attribute WHERE attrelid = 'orders'::regclass AND attnum > 3"),
            "bigint false, integer false, quantity false, text false");
}

TEST_F(AbandonmentRepair, SavesTheSourceOfAConversionWithUnrecordedInputs) {
  ASSERT_EQ(
      run_with_retries("CREATE TABLE rates AS SELECT 2 AS rate; CREATE FUNCTION get_rate() "
                       "RETURNS int STABLE LANGUAGE plpgsql AS 'BEGIN RETURN (TABLE rates); END'"),
      "");
  for (const char* name : {"prices", "notes"}) {
    ASSERT_EQ(run_with_retries(fmt::format(
                  "CREATE TABLE {0} AS SELECT id, id AS value FROM generate_series(1, 100) id;"
                  "SELECT create_distributed_table('{0}', 'id')",
                  name)),
              "");
  }
  stop_lagging_worker();
  ASSERT_EQ(run_with_retries("ALTER TABLE prices ALTER value TYPE bigint USING value * get_rate();"
                             "ALTER TABLE notes ALTER value TYPE text USING current_user"),
            "");
  lose_workers();
  abandon_lost_workers();
  simulator.run_for(20s);
  for (const char* name : {"prices", "notes"}) {
    EXPECT_EQ(run_with_retries(fmt::format("SELECT count(*) FROM {}", name)), "100");
    EXPECT_EQ(
        run_with_retries(fmt::format("SELECT bool_and(value = id) FROM {}_unconverted", name)),
        "t");
  }
}

TEST_F(AbandonmentRepair, SavesTheSourceIfAFunctionHasUnrecordedInputs) {
  // The result of a function, and the change that calls it.
  const std::vector<std::pair<std::string, std::string>> cases{
      {"current_user", "ALTER note TYPE text USING get_note_0()"},
      {"current_setting(''application_name'')", "ALTER note TYPE text USING get_note_1()"},
      {"(TABLE notes)", "ADD extra text DEFAULT get_note_2()"},
      {"enum_first(NULL::status)",
       "ALTER note TYPE text USING get_note_3(); ALTER TYPE status RENAME VALUE 'open' TO 'old'"}};
  ASSERT_EQ(run_with_retries("CREATE TYPE status AS ENUM ('open')"), "");
  // Shard 0 keeps the new label.
  std::swap(lagging, other);
  ASSERT_EQ(run_with_retries("CREATE TABLE notes AS SELECT 'old' AS note"), "");
  for (size_t index = 0; index < cases.size(); ++index) {
    ASSERT_EQ(run_with_retries(fmt::format(
                  "CREATE FUNCTION get_note_{0}() RETURNS text LANGUAGE plpgsql AS 'BEGIN RETURN "
                  "{1}; END';"
                  "CREATE TABLE t{0} AS SELECT id, id AS note FROM generate_series(1, 100) id;"
                  "SELECT create_distributed_table('t{0}', 'id')",
                  index, cases[index].first)),
              "");
  }
  stop_lagging_worker();
  for (size_t index = 0; index < cases.size(); ++index)
    ASSERT_EQ(run_with_retries(fmt::format("ALTER TABLE t{} {}", index, cases[index].second)), "");
  lose_workers();
  abandon_lost_workers();
  simulator.run_for(20s);
  for (size_t index = 0; index < cases.size(); ++index)
    EXPECT_EQ(
        run_with_retries(fmt::format("SELECT bool_and(note = id) FROM t{}_unconverted", index)),
        "t");
}

TEST_F(AbandonmentRepair, KeepsTheGeneratedValuesOfAReplacedFunction) {
  constexpr std::string_view kFunction =
      "CREATE OR REPLACE FUNCTION scale_id(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN "
      "RETURN $1 * {}; END'";
  ASSERT_EQ(run_with_retries(fmt::format(kFunction, 2)), "");
  ASSERT_EQ(run_with_retries(
                "CREATE TABLE orders (id int, total int GENERATED ALWAYS AS (scale_id(id)) STORED);"
                "SELECT create_distributed_table('orders', 'id'); INSERT INTO orders SELECT "
                "generate_series(1, 100)"),
            "");
  ASSERT_EQ(run_with_retries(fmt::format(kFunction, 3)), "");
  stop_lagging_worker();
  ASSERT_EQ(run_with_retries("ALTER TABLE orders ADD note text"), "");
  lose_workers();
  abandon_lost_workers();
  simulator.run_for(20s);
  EXPECT_EQ(run_with_retries("SELECT count(*) FROM orders WHERE total = id * 2"), "100");
}

TEST_F(AbandonmentRepair, ComputesOnlyTheNullsOfADroppedExpression) {
  constexpr std::string_view kFunction =
      "CREATE OR REPLACE FUNCTION get_bonus(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN "
      "RETURN {}; END'";
  ASSERT_EQ(run_with_retries(fmt::format(kFunction, "NULL")), "");
  table_count = 3;
  run_for_each_table(
      "CREATE TABLE {0} (id int, kept int GENERATED ALWAYS AS (get_bonus(id)) STORED,"
      " bonus int GENERATED ALWAYS AS (get_bonus(id)) STORED);"
      "SELECT create_distributed_table('{0}', 'id'); INSERT INTO {0} SELECT generate_series(1, "
      "99)");
  ASSERT_EQ(run_with_retries(fmt::format(kFunction, "$1")), "");
  stop_lagging_worker();
  ASSERT_EQ(run_with_retries("ALTER TABLE t0 ADD note text; ALTER TABLE t1 DROP bonus;"
                             "ALTER TABLE t2 ALTER bonus DROP EXPRESSION"),
            "");
  run_for_each_table("INSERT INTO {0} SELECT generate_series(-99, -1)");
  simulator.run_for(1s);
  lose_workers();
  abandon_lost_workers();
  simulator.run_for(20s);
  EXPECT_EQ(run_with_retries("SELECT count(bonus) FROM t0 WHERE id > 0"), "0");
  for (const std::string name : {"t0", "t1", "t2"}) {
    EXPECT_EQ(run_with_retries("SELECT count(kept) FROM " + name + " WHERE id > 0"), "0");
    EXPECT_EQ(run_with_retries("SELECT bool_and(bonus IS NOT DISTINCT FROM id) FROM " + name +
                               " WHERE id < 0"),
              "t");
  }
}

TEST_F(AbandonmentRepair, KeepsADomainWhoseValuesHaveExpired) {
  ASSERT_EQ(run_with_retries("CREATE DOMAIN future AS timestamptz CHECK (VALUE > now());"
                             "CREATE TABLE offers (id int, deadline future);"
                             "SELECT create_distributed_table('offers', 'id');"
                             "INSERT INTO offers VALUES (1, now() + '1 s')"),
            "");
  stop_lagging_worker();
  ASSERT_EQ(run_with_retries("ALTER TABLE offers ADD note text"), "");
  lose_workers();
  abandon_lost_workers();
  simulator.run_for(20s);
  EXPECT_EQ(run_with_retries("SELECT pg_typeof(deadline) FROM offers"), "future");
}

// Leaves shard 0 without the statement that has replaced the table `items`.
class LostTable : public AbandonmentRepair {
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
    if (result != "error 40001") EXPECT_EQ(result, "");
    EXPECT_EQ(run_with_retries("SELECT count(*) FROM items"), result.empty() ? "1" : "0");
  }

  // Its shard loses no commit, and has its primary on `other`.
  std::string key;
};

TEST_F(LostTable, RefusesAnEarlierStatementThatWritesLater) {
  const Reply reply = start_query(
      open_client(*this), fmt::format("INSERT INTO items SELECT {} FROM pg_sleep(50)", key));
  simulator.run_for(1s);
  lose_workers();
  abandon_lost_workers();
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
  abandon_lost_workers();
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
  abandon_lost_workers();
  const Reply reply = start_query(client, "EXECUTE add_item");
  for (SimulatedProcess* process : isolated_processes) {
    if (is_paused) process->resume_process();
  }
  simulator.schedule_event(5s, [this] { simulator.heal_partitions(); });
  check_insertion(wait_for_reply(reply));
}

INSTANTIATE_TEST_SUITE_P(AbandonmentRepair, DeadPrimary,
                         testing::Combine(testing::Bool(), testing::Range(0, 6)));

// The parameter is whether shard 0 loses commits.
class PartialReplay : public AbandonmentRepair, public testing::WithParamInterface<bool> {};

TEST_P(PartialReplay, SavesOnlyTheRowsWhoseConversionFails) {
  // The constraint on `id`, and the lost changes.
  const std::vector<std::pair<std::string, std::string>> cases{
      {"PRIMARY KEY", "ALTER code TYPE int USING code::int"},
      {"", "ALTER code TYPE int USING parse_code(t1.code), ADD number serial"},
      {"PRIMARY KEY", "ALTER code TYPE varchar(3), ALTER id TYPE numeric USING id + 0"},
      {"",
       "ALTER id TYPE numeric; ALTER TABLE t3 ALTER code TYPE int USING code::int;"
       "ALTER TABLE t3 ALTER id TYPE bigint"}};
  ASSERT_EQ(run_with_retries("CREATE FUNCTION parse_code(text) RETURNS int IMMUTABLE "
                             "LANGUAGE plpgsql AS 'BEGIN RETURN $1; END'"),
            "");
  for (size_t index = 0; index < cases.size(); ++index) {
    ASSERT_EQ(
        run_with_retries(fmt::format(
            "CREATE TABLE t{0} (id int {1}, note text, code text); ALTER TABLE t{0} DROP note;"
            "SELECT create_distributed_table('t{0}', 'id'); INSERT INTO t{0} SELECT id,"
            " CASE id % 5 WHEN 0 THEN 'none' ELSE id::text END FROM generate_series(1, 200) id",
            index, cases[index].first)),
        "");
  }
  if (!GetParam()) std::swap(lagging, other);
  stop_lagging_worker();
  for (size_t index = 0; index < cases.size(); ++index) {
    ASSERT_EQ(run_with_retries(fmt::format("UPDATE t{0} SET code = id; ALTER TABLE t{0} {1}", index,
                                           cases[index].second)),
              "");
  }
  lose_workers();
  abandon_lost_workers();
  simulator.run_for(30s);
  for (size_t index = 0; index < cases.size(); ++index) {
    SCOPED_TRACE(cases[index].second);
    const auto run_on_table = [&](std::string_view text) {
      return run_with_retries(fmt::format(fmt::runtime(text), fmt::format("t{}", index)));
    };
    EXPECT_EQ(run_on_table("SELECT count(*) FROM {0} WHERE id % 5 > 0 AND code::int = id"), "160");
    EXPECT_EQ(run_on_table("SELECT string_agg(DISTINCT code, ',') FROM {0}_unconverted"), "none");
    EXPECT_EQ(run_on_table("SELECT count(*) FROM (SELECT id::int FROM {0} UNION SELECT id::int "
                           "FROM {0}_unconverted) ids"),
              "200");
  }
}

INSTANTIATE_TEST_SUITE_P(AbandonmentRepair, PartialReplay, testing::Bool());

struct RewriteCase {
  std::string name;
  std::string key_clause;
  bool is_distributed = false;
  // They leave {0} distributed by `column`, and keep `number`.
  std::vector<std::string> statements;
  std::string column;
  // It holds for each earlier row afterwards.
  std::string condition = "true";
};

void PrintTo(const RewriteCase& rewrite, std::ostream* stream) { *stream << rewrite.name; }

// The cases that redistribute a table with a primary key.
const std::set<std::string> kCasesWithSavedRows{"GlobalKey",          "Concurrent",
                                                "VolatileKey",        "VolatileChain",
                                                "KeyFromOtherColumn", "KeyFromImmutableFunction"};

// The second parameter is whether shard 0 loses commits.
class LostRewrite : public AbandonmentRepair,
                    public testing::WithParamInterface<std::tuple<RewriteCase, bool>> {};

TEST_P(LostRewrite, KeepsEachRowOnceAndTheWritesOfIntactShards) {
  const auto& [rewrite, catalog_loses_commits] = GetParam();
  // Only some of the tables on one shard lose commits.
  if (rewrite.column == "id") table_count = 1;
  run_for_each_table("CREATE TABLE {0} (id int " + rewrite.key_clause +
                     ", tenant int, number int)");
  // After TRUNCATE, RewriteRecord::has_ambiguous_keys holds for a table without a primary key.
  if (rewrite.is_distributed)
    run_for_each_table("SELECT create_distributed_table('{0}', 'id'); TRUNCATE {0}");
  run_for_each_table("INSERT INTO {0} SELECT id, id + 5000, id FROM generate_series(1, 60) id");
  if (!catalog_loses_commits) std::swap(lagging, other);
  const std::string is_intact = fmt::format(
      "get_shard_id_for_distribution_column('{{0}}', {}) = ANY ('{{{{{}}}}}'::int[])",
      rewrite.column,
      run_with_retries(fmt::format("SELECT string_agg(shard_id::text, ',') FROM tessera_shards "
                                   "WHERE replica_workers LIKE '%{}%'",
                                   other->process.get_name())));
  stop_lagging_worker();
  for (const std::string& text : rewrite.statements) run_for_each_table(text);
  const auto run_on_table = [&](const std::string& text, int index) {
    return run_with_retries(fmt::format(fmt::runtime(text), fmt::format("t{}", index)));
  };
  const std::string query = "SELECT string_agg(number::text, ',' ORDER BY number) FROM {0}";
  std::vector<std::string> expected_numbers;
  for (int index = 0; index < table_count; ++index) {
    // Each of these writes has one row, so that no shard which loses commits takes part.
    const std::string keys = run_on_table(
        fmt::format("SELECT string_agg({0}::text, ',') FROM (SELECT {0} FROM {{0}} WHERE {1} "
                    "ORDER BY number LIMIT 6) keys",
                    rewrite.column, is_intact),
        index);
    int key_count = 0;
    for (const std::string& key : std::vector<std::string>(absl::StrSplit(keys, ','))) {
      const std::string action =
          ++key_count % 2 == 0 ? "DELETE FROM {0}" : "UPDATE {0} SET number = -number";
      ASSERT_EQ(run_on_table(fmt::format("{} WHERE {} = '{}'", action, rewrite.column, key), index),
                "");
    }
    expected_numbers.push_back(run_on_table(query, index));
  }
  // A deletion also changes a global entry. Its shard rolls it back unless it has the outcome.
  simulator.run_for(5s);
  lose_workers();
  abandon_lost_workers();
  simulator.run_for(30s);
  int saved_table_count = 0;
  for (int index = 0; index < table_count; ++index) {
    EXPECT_EQ(run_on_table(query + " WHERE " + rewrite.condition, index), expected_numbers[index]);
    const std::string lookup = fmt::format(
        "SELECT count(*) FROM {{0}} a JOIN (SELECT DISTINCT {0} FROM {{0}} OFFSET 0) b USING ({0})",
        rewrite.column);
    EXPECT_EQ(run_on_table(lookup, index), "57");
    if (!has_unconverted_rows(fmt::format("t{}", index))) continue;
    EXPECT_TRUE(kCasesWithSavedRows.contains(rewrite.name));
    ++saved_table_count;
    // Each saved row is an inserted one, once, and no unchanged row is saved.
    EXPECT_EQ(run_on_table("SELECT count(*) = count(DISTINCT number) AND bool_and(tenant::int = "
                           "number::int + 5000) FROM {0}_unconverted",
                           index),
              "t");
    EXPECT_EQ(run_on_table("SELECT count(*) FROM {0}_unconverted saved JOIN {0} ON saved.tenant = "
                           "{0}.tenant::text AND saved.number = {0}.number::text",
                           index),
              "0");
  }
  EXPECT_EQ(run_with_retries("SELECT count(*) FROM pg_tables WHERE tablename ~ 'unconverted'"),
            std::to_string(saved_table_count));
}

std::vector<RewriteCase> list_rewrite_cases() {
  const std::string update = "UPDATE {0} SET tenant = -id";
  const std::string distribution = "SELECT create_distributed_table('{0}', 'tenant')";
  const std::string concurrent_distribution =
      "SELECT create_distributed_table_concurrently('{0}', 'tenant')";
  const std::string undistribution = "SELECT undistribute_table('{0}')";
  const std::string widening = "ALTER TABLE {0} ALTER number TYPE numeric";
  const std::string randomization = "ALTER TABLE {0} ALTER id TYPE uuid USING gen_random_uuid()";
  const std::string key = "PRIMARY KEY";
  return {
      {"GlobalKey", key, false, {update, distribution}, "tenant"},
      {"NoKey", "", false, {update, distribution}, "tenant"},
      {"Concurrent", key, false, {update, concurrent_distribution, widening}, "tenant"},
      {"Chain",
       "",
       true,
       {undistribution, update, distribution, widening, widening + "(9)"},
       "tenant"},
      {"VolatileKey", key, true, {randomization}, "id"},
      {"VolatileWithoutKey", "", true, {randomization, widening}, "id"},
      {"VolatileChain", key, true, {randomization, widening}, "id"},
      {"KeyFromOtherColumn",
       key,
       true,
       {update, "ALTER TABLE {0} ALTER id TYPE bigint USING tenant"},
       "id"},
      {"KeyFromImmutableFunction",
       key,
       true,
       {"CREATE FUNCTION shift_{0}(int) RETURNS int IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN $1 "
        "+ 70; END';"
        "ALTER TABLE {0} ALTER id TYPE bigint USING shift_{0}(id)"},
       "id",
       "id = tenant - 4930"},
      {"KeyFromMisdeclaredFunction",
       "",
       true,
       {"CREATE FUNCTION draw_{0}(int) RETURNS uuid IMMUTABLE LANGUAGE plpgsql AS 'BEGIN RETURN "
        "gen_random_uuid(); END';"
        "ALTER TABLE {0} ALTER id TYPE uuid USING draw_{0}(id)"},
       "id"},
      {"DroppedFunctions",
       key,
       true,
       {"CREATE FUNCTION get_factor_{0}() RETURNS int LANGUAGE sql AS 'SELECT 2';"
        "CREATE FUNCTION scale_{0}(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN $1 / 0;"
        " EXCEPTION WHEN division_by_zero THEN RETURN $1 * get_factor_{0}(); END';"
        "ALTER TABLE {0} ALTER tenant TYPE bigint USING scale_{0}(tenant)",
        "DROP FUNCTION scale_{0}, get_factor_{0}"},
       "id",
       "tenant = 2 * (id + 5000)"},
      {"TemporaryFunction",
       key,
       true,
       {"CREATE FUNCTION pg_temp.negate(int) RETURNS int LANGUAGE plpgsql AS 'BEGIN RETURN -$1; "
        "END';"
        "ALTER TABLE {0} ALTER tenant TYPE bigint USING pg_temp.negate(id);"
        "DROP FUNCTION pg_temp.negate"},
       "id",
       "tenant = -id"},
      {"RenamedLabel",
       key,
       true,
       {"CREATE TYPE status_{0} AS ENUM ('open', 'new');"
        "ALTER TABLE {0} ALTER tenant TYPE text USING 'open'::status_{0}::text || "
        "(enum_last(NULL::status_{0}))::text",
        "ALTER TYPE status_{0} RENAME VALUE 'new' TO 'later'"},
       "id",
       "tenant = 'opennew'"},
      {"TimeAndSetting",
       key,
       true,
       {"CREATE FUNCTION get_unit_{0}() RETURNS interval LANGUAGE plpgsql"
        " AS 'BEGIN RETURN current_setting(''app.unit'', true); END'; SET app.unit = '1 day';"
        "ALTER TABLE {0} ALTER tenant TYPE timestamptz USING now() + get_unit_{0}()"},
       "id",
       "tenant = (SELECT max(tenant) FROM {0})"},
      {"SettingOfEarlierRewrite",
       key,
       true,
       {"SET app.rate = 9; ALTER TABLE {0} ALTER tenant TYPE bigint USING id * "
        "current_setting('app.rate')::int",
        "ALTER TABLE {0} ALTER tenant TYPE int USING tenant + coalesce(current_setting('app.rate', "
        "true)::int, 0)"},
       "id",
       "tenant = 9 * id"},
      {"ReplacedFunction",
       key,
       true,
       {"CREATE FUNCTION scale_{0}(int) RETURNS int IMMUTABLE LANGUAGE sql AS 'SELECT $1 * 2';"
        "ALTER TABLE {0} ALTER tenant TYPE bigint USING scale_{0}(id)",
        "CREATE OR REPLACE FUNCTION scale_{0}(int) RETURNS int LANGUAGE sql AS 'SELECT 0'"},
       "id",
       "tenant = 2 * id"},
  };
}

INSTANTIATE_TEST_SUITE_P(AbandonmentRepair, LostRewrite,
                         testing::Combine(testing::ValuesIn(list_rewrite_cases()), testing::Bool()),
                         [](const auto& info) {
                           return std::get<0>(info.param).name +
                                  (std::get<1>(info.param) ? "LostInCatalog" : "");
                         });

TEST_F(AbandonmentRepair, SavesTheRowsThatALostKeyUpdateHides) {
  const std::string update = "UPDATE {0} SET id = id - 1;";
  const std::string distribution = "SELECT create_distributed_table('{0}', 'tenant');";
  const std::vector<std::string> cases{
      update + distribution,
      update + "SELECT create_distributed_table('{0}', 'id')",
      "UPDATE {0} SET id = id - 1, tenant = tenant - 1;" + distribution,
      "ALTER TABLE {0} ALTER id TYPE bigint;" + update + distribution,
      update + "ALTER TABLE {0} ALTER id TYPE text USING id || 'x';" + distribution,
      update + distribution + "ALTER TABLE {0} ALTER tenant TYPE numeric"};
  // Only some of the tables are on a shard that loses commits.
  table_count = 4 * static_cast<int>(cases.size());
  run_for_each_table(
      "CREATE TABLE {0} (id int PRIMARY KEY, tenant int, number int);"
      "INSERT INTO {0} SELECT id, id + 5000, id FROM generate_series(1, 60) id");
  stop_lagging_worker();
  for (int index = 0; index < table_count; ++index) {
    const std::string& text = cases[index % cases.size()];
    ASSERT_EQ(run_with_retries(fmt::format(fmt::runtime(text), fmt::format("t{}", index))), "");
  }
  lose_workers();
  abandon_lost_workers();
  simulator.run_for(30s);
  int saved_table_count = 0;
  for (int index = 0; index < table_count; ++index) {
    const std::string name = fmt::format("t{}", index);
    std::string rows = "SELECT number FROM " + name;
    if (has_unconverted_rows(name)) {
      rows += fmt::format(" UNION SELECT number::int FROM {}_unconverted", name);
      ++saved_table_count;
    }
    EXPECT_EQ(run_with_retries(fmt::format("SELECT count(DISTINCT number) FROM ({}) r", rows)),
              "60")
        << cases[index % cases.size()];
  }
  EXPECT_GT(saved_table_count, 0);
}

TEST_F(AbandonmentRepair, SavesNoRowOfAnUnchangedTable) {
  run_for_each_table(
      "CREATE TYPE status_{0} AS ENUM ('open');"
      "CREATE TABLE {0} (key int PRIMARY KEY, digest int, note json, status status_{0}, fee int);"
      "INSERT INTO {0} SELECT id, id % 7, CASE WHEN id > 9 THEN '[1]'::json END, 'open', id"
      " FROM generate_series(1, 60) id; ALTER TABLE {0} ADD rate real DEFAULT 0.1");
  std::swap(lagging, other);
  stop_lagging_worker();
  run_for_each_table("ALTER TABLE {0} DROP fee; SELECT create_distributed_table('{0}', 'digest')");
  run_for_each_table("ALTER TABLE {0} ALTER digest TYPE numeric(9, 2), ALTER key TYPE bigint");
  lose_workers();
  abandon_lost_workers();
  simulator.run_for(30s);
  for (int index = 0; index < table_count; ++index) {
    EXPECT_EQ(run_with_retries(fmt::format("SELECT count(*) FROM t{}", index)), "60");
    EXPECT_FALSE(has_unconverted_rows(fmt::format("t{}", index)));
  }
}

TEST_F(AbandonmentRepair, CompletesARedistributionBeforeALostLabel) {
  ASSERT_EQ(run_with_retries("CREATE TYPE status AS ENUM ('open');"
                             "CREATE TABLE orders (id int PRIMARY KEY, status status);"
                             "SELECT create_distributed_table('orders', 'id');"
                             "INSERT INTO orders SELECT generate_series(1, 60), 'open'"),
            "");
  stop_lagging_worker();
  for (const char* text :
       {"ALTER TABLE orders ALTER id TYPE text", "ALTER TYPE status ADD VALUE 'paid'",
        "UPDATE orders SET status = 'paid'"})
    ASSERT_EQ(run_with_retries(text), "");
  simulator.run_for(5s);
  lose_workers();
  abandon_lost_workers();
  simulator.run_for(30s);
  EXPECT_EQ(run_with_retries("SELECT count(*) || ' ' || max(status::text) FROM orders"), "60 paid");
}

TEST_F(AbandonmentRepair, KeepsEachRowOnceIfNoManifestIdentifiesIt) {
  const std::string randomization = "ALTER TABLE {0} ALTER id TYPE text USING gen_random_uuid();";
  const std::string conversion = "ALTER TABLE {0} ALTER id TYPE text USING id || 'x';";
  const std::vector<std::string> cases{randomization + randomization + randomization,
                                       randomization + conversion + conversion,
                                       randomization + "ALTER TABLE {0} DROP CONSTRAINT {0}_pkey;" +
                                           conversion + "ALTER TABLE {0} ALTER number TYPE numeric",
                                       "ALTER TABLE {0} ADD code uuid DEFAULT gen_random_uuid();"
                                       "ALTER TABLE {0} ALTER id TYPE text USING code;" +
                                           conversion};
  table_count = static_cast<int>(cases.size());
  run_for_each_table(
      "CREATE TABLE {0} (id text PRIMARY KEY, number int);"
      "SELECT create_distributed_table('{0}', 'id');"
      "INSERT INTO {0} SELECT id, id FROM generate_series(1, 200) id");
  stop_lagging_worker();
  for (int index = 0; index < table_count; ++index)
    ASSERT_EQ(run_with_retries(fmt::format(fmt::runtime(cases[index]), fmt::format("t{}", index))),
              "");
  lose_workers();
  abandon_lost_workers();
  simulator.run_for(30s);
  for (int index = 0; index < table_count; ++index) {
    EXPECT_EQ(run_with_retries(
                  fmt::format("SELECT count(*) || ' ' || count(DISTINCT number) FROM t{}", index)),
              "200 200")
        << cases[index];
  }
}

class LostRepair : public AbandonmentRepair, public testing::WithParamInterface<bool> {};

TEST_P(LostRepair, SavesTheRowsThatTheFirstReplayHasCopied) {
  const std::string randomization = "ALTER TABLE {0} ALTER id TYPE text USING gen_random_uuid();";
  const std::vector<std::string> cases{
      randomization, randomization + randomization,
      "ALTER TABLE {0} ALTER id TYPE text USING id || 'x';" + randomization,
      randomization + "ALTER TABLE {0} ALTER number TYPE bigint"};
  table_count = static_cast<int>(cases.size());
  run_for_each_table(
      "CREATE TABLE {0} (id text PRIMARY KEY, number int);"
      "SELECT create_distributed_table('{0}', 'id');"
      "INSERT INTO {0} SELECT id, id FROM generate_series(1, 1000) id");
  stop_lagging_worker();
  for (int index = 0; index < table_count; ++index)
    ASSERT_EQ(run_with_retries(fmt::format(fmt::runtime(cases[index]), fmt::format("t{}", index))),
              "");
  simulator.run_for(5s);
  // Without coordinators, the repair starts only after the next worker has stopped.
  for (auto& coordinator : coordinators) coordinator.process.crash_process();
  lose_workers();
  abandon_lost_workers();
  for (WorkerNode* worker : lost) restart_with_disk(*worker, {});
  simulator.run_for(30s);
  // The abandonment has moved replicas to the two remaining workers.
  lagging = std::exchange(lost, {lagging, other})[GetParam() ? 1 : 0];
  stop_lagging_worker();
  for (auto& coordinator : coordinators) coordinator.process.restart_process();
  simulator.run_for(30s);
  for (int index = 0; index < table_count; ++index)
    ASSERT_EQ(run_with_retries(fmt::format("SELECT count(*) FROM t{}", index)), "1000");
  lose_workers();
  abandon_lost_workers();
  simulator.run_for(30s);
  for (int index = 0; index < table_count; ++index) {
    const std::string query = run_with_retries(fmt::format(
        "SELECT string_agg('SELECT number::int FROM ' || tablename, ' UNION ') FROM pg_tables "
        "WHERE tablename ~ '^t{}($|_unconverted)'",
        index));
    EXPECT_EQ(run_with_retries(fmt::format("SELECT count(DISTINCT number) FROM ({}) r", query)),
              "1000")
        << cases[index];
  }
}

INSTANTIATE_TEST_SUITE_P(AbandonmentRepair, LostRepair, testing::Bool());

TEST_F(AbandonmentRepair, DetachesTheSequenceOfADroppedColumn) {
  ASSERT_EQ(run_with_retries("CREATE TABLE orders (id int PRIMARY KEY, amount int, number serial);"
                             "SELECT create_distributed_table('orders', 'id')"),
            "");
  stop_lagging_worker();
  ASSERT_EQ(run_with_retries("ALTER TABLE orders DROP number, ALTER amount TYPE numeric"), "");
  lose_workers();
  abandon_lost_workers();
  simulator.run_for(20s);
  EXPECT_EQ(run_with_retries("INSERT INTO orders VALUES (1, 0.5) RETURNING amount"), "0.5");
  EXPECT_EQ(
      run_with_retries(
          "SELECT count(*) FROM pg_depend WHERE refobjsubid = 3 AND refobjid = 'orders'::regclass"),
      "0");
}

TEST_F(AbandonmentRepair, AnnouncesTheChangeOfASequence) {
  ASSERT_EQ(run_with_retries("CREATE TABLE orders (id int PRIMARY KEY, amount int, number serial);"
                             "SELECT create_distributed_table('orders', 'id')"),
            "");
  stop_lagging_worker();
  ASSERT_EQ(run_with_retries("ALTER TABLE orders DROP number, ALTER amount TYPE numeric"), "");
  lose_workers();
  const auto is_announced = std::make_shared<bool>(false);
  tap.add_listener([is_announced](const TappedFrame& frame) {
    const auto change = frame.parse_request<proto::CatalogChange>();
    *is_announced |= change && std::ranges::count(change->keys().keys(), "orders_number_seq",
                                                  &proto::CatalogKeys::Key::name) > 0;
  });
  abandon_lost_workers();
  simulator.run_for(20s);
  EXPECT_TRUE(*is_announced);
}

TEST_F(AbandonmentRepair, FindsARedistributionAfterALostLocalRewrite) {
  run_for_each_table(
      "CREATE TABLE {0} (id int PRIMARY KEY, amount int); INSERT INTO {0} VALUES (0)");
  stop_lagging_worker();
  run_for_each_table("ALTER TABLE {0} ALTER amount TYPE bigint");
  run_for_each_table(
      "ALTER TABLE {0} ALTER amount TYPE numeric; SELECT create_distributed_table('{0}', 'id')");
  run_for_each_table(fmt::format(
      "INSERT INTO {{0}} SELECT min(id) FROM generate_series(1, 99) id JOIN tessera_shards ON "
      "shard_id ="
      " get_shard_id_for_distribution_column('{{0}}', id) WHERE replica_workers LIKE '%{}%'",
      other->process.get_name()));
  simulator.run_for(1s);
  lose_workers();
  abandon_lost_workers();
  simulator.run_for(20s);
  for (int index = 0; index < kTableCount; ++index)
    EXPECT_EQ(run_with_retries(fmt::format("SELECT count(*) FROM t{}", index)), "2");
}

TEST_F(AbandonmentRepair, DropsATableBeforeItsReplay) {
  table_count = 3;
  run_for_each_table(
      "CREATE TABLE {0} (id int PRIMARY KEY, code int UNIQUE);"
      "SELECT create_distributed_table('{0}', 'id'); INSERT INTO {0} SELECT generate_series(1, "
      "50)");
  stop_lagging_worker();
  run_for_each_table("ALTER TABLE {0} ALTER code TYPE numeric");
  lose_workers();
  abandon_lost_workers();
  // The first repair starts after 500 ms, and needs the locks that this transaction has.
  SqlClient& client = open_client(*this);
  ASSERT_EQ(run_query(client, "BEGIN; DROP TABLE t0; SAVEPOINT first; DROP TABLE t1, t2"), "");
  simulator.run_for(5s);
  ASSERT_EQ(run_query(client, "ROLLBACK TO first; DROP TABLE t1; COMMIT"), "");
  simulator.run_for(20s);
  EXPECT_EQ(run_with_retries(
                "SELECT string_agg(tablename, ',') FROM pg_tables WHERE tablename ~ '^t[0-9]'"),
            "t2");
  EXPECT_EQ(run_with_retries("SELECT count(*) FROM t2"), "50");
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
  // Until its shard has logged the outcome, the last commit depends on the lost shards.
  simulator.run_for(1s);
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
