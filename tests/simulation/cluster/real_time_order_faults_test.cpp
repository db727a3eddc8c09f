// Real-time order of snapshots under random faults, with wall clocks that step in both directions.

#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>

#include "simulation/cluster/faulted_workload.h"

namespace tessera {
namespace {

// Write number n raises one or two rows to n, so a row's value names the last write in a snapshot.
class RealTimeOrderWorkload final : public FaultedWorkload {
 public:
  explicit RealTimeOrderWorkload(SimulatedCluster& cluster)
      : FaultedWorkload(cluster, {}), processes_(cluster.list_processes()) {}

  Task<> create_table(SqlClient& client) const override {
    co_await client.execute_with_retries(
        fmt::format("CREATE TABLE registers (id int PRIMARY KEY, value int);"
                    "SELECT create_distributed_table('registers', 'id');"
                    "INSERT INTO registers SELECT generate_series(0, {}), 0",
                    kRowCount - 1));
  }

  Task<std::vector<std::string>> check_final_state(SqlClient& /*client*/) override {
    co_return violations_;
  }

 private:
  static constexpr int kRowCount = 8;
  using Values = std::array<size_t, kRowCount>;

  [[nodiscard]] int get_burst_length() const override { return 20; }

  Task<> run_operation(SqlClient& client) override {
    if (draw_below(50) == 0) {
      processes_[draw_below(static_cast<int>(processes_.size()))]->shift_wall_clock(
          (draw_below(400) - 200) * 1ms);
    }
    // A new session has seen no timestamp.
    client.close_session();
    return draw_below(2) == 0 ? write_rows(client) : check_snapshot(client);
  }

  Task<> write_rows(SqlClient& client) {
    const size_t value = known_values_by_write_.size();
    known_values_by_write_.push_back(known_values_);
    const int first_id = draw_below(kRowCount);
    const int second_id = draw_below(3) == 0 ? draw_below(kRowCount) : first_id;
    co_await client.execute_query(
        fmt::format("UPDATE registers SET value = greatest(value, {}) WHERE id IN ({}, {})", value,
                    first_id, second_id));
    for (const int id : {first_id, second_id})
      known_values_[id] = std::max(known_values_[id], value);
  }

  Task<> check_snapshot(SqlClient& client) {
    const Values initial_values = known_values_;
    const bool is_repeatable_read = draw_below(2) == 0;
    size_t first_later_write = SIZE_MAX;
    if (is_repeatable_read) {
      co_await client.execute_query("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1");
      first_later_write = known_values_by_write_.size();
      co_await client.get_loop().sleep_for(draw_below(draw_below(20) == 0 ? 1000 : 20) * 1ms);
    }
    Values values{};
    for (const auto& row : co_await client.execute_query("SELECT id, value FROM registers")) {
      const int id = std::stoi(row[0]);
      values.at(id) = std::stoul(row[1]);
      known_values_[id] = std::max(known_values_[id], values[id]);
    }
    check_inclusion(values, initial_values, "the statement");
    for (const size_t value : values) {
      check_inclusion(values, known_values_by_write_[value], fmt::format("its write {}", value));
      if (value >= first_later_write)
        violations_.push_back(fmt::format("a snapshot has write {}, which started later", value));
    }
    ++path_counts_["checked snapshot"];
    if (is_repeatable_read) co_await client.execute_query("COMMIT");
  }

  void check_inclusion(const Values& values, const Values& expected_values,
                       const std::string& event) {
    for (int id = 0; id < kRowCount; ++id) {
      if (values[id] >= expected_values[id]) continue;
      violations_.push_back(fmt::format("a snapshot lacks write {}, which was known before {}",
                                        expected_values[id], event));
    }
  }

  const std::vector<SimulatedProcess*> processes_;
  // The highest values that have been acknowledged or read.
  Values known_values_{};
  // `known_values_` at the start of each write. Write 0 is the initial state.
  std::vector<Values> known_values_by_write_{Values{}};
};

TEST(RealTimeOrderFaults, SnapshotsFollowRealTimeOrder) {
  expect_no_violations(
      [](SimulatedCluster& cluster, std::mt19937_64& /*random*/) {
        return std::make_unique<RealTimeOrderWorkload>(cluster);
      },
      /*default_seed_count=*/12, "checked snapshot", {"move for request: done"});
}

}  // namespace
}  // namespace tessera
