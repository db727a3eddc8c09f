// Real-time order of commits, reads and locks under random faults, with clocks that stop, and wall
// clocks that step in both directions.

#include <absl/strings/str_join.h>
#include <fmt/core.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <span>

#include "simulation/cluster/faulted_workload.h"
#include "transaction/messages.pb.h"

namespace tessera {
namespace {

// Write number n raises one or two registers to n, so a register's value names the last write in a
// snapshot. The other rows are counters, which writes increment.
class RealTimeOrderWorkload final : public FaultedWorkload {
 public:
  RealTimeOrderWorkload(SimulatedCluster& cluster, bool raises_worker_clocks)
      : FaultedWorkload(cluster, {}), processes_(cluster.list_processes()) {
    if (!raises_worker_clocks) return;
    SimulatedProcess& sender = cluster.simulator.add_process("sender");
    RpcServer& server = sender.own_object(create_rpc_server(sender, "", "tessera"));
    sender.get_loop(0).spawn_task(raise_worker_clocks(cluster, server.get_node(0)));
  }

  Task<> create_table(SqlClient& client) const override {
    co_await client.execute_with_retries(fmt::format(
        "CREATE TABLE registers (id int PRIMARY KEY, value int) WITH (speculative_increments);"
        "SELECT create_distributed_table('registers', 'id');"
        "INSERT INTO registers SELECT generate_series(0, {}), 0",
        kRowCount - 1));
  }

  Task<std::vector<std::string>> check_final_state(SqlClient& client) override {
    co_await check_snapshot(client);
    co_return violations_;
  }

  [[nodiscard]] bool tolerates_stopped_clocks() const override { return true; }

 private:
  static constexpr int kRegisterCount = 8;
  static constexpr int kRowCount = kRegisterCount + 2;
  using Values = std::array<size_t, kRowCount>;

  struct Write {
    // Both describe the moment at which its client sent the commit.
    Values known_values{};
    Duration commit_time = Duration::max();
  };

  [[nodiscard]] int get_burst_length() const override { return 20; }

  // Commits then get timestamps that no round has proposed, and hints fall below their bounds.
  Task<> raise_worker_clocks(SimulatedCluster& cluster, RpcNode& node) {
    for (Duration offset{};; offset += draw_below(20) * 1ms) {
      co_await node.get_loop().sleep_for(draw_below(20) * 1ms);
      if (get_running_client_count() == 0) continue;
      SimulatedProcess& worker =
          cluster.workers[draw_below(static_cast<int>(cluster.workers.size()))].process;
      proto::PrepareRequest request;
      request.set_min_timestamp(worker.get_loop(0).get_wall_time() + offset.count());
      node.get_peer(worker.get_name() + ":1", draw_below(static_cast<int>(worker.get_loop_count())))
          .start_call<proto::PrepareResponse>(request, 1s, [](const auto& /*result*/) {});
    }
  }

  Task<> run_operation(SqlClient& client) override {
    if (draw_below(50) == 0) {
      processes_[draw_below(static_cast<int>(processes_.size()))]->shift_wall_clock(
          (draw_below(400) - 200) * 1ms);
    }
    // A new session has seen no timestamp.
    client.close_session();
    co_await client.execute_query("");
    const int choice = draw_below(10);
    co_await (choice < 5   ? write_rows(client)
              : choice < 8 ? check_snapshot(client)
                           : check_row(client));
  }

  Task<> sleep_briefly(SqlClient& client) {
    co_await client.get_loop().sleep_for(draw_below(draw_below(20) == 0 ? 1000 : 20) * 1ms);
  }

  // Returns the statements of write `number`, and raises `results` to their least results.
  std::vector<std::string> draw_updates(size_t number, Values& results) {
    const int first_id = draw_below(kRegisterCount);
    const int second_id = draw_below(3) == 0 ? draw_below(kRegisterCount) : first_id;
    results[first_id] = results[second_id] = number;
    std::vector<std::string> statements{
        fmt::format("UPDATE registers SET value = greatest(value, {}) WHERE id {};", number,
                    first_id == second_id ? fmt::format("= {}", first_id)
                                          : fmt::format("IN ({}, {})", first_id, second_id))};
    if (draw_below(3) == 0) {
      const int id = kRegisterCount + draw_below(kRowCount - kRegisterCount);
      results[id] = known_values_[id] + 1;
      statements.insert(statements.begin(),
                        fmt::format("UPDATE registers SET value = value + 1 WHERE id = {};", id));
    }
    return statements;
  }

