#include <gmock/gmock.h>
#include <rapidcheck.h>

#include <numeric>

#include "sql/executor/explain.h"
#include "unit/executor/executor_fixture.h"

namespace tessera {
namespace {

using QueryTest = ExecutorTest;

TEST_F(QueryTest, ReadsOneRowInOneRequestWithoutASnapshot) {
  EXPECT_EQ(run_sql("SELECT quantity FROM items WHERE id = $1", {Value::from_integer(7)}), "70");
  ASSERT_EQ(trace_.requests.size(), 1);
  EXPECT_EQ(trace_.requests[0].shards.size(), 1);
  EXPECT_TRUE(trace_.requests[0].is_whole_statement);
  EXPECT_FALSE(trace_.snapshot_kind);
  EXPECT_EQ(trace_.read_row_count, 1);
}

TEST_F(QueryTest, PrunesShardsAndKeysByLists) {
  EXPECT_EQ(run_sql("SELECT id FROM items WHERE id IN (9, 2, 9, NULL, 2.5) ORDER BY id"), "2 9");
  EXPECT_LE(trace_.requests.at(0).shards.size(), 2);
  EXPECT_EQ(trace_.read_row_count, 2);
}

TEST_F(QueryTest, NoticesAStalePlanWithoutReadingRows) {
  const char* statements[] = {"SELECT * FROM items WHERE id = 1.5", "SELECT * FROM items LIMIT 0",
                              "INSERT INTO items SELECT 1, 1, 1 FROM generate_series(1, 0)"};
  for (const char* sql : statements) EXPECT_EQ(run_sql(sql), "") << sql;
  cluster_.relation_versions[catalog_.tables[0]->id] = 2;
  for (const char* sql : statements) EXPECT_EQ(get_sqlstate(sql), "TS001") << sql;
}

TEST_F(QueryTest, SelectsTheSameRowsWithAndWithoutKeyRanges) {
  for (const uint32_t column : {0, 1}) {
    catalog_.create_table(
        fmt::format("CREATE TABLE grid{} (a int, b int, c int, PRIMARY KEY (a, b, c))", column),
        column);
    run_sql(
        fmt::format("INSERT INTO grid{} SELECT i / 25 - 2, i / 5 % 5 - 2, i % 5 - 2 "
                    "FROM generate_series(0, 124) AS i",
                    column));
  }
  EXPECT_TRUE(rc::check([&] {
    const auto generate_value = [] {
      return *rc::gen::element<const char*>("-3", "-2", "-1", "0", "1", "2", "0.5", "1.0", "NULL",
                                            "5000000000");
    };
    std::vector<std::string> conditions = {"true"};
    for (const char* column : {"a", "a", "b", "b", "c", "c"}) {
      const std::string_view symbol =
          *rc::gen::element<const char*>("", "", "", "IN", "IN", "=", "<", "<=", ">", ">=");
      if (symbol.empty()) continue;
      std::string values = generate_value();
      if (symbol == "IN") values += fmt::format(", {}, {}", generate_value(), generate_value());
      conditions.push_back(fmt::format("{} {} ({})", column, symbol, values));
    }
    const std::string table = *rc::gen::element<const char*>("grid0", "grid1");
    const std::string filter = absl::StrJoin(conditions, " AND ");
    RC_ASSERT(run_sql(fmt::format("SELECT * FROM {} WHERE {} ORDER BY 1, 2, 3", table, filter)) ==
              run_sql(fmt::format("SELECT * FROM {} WHERE CASE WHEN {} THEN 1 END = 1 "
                                  "ORDER BY 1, 2, 3",
                                  table, filter)));
  }));
  EXPECT_EQ(run_sql("SELECT count(*) FROM grid0 WHERE a IN (0, 1) AND b > -1 AND b < 2"), "20");
  EXPECT_EQ(trace_.read_row_count, 20);
}

TEST_F(QueryTest, AggregatesAcrossShards) {
  EXPECT_EQ(run_sql("SELECT category, count(*), sum(quantity), max(id) FILTER (WHERE id < 10) "
                    "FROM items GROUP BY category ORDER BY category"),
            "0,6,630,9 1,7,700,7 2,7,770,8");
  EXPECT_EQ(run_sql("SELECT count(DISTINCT category), string_agg(DISTINCT category::text, '') "
                    "FROM items"),
            "3,012");
  EXPECT_EQ(run_sql("SELECT count(*), sum(quantity) FROM items WHERE quantity < 0"), "0,null");
  EXPECT_EQ(run_sql("SELECT count(*) FROM items WHERE quantity < 0 GROUP BY category"), "");
  EXPECT_EQ(run_sql("SELECT DISTINCT nullif(category, 1) FROM items ORDER BY 1 DESC"), "null 2 0");
}

TEST_F(QueryTest, SortsAndLimitsLikeAStableSort) {
  constexpr int kRowCount = 10'000;
  const auto get_key = [](int number) { return number * 7919 % 1013; };
  std::vector<int> sorted(kRowCount);
  std::iota(sorted.begin(), sorted.end(), 1);
  std::ranges::sort(sorted, {}, [&](int number) { return std::pair(-get_key(number), number); });
  for (const auto& [count, offset] : {std::pair{1, 0}, {10, 5}, {700, 2000}, {kRowCount, 0}}) {
    EXPECT_EQ(run_sql(fmt::format("SELECT i FROM generate_series(1, {}) AS i "
                                  "ORDER BY i * 7919 % 1013 DESC LIMIT {} OFFSET {}",
                                  kRowCount, count, offset)),
              absl::StrJoin(std::span(sorted).subspan(offset, count), " "));
  }
  EXPECT_EQ(run_sql("SELECT id FROM items ORDER BY nullif(category, 0) NULLS FIRST, id DESC "
                    "LIMIT 3 OFFSET 4"),
            "6 3 19");
}

TEST_F(QueryTest, EvaluatesNoRowBeyondTheLimit) {
  EXPECT_EQ(run_sql("SELECT 6 / (3 - i) FROM generate_series(1, 9) AS i LIMIT 2"), "3 6");
  catalog_.create_table("CREATE TABLE numbers (n int PRIMARY KEY)", std::nullopt);
  run_sql("INSERT INTO numbers SELECT i FROM generate_series(1, 5000) AS i");
  EXPECT_EQ(run_sql("SELECT n FROM numbers WHERE n > 10 LIMIT 2"), "11 12");
  EXPECT_EQ(trace_.read_row_count, 2);
  EXPECT_EQ(get_sqlstate("SELECT 1 LIMIT -1"), "2201W");
  EXPECT_EQ(get_sqlstate("SELECT 1 OFFSET -1"), "2201X");
}

TEST_F(QueryTest, GeneratesSeries) {
  EXPECT_EQ(run_sql("SELECT * FROM generate_series(5, 1, -2)"), "5 3 1");
  EXPECT_EQ(run_sql("SELECT * FROM generate_series(1, NULL)"), "");
  EXPECT_EQ(run_sql("SELECT * FROM generate_series(1, 2, 0.5)"), "1 1.5 2.0");
  EXPECT_EQ(run_sql("SELECT * FROM generate_series(9223372036854775806, 9223372036854775807, 2)"),
            "9223372036854775806");
  EXPECT_EQ(get_sqlstate("SELECT * FROM generate_series(1, 2, 0)"), "22023");
}

TEST_F(QueryTest, ReadsAllSubqueriesAtOneSnapshot) {
  catalog_.create_table("CREATE TABLE totals (total int)", std::nullopt);
  run_sql("INSERT INTO totals VALUES (2100)");
  EXPECT_EQ(run_sql("SELECT (SELECT sum(quantity) FROM items) - (SELECT total FROM totals)"), "0");
  EXPECT_EQ(trace_.snapshot_kind, SnapshotKind::kHinted);
  EXPECT_EQ(run_sql("SELECT (SELECT total FROM totals) + (SELECT count(*) FROM totals)"), "2101");
  EXPECT_EQ(trace_.snapshot_kind, SnapshotKind::kHinted);
}

TEST_F(QueryTest, PassesSubqueryResultsToFragments) {
  EXPECT_EQ(run_sql("SELECT quantity FROM items WHERE id = (SELECT max(id) FROM items)"), "200");
  EXPECT_EQ(trace_.requests.back().shards.size(), 1);
  EXPECT_EQ(run_sql("SELECT id FROM items WHERE id IN (SELECT category FROM items) ORDER BY id"),
            "1 2");
  EXPECT_EQ(run_sql("SELECT id FROM items WHERE id NOT IN (SELECT nullif(category, 0) FROM items)"),
            "");
  EXPECT_EQ(run_sql("SELECT NULL IN (SELECT id FROM items WHERE id < 0), EXISTS (SELECT FROM items)"
                    ", (SELECT id FROM items WHERE id < 0)"),
            "f,t,null");
}

TEST_F(QueryTest, RaisesASubqueryErrorOnlyIfTheResultIsUsed) {
  constexpr auto kSql =
      "SELECT CASE WHEN quantity = 10 THEN (SELECT id FROM items) END FROM items WHERE id = {}";
  EXPECT_EQ(run_sql(fmt::format(kSql, 2)), "null");
  EXPECT_EQ(get_sqlstate(fmt::format(kSql, 1)), "21000");
}

TEST_F(QueryTest, EnforcesTheMemoryLimit) {
  cluster_.options.memory_limit = 1 << 20;
  const std::string source = " FROM generate_series(1, 200000) AS i ";
  EXPECT_EQ(get_sqlstate("SELECT i" + source + "ORDER BY -i"), "53200");
  EXPECT_EQ(get_sqlstate("SELECT count(*)" + source + "GROUP BY i"), "53200");
  EXPECT_EQ(get_sqlstate("SELECT count(DISTINCT i)" + source), "53200");
  EXPECT_EQ(run_sql("SELECT i" + source + "ORDER BY -i LIMIT 2"), "200000 199999");
  EXPECT_GE(trace_.yield_count, 200000 / kBatchRowCount);
}

TEST_F(QueryTest, ReturnsTheSameRowsWithARowLimit) {
  const char* sql = "SELECT id, repeat('x', quantity * 1000) FROM items ORDER BY id";
  EXPECT_TRUE(run_sql(sql, {}, 3) == run_sql(sql));
  EXPECT_EQ(affected_row_count_, 20);
}

TEST_F(QueryTest, ExplainsShardsAndFragments) {
  const auto explain_sql = [&](const char* sql) {
    return absl::StrJoin(explain_plan(*catalog_.plan_sql(sql), 8), "\n");
  };
  EXPECT_EQ(explain_sql("UPDATE items SET quantity = quantity + 1 WHERE id = $1"),
            "Gather (shards: 1 of 8)\n"
            "  ->  Update on items\n"
            "        Set: quantity = (quantity + 1)\n"
            "        ->  Key Lookup on items\n"
            "              Key Columns: id\n"
            "              Filter: (id = $1)");
  EXPECT_THAT(explain_sql("SELECT sum(quantity) FROM items"),
              testing::ContainsRegex("Finalize Aggregate.*Gather \\(shards: all 8\\).*"
                                     "Partial Aggregate.*sum\\(quantity\\).*Seq Scan on items"));
}

}  // namespace
}  // namespace tessera
