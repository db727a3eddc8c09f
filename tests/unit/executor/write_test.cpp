#include <gmock/gmock.h>

#include "types/row_codec.h"
#include "unit/executor/executor_fixture.h"

namespace tessera {
namespace {

using testing::ElementsAre;

class WriteTest : public ExecutorTest {
 protected:
  // Simulates a transaction that committed a new version of row `id` during the lock wait.
  void update_concurrently(int64_t id, int64_t category, int64_t quantity) {
    LockedRow& row = concurrent_changes_[encode_key(id)];
    row.state = LockedRow::State::kUpdated;
    encode_row(
        Row{Value::from_integer(id), Value::from_integer(category), Value::from_integer(quantity)},
        row.value);
  }
  void delete_concurrently(int64_t id) {
    concurrent_changes_[encode_key(id)].state = LockedRow::State::kSkipped;
  }

  void SetUp() override {
    cluster_.lock_handler = [this](std::string_view key, LockWaitPolicy) {
      return concurrent_changes_[std::string(key)];
    };
  }

  std::map<std::string, LockedRow> concurrent_changes_;
};

TEST_F(WriteTest, SendsSingleShardWritesAsWholeStatements) {
  for (const char* sql : {"INSERT INTO items VALUES (21, 0, 1) RETURNING id",
                          "UPDATE items SET quantity = 2 WHERE id = 21 RETURNING id",
                          "DELETE FROM items WHERE id = 21 RETURNING id"}) {
    EXPECT_EQ(run_sql(sql), "21") << sql;
    EXPECT_EQ(affected_row_count_, 1);
    ASSERT_EQ(trace_.requests.size(), 1);
    EXPECT_TRUE(trace_.requests[0].is_whole_statement && trace_.requests[0].takes_locks);
    EXPECT_FALSE(trace_.snapshot_kind);
  }
  EXPECT_EQ(run_sql("SELECT count(*) FROM items"), "20");
}

TEST_F(WriteTest, PipelinesLargeInsertsAndReturnsRowsInInputOrder) {
  catalog_.create_table("CREATE TABLE documents (id int PRIMARY KEY, body text)", 0);
  const std::string source = " FROM generate_series(20000, 1, -1) AS i";
  const std::string expected = run_sql("SELECT i" + source);
  EXPECT_TRUE(run_sql("INSERT INTO documents SELECT i, repeat('x', 1000)" + source +
                      " RETURNING id") == expected);
  EXPECT_EQ(affected_row_count_, 20000);
  EXPECT_EQ(trace_.requests.size(), 5);
  EXPECT_EQ(trace_.max_open_stream_count, 3);
  EXPECT_EQ(run_sql("SELECT count(*), sum(length(body)) FROM documents"), "20000,20000000");
}

TEST_F(WriteTest, CannotBeCanceledAfterAWholeStatementHasCommitted) {
  catalog_.create_table("CREATE TABLE numbers (n int)", std::nullopt);
  run_sql("INSERT INTO numbers SELECT i FROM generate_series(1, 5000) AS i RETURNING n");
  EXPECT_TRUE(trace_.requests.at(0).is_whole_statement);
  run_sql("DELETE FROM numbers RETURNING n");
  EXPECT_TRUE(trace_.requests.at(0).is_whole_statement);
  EXPECT_EQ(affected_row_count_, 5000);
}

TEST_F(WriteTest, CopiesRowsFromTheSession) {
  for (int64_t id = 21; id <= 3000; ++id) {
    cluster_.source_rows.push_back({Value::from_integer(1), Value::from_integer(id)});
  }
  run_sql("COPY items (quantity, id) FROM STDIN");
  EXPECT_EQ(affected_row_count_, 2980);
  EXPECT_EQ(run_sql("SELECT * FROM items WHERE id = 3000"), "3000,null,1");
}

TEST_F(WriteTest, ReportsConstraintViolationsLikePostgres) {
  const SqlError not_null = get_error("INSERT INTO items VALUES (NULL, 1, 2)");
  EXPECT_EQ(not_null.sqlstate, SqlState::kNotNullViolation);
  EXPECT_EQ(not_null.message,
            R"(null value in column "id" of relation "items" violates not-null constraint)");
  EXPECT_EQ(not_null.detail, "Failing row contains (null, 1, 2).");
  EXPECT_EQ(not_null.table_name, "items");
  EXPECT_EQ(not_null.column_name, "id");

  const SqlError check = get_error("UPDATE items SET quantity = quantity - 11 WHERE id = 1");
  EXPECT_EQ(check.sqlstate, SqlState::kCheckViolation);
  EXPECT_EQ(check.message,
            R"(new row for relation "items" violates check constraint "items_quantity_check")");
  EXPECT_EQ(check.detail, "Failing row contains (1, 1, -1).");
  EXPECT_EQ(check.constraint_name, "items_quantity_check");

  const SqlError duplicate = get_error("INSERT INTO items VALUES (30, 1, 1), (30, 2, 2)");
  EXPECT_EQ(duplicate.sqlstate, SqlState::kUniqueViolation);
  EXPECT_EQ(duplicate.message, R"(duplicate key value violates unique constraint "items_pkey")");
  EXPECT_EQ(duplicate.detail, "Key (id)=(30) already exists.");
  EXPECT_EQ(duplicate.constraint_name, "items_pkey");
}

TEST_F(WriteTest, StoresRowsWithoutPrimaryKeyOrDistributionValue) {
  catalog_.create_table("CREATE TABLE events (source int, body text)", 0);
  run_sql("INSERT INTO events VALUES (NULL, 'a'), (1, 'b'), (1, 'b')");
  EXPECT_EQ(run_sql("UPDATE events SET body = 'c' WHERE source IS NULL RETURNING *"), "null,c");
  run_sql("DELETE FROM events WHERE source = 1");
  EXPECT_EQ(affected_row_count_, 2);
  EXPECT_EQ(run_sql("SELECT * FROM events"), "null,c");
  EXPECT_EQ(get_sqlstate("INSERT INTO events VALUES (1, repeat('x', 40000000))"), "54000");
}

TEST_F(WriteTest, UpdatesPrimaryKeysWithinAShard) {
  catalog_.create_table("CREATE TABLE pairs (a int, b int, c int, PRIMARY KEY (a, b))", 0);
  run_sql("INSERT INTO pairs VALUES (1, 1, 5), (1, 2, 6)");
  run_sql("UPDATE pairs SET a = 1, b = c, c = b");
  EXPECT_EQ(run_sql("SELECT * FROM pairs WHERE a = 1"), "1,5,1 1,6,2");
  EXPECT_EQ(run_sql("SELECT c FROM pairs WHERE a = 1 AND b = 6"), "2");
  EXPECT_EQ(get_sqlstate("UPDATE pairs SET b = 6 WHERE b = 5"), "23505");
}

TEST_F(WriteTest, EvaluatesConcurrentlyUpdatedRowsAgain) {
  update_concurrently(3, 0, 1000);
  update_concurrently(6, 1, 60);
  delete_concurrently(9);
  EXPECT_EQ(run_sql("UPDATE items SET quantity = quantity + 1 WHERE category = 0 AND id < 10 "
                    "RETURNING id, quantity"),
            "3,1001");
  EXPECT_EQ(affected_row_count_, 1);
  EXPECT_EQ(run_sql("DELETE FROM items WHERE category = 0 AND id < 10 RETURNING quantity"), "1000");
}

TEST_F(WriteTest, LocksOnlyTheReturnedRowsInOrderAcrossShards) {
  const char* sql =
      "SELECT id, quantity FROM items WHERE category = 0 ORDER BY id DESC LIMIT 2 FOR UPDATE";
  EXPECT_EQ(run_sql(sql), "18,180 15,150");
  EXPECT_THAT(trace_.locked_keys, ElementsAre(encode_key(18), encode_key(15)));
  delete_concurrently(18);
  update_concurrently(15, 0, 7);
  update_concurrently(12, 1, 7);
  EXPECT_EQ(run_sql(sql), "15,7 9,90");
  EXPECT_THAT(trace_.locked_keys,
              ElementsAre(encode_key(18), encode_key(15), encode_key(12), encode_key(9)));
}

TEST_F(WriteTest, LocksOnlyTheReturnedRowsOnOneShard) {
  catalog_.create_table("CREATE TABLE jobs (id int PRIMARY KEY)", std::nullopt);
  run_sql("INSERT INTO jobs VALUES (1), (2), (3), (4)");
  delete_concurrently(4);
  EXPECT_EQ(run_sql("SELECT id FROM jobs ORDER BY id DESC LIMIT 1 FOR UPDATE"), "3");
  EXPECT_THAT(trace_.locked_keys, ElementsAre(encode_key(4), encode_key(3)));
  EXPECT_EQ(trace_.requests.size(), 1);
}

TEST_F(WriteTest, CompletesAWriteBeforeReturningLimitedRows) {
  run_sql("SELECT 1");
  const std::unique_ptr<StatementExecution> execution = start_statement(
      catalog_.plan_sql("DELETE FROM items RETURNING id"), {}, {}, cluster_, cluster_);
  RowBatch batch;
  EXPECT_TRUE(run_synchronous_task(execution->read_rows(batch, 1)));
  EXPECT_EQ(batch.get_row_count(), 1);
  EXPECT_EQ(trace_.locked_keys.size(), 20);
}

}  // namespace
}  // namespace tessera