  Task<> write_rows(SqlClient& client) {
    const size_t number = writes_.size();
    writes_.emplace_back();
    Values results{};
    const std::vector<std::string> statements = draw_updates(number, results);
    std::string commit_text = absl::StrJoin(statements, "");
    if (const int choice = draw_below(4); choice < 2) {
      co_await client.execute_query(choice == 0 ? "BEGIN" : "BEGIN ISOLATION LEVEL SERIALIZABLE");
      for (const std::string& statement : statements) co_await client.execute_query(statement);
      if (draw_below(2) == 0) co_await sleep_briefly(client);
      commit_text = "COMMIT";
    }
    writes_[number] = {known_values_, get_time()};
    co_await client.execute_query(commit_text);
    for (int id = 0; id < kRowCount; ++id) record_value(id, results[id]);
  }

  Task<> check_row(SqlClient& client) {
    const int id = draw_below(kRowCount);
    const bool takes_lock = draw_below(2) == 0;
    const size_t initial_value = known_values_[id];
    const size_t value = std::stoul(co_await client.query_value(
        fmt::format("{} SELECT value FROM registers WHERE id = {} {}", takes_lock ? "BEGIN;" : "",
                    id, takes_lock ? "FOR UPDATE" : "")));
    record_value(id, value);
    if (value < initial_value) {
      violations_.push_back(fmt::format("row {} has the value {}, although {} was known before", id,
                                        value, initial_value));
    }
    if (!takes_lock) co_return;
    co_await sleep_briefly(client);
    co_await client.execute_query(draw_below(2) == 0 ? "ROLLBACK" : "COMMIT");
  }

  Task<> check_snapshot(SqlClient& client) {
    const Values initial_values = known_values_;
    const bool is_in_block = draw_below(2) == 0;
    Duration snapshot_time = Duration::max();
    if (is_in_block) {
      co_await client.execute_query(
          fmt::format("BEGIN ISOLATION LEVEL {}; SELECT 1",
                      draw_below(2) == 0 ? "REPEATABLE READ" : "SERIALIZABLE"));
      snapshot_time = get_time();
      co_await sleep_briefly(client);
    }
    Values values{};
    for (const auto& row : co_await client.execute_query("SELECT id, value FROM registers")) {
      const int id = std::stoi(row[0]);
      values.at(id) = std::stoul(row[1]);
      record_value(id, values[id]);
    }
    check_inclusion(values, initial_values, "the statement");
    for (const size_t number : std::span(values).first(kRegisterCount)) {
      check_inclusion(values, writes_[number].known_values, fmt::format("its write {}", number));
      if (writes_[number].commit_time > std::min(snapshot_time, get_time()))
        violations_.push_back(fmt::format("a snapshot has write {}, which started later", number));
    }
    ++path_counts_["checked snapshot"];
    if (is_in_block) co_await client.execute_query("COMMIT");
  }

  void record_value(int id, size_t value) {
    known_values_[id] = std::max(known_values_[id], value);
  }

  void check_inclusion(const Values& values, const Values& expected_values,
                       const std::string& event) {
    for (int id = 0; id < kRowCount; ++id) {
      if (values[id] >= expected_values[id]) continue;
      violations_.push_back(
          fmt::format("a snapshot lacks the value {} of row {}, which was known before {}",
                      expected_values[id], id, event));
    }
  }

  const std::vector<SimulatedProcess*> processes_;
  // The highest values that have been acknowledged or read.
  Values known_values_{};
  // Write 0 is the initial state.
  std::vector<Write> writes_{{.commit_time = {}}};
};

TEST(RealTimeOrderFaults, SnapshotsFollowRealTimeOrder) {
  expect_no_violations(
      [](SimulatedCluster& cluster, std::mt19937_64& random) {
        return std::make_unique<RealTimeOrderWorkload>(cluster, random() % 2 == 0);
      },
      /*default_seed_count=*/12, "checked snapshot", {"move for request: done"});
}

}  // namespace
}  // namespace tessera
