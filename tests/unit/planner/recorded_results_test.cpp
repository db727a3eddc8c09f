#include <absl/strings/ascii.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <fstream>

#include "unit/planner/test_database.h"

// Compares results with those that record_results.py recorded from PostgreSQL 15.
namespace tessera {
namespace {

struct RecordedStatement {
  std::string sql;
  TestDatabase::Lines expected_lines;
};

std::vector<RecordedStatement> read_case_file(const std::string& name) {
  std::ifstream file(std::filesystem::path(TEST_SOURCE_DIRECTORY) / "unit/planner/cases" /
                     (name + ".sql"));
  std::vector<RecordedStatement> statements;
  for (std::string line; std::getline(file, line);) {
    if (line.starts_with('>')) {
      statements.back().expected_lines.push_back(line.substr(std::min<size_t>(line.size(), 2)));
    } else if (!line.empty() && !line.starts_with("--")) {
      statements.push_back({.sql = line});
    }
  }
  return statements;
}

class RecordedResults : public testing::TestWithParam<std::tuple<std::string, bool>> {};

TEST_P(RecordedResults, MatchPostgres) {
  const auto& [file_name, distributes_tables] = GetParam();
  const std::vector<RecordedStatement> statements = read_case_file(file_name);
  ASSERT_FALSE(statements.empty());
  TestDatabase database(distributes_tables);
  for (const auto& [sql, expected_lines] : statements) {
    TestDatabase::Lines lines;
    std::string error_message;
    try {
      lines = database.execute_sql(sql);
    } catch (const SqlError& error) {
      lines = {fmt::format("ERROR {} {}", format_sqlstate(error.sqlstate), error.constraint_name)};
      error_message = error.message;
    }
    const bool is_ordered = sql.find("ORDER BY") != std::string::npos;
    if (!is_ordered && !lines.empty()) std::sort(lines.begin() + 1, lines.end());
    for (std::string& line : lines) absl::StripTrailingAsciiWhitespace(&line);
    EXPECT_EQ(lines, expected_lines) << sql << "\n" << error_message;
  }
}

INSTANTIATE_TEST_SUITE_P(CaseFiles, RecordedResults,
                         testing::Combine(testing::Values("expressions", "queries", "modifications",
                                                          "parameters"),
                                          testing::Bool()),
                         [](const auto& info) {
                           return std::get<0>(info.param) +
                                  (std::get<1>(info.param) ? "_distributed" : "_one_shard");
                         });

}  // namespace
}  // namespace tessera
