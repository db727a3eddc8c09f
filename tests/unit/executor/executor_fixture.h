#pragma once

#include <absl/strings/str_join.h>
#include <gtest/gtest.h>

#include <string>
#include <vector>

#include "types/key_codec.h"
#include "unit/executor/in_memory_cluster.h"
#include "unit/executor/test_catalog.h"

namespace tessera {

// Has the table items(id, category, quantity), distributed by id, with the rows
// (i, i % 3, 10 * i) for i from 1 to 20.
class ExecutorTest : public testing::Test {
 protected:
  ExecutorTest() {
    catalog_.create_table(
        "CREATE TABLE items (id bigint PRIMARY KEY, category int, "
        "quantity int NOT NULL CHECK (quantity >= 0))",
        0);
    run_sql("INSERT INTO items SELECT i, i % 3, 10 * i FROM generate_series(1, 20) AS i");
  }

  // Returns the rows separated by spaces, and their values by commas.
  std::string run_sql(std::string_view sql, Row parameters = {},
                      size_t max_row_count = kNoRowLimit) {
    const std::shared_ptr<const StatementPlan> plan = catalog_.plan_sql(sql);
    const StatementResult result =
        cluster_.execute_plan(plan, std::move(parameters), max_row_count);
    affected_row_count_ = result.affected_row_count;
    std::vector<std::string> rows;
    for (const Row& row : result.rows) {
      std::vector<std::string> values;
      for (size_t index = 0; index < row.size(); ++index) {
        values.push_back(format_value(row[index], plan->result_columns.at(index).type.id));
      }
      rows.push_back(absl::StrJoin(values, ","));
    }
    return absl::StrJoin(rows, " ");
  }

  SqlError get_error(std::string_view sql) {
    try {
      run_sql(sql);
    } catch (const SqlError& error) {
      return error;
    }
    return {SqlState::kSuccessfulCompletion, "no error"};
  }

  std::string get_sqlstate(std::string_view sql) {
    return format_sqlstate(get_error(sql).sqlstate);
  }

  static std::string encode_key(int64_t id) {
    std::string key;
    append_key_value(Value::from_integer(id), key);
    return key;
  }

  TestCatalog catalog_;
  InMemoryCluster cluster_;
  const StatementTrace& trace_ = cluster_.trace;
  uint64_t affected_row_count_ = 0;
};

}  // namespace tessera
