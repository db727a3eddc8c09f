// Each kind of schema change, after an abandonment that accepts its loss.

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>
#include <gtest/gtest.h>

#include <map>
#include <utility>

#include "simulation/cluster/schema_loss_fixture.h"

namespace tessera {
namespace {

using testing::AnyOf;
using testing::HasSubstr;

// In all statements, @ is the table's name.
struct SchemaChange {
  std::string setup;
  // Each one is a transaction.
  std::vector<std::string> statements;
  // The other tables of this case.
  std::vector<std::string> suffixes{};
};

struct ChangeGroup {
  std::string name;
  std::vector<SchemaChange> changes;
  // The number of tables for each change. Only some tables on one shard lose commits.
  int copy_count = 1;
};

void PrintTo(const ChangeGroup& group, std::ostream* stream) { *stream << group.name; }

std::string make_table(std::string_view key_clause, bool is_distributed,
                       std::string_view other_columns = "") {
  return fmt::format(
      "CREATE TABLE @ (id int {}, tenant int, number int{}); {}"
      "INSERT INTO @ SELECT id, id + 5000, id FROM generate_series(1, 60) id;",
      key_clause, other_columns,
      is_distributed ? "SELECT create_distributed_table('@', 'id');" : "");
}

std::string make_function(std::string_view signature, std::string_view result) {
  return fmt::format("CREATE OR REPLACE FUNCTION {} LANGUAGE plpgsql AS 'BEGIN RETURN {}; END';",
                     signature, result);
}

std::vector<ChangeGroup> list_change_groups() {
  const std::string local = make_table("PRIMARY KEY", false);
  const std::string keyed = make_table("PRIMARY KEY", true);
  const std::string keyless = make_table("", true);
  const std::string update = "UPDATE @ SET tenant = -id";
  const std::string key_update = "UPDATE @ SET id = id - 1";
  const std::string distribution = "SELECT create_distributed_table('@', 'tenant')";
  const std::string undistribution = "SELECT undistribute_table('@')";
  const std::string widening = "ALTER TABLE @ ALTER number TYPE numeric";
  const std::string randomization = "ALTER TABLE @ ALTER id TYPE text USING gen_random_uuid()";
  const std::string conversion = "ALTER TABLE @ ALTER id TYPE text USING id || 'x'";
  const std::string retyping = "ALTER TABLE @ ALTER tenant TYPE text USING ";
  const std::string bonus = "get_bonus_@(int) RETURNS int IMMUTABLE";
  const std::string generated =
      make_function(bonus, "NULL") +
      make_table("", true, ", bonus int GENERATED ALWAYS AS (get_bonus_@(id)) STORED") +
      make_function(bonus, "$1");
  const std::string labeled = "CREATE TYPE status_@ AS ENUM ('open');" +
                              make_table("PRIMARY KEY", true, ", status status_@ DEFAULT 'open'");
  const std::string partitioned =
      "CREATE TABLE @ (id int, month int, code int, UNIQUE (code, month)) PARTITION BY LIST "
      "(month);"
      "SELECT create_distributed_table('@', 'id'); CREATE TABLE @_0 PARTITION OF @ FOR VALUES IN "
      "(0);"
      "CREATE TABLE @_1 (LIKE @); SELECT create_distributed_table('@_1', 'code');"
      "INSERT INTO @_0 SELECT id, 0, id FROM generate_series(1, 60) id;"
      "INSERT INTO @_1 SELECT id, 1, -id FROM generate_series(1, 60) id;";
  const std::string attachment = "ALTER TABLE @ ATTACH PARTITION @_1 FOR VALUES IN (1)";
  const std::string detachment = "ALTER TABLE @ DETACH PARTITION @_1";
  return {
      {"Columns",
       {{keyed, {"ALTER TABLE @ ADD fee text", "UPDATE @ SET fee = 'lost'"}},
        {local + distribution,
         {"ALTER TABLE @ ADD fee int; DELETE FROM @", "INSERT INTO @ VALUES (1, 1)"}},
        {"CREATE DOMAIN quantity AS int CHECK (VALUE > 0);" +
             make_table(
                 "", true,
                 ", amount quantity DEFAULT 1 NOT NULL, code int GENERATED ALWAYS AS IDENTITY"),
         {"ALTER TABLE @ DROP code, ALTER amount TYPE int, ALTER amount DROP NOT NULL",
          "INSERT INTO @ SELECT generate_series(-60, -1), 1, 1, -1"}},
        {generated, {"ALTER TABLE @ ADD note text"}},
        {generated, {"ALTER TABLE @ DROP bonus", "INSERT INTO @ SELECT generate_series(-60, -1)"}},
        {generated, {"ALTER TABLE @ ALTER bonus DROP EXPRESSION", "UPDATE @ SET bonus = 7"}},
        {make_table("", true, ", code serial"),
         {"ALTER TABLE @ DROP code, ALTER number TYPE numeric"}},
        {labeled, {"ALTER TYPE status_@ ADD VALUE 'paid'", "UPDATE @ SET status = 'paid'"}},
        {labeled,
         {conversion, "ALTER TYPE status_@ ADD VALUE 'paid'", "UPDATE @ SET status = 'paid'"}},
        {keyed, {update, "CREATE UNIQUE INDEX ON @ (tenant)"}},
        {keyed, {"CREATE INDEX CONCURRENTLY ON @ (tenant)", update}},
        {keyed, {"TRUNCATE @", "INSERT INTO @ SELECT generate_series(-60, -1)"}},
        {keyed, {"DROP TABLE @;" + keyless}}}},
      {"Rewrites",
       {{keyed, {widening, "DELETE FROM @ WHERE id < 9"}},
        {make_table("PRIMARY KEY", true, ", code text DEFAULT 'none'"),
         {"UPDATE @ SET code = id",
          "ALTER TABLE @ ALTER code DROP DEFAULT, ALTER code TYPE int USING code::int"}},
        {keyed, {retyping + "current_user"}},
        {keyed +
             make_function("get_rate_@() RETURNS int STABLE", "(SELECT count(*) FROM accounts)"),
         {retyping + "get_rate_@()", "DROP FUNCTION get_rate_@"}},
        {keyed,
         {make_function("pg_temp.negate(int) RETURNS int", "-$1") + retyping +
          "pg_temp.negate(id)"}},
        {labeled, {retyping + "status", "ALTER TYPE status_@ RENAME VALUE 'open' TO 'old'"}},
        {keyed, {"SET app.rate = 9;" + retyping + "now() || current_setting('app.rate')"}}}},
      {"KeyChanges",
       {{keyed, {randomization}},
        {keyless, {randomization, widening}},
        {keyed, {randomization, randomization, "UPDATE @ SET tenant = 0"}},
        {keyed, {randomization, "ALTER TABLE @ DROP CONSTRAINT @_pkey", conversion, widening}},
        {keyed, {update, "ALTER TABLE @ ALTER id TYPE bigint USING tenant"}},
        {keyed + make_function("shift_@(int) RETURNS int IMMUTABLE", "$1 + 70"),
         {"ALTER TABLE @ ALTER id TYPE bigint USING shift_@(id)"}},
        {keyless, {undistribution, update, distribution, widening}},
        {keyed, {undistribution, key_update, distribution}}}},
      {"Distributions",
       {{local, {update, distribution, "DELETE FROM @ WHERE id < 9"}},
        {make_table("", false), {update, distribution}},
        {local, {"SELECT create_distributed_table_concurrently('@', 'tenant')", widening}},
        {local, {key_update, conversion, distribution}},
        {local, {widening, distribution, "INSERT INTO @ VALUES (0, 0)"}},
        {keyed, {undistribution, widening, "INSERT INTO @ VALUES (0, 0)"}}},
       /*copy_count=*/3},
      {"Partitions",
       {{partitioned, {attachment}, {"_0", "_1"}},
        {partitioned + attachment, {detachment}, {"_0", "_1"}},
        {partitioned + attachment, {detachment, "DROP TABLE @"}, {"_1"}},
        {partitioned + attachment,
         {detachment, "ALTER TABLE @ ATTACH PARTITION @_1 DEFAULT"},
         {"_1"}},
        {partitioned + attachment, {"TRUNCATE @_1"}, {"_1"}},
        {partitioned + attachment, {"DROP TABLE @_1"}, {"_1"}},
        {partitioned + attachment, {"ALTER TABLE @ ALTER code TYPE numeric"}, {"_1"}}}},
  };
}

class LostSchemaChange : public SchemaLossFixture {
 protected:
  using Digests = std::map<std::string, std::string>;

