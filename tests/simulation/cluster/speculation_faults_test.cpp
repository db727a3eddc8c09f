// Checks that histories with speculative increments are ones that exclusive locks could produce.

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <set>

#include "simulation/cluster/faulted_workload.h"
#include "simulation/cluster/increment_history.h"

namespace tessera {
namespace {

constexpr int kInitialAvailable = 60;
constexpr int kNoGuard = -1'000'000;
constexpr int kHighGuard = 30;
// The last transactions of each period depend on the lock.
constexpr int kPeriodLength = 300;
constexpr int kDependentCount = 12;

// Checkouts, restocks and price changes of one item without a CHECK constraint, which often sells
// out. Transaction n also adds 10^n to `digits`, so a read lists the transactions that it includes.
class SpeculationWorkload final : public FaultedWorkload {
 public:
  explicit SpeculationWorkload(SimulatedCluster& cluster) : FaultedWorkload(cluster, {}) {}

  Task<> create_table(SqlClient& client) const override {
    co_await client.execute_with_retries(fmt::format(
        "DROP TABLE IF EXISTS items, sellers, sales, totals;"
        "CREATE TABLE items (id int PRIMARY KEY, available int, price int, digits numeric) WITH "
        "(speculative_increments);"
        "CREATE TABLE sellers (id int PRIMARY KEY, sale_count int) WITH (speculative_increments);"
        "CREATE TABLE sales (id int PRIMARY KEY);"
        "CREATE TABLE totals (id int PRIMARY KEY, last_number int) WITH (speculative_increments);"
        "SELECT create_distributed_table('items', 'id'), create_distributed_table('sellers', 'id'),"
        "  create_distributed_table('sales', 'id'), create_distributed_table('totals', 'id');"
        "INSERT INTO items VALUES (0, {}, 0, 0); INSERT INTO sellers VALUES (1, 0)",
        kInitialAvailable));
  }

  Task<std::vector<std::string>> check_final_state(SqlClient& client) override {
    const TextRows rows = co_await client.execute_with_retries(kSnapshotQuery);
    const auto committed = record_snapshot(rows);
    if (!std::ranges::includes(committed, acknowledged_numbers_)) {
      violations_.emplace_back("an acknowledged increment is missing");
    }
    if (!std::ranges::includes(committing_numbers_, committed)) {
      violations_.emplace_back("an increment without a COMMIT is included");
    }
    if (const auto violation = find_order_violation(history_)) violations_.push_back(*violation);
    co_return violations_;
  }

 private:
  static constexpr char kSnapshotQuery[] =
      "SELECT digits, (SELECT sale_count FROM sellers WHERE id = 1) - (SELECT count(*) FROM sales) "
      "FROM items WHERE id = 0";

  [[nodiscard]] int get_burst_length() const override { return 25; }

  static Task<SqlClient::StatementResult> run_prepared(SqlClient& client, std::string text,
                                                       std::vector<std::string> parameters) {
    std::vector<SqlClient::BoundStatement> statements{{std::move(text), std::move(parameters)}};
    co_await client.execute_pipeline(std::move(statements), /*is_sync_buffered=*/true);
    co_return client.get_results().back();
  }

  IncrementHistory::TransactionSet parse_digits(const std::string& digits) {
    IncrementHistory::TransactionSet numbers;
    for (int number = 0; number < std::ssize(digits); ++number) {
      const char digit = digits[digits.size() - 1 - number];
      if (digit > '1') violations_.push_back(fmt::format("increment {} counts twice", number));
      if (digit != '0') numbers.push_back(number);
    }
    return numbers;
  }

  IncrementHistory::TransactionSet record_snapshot(const TextRows& rows) {
    if (rows[0].size() > 1 && rows[0][1] != "0") {
      violations_.emplace_back("sale_count differs from the number of sales");
    }
    return history_.observed_sets.emplace_back(parse_digits(rows[0][0]));
  }

  Task<> run_operation(SqlClient& client) override {
    if (draw_below(4) > 0) co_return co_await run_transaction(client);
    record_snapshot(co_await client.execute_query(
        draw_below(20) == 0 ? kSnapshotQuery : "SELECT digits FROM items WHERE id = 0"));
  }

  // Returns false if the guard was false.
  Task<bool> increment_item(SqlClient& client, int number) {
    const std::string digit = fmt::format("1e{}", number);
    const int choice = draw_below(100);
    if (choice < 8) {
      history_.transactions[number] = {.price_change = 1, .min_available = kNoGuard};
      co_await run_prepared(
          client, "UPDATE items SET price = price + 1, digits = digits + $1 WHERE id = 0", {digit});
      co_return true;
    }
    // Guards above the quantity can be falsified by other checkouts before the item sells out.
    const bool is_restock = choice < 16;
    const int change = is_restock ? 40 : -1 - draw_below(8);
    const int min_available = is_restock ? kNoGuard : choice < 28 ? kHighGuard : -change;
    history_.transactions[number] = {.available_change = change, .min_available = min_available};
    const auto result =
        co_await run_prepared(client,
                              "UPDATE items SET available = available + $1, digits = digits + $2 "
                              "WHERE id = 0 AND available >= $3 RETURNING price",
                              {std::to_string(change), digit, std::to_string(min_available)});
    if (result.rows.empty()) co_return false;
    history_.transactions[number].returned_price = std::stoi(result.rows[0][0]);
    co_return true;
  }

