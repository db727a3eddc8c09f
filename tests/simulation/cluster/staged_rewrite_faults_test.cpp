#include <gtest/gtest.h>

#include <array>
#include <set>

#include "simulation/cluster/faulted_workload.h"
#include "simulation/cluster/scenario_cluster.h"
#include "storage/key_format.h"
#include "transaction/messages.pb.h"

namespace tessera {
namespace {

constexpr int kAccountCount = 12;
constexpr int kInitialBalance = 100;
// The rows together exceed one chunk of an INSERT, so each rewrite has pipelined requests.
constexpr size_t kPaddingSize = 400'000;
// Longer than a checkpoint interval.
constexpr Duration kCleanupTimeout = 150s;

// Counts the relation ids under which any running worker's disk has a padded row.
size_t count_stored_tables(SimulatedCluster& cluster) {
  std::set<std::string> relation_ids;
  for (SimulatedCluster::WorkerNode& worker : cluster.workers) {
    if (!worker.process.is_running()) continue;
    const auto cursor = worker.key_value_store.open_cursor({});
    for (cursor->seek_key(""); cursor->is_valid(); cursor->move_next()) {
      if (!is_version_key(cursor->get_key()) || cursor->get_value().size() < kPaddingSize) continue;
      relation_ids.emplace(
          cursor->get_key().substr(key_format_internal::kKindOffset + 1, sizeof(RelationId)));
    }
  }
  return relation_ids.size();
}

// Returns the violations.
std::vector<std::string> wait_for_one_copy(SimulatedCluster& cluster) {
  for (Duration elapsed{}; elapsed < kCleanupTimeout; elapsed += 1s) {
    if (count_stored_tables(cluster) <= 1) return {};
    cluster.simulator.run_for(1s);
  }
  return {fmt::format("the workers store {} copies of the table", count_stored_tables(cluster))};
}

// Transfers between accounts while their table, which has a global index, is rewritten.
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

  std::vector<std::string> wait_for_cleanup() override { return wait_for_one_copy(cluster_); }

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
        "REINDEX TABLE wide_accounts",
        "SAVEPOINT s; ALTER TABLE wide_accounts ALTER balance TYPE int USING 0; ROLLBACK TO s"};
    const int payer_id = 1 + draw_below(kAccountCount);
    co_await client.execute_query(
        make_transfer(payer_id, statements[draw_below(statements.size())]));
    ++path_counts_["rewrite"];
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

// A client whose open transaction has rewritten the table accounts, and has its home on the shard
// of the first account.
class OpenRewrite : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.run_with_retries(
        fmt::format("UPDATE accounts SET note = repeat('x', {}) WHERE id = {}", kPaddingSize,
                    remote_account_.id));
    cluster_.run_query(client_, "SELECT tessera_next_xact_id('accounts', 0)");
    ASSERT_EQ(
        cluster_.run_query(client_, "BEGIN; ALTER TABLE accounts ALTER balance TYPE int USING 1"),
        "");
  }

  ScenarioCluster cluster_;
  SqlClient& client_ = open_client(cluster_);
  const ScenarioCluster::Account& remote_account_ =
      cluster_.find_remote_account(cluster_.accounts[0]);
};

TEST_F(OpenRewrite, NewPrimaryKeepsTheRowsOfAPreparedTransaction) {
  cluster_.intercept_request<proto::CommitRequest>([&] {
    cluster_.simulator.schedule_event({}, [&] { remote_account_.primary->restart_process(); });
  });
  ASSERT_EQ(cluster_.run_query(client_, "COMMIT"), "");
  // The new primary can apply the commit early, so let the shards change their primary again.
  cluster_.simulator.run_for(kCleanupTimeout);
  EXPECT_EQ(cluster_.run_with_retries("SELECT sum(balance) FROM accounts"), "64");
}

TEST_F(OpenRewrite, NewPrimaryDiscardsTheRowsOfAnUnpreparedTransaction) {
  remote_account_.primary->restart_process();
  EXPECT_EQ(cluster_.run_query(client_, "COMMIT"), "error 40001");
  EXPECT_EQ(cluster_.run_with_retries("SELECT sum(balance) FROM accounts"), "0");
  cluster_.simulator.run_for(kCleanupTimeout);
  EXPECT_EQ(count_stored_tables(cluster_), 1);
}

TEST_F(OpenRewrite, CoordinatorCrashDiscardsTheRows) {
  cluster_.coordinators[0].process.restart_process();
  EXPECT_EQ(cluster_.run_with_retries("SELECT sum(balance) FROM accounts"), "0");
  cluster_.simulator.run_for(kCleanupTimeout);
  EXPECT_EQ(count_stored_tables(cluster_), 1);
}

}  // namespace
}  // namespace tessera
