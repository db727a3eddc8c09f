#include <gtest/gtest.h>

#include <array>
#include <set>

#include "simulation/cluster/faulted_workload.h"

namespace tessera {
namespace {

constexpr int kAccountCount = 8;
constexpr int kInitialBalance = 100;
// A coordinator that has missed an invalidation trusts a view for 1 s, on a clock that can drift.
constexpr Duration kMaxViewStaleness = 1500ms;

// Transfers between accounts while their table is altered, rewritten and renamed. Column `marker`,
// when it exists, has the same value in all rows.
class SchemaChangeWorkload final : public FaultedWorkload {
 public:
  explicit SchemaChangeWorkload(SimulatedCluster& cluster) : FaultedWorkload(cluster, {}) {}

  Task<> create_table(SqlClient& client) const override {
    co_await client.execute_with_retries(fmt::format(
        "DROP SCHEMA IF EXISTS bank CASCADE; CREATE SCHEMA bank;"
        "CREATE TABLE bank.accounts (id int PRIMARY KEY, balance bigint NOT NULL, code int UNIQUE,"
        "  marker int DEFAULT 0) WITH (speculative_increments);"
        "SELECT create_distributed_table('bank.accounts', 'id');"
        "INSERT INTO bank.accounts SELECT n, {}, n FROM generate_series(0, {}) AS n;"
        "CREATE VIEW bank.codes AS SELECT id, code FROM bank.accounts;"
        "CREATE TABLE bank.counter AS SELECT 0 AS revision;"
        "CREATE VIEW bank.revision AS SELECT 0 AS revision;"
        "CREATE SEQUENCE bank.numbers",
        kInitialBalance, kAccountCount - 1));
  }

  Task<std::vector<std::string>> check_final_state(SqlClient& client) override {
    co_await client.execute_with_retries("SELECT tessera_check_indexes('bank.accounts')");
    check_accounts(co_await client.execute_with_retries("SELECT * FROM bank.accounts"));
    co_return violations_;
  }

 private:
  Task<> run_operation(SqlClient& client) override {
    const int choice = draw_below(100);
    if (choice < 45) co_return co_await transfer_amount(client);
    if (choice < 60) co_return check_accounts(co_await client.execute_query("TABLE bank.accounts"));
    if (choice < 68) co_return co_await read_views(client);
    if (choice < 82) co_return co_await draw_number(client);
    if (choice < 85) co_return co_await replace_view(client);
    co_await change_schema(client);
  }

  void check_accounts(const TextRows& rows) {
    int total = 0;
    std::set<std::string> markers;
    for (const std::vector<std::string>& row : rows) {
      total += std::stoi(row.at(1));
      markers.insert(row.at(3));
    }
    if (rows.size() != kAccountCount || total != kAccountCount * kInitialBalance ||
        markers.size() != 1 || markers.contains("")) {
      violations_.push_back("the accounts are " + testing::PrintToString(rows));
    }
  }

  Task<> transfer_amount(SqlClient& client) {
    co_await client.execute_query("BEGIN");
    for (const int amount : {-3, 3}) {
      co_await client.execute_query(
          fmt::format("UPDATE bank.accounts SET balance = balance + {} WHERE id = {}", amount,
                      draw_below(kAccountCount)));
    }
    co_await client.execute_query("COMMIT");
    ++path_counts_["acknowledged transfer"];
  }

  Task<> read_views(SqlClient& client) {
    const std::string code = std::to_string(draw_below(kAccountCount));
    const TextRows rows =
        co_await client.execute_query("SELECT id FROM bank.codes WHERE code = " + code);
    if (rows != TextRows{{code}})
      violations_.push_back("the view has no account with code " + code);
    int min_revision = 0;
    for (const auto& [revision, time] : revision_times_) {
      if (get_time() - time > kMaxViewStaleness) min_revision = revision;
    }
    const int revision = std::stoi(co_await client.query_value("TABLE bank.revision"));
    if (revision < min_revision) {
      violations_.push_back(
          fmt::format("the view has revision {}, not {}", revision, min_revision));
    }
  }

  Task<> replace_view(SqlClient& client) {
    co_await client.execute_query("BEGIN");
    const std::string revision = co_await client.query_value(
        "UPDATE bank.counter SET revision = revision + 1 RETURNING revision");
    co_await client.execute_query(fmt::format(
        "CREATE OR REPLACE VIEW bank.revision AS SELECT {} AS revision; COMMIT", revision));
    revision_times_[std::stoi(revision)] = get_time();
    ++path_counts_["replaced view"];
  }

  Task<> draw_number(SqlClient& client) {
    const std::string number = co_await client.query_value("SELECT nextval('bank.numbers')");
    if (!numbers_.insert(number).second) violations_.push_back("nextval has repeated " + number);
  }

  Task<> change_schema(SqlClient& client) {
    const std::array statements = {
        "ALTER TABLE bank.accounts DROP marker, ADD marker int NOT NULL DEFAULT {}",
        "ALTER TABLE bank.accounts ALTER marker TYPE text USING '{}', ALTER marker DROP DEFAULT",
        "ALTER TABLE bank.accounts ALTER balance TYPE numeric",
        "ALTER TABLE bank.accounts ALTER balance TYPE bigint",
        "ALTER TABLE bank.accounts DROP CONSTRAINT IF EXISTS bounded, "
        "  ADD CONSTRAINT bounded CHECK (balance < 1000000 + {})",
        "ALTER TABLE bank.accounts RENAME code TO old_code; UPDATE bank.accounts SET marker = '{}';"
        "ALTER TABLE bank.accounts RENAME old_code TO code",
        "SELECT undistribute_table('bank.accounts');"
        "SELECT create_distributed_table('bank.accounts', 'id')",
        "ALTER SEQUENCE bank.numbers INCREMENT {}",
        "BEGIN; ALTER TABLE bank.accounts ALTER balance TYPE int USING 0; ROLLBACK"};
    co_await client.execute_query(
        fmt::format(fmt::runtime(statements[draw_below(statements.size())]), 1 + draw_below(9)));
    ++path_counts_["schema change"];
  }

  // When each revision of the view was acknowledged.
  std::map<int, Duration> revision_times_;
  std::set<std::string> numbers_;
};

TEST(SchemaChangeFaults, RowsViewsAndSequencesStayConsistent) {
  expect_no_violations(
      [](SimulatedCluster& cluster, std::mt19937_64& /*random*/) {
        return std::make_unique<SchemaChangeWorkload>(cluster);
      },
      /*default_seed_count=*/12, "acknowledged transfer",
      {"schema change", "replaced view", "restored and committed", "shard copy"});
}

}  // namespace
}  // namespace tessera
