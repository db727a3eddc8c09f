// Parses and plans arbitrary text. The only acceptable failure is a SqlError for the client.

#include "common/check.h"
#include "sql/executor/explain.h"
#include "types/utf8.h"
#include "unit/planner/test_database.h"

namespace tessera {
namespace {

void plan_fuzzed_statement(const ast::Statement& statement, TestDatabase& database) {
  if (const auto* create = std::get_if<ast::CreateTableStatement>(&statement.node)) {
    database.create_table(*create);
  } else if (const auto* prepare = std::get_if<ast::PrepareStatement>(&statement.node)) {
    plan_fuzzed_statement(*prepare->statement, database);
  } else if (const auto* copy = std::get_if<ast::CopyStatement>(&statement.node)) {
    copy->is_from ? void(plan_copy_from(*copy, database.get_context()))
                  : plan_fuzzed_statement(*copy->query, database);
  } else {
    explain_plan(*plan_statement(statement, database.get_context()).plan, /*shard_count=*/8);
  }
}

}  // namespace
}  // namespace tessera

extern "C" int LLVMFuzzerTestOneInput(const uint8_t* data, size_t size) {
  const std::string_view text(reinterpret_cast<const char*>(data), size);
  tessera::TestDatabase database;
  database.execute_sql(
      "CREATE TABLE t (a bigint, b int CHECK (b >= 0), c text DEFAULT 'c', d numeric(6, 2),"
      " e timestamptz, PRIMARY KEY (a, b))");
  try {
    tessera::validate_utf8(text);
    for (const auto& statement : tessera::parse_statements(text)) {
      tessera::plan_fuzzed_statement(statement, database);
    }
  } catch (const tessera::SqlError& error) {
    TESSERA_CHECK(error.sqlstate != tessera::SqlState::kInternalError, "{}", error.message);
  }
  return 0;
}
