#include <gtest/gtest.h>

#include <algorithm>

#include "unit/planner/test_database.h"

namespace tessera {
namespace {

constexpr size_t kWorkMemory = size_t{32} << 10;
// Enough for a few batches, and less than the rows of a table.
constexpr size_t kMemoryLimit = size_t{1} << 20;

// Each query must give the rows that it gives in memory, within a small limit.
class Spilling : public testing::TestWithParam<const char*> {
 protected:
  Spilling() {
    for (const char* name : {"x", "y"}) {
      database_.execute_sql(
          fmt::format("CREATE TABLE {} (id int PRIMARY KEY, a int, s text)", name));
    }
    database_.execute_sql(
        "INSERT INTO x SELECT i, nullif(i * 7 % 20011, i), 'a text longer than 16 bytes ' || i % "
        "9001 "
        "FROM generate_series(1, 30000) i");
    database_.execute_sql(
        "INSERT INTO y SELECT i, CASE WHEN i % 3 > 0 THEN i * 11 % 25013 END, "
        "'a text longer than 16 bytes ' || i % 12007 FROM generate_series(1, 30000) i");
  }

  TestDatabase::Lines run_query(const std::string& sql) {
    TestDatabase::Lines lines = database_.execute_sql(sql);
    if (sql.find("ORDER BY") == std::string::npos) std::ranges::sort(lines);
    return lines;
  }

  TestDatabase database_{/*distributes_tables=*/true};
};

TEST_P(Spilling, KeepsTheResult) {
  const TestDatabase::Lines expected_lines = run_query(GetParam());
  InMemoryCluster& cluster = database_.cluster;
  ASSERT_EQ(cluster.spill_storage.written_byte_count, 0);
  cluster.options = {.memory_limit = kMemoryLimit,
                     .work_memory = kWorkMemory,
                     .spill_storage = &cluster.spill_storage};
  EXPECT_TRUE(run_query(GetParam()) == expected_lines);
  EXPECT_GT(cluster.spill_storage.written_byte_count, 0);
  EXPECT_EQ(cluster.spill_storage.open_file_count, 0);
}

INSTANTIATE_TEST_SUITE_P(
    Queries, Spilling,
    testing::Values(
        "SELECT * FROM x ORDER BY a DESC, id",
        "SELECT * FROM x ORDER BY s, id LIMIT 9 OFFSET 20000",
        "SELECT i FROM generate_series(1, 200000) i ORDER BY i % 7",
        "SELECT s, count(*), sum(a), min(id) FROM x GROUP BY s",
        "SELECT id, a, count(*) FROM y GROUP BY id, a",
        "SELECT a, count(DISTINCT s), string_agg(DISTINCT s, ',') FROM y GROUP BY a",
        "SELECT count(DISTINCT s) FROM x", "SELECT DISTINCT s, a FROM y",
        "SELECT DISTINCT ON (s) s, id FROM x ORDER BY s DESC, id",
        "SELECT a FROM x UNION SELECT a FROM y", "SELECT s FROM y EXCEPT SELECT s FROM x",
        "SELECT s FROM x EXCEPT ALL SELECT s FROM y", "SELECT a FROM x INTERSECT SELECT a FROM y",
        "SELECT s FROM x INTERSECT ALL SELECT s FROM y", "SELECT * FROM x JOIN y USING (a)",
        "SELECT * FROM x LEFT JOIN y ON x.s = y.s AND x.a < y.a",
        "SELECT * FROM x FULL JOIN y USING (a)",
        "SELECT * FROM x WHERE EXISTS (SELECT FROM y WHERE y.a = x.a)",
        "SELECT * FROM y WHERE NOT EXISTS (SELECT FROM x WHERE y.a = x.a AND y.id > x.id)",
        "SELECT x.id, y.id FROM x LEFT JOIN y ON x.id / 9000 = y.id / 9000 AND x.a = y.a + y.id - "
        "x.id "
        "AND y.id % 9000 < 1500 WHERE x.id < 1500",
        "SELECT count(*), sum(x.id) FROM x JOIN y ON x.a < y.a WHERE x.id < 1500 AND y.id < 1500",
        "WITH w AS (TABLE x) SELECT * FROM w UNION ALL SELECT * FROM w WHERE a < 9"));

}  // namespace
}  // namespace tessera