  Task<> run_transaction(SqlClient& client) {
    const int number = static_cast<int>(history_.transactions.size());
    history_.transactions.emplace_back();
    co_await client.execute_query("BEGIN");
    if (!co_await increment_item(client, number)) {
      ++path_counts_["sold out"];
      co_await client.execute_query("ROLLBACK");
      co_return;
    }
    std::optional<IncrementHistory::TransactionSet> seen_numbers;
    {
      const bool is_concurrent = holder_count_++ > 0;
      const absl::Cleanup count_exit = [this] { --holder_count_; };
      if (is_concurrent) ++path_counts_["concurrent increment"];
      // Lets later checkouts commit first, and readers see that.
      if (history_.transactions[number].min_available == kHighGuard) {
        co_await client.get_loop().sleep_for(draw_below(30) * 1ms);
      }
      if (draw_below(2) == 0) co_await record_sale(client, number);
      if (number % kPeriodLength >= kPeriodLength - kDependentCount &&
          history_.transactions[number].price_change == 0) {
        if (is_concurrent) ++path_counts_["revalidation"];
        if (draw_below(2) == 0) {
          co_await update_or_insert_total(client, number);
        } else {
          seen_numbers =
              parse_digits(co_await client.query_value("SELECT digits FROM items WHERE id = 0"));
        }
      }
    }
    if (draw_below(10) == 0) {
      co_await client.execute_query("ROLLBACK");
      co_return;
    }
    committing_numbers_.insert(number);
    co_await client.execute_query("COMMIT");
    acknowledged_numbers_.insert(number);
    history_.transactions[number].end_time = get_time();
    ++path_counts_["acknowledged increment"];
    // As for a gapless counter, the transaction must directly follow those that it has seen.
    if (seen_numbers) {
      history_.observed_sets.push_back(*seen_numbers);
      if (std::erase(*seen_numbers, number) == 0) {
        violations_.push_back(fmt::format("transaction {} does not see its increment", number));
      }
      history_.observed_sets.push_back(*seen_numbers);
    }
  }

  static Task<> record_sale(SqlClient& client, int number) {
    co_await run_prepared(client, "INSERT INTO sales VALUES ($1)", {std::to_string(number)});
    co_await run_prepared(client, "UPDATE sellers SET sale_count = sale_count + 1 WHERE id = 1",
                          {});
  }

  // Fails with 23505 unless the item's row is a mutex.
  static Task<> update_or_insert_total(SqlClient& client, int number) {
    const std::vector parameters{std::to_string(number / kPeriodLength), std::to_string(number)};
    const auto result = co_await run_prepared(
        client, "UPDATE totals SET last_number = $2 WHERE id = $1", parameters);
    if (result.command_tag == "UPDATE 0") {
      co_await run_prepared(client, "INSERT INTO totals VALUES ($1, $2)", parameters);
    }
  }

  IncrementHistory history_{.initial_available = kInitialAvailable};
  std::set<int> committing_numbers_;
  std::set<int> acknowledged_numbers_;
  // The transactions that are between their increment of the item and their COMMIT.
  int holder_count_ = 0;
};

TEST(SpeculationFaults, ExclusiveLocksCouldProduceEveryHistory) {
  expect_no_violations(
      [](SimulatedCluster& cluster, std::mt19937_64& /*random*/) {
        return std::make_unique<SpeculationWorkload>(cluster);
      },
      /*default_seed_count=*/20, "acknowledged increment",
      {"concurrent increment", "revalidation", "sold out", "restored and committed"});
}

TEST(IncrementHistoryChecker, RejectsOrdersThatExclusiveLocksForbid) {
  IncrementHistory history{
      .initial_available = 10,
      .transactions = {{.available_change = -6, .min_available = 6},
                       {.available_change = -1, .min_available = 5, .returned_price = 0},
                       {.price_change = 1}}};
  const auto is_valid = [&](std::vector<IncrementHistory::TransactionSet> observed_sets) {
    history.observed_sets = std::move(observed_sets);
    return !find_order_violation(history);
  };
  EXPECT_TRUE(is_valid({{0, 1, 2}}));
  EXPECT_TRUE(is_valid({{1}, {1, 2}, {0, 1, 2}}));
  EXPECT_FALSE(is_valid({{0}, {0, 1, 2}}));
  EXPECT_FALSE(is_valid({{2}, {0, 1, 2}}));
  EXPECT_FALSE(is_valid({{0, 1}, {1, 2}, {0, 1, 2}}));
}

}  // namespace
}  // namespace tessera
