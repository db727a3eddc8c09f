// The repair of tables and indexes after an abandonment, beside other failures and sessions.

#include <absl/strings/str_split.h>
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
  for (int index = 0; index < table_count; ++index) {
    EXPECT_EQ(run_on_table(query + " WHERE " + rewrite.condition, index), expected_numbers[index]);
    const std::string lookup = fmt::format(
        "SELECT count(*) FROM {{0}} a JOIN (SELECT DISTINCT {0} FROM {{0}} OFFSET 0) b USING ({0})",
        rewrite.column);
    EXPECT_EQ(run_on_table(lookup, index), "57");
  }
  EXPECT_EQ(run_with_retries("SELECT count(*) FROM pg_tables WHERE tablename ~ 'unconverted'"),
            "0");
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
