#include <gtest/gtest.h>

#include <array>
#include <set>

#include "simulation/cluster/faulted_workload.h"
#include "storage/key_format.h"

namespace tessera {
namespace {

constexpr int kAccountCount = 12;
constexpr int kInitialBalance = 100;
// The rows together exceed one chunk of an INSERT, so each rewrite commits batches.
constexpr size_t kPaddingSize = 400'000;
// Longer than the cleanup's retry interval and a checkpoint interval.
constexpr Duration kCleanupTimeout = 150s;

// Transfers between accounts while their table, which has a global index, is rewritten in batches.
class StagedRewriteWorkload final : public FaultedWorkload {
 public:
  explicit StagedRewriteWorkload(SimulatedCluster& cluster)
      : FaultedWorkload(cluster, {}), cluster_(cluster) {}

  Task<> create_table(SqlClient& client) const override {
    co_await client.execute_with_retries(
        fmt::format("DROP TABLE IF EXISTS wide_accounts;"
                    "CREATE TABLE wide_accounts AS SELECT n AS id, {} AS balance, n AS code, "
                    "  repeat('x', {}) AS padding FROM generate_series(1, {}) AS n;"
                    "ALTER TABLE wide_accounts ADD PRIMARY KEY (id), ADD UNIQUE (code);"
                    "SELECT create_distributed_table('wide_accounts', 'id')",
                    kInitialBalance, kPaddingSize, kAccountCount));
  }

  Task<std::vector<std::string>> check_final_state(SqlClient& client) override {
    co_await client.execute_with_retries("SELECT tessera_check_indexes('wide_accounts')");
    check_summary(co_await client.execute_with_retries(kSummaryQuery));
    co_return violations_;
  }

  std::vector<std::string> wait_for_cleanup() override {
    for (Duration elapsed{}; elapsed < kCleanupTimeout; elapsed += 1s) {
      if (count_stored_tables() <= 1) return {};
      cluster_.simulator.run_for(1s);
    }
    return {fmt::format("the workers store {} copies of the table", count_stored_tables())};
  }

 private:
  static constexpr const char* kSummaryQuery =
      "SELECT count(*), sum(balance), min(octet_length(padding)) FROM wide_accounts";

  Task<> run_operation(SqlClient& client) override {
    const int choice = draw_below(100);
    if (choice < 15) co_return co_await rewrite_table(client);
    if (choice < 50) co_return co_await transfer_amount(client);
    check_summary(co_await client.execute_query(kSummaryQuery));
  }

  [[nodiscard]] int get_burst_length() const override { return 1; }

  void check_summary(const TextRows& rows) {
    const TextRows expected{{std::to_string(kAccountCount),
                             std::to_string(kAccountCount * kInitialBalance),
                             std::to_string(kPaddingSize)}};
    if (rows != expected) violations_.push_back("the summary is " + testing::PrintToString(rows));
  }

  Task<> transfer_amount(SqlClient& client) {
    const int payer_id = 1 + draw_below(kAccountCount);
    co_await client.execute_query(make_transfer(payer_id, ""));
    ++path_counts_["acknowledged transfer"];
  }

  // Returns a transfer that runs `statement` between its two updates.
  std::string make_transfer(int payer_id, std::string_view statement) {
    return fmt::format(
        "BEGIN; UPDATE wide_accounts SET balance = balance - 3 WHERE id = {}; {};"
        "UPDATE wide_accounts SET balance = balance + 3 WHERE code = {}; COMMIT",
        payer_id, statement, 1 + draw_below(kAccountCount));
  }

  Task<> rewrite_table(SqlClient& client) {
    const std::array statements = {
        "ALTER TABLE wide_accounts ALTER balance TYPE bigint USING balance + 0",
        "SELECT undistribute_table('wide_accounts');"
        "SELECT create_distributed_table('wide_accounts', 'id')",
        "SAVEPOINT s; ALTER TABLE wide_accounts ALTER balance TYPE int USING 0; ROLLBACK TO s"};
    const int payer_id = 1 + draw_below(kAccountCount);
    co_await client.execute_query(
        make_transfer(payer_id, statements[draw_below(statements.size())]));
    ++path_counts_["rewrite"];
  }

  // Counts the relation ids under which any running worker's disk has a padded row.
  [[nodiscard]] size_t count_stored_tables() const {
    std::set<std::string> relation_ids;
    for (SimulatedCluster::WorkerNode& worker : cluster_.workers) {
      if (!worker.process.is_running()) continue;
      const auto cursor = worker.key_value_store.open_cursor({});
      for (cursor->seek_key(""); cursor->is_valid(); cursor->move_next()) {
        if (!is_version_key(cursor->get_key()) || cursor->get_value().size() < kPaddingSize)
          continue;
        relation_ids.emplace(
            cursor->get_key().substr(key_format_internal::kKindOffset + 1, sizeof(RelationId)));
      }
    }
    return relation_ids.size();
  }

  SimulatedCluster& cluster_;
};

TEST(StagedRewriteFaults, RewritesAreAtomicAndLeaveNoRowsBehind) {
  expect_no_violations(
      [](SimulatedCluster& cluster, std::mt19937_64& /*random*/) {
        return std::make_unique<StagedRewriteWorkload>(cluster);
      },
      /*default_seed_count=*/6, "acknowledged transfer", {"rewrite", "error 40001", "shard copy"});
}

}  // namespace
}  // namespace tessera
