#include <gtest/gtest.h>

#include "simulation/cluster/faulted_workload.h"

namespace tessera {
namespace {

constexpr int kBackfilledRowCount = 400;

// Builds an index without row locks while clients change its keys.
class BackfillWorkload final : public FaultedWorkload {
 public:
  explicit BackfillWorkload(SimulatedCluster& cluster)
      : FaultedWorkload(cluster,
                        {SqlState::kObjectNotInPrerequisiteState, SqlState::kDuplicateTable}) {}

  Task<> create_table(SqlClient& client) const override {
    co_await client.execute_with_retries(
        fmt::format("DROP TABLE IF EXISTS listings;"
                    "CREATE TABLE listings (id int PRIMARY KEY, price int);"
                    "INSERT INTO listings SELECT n, 0 FROM generate_series(1, {}) AS n",
                    kBackfilledRowCount));
  }

  Task<std::vector<std::string>> check_final_state(SqlClient& client) override {
    co_await client.execute_with_retries(kCheckQuery);
    co_return violations_;
  }

 private:
  static constexpr const char* kCheckQuery = "SELECT tessera_check_indexes('listings')";

  Task<> run_operation(SqlClient& client) override {
    if (draw_below(4) == 0 && !is_building_) co_return co_await rebuild_index(client);
    const int first_id = draw_below(kBackfilledRowCount);
    co_await client.execute_query(
        fmt::format("BEGIN; UPDATE listings SET price = price + 1 WHERE id BETWEEN {} AND {}",
                    first_id, first_id + draw_below(60)));
    co_await client.execute_query(draw_below(4) == 0 ? "ROLLBACK" : "COMMIT");
    ++path_counts_["finished update"];
  }

  Task<> rebuild_index(SqlClient& client) {
    is_building_ = true;
    std::exception_ptr failure;
    try {
      co_await client.execute_query("DROP INDEX IF EXISTS by_price");
      co_await client.execute_query("CREATE INDEX CONCURRENTLY by_price ON listings (price)");
      co_await client.execute_query(kCheckQuery);
      ++path_counts_["checked build"];
    } catch (const SqlError&) {
      failure = std::current_exception();
    }
    is_building_ = false;
    if (failure) std::rethrow_exception(failure);
  }

  bool is_building_ = false;
};

TEST(IndexBackfill, OmitsEntriesThatWritersDelete) {
  expect_no_violations(
      [](SimulatedCluster& cluster, std::mt19937_64& /*random*/) {
        return std::make_unique<BackfillWorkload>(cluster);
      },
      /*default_seed_count=*/6, "finished update", {"checked build"});
}

}  // namespace
}  // namespace tessera
