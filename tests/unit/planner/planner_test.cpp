#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "types/time_zone.h"
#include "unit/planner/test_database.h"

namespace tessera {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Returns the operators from `node` down, such as "Gather Project Scan".
std::string format_shape(const PlanNode& node) {
  static constexpr std::string_view kNames[] = {
      "Values",         "Series",        "Virtual",       "Copy",        "Scan",
      "Filter",         "Project",       "Aggregate",     "Distinct",    "Sort",
      "Limit",          "Lock",          "Update",        "Delete",      "Insert",
      "IndexTask",      "GlobalEntries", "Relocate",      "Gather",      "RoutedInsert",
      "RoutedLock",     "KeyedGather",   "Join",          "LateralJoin", "SetOperation",
      "RecursiveUnion", "WorkTable",     "BroadcastScan", "CteScan",     "Window",
      "ProjectSet",     "PagedRead",     "ForEachChunk",  "Trigger",     "Merge"};
  static_assert(std::size(kNames) == std::variant_size_v<PlanOperation>);
  const std::string name(kNames[node.operation.index()]);
  return node.inputs.empty() ? name : name + " " + format_shape(*node.inputs[0]);
}

std::string repeat_text(std::string_view text, size_t count) {
  std::string result;
  for (size_t index = 0; index < count; ++index) result += text;
  return result;
}

class Planner : public testing::Test {
 protected:
  Planner() {
    database_.execute_sql("CREATE TABLE t (a bigint, b int, c text, PRIMARY KEY (a, b))");
    database_.execute_sql("INSERT INTO t SELECT n / 10, n % 10 FROM generate_series(0, 999) AS n");
  }

  SqlError get_error(std::string_view sql) {
    try {
      database_.execute_sql(sql);
    } catch (const SqlError& error) {
      return error;
    }
    return {SqlState::kSuccessfulCompletion, "the statement succeeded"};
  }

  std::string get_first_row(std::string_view sql) { return database_.execute_sql(sql).at(1); }

