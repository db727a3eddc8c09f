// Measures contended transactions in the deterministic simulation, where code takes no time, so the
// results show the protocol's round trips and syncs alone.
// Usage: hot_row_benchmark [CLIENT_COUNT [SQL that runs after the tables are created]]

#include <absl/random/zipf_distribution.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <random>

#include "simulation/cluster/sql_client.h"

namespace tessera {
namespace {

constexpr int kDefaultClientCount = 32;
constexpr int kSellerCount = 1000;
constexpr int kMeasuredCommitCount = 4000;
constexpr Duration kMaxDuration = 10s;
// Clients are next to their coordinator on every network.
constexpr Duration kClientRoundTrip = 200us;
constexpr Duration kBlockingDelay = 500us;

// The marketplace mix has 2 transfers for 1.26 checkouts of its hottest listing.
constexpr double kMixTransferShare = 2 / 3.26;

// kMix counts only its checkouts, whose seller is the hottest one of its transfers.
enum class Load : uint8_t { kCheckout, kMix, kTransfer, kAutocommit, kCall };

class HotRowRun {
 public:
  HotRowRun(Duration round_trip, const std::string& table_setup)
      : cluster_(/*seed=*/1, {.worker_count = 4,
                              .shard_count = 64,
                              .simulator = {.min_network_latency = round_trip / 2,
                                            .max_network_latency = round_trip / 2,
                                            .min_blocking_delay = kBlockingDelay,
                                            .max_blocking_delay = kBlockingDelay}}) {
    SqlClient& client = open_client(cluster_);
    cluster_.simulator.run_task(
        client.get_loop(),
        client.execute_with_retries(
            fmt::format("CREATE TABLE counters (id int PRIMARY KEY, value bigint) WITH "
                        "(speculative_increments);"
                        "CREATE TABLE orders (id bigint PRIMARY KEY);"
                        "SELECT create_distributed_table('counters', 'id'), "
                        "create_distributed_table('orders', 'id');"
                        "CREATE PROCEDURE checkout(order_id bigint) LANGUAGE plpgsql AS $$ BEGIN "
                        "{}; INSERT INTO orders VALUES (order_id); {}; END $$;"
                        "INSERT INTO counters SELECT id, 0 FROM generate_series(0, {}) AS id; {}",
                        make_update(0), make_update(1), kSellerCount, table_setup)));
  }
  HotRowRun(const HotRowRun&) = delete;
  HotRowRun& operator=(const HotRowRun&) = delete;
  ~HotRowRun() { cluster_.simulator.crash_all_processes(); }

  // Returns commits per second.
  double measure_load(Load load, int client_count) {
    for (int index = 0; index < client_count; ++index) {
      SqlClient& client = open_client(cluster_, index % cluster_.coordinators.size());
      client.get_loop().spawn_task(run_client(client, load));
    }
    // The clients that have queued before the row became hot commit one at a time.
    measure_commit_rate(kMeasuredCommitCount / 4 + 4 * client_count);
    return measure_commit_rate(kMeasuredCommitCount);
  }

 private:
  double measure_commit_rate(int commit_count) {
    Simulator& simulator = cluster_.simulator;
    const Duration start_time = simulator.get_elapsed_time();
    commit_count_ = 0;
    std::ignore = simulator.run_until([&] { return commit_count_ >= commit_count; }, kMaxDuration);
    return commit_count_ /
           std::chrono::duration<double>(simulator.get_elapsed_time() - start_time).count();
  }

  static std::string make_update(int id) {
    return fmt::format("UPDATE counters SET value = value + 1 WHERE id = {}", id);
  }

  std::vector<std::string> draw_statements(Load load) {
    if (load == Load::kAutocommit) return {make_update(0)};
    if (load == Load::kCall) return {fmt::format("CALL checkout({})", ++order_count_)};
    if (load == Load::kTransfer) {
      return {"BEGIN", make_update(1 + sellers_(random_)), make_update(1 + sellers_(random_)),
              "COMMIT"};
    }
    return {"BEGIN", make_update(0), fmt::format("INSERT INTO orders VALUES ({})", ++order_count_),
            make_update(1), "COMMIT"};
  }

  Task<> run_client(SqlClient& client, Load load) {
    while (true) {
      while (load == Load::kMix && std::bernoulli_distribution(kMixTransferShare)(random_))
        co_await run_transaction(client, draw_statements(Load::kTransfer));
      co_await run_transaction(client, draw_statements(load));
      ++commit_count_;
    }
  }

  static Task<> run_transaction(SqlClient& client, std::vector<std::string> statements) {
    while (true) {
      try {
        for (const std::string& statement : statements) {
          co_await client.get_loop().sleep_for(kClientRoundTrip);
          co_await client.execute_query(statement);
        }
        co_return;
      } catch (const SqlError& error) {
        if (error.sqlstate != SqlState::kDeadlockDetected) throw;
      }
      co_await client.execute_query("ROLLBACK");
    }
  }

  SimulatedCluster cluster_;
  std::mt19937_64 random_{1};  // NOLINT(cert-msc32-c, cert-msc51-cpp)
  absl::zipf_distribution<int> sellers_{kSellerCount - 1, 1.001};
  uint64_t order_count_ = 0;
  int commit_count_ = 0;
};

}  // namespace
}  // namespace tessera

int main(int argument_count, char** arguments) {
  using namespace tessera;  // NOLINT(google-build-using-namespace)
  spdlog::set_level(spdlog::level::off);
  const int client_count = argument_count > 1 ? std::stoi(arguments[1]) : kDefaultClientCount;
  fmt::print("commits/s with {} clients\n{:>10} {:>11} {:>10} {:>9} {:>11} {:>9}\n", client_count,
             "round trip", "one listing", "in the mix", "transfers", "autocommit", "CALL");
  for (const Duration round_trip : {200us, 1000us, 3000us}) {
    const auto measure_load = [&](Load load) {
      return HotRowRun(round_trip, argument_count > 2 ? arguments[2] : "")
          .measure_load(load, client_count);
    };
    fmt::print("{:>7} us {:>11.0f} {:>10.0f} {:>9.0f} {:>11.0f} {:>9.0f}\n", round_trip / 1us,
               measure_load(Load::kCheckout), measure_load(Load::kMix),
               measure_load(Load::kTransfer), measure_load(Load::kAutocommit),
               measure_load(Load::kCall));
  }
}
