#include <fmt/ranges.h>
#include <gtest/gtest.h>

#include <array>

#include "simulation/cluster/faulted_workload.h"

namespace tessera {
namespace {

constexpr int kAccountCount = 12;
constexpr int kInitialBalance = 100;

// Transfers, and changes of keys and unique values, while their table alternates between one shard
// and all of them.
class ConcurrentDistributionWorkload final : public FaultedWorkload {
 public:
  ConcurrentDistributionWorkload(SimulatedCluster& cluster, std::string constraints)
      : FaultedWorkload(cluster, {SqlState::kInvalidTableDefinition}),
        constraints_(std::move(constraints)) {}

  Task<> create_table(SqlClient& client) const override {
    co_await client.execute_with_retries(fmt::format(
        "DROP TABLE IF EXISTS accounts;"
        "CREATE TABLE accounts AS SELECT n AS id, n AS owner, n AS code, {} AS balance, "
        "  0 AS payment_count FROM generate_series(1, {}) AS n;"
        "ALTER TABLE accounts {}",
        kInitialBalance, kAccountCount, constraints_));
  }

  Task<std::vector<std::string>> check_final_state(SqlClient& client) override {
    co_await client.execute_with_retries("SELECT tessera_check_indexes('accounts')");
    check_summary(co_await client.execute_with_retries(kSummaryQuery), acknowledged_count_);
    co_return violations_;
  }

  [[nodiscard]] std::string describe_state() const override { return constraints_; }

 private:
  static constexpr const char* kSummaryQuery =
      "SELECT count(*), count(DISTINCT owner), sum(code), sum(balance), sum(payment_count) "
      "FROM accounts";

  Task<> run_operation(SqlClient& client) override {
    const int choice = draw_below(100);
    if (choice < 10) co_return co_await distribute_table(client);
    if (choice < 20) {
      co_await client.execute_query("SELECT undistribute_table('accounts')");
      co_return;
    }
    if (choice < 70) co_return co_await transfer_amount(client);
    if (choice < 83) co_return co_await change_keys(client);
    if (choice < 90) co_return co_await reinsert_row(client);
    if (choice < 93) {
      co_await client.execute_query(
          "ALTER TABLE accounts DROP IF EXISTS note, ADD note text DEFAULT 'none'");
      co_return;
    }
    const int min_payment_count = acknowledged_count_;
    check_summary(co_await client.execute_query(kSummaryQuery), min_payment_count);
  }

  [[nodiscard]] int get_burst_length() const override { return 8; }

  // A transfer that is lost as a whole changes only the payment count.
  void check_summary(const TextRows& rows, int min_payment_count) {
    const std::string& payment_count = rows.at(0).back();
    const TextRows expected{{std::to_string(kAccountCount), std::to_string(kAccountCount),
                             std::to_string(kAccountCount * (kAccountCount + 1) / 2),
                             std::to_string(kAccountCount * kInitialBalance), payment_count}};
    if (rows != expected || std::stoi(payment_count) < min_payment_count ||
        std::stoi(payment_count) > possible_count_) {
      violations_.push_back(fmt::format("the summary is {}; expected {} to {} payments",
                                        testing::PrintToString(rows), min_payment_count,
                                        possible_count_));
    }
  }

  int draw_owner() { return 1 + draw_below(kAccountCount); }

  // An UPDATE skips a row that another transaction has deleted and inserted again.
  Task<> transfer_amount(SqlClient& client) {
    const std::array owners{draw_owner(), draw_owner()};
    const TextRows rows = co_await client.execute_query(
        fmt::format("BEGIN; UPDATE accounts SET balance = balance - 3, payment_count = "
                    "payment_count + 1 WHERE owner = {} RETURNING 1",
                    owners[0]));
    const TextRows other_rows = co_await client.execute_query(fmt::format(
        "UPDATE accounts SET balance = balance + 3 WHERE owner = {} RETURNING 1", owners[1]));
    if (rows.size() != 1 || other_rows.size() != 1) {
      co_await client.execute_query("ROLLBACK");
      co_return;
    }
    ++possible_count_;
    co_await client.execute_query("COMMIT");
    ++acknowledged_count_;
    ++path_counts_["acknowledged transfer"];
  }

  Task<> change_keys(SqlClient& client) {
    const std::array owners{draw_owner(), draw_owner()};
    const std::array statements = {
        fmt::format("UPDATE accounts SET id = id + {} WHERE owner = {}", kAccountCount, owners[0]),
        // Exchanges two unique values.
        fmt::format("BEGIN ISOLATION LEVEL REPEATABLE READ;"
                    "UPDATE accounts SET code = -code WHERE code IN ({0}, {1});"
                    "UPDATE accounts SET code = {0} + {1} + code WHERE code < 0; COMMIT",
                    owners[0], owners[1])};
    co_await client.execute_query(statements[draw_below(statements.size())]);
    ++path_counts_["key change"];
  }

  Task<> reinsert_row(SqlClient& client) {
    const TextRows rows = co_await client.execute_query(
        fmt::format("BEGIN; DELETE FROM accounts WHERE owner = {} "
                    "RETURNING id + {}, owner, code, balance, payment_count",
                    draw_owner(), kAccountCount));
    for (const auto& row : rows) {
      co_await client.execute_query(
          fmt::format("INSERT INTO accounts VALUES ({})", fmt::join(row, ", ")));
    }
    co_await client.execute_query("COMMIT");
  }

  Task<> distribute_table(SqlClient& client) {
    const int start_count = acknowledged_count_;
    co_await client.execute_query(
        fmt::format("SELECT create_distributed_table_concurrently('accounts', '{}')",
                    draw_below(2) == 0 ? "id" : "owner"));
    if (acknowledged_count_ > start_count) ++path_counts_["transfer during a distribution"];
  }

  const std::string constraints_;
  int acknowledged_count_ = 0;
  int possible_count_ = 0;
};

TEST(ConcurrentDistributionFaults, KeepsEveryConcurrentWrite) {
  expect_no_violations(
      [](SimulatedCluster& cluster, std::mt19937_64& random) {
        const std::array constraints = {
            "ADD PRIMARY KEY (id), ADD UNIQUE (code)", "ADD UNIQUE (code)",
            "ADD PRIMARY KEY (id), ADD UNIQUE (code) DEFERRABLE INITIALLY DEFERRED",
            "ADD PRIMARY KEY (owner), ALTER balance SET (escrow = true), "
            "ALTER payment_count SET (escrow = true)"};
        return std::make_unique<ConcurrentDistributionWorkload>(
            cluster, constraints[random() % constraints.size()]);
      },
      /*default_seed_count=*/8, "acknowledged transfer",
      {"transfer during a distribution", "key change", "error 40001", "shard copy"});
}

}  // namespace
}  // namespace tessera