  void run_on_table(const std::string& text, const std::string& name) {
    ASSERT_EQ(run_with_retries(absl::StrReplaceAll(text, {{"@", name}})), "") << text;
  }
  Digests read_digests(const std::vector<std::string>& names) {
    Digests digests;
    for (const std::string& name : names) digests[name] = read_table_digest(name);
    return digests;
  }
  // Each table must have all of its rows from one of the two times, or refuse. Drops the latter
  // ones, and returns their number.
  size_t check_and_drop_tables(const Digests& before, const Digests& after) {
    std::vector<std::string> lost_names;
    for (const auto& [name, earlier_digest] : before) {
      const std::string digest = read_table_digest(name);
      EXPECT_THAT(digest, AnyOf(earlier_digest, after.at(name), std::string(kLostTableError)))
          << name;
      if (digest != kLostTableError) continue;
      lost_names.push_back(name);
      for (const char* text : {"DELETE FROM {} WHERE id IS NULL", "TRUNCATE {}"})
        EXPECT_EQ(run_with_retries(fmt::format(fmt::runtime(text), name)), kLostTableError) << name;
    }
    // A root precedes its partitions.
    for (const std::string& name : lost_names) {
      EXPECT_EQ(run_with_retries("DROP TABLE IF EXISTS " + name), "") << name;
      run_on_table(make_table("PRIMARY KEY", true), name);
      EXPECT_THAT(read_table_digest(name), testing::StartsWith("60 "));
    }
    return lost_names.size();
  }
};

// The second parameter is whether shard 0 loses commits.
class LostChangeGroup : public LostSchemaChange,
                        public testing::WithParamInterface<std::tuple<ChangeGroup, bool>> {};

TEST_P(LostChangeGroup, TableKeepsItsRowsOrRefuses) {
  const auto& [group, catalog_loses_commits] = GetParam();
  std::map<std::string, const SchemaChange*> changes;
  std::vector<std::string> names;
  for (size_t index = 0; index < group.changes.size() * group.copy_count; ++index) {
    const std::string name = fmt::format("t{:02}", index);
    const SchemaChange& change = group.changes[index % group.changes.size()];
    changes[name] = &change;
    run_on_table(change.setup, name);
    names.push_back(name);
    for (const std::string& suffix : change.suffixes) names.push_back(name + suffix);
  }
  if (!catalog_loses_commits) std::swap(lagging, other);
  const Digests before = read_digests(names);
  stop_lagging_worker();
  for (const auto& [name, change] : changes) {
    for (const std::string& text : change->statements) run_on_table(text, name);
  }
  const Digests after = read_digests(names);
  // Until its shards have logged the outcome, the last commit depends on its home shard.
  simulator.run_for(1s);
  lose_workers();
  const std::string refusal = abandon_lost_workers();
  EXPECT_THAT(refusal, HasSubstr(kSchemaLossRefusal));
  for (const auto& [name, change] : changes) EXPECT_THAT(refusal, HasSubstr("public." + name));
  force_abandonments();
  EXPECT_GT(check_and_drop_tables(before, after), 0);
  EXPECT_EQ(run_with_retries("UPDATE accounts SET balance = 1; SELECT sum(balance) FROM accounts"),
            "64");
}

INSTANTIATE_TEST_SUITE_P(LostSchemaChange, LostChangeGroup,
                         testing::Combine(testing::ValuesIn(list_change_groups()), testing::Bool()),
                         [](const auto& info) {
                           return std::get<0>(info.param).name +
                                  (std::get<1>(info.param) ? "LostInCatalog" : "");
                         });

// The parameter selects the worker that lags the second time.
class SecondAbandonment : public LostSchemaChange, public testing::WithParamInterface<bool> {};

TEST_P(SecondAbandonment, ChecksTheTablesAgain) {
  const std::string randomization = "ALTER TABLE @ ALTER id TYPE text USING gen_random_uuid()";
  for (const char* name : {"early", "late", "unchanged"})
    run_on_table(make_table("PRIMARY KEY", true), name);
  const std::string digest = read_table_digest("unchanged");
  stop_lagging_worker();
  run_on_table(randomization, "early");
  lose_workers();
  force_abandonments();
  for (WorkerNode* worker : lost) restart_with_disk(*worker, {});
  simulator.run_for(30s);
  ASSERT_EQ(read_table_digest("late"), digest);
  // The abandonment has moved replicas to the two remaining workers.
  lagging = std::exchange(lost, {lagging, other})[GetParam() ? 1 : 0];
  stop_lagging_worker();
  run_on_table(randomization, "late");
  const std::string later_digest = read_table_digest("late");
  lose_workers();
  // No shard needs the lagging worker if each one has another survivor.
  const std::string refusal = abandon_lost_workers();
  if (!refusal.empty()) EXPECT_THAT(refusal, HasSubstr("has missed changes of: public.late."));
  force_abandonments();
  EXPECT_EQ(read_table_digest("early"), kLostTableError);
  EXPECT_EQ(read_table_digest("late"), refusal.empty() ? later_digest : kLostTableError);
  EXPECT_EQ(read_table_digest("unchanged"), digest);
}

INSTANTIATE_TEST_SUITE_P(LostSchemaChange, SecondAbandonment, testing::Bool());

TEST_F(LostSchemaChange, DropCanBeRolledBack) {
  for (const char* name : {"t0", "t1", "t2"}) run_on_table(make_table("UNIQUE", true), name);
  stop_lagging_worker();
  for (const char* name : {"t0", "t1", "t2"})
    run_on_table("ALTER TABLE @ ALTER number TYPE numeric", name);
  lose_workers();
  force_abandonments();
  ASSERT_EQ(read_table_digest("t0"), kLostTableError);
  SqlClient& client = open_client(*this);
  ASSERT_EQ(run_query(client, "BEGIN; DROP TABLE t0; SAVEPOINT first; DROP TABLE t1, t2"), "");
  ASSERT_EQ(run_query(client, "ROLLBACK TO first; DROP TABLE t1; COMMIT"), "");
  EXPECT_EQ(run_with_retries(
                "SELECT string_agg(tablename, ',') FROM pg_tables WHERE tablename ~ '^t[0-9]'"),
            "t2");
  EXPECT_EQ(read_table_digest("t2"), kLostTableError);
}

TEST_F(LostSchemaChange, AcknowledgedInsertsSurviveALongOutage) {
  constexpr int kTableCount = 12;
  const auto get_name = [](int index) { return fmt::format("t{}", index); };
  for (int index = 0; index < kTableCount; ++index)
    run_on_table("CREATE TABLE @ (id int PRIMARY KEY); INSERT INTO @ VALUES (0)", get_name(index));
  stop_lagging_worker();
  for (int index = 0; index < kTableCount; ++index)
    run_on_table("SELECT create_distributed_table('@', 'id')", get_name(index));
  lose_workers();
  other->process.crash_process();
  force_abandonments();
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
    const std::string result = run_with_retries("SELECT count(*) FROM " + get_name(index));
    if (is_inserted[index]) {
      EXPECT_EQ(result, "21");
    } else {
      EXPECT_THAT(result, AnyOf("1", std::string(kLostTableError)));
    }
  }
}

}  // namespace
}  // namespace tessera