  TestDatabase database_;
};

TEST_F(Planner, RunsOperatorsOnWorkersWherePossible) {
  const std::pair<const char*, const char*> test_cases[] = {
      {"SELECT 1", "Values"},
      {"SELECT c FROM t WHERE a = $1 AND b = $2", "Gather Project Scan"},
      {"SELECT c FROM t WHERE a = $1 ORDER BY c LIMIT 9", "Gather Project Limit Sort Scan"},
      {"SELECT c FROM t WHERE a = $1 ORDER BY b LIMIT 9", "Gather Project Limit Scan"},
      {"SELECT c FROM t WHERE a = $1 ORDER BY b DESC", "Gather Project Sort Scan"},
      {"SELECT count(DISTINCT c) FROM t WHERE a = 1", "Gather Aggregate Scan"},
      {"SELECT max(b) FROM (SELECT b FROM t WHERE a = 1 LIMIT 2) s",
       "Gather Aggregate Project Limit Scan"},
      {"SELECT c FROM t ORDER BY a LIMIT 9", "Project Limit Sort Gather Project Limit Scan"},
      {"SELECT c, count(*) FROM t GROUP BY c", "Aggregate Gather Aggregate Scan"},
      {"SELECT a, count(DISTINCT c) FROM t GROUP BY a", "Gather Aggregate Scan"},
      {"SELECT count(DISTINCT c) FROM t", "Aggregate Gather Project Scan"},
      {"SELECT DISTINCT c FROM t", "Distinct Gather Distinct Project Scan"},
      {"SELECT c FROM t FOR UPDATE", "Gather Project Lock Scan"},
      {"SELECT c FROM t WHERE a = 1 ORDER BY c LIMIT 1 FOR UPDATE",
       "Gather Project Limit Lock Sort Scan"},
      {"SELECT c FROM t ORDER BY c LIMIT 1 FOR UPDATE",
       "Project Limit RoutedLock PagedRead Sort Gather Limit Project Sort Scan"},
      {"SELECT pg_sleep(b) FROM t WHERE a = 1", "Project Gather Project Scan"},
      {"SELECT current_user, b FROM t WHERE a = 1", "Gather Project Scan"},
      {"INSERT INTO t VALUES (1, 1)", "RoutedInsert Values"},
      {"INSERT INTO t VALUES (1, 1), (2, 2)", "RoutedInsert Values"},
      {"INSERT INTO t SELECT n, n FROM generate_series(1, 2) n", "RoutedInsert Project Series"},
      {"UPDATE t SET c = 'x' WHERE a = 1", "Gather Update Scan"},
      {"DELETE FROM t", "Gather Delete Scan"},
  };
  for (const auto& [sql, expected_shape] : test_cases) {
    EXPECT_EQ(format_shape(*database_.plan_sql(sql).plan->root), expected_shape) << sql;
  }
}

TEST_F(Planner, ReadsOnlyTheRowsThatRestrictionsSelect) {
  const struct {
    const char* query;
    size_t max_shard_count;
    size_t expected_row_count;
  } test_cases[] = {
      {"t WHERE a = 7 AND b = 3", 1, 1},
      {"t WHERE 7.0 = a AND b = 3::bigint", 1, 1},
      {"t WHERE a = '7' AND b BETWEEN 2 AND 4", 1, 3},
      {"t WHERE a = 7.4", 1, 0},
      {"t WHERE a IN (1, 2) AND b > 7", 2, 4},
      {"t WHERE a = 1 OR a = 2 AND c = 'x'", 2, 20},
      {"t WHERE (a, b) = (1, 2)", 1, 1},
      {"t WHERE (a, b) > (98, 2)", 8, 20},
      {"t WHERE a = (SELECT 5)", 1, 10},
      {"t WHERE a IN (VALUES (1), (2))", 2, 20},
      {"t WHERE a = 7 ORDER BY b LIMIT 2", 1, 2},
      {"(SELECT a AS x, b FROM t WHERE b = 1) AS s WHERE x = 7", 1, 1},
  };
  for (const auto& [query, max_shard_count, expected_row_count] : test_cases) {
    SCOPED_TRACE(query);
    database_.execute_sql(fmt::format("SELECT * FROM {}", query));
    EXPECT_LE(database_.cluster.trace.requests.at(0).shards.size(), max_shard_count);
    EXPECT_EQ(database_.cluster.trace.read_row_count, expected_row_count);
  }
}

TEST_F(Planner, LocksOnlyTheRowsThatLimitReturns) {
  database_.execute_sql("SELECT * FROM t ORDER BY b, a LIMIT 3 FOR UPDATE");
  EXPECT_EQ(database_.cluster.trace.locked_keys.size(), 3);
}

TEST_F(Planner, JoinsWithoutScanningAndOnTheWorkersIfColocated) {
  for (const std::string table : {"x", "y"}) {
    database_.execute_sql("CREATE TABLE " + table + " (a bigint PRIMARY KEY, b bigint)");
    database_.execute_sql("INSERT INTO " + table +
                          " SELECT n, n + 1 FROM generate_series(1, 500) n");
  }
  struct TestCase {
    const char* sql;
    size_t expected_request_count;
    size_t expected_row_count;
  };
  const TestCase test_cases[] = {
      {"SELECT * FROM x JOIN y USING (a) WHERE y.a = 7", 1, 2},
      {"SELECT * FROM x LEFT JOIN y USING (a) WHERE x.a IN (7, 8)", 1, 4},
      {"SELECT * FROM x, y WHERE x.a = 7 AND y.a = 7", 1, 2},
      {"SELECT count(*) FROM x FULL JOIN y USING (a)", 1, 1000},
      {"SELECT * FROM y JOIN x ON y.a = x.b WHERE x.a = 7", 2, 2},
      {"SELECT * FROM y, y z, x WHERE z.a = x.b AND y.a = z.b AND x.a = 7", 3, 3},
      {"SELECT * FROM x WHERE a < 9 AND EXISTS (SELECT FROM y WHERE a = x.b)", 2, 16},
      {"SELECT * FROM x JOIN (SELECT a, sum(b) FROM y GROUP BY a) s ON s.a = b WHERE x.a = 7", 2,
       2},
      {"SELECT (SELECT count(*) FROM y WHERE a = x.b) FROM x WHERE a < 9", 2, 16},
      {"WITH w AS (SELECT * FROM x UNION ALL SELECT * FROM y) SELECT * FROM w WHERE a = 7", 2, 2},
  };
  for (const auto& [sql, expected_request_count, expected_row_count] : test_cases) {
    database_.execute_sql(sql);
    EXPECT_EQ(database_.cluster.trace.requests.size(), expected_request_count) << sql;
    EXPECT_EQ(database_.cluster.trace.read_row_count, expected_row_count) << sql;
  }
}

TEST_F(Planner, AccountsTheMemoryOfNestedQueries) {
  database_.cluster.options.memory_limit = 20000;
  for (const char* sql : {
           "SELECT count(*) FROM t x JOIN t y ON x.b = y.b + 1",
           "SELECT a, b FROM t EXCEPT SELECT b, a FROM t",
           "SELECT sum(a) OVER () FROM t",
           "WITH w AS MATERIALIZED (SELECT repeat(a::text, 100) FROM t) SELECT count(*) FROM w",
           "WITH RECURSIVE w (i) AS (SELECT 1 UNION SELECT i + 1 FROM w) SELECT count(*) FROM w",
       }) {
    EXPECT_EQ(get_error(sql).sqlstate, SqlState::kOutOfMemory) << sql;
  }
}

TEST_F(Planner, BoundsTheDepthOfPlans) {
  const auto make_chain = [](int length) {
    std::string sql = "WITH w0 AS (TABLE t)";
    for (int index = 1; index <= length; ++index) {
      sql += fmt::format(", w{} AS (SELECT DISTINCT a FROM w{})", index, index - 1);
    }
    return sql + fmt::format(" TABLE w{}", length);
  };
  EXPECT_EQ(get_error(make_chain(150)).sqlstate, SqlState::kSuccessfulCompletion);
  EXPECT_EQ(get_error(make_chain(600)).sqlstate, SqlState::kStatementTooComplex);
  EXPECT_EQ(get_error("SELECT 1" + repeat_text(" UNION ALL SELECT 1", 5000)).sqlstate,
            SqlState::kSuccessfulCompletion);
}

TEST_F(Planner, NamesUnsupportedConstructs) {
  const std::pair<const char*, const char*> test_cases[] = {
      {"SELECT (SELECT sum(a)) FROM t", "enclosing query"},
      {"INSERT INTO t VALUES (1, 1) ON CONFLICT (a, b) DO UPDATE SET c = (SELECT t.c || random())",
       "correlated"},
      {"SELECT (WITH w AS (SELECT a) SELECT 1 FROM w, w v) FROM t", "correlated WITH"},
      {"SELECT xmin FROM t", "xmin"},
      {"SELECT generate_series(1, generate_series(1, count(*)))", "set-returning"},
      {"SELECT * FROM pg_class", "pg_class"},
      {"SELECT * FROM (SELECT * FROM t LIMIT 1) s FOR UPDATE", "FOR UPDATE"},
      {"INSERT INTO t VALUES (1) ON CONFLICT ON CONSTRAINT t_pkey DO UPDATE SET c = "
       "pg_sleep(t.b)::text",
       "pg_sleep"},
      {"CREATE TABLE u (a money)", "money"},
  };
  for (const auto& [sql, construct] : test_cases) {
    const SqlError error = get_error(sql);
    EXPECT_EQ(error.sqlstate, SqlState::kFeatureNotSupported) << sql;
    EXPECT_THAT(error.message, HasSubstr(construct));
  }
}

TEST_F(Planner, ReportsErrorPositions) {
  EXPECT_EQ(get_error("SELECT 1 + missing FROM t").position, 12);
  EXPECT_EQ(get_error("SELECT a FROM t WHERE a = 'x'").position, 27);
  EXPECT_EQ(get_error("SELECT a + c FROM t").position, 10);
  EXPECT_EQ(get_error("SELECT a FROM missing").position, 15);
}

TEST_F(Planner, BindsNamedAndDefaultArgumentsOfSessionFunctions) {
  EXPECT_EQ(get_first_row("SELECT describe(1, 2)"), "1 2 default");
  EXPECT_EQ(get_first_row("SELECT describe('1', label => 'l', value := 'v')"), "1 v l");
  EXPECT_EQ(get_error("SELECT describe(1)").sqlstate, SqlState::kUndefinedFunction);
  EXPECT_EQ(get_error("SELECT describe(1, 2, number => 3)").sqlstate, SqlState::kUndefinedFunction);
  EXPECT_EQ(get_error("SELECT describe(number => 1, 2)").sqlstate, SqlState::kSyntaxError);
}

TEST_F(Planner, CallsOpaqueFunctionsRowByRowInKeyOrder) {
  std::vector<int64_t> arguments;
  database_.cluster.function_handler = [&](const SessionFunction& /*function*/,
                                           std::span<const Value> values) {
    arguments.push_back(values[0].get_integer());
    return Value::from_string(arguments.back() % 2 == 0 ? "even" : "odd");
  };
  database_.execute_sql(
      "SELECT user_function(-b) FROM t WHERE user_function(a * 10 + b) = 'even' "
      "ORDER BY a DESC, b DESC LIMIT 2");
  EXPECT_THAT(arguments, ElementsAre(999, 998, -8, 997, 996, -6));
}

TEST_F(Planner, InsertsRowByRowOnlyForOpaqueFunctions) {
  const auto is_row_by_row = [&](std::string_view value) {
    return database_.plan_sql(fmt::format("INSERT INTO t SELECT -a, b, {} FROM t", value))
        .plan->root->is_row_by_row;
  };
  EXPECT_TRUE(is_row_by_row("user_function(a)"));
  EXPECT_FALSE(is_row_by_row("pg_sleep(0)::text"));
}

TEST_F(Planner, ResolvesSchemasAndVirtualTables) {
  database_.cluster.source_rows = {{Value::from_integer(1)}, {Value::from_integer(2)}};
  EXPECT_EQ(get_first_row("SELECT sum(number) FROM pg_catalog.test_view"), "3");
  EXPECT_EQ(get_first_row("SELECT max(public.t.a) FROM public.t"), "99");
  EXPECT_EQ(get_error("SELECT * FROM public.test_view").sqlstate, SqlState::kUndefinedTable);
  EXPECT_EQ(get_error("DELETE FROM test_view").sqlstate, SqlState::kObjectNotInPrerequisiteState);
}

TEST_F(Planner, FillsDefaultsInCopy) {
  database_.execute_sql("CREATE TABLE u (a int, b int DEFAULT 7, c int)");
  const auto statements = parse_statements("COPY u (c, a) FROM STDIN");
  const PlannedCopy copy =
      plan_copy_from(std::get<ast::CopyStatement>(statements[0].node), database_.get_context());
  EXPECT_THAT(copy.column_indexes, ElementsAre(2, 0));
  database_.cluster.source_rows = {{Value::from_integer(3), Value::from_integer(1)}};
  EXPECT_EQ(database_.cluster.execute_plan(copy.plan).affected_row_count, 1);
  EXPECT_EQ(get_first_row("SELECT * FROM u"), "1|7|3");
}

TEST_F(Planner, InterpretsTimeLiteralsOnce) {
  database_.cluster.function_context.time_zone = parse_time_zone_setting("9").time_zone;
  database_.execute_sql("CREATE TABLE u (a int, b timestamptz DEFAULT '2020-01-01 09:00')");
  database_.cluster.function_context.time_zone = absl::UTCTimeZone();
  EXPECT_EQ(get_first_row("INSERT INTO u VALUES (1) RETURNING b"), "2020-01-01 00:00:00+00");
  EXPECT_TRUE(database_.plan_sql("INSERT INTO u VALUES (1)").is_cacheable);
  EXPECT_TRUE(database_.plan_sql("SELECT * FROM u WHERE b < now()").is_cacheable);
  EXPECT_FALSE(database_.plan_sql("SELECT * FROM u WHERE b < 'now'").is_cacheable);
}

TEST_F(Planner, RunsLongLists) {
  constexpr size_t kLength = 100'000;
  std::string rows = "(0, 10)";
  std::string values = "0";
  for (size_t number = 1; number < kLength; ++number) {
    rows += fmt::format(",({}, '10')", number);
    values += fmt::format(",{}", number);
  }
  EXPECT_THAT(database_.execute_sql("INSERT INTO t VALUES " + rows), ElementsAre("count 100000"));
  EXPECT_EQ(get_first_row("SELECT count(*) FROM t WHERE b = 10 AND a IN (" + values + ")"),
            "100000");
  EXPECT_EQ(get_first_row("SELECT count(*) FROM t WHERE a = 1" + repeat_text(" OR a = 1", kLength)),
            "11");
}

// Each statement is just within the parser's depth limit.
TEST_F(Planner, RunsTheDeepestExpressions) {
  constexpr size_t kDepth = kMaxExpressionDepth - 2;
  const auto nest = [](const char* opening, const char* leaf, const char* closing, size_t depth) {
    return repeat_text(opening, depth) + leaf + repeat_text(closing, depth);
  };
  const std::string expressions[] = {
      nest("", "b", " + 0", kDepth),           nest("abs(", "b", ")", kDepth),
      nest("nullif(", "b", ", 0)", kDepth),    nest("CASE b WHEN 1 THEN ", "b", " END", kDepth),
      nest("(SELECT ", "1", ")", kDepth / 11),
  };
  for (const std::string& expression : expressions) {
    EXPECT_EQ(get_first_row("SELECT " + expression + " FROM t WHERE a = 0 AND b = 1 GROUP BY b"),
              "1");
  }
  EXPECT_EQ(get_first_row(nest("SELECT b FROM (", "SELECT b FROM t WHERE a = 0 AND b = 1",
                               ") s ORDER BY b LIMIT 1", kDepth / 10)),
            "1");
}

TEST(PlannerRowSecurity, RefusesATableWhoseRulesAreUnknown) {
  const std::shared_ptr<const RelationDescriptor> tables[] = {std::make_shared<RelationDescriptor>(
      RelationDescriptor{.name = "orders",
                         .columns = {{.name = "id", .type = TypeId::kInt4}},
                         .has_row_security = true})};
  const ast::Statement query = std::move(parse_statements("TABLE orders").front());
  BindingContext context{.tables = tables};
  EXPECT_THROW(plan_statement(query, context), SqlError);
  context.row_security = nullptr;
  EXPECT_EQ(plan_statement(query, context).plan->result_columns.size(), 1);
}

TEST_F(Planner, BoundsExpressionsThatDoubleWithEachLevel) {
  const std::string between =
      repeat_text("(", 40) + "(a > 0)" + repeat_text(" BETWEEN false AND true)", 40);
  EXPECT_EQ(get_error("SELECT " + between + " FROM t").sqlstate, SqlState::kStatementTooComplex);
  EXPECT_EQ(get_first_row(repeat_text("SELECT a + a AS a FROM (", 40) +
                          "SELECT a FROM t WHERE a = 1" + repeat_text(") s", 40)),
            std::to_string(int64_t{1} << 40));
  EXPECT_EQ(get_error("SELECT 1" + repeat_text(", 1", 1664)).sqlstate, SqlState::kTooManyColumns);
}

}  // namespace
}  // namespace tessera
