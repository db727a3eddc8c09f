// A slot's snapshot and stream equal the table under random faults, moves and schema changes.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include "simulation/cluster/faulted_workload.h"
#include "simulation/cluster/subscriber.h"

namespace tessera {
namespace {

// Every transaction keeps the sum of the balances at 0. The rows 0 to 7 always exist.
class StreamedLedgerWorkload final : public FaultedWorkload {
 public:
  StreamedLedgerWorkload(SimulatedCluster& cluster, bool uses_escrow)
      : FaultedWorkload(cluster, {SqlState::kUniqueViolation}),
        subscriber_(cluster, "ledger"),
        uses_escrow_(uses_escrow) {
    subscriber_.check_rows = [this] {
      int total = 0;
      for (const auto& row : subscriber_.rows) total += std::stoi(row[1]);
      if (total != 0) violations_.push_back(fmt::format("the streamed total is {}", total));
      ++path_counts_["streamed transaction"];
    };
  }

  Task<> create_table(SqlClient& client) const override {
    co_await client.execute_with_retries(fmt::format(
        "CREATE TABLE ledger (id int PRIMARY KEY, balance int, note int DEFAULT 0);"
        "SELECT create_distributed_table('ledger', 'id');"
        "INSERT INTO ledger SELECT generate_series(0, 39), 0; ALTER TABLE ledger {}",
        uses_escrow_ ? "ALTER balance SET (escrow = true)" : "SET (speculative_increments)"));
    co_await subscriber_.start_subscription(client);
  }

  Task<std::vector<std::string>> check_final_state(SqlClient& client) override {
    if (!co_await subscriber_.wait_for_table(client))
      violations_.emplace_back("the copy differs from the table");
    subscriber_.is_paused = true;
    violations_.insert(violations_.begin(), subscriber_.violations.begin(),
                       subscriber_.violations.end());
    co_return violations_;
  }

 private:
  std::pair<std::string, std::string> draw_operation() {
    const int id = 8 + draw_below(60);
    if (draw_below(60) == 0)
      return {"rewrite",
              "UPDATE ledger SET note = note + 1; ALTER TABLE ledger ALTER note TYPE int USING "
              "note + 0;" +
                  make_transfer()};
    if (draw_below(100) == 0)
      return {"truncation", "TRUNCATE ledger; INSERT INTO ledger SELECT generate_series(0, 39), 0"};
    switch (draw_below(12)) {
      case 0:
        return {"key change",
                fmt::format("UPDATE ledger SET id = {} WHERE id = {}", 8 + draw_below(60), id)};
      case 1:
        return {"replacement",
                fmt::format("DELETE FROM ledger WHERE id = {0}; INSERT INTO ledger VALUES ({0}, 0)",
                            id)};
      case 2:
        return {"deletion", fmt::format("INSERT INTO ledger VALUES ({0}, 0) ON CONFLICT (id) DO "
                                        "UPDATE SET note = 1; DELETE FROM ledger WHERE id = {0}",
                                        id)};
      case 3:
        return {"large update", "UPDATE ledger SET note = note + 1 WHERE id >= 8"};
      case 4:
        return {
            "savepoint",
            "BEGIN;" + make_transfer() +
                "SAVEPOINT s; UPDATE ledger SET balance = 1 WHERE id > 30; ROLLBACK TO s; COMMIT"};
      default:
        return {"transfer", make_transfer()};
    }
  }

  std::string make_transfer() {
    const int first_id = draw_below(4);
    const int second_id = 4 + draw_below(4);
    return fmt::format(
        "UPDATE ledger SET balance = balance + {0} WHERE id = {1};"
        "UPDATE ledger SET balance = balance - {0} WHERE id = {2};",
        1 + draw_below(9), first_id, second_id);
  }

  Task<> run_operation(SqlClient& client) override {
    const auto [name, text] = draw_operation();
    co_await client.execute_query(text);
    ++path_counts_[name];
  }

  mutable Subscriber subscriber_;
  const bool uses_escrow_;
};

class ChangeStreamFaults : public testing::TestWithParam<bool> {};

TEST_P(ChangeStreamFaults, SnapshotAndStreamEqualTheTable) {
  expect_no_violations(
      [](SimulatedCluster& cluster, std::mt19937_64& random) {
        return std::make_unique<StreamedLedgerWorkload>(cluster, /*uses_escrow=*/random() % 2 == 0);
      },
      /*default_seed_count=*/8, "streamed transaction",
      {"key change", "large update", "rewrite", "truncation", "move for request: done"},
      /*always_spills=*/GetParam());
}

INSTANTIATE_TEST_SUITE_P(Spills, ChangeStreamFaults, testing::Bool());

}  // namespace
}  // namespace tessera
