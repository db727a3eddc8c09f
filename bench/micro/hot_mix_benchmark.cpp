// Offers a new cluster in the deterministic simulation the load that the hottest rows get from the
// mix at 250,000 transactions/s. After 1 s, another session locks the hottest seller for 700 ms.
// Prints the committed share of the offered rate for each interval.
//
// Usage: hot_mix_benchmark checkout|transfer calls|interactive

#include <absl/random/zipf_distribution.h>
#include <absl/strings/str_join.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <random>

#include "simulation/cluster/sql_client.h"

namespace tessera {
namespace {

constexpr int kKeyCount = 5000;
constexpr int kClientCount = 1000;
constexpr Duration kInterval = 250ms;
constexpr int kIntervalCount = 16;
constexpr int kLockIntervalIndex = 4;
constexpr Duration kLockDuration = 700ms;

struct Load {
  // {0} and {1} are keys with a Zipf distribution, and {2} is unique.
  std::vector<std::string> statements;
  int max_key;
  double rate;
};

Load make_load(bool is_transfer) {
  if (is_transfer) {
    return {{"UPDATE sellers SET value = value - 1 WHERE id = {0}",
             "UPDATE sellers SET value = value + 1 WHERE id = {1}"},
            kKeyCount,
            3100};
  }
  return {
      {"UPDATE listings SET value = value + 1 WHERE id = {0}", "INSERT INTO orders VALUES ({2})",
       "UPDATE sellers SET value = value + 2 WHERE id = {0}"},
      3,
      6000};
}

class HotMixRun {
 public:
  HotMixRun(Load load, bool uses_calls)
      : load_(std::move(load)),
        uses_calls_(uses_calls),
        cluster_(/*seed=*/1, {.worker_count = 6,
                              .coordinator_count = 24,
                              .shard_count = 64,
                              .simulator = {.min_network_latency = 1ms,
                                            .max_network_latency = 3ms,
                                            .min_blocking_delay = 500us,
                                            .max_blocking_delay = 2ms}}) {
    std::string setup = fmt::format(
        "CREATE TABLE orders (id bigint PRIMARY KEY);"
        "SELECT create_distributed_table('orders', 'id');"
        "CREATE PROCEDURE run_load(bigint, bigint, bigint) LANGUAGE plpgsql AS $$ BEGIN {}; END "
        "$$;",
        fmt::format(fmt::runtime(absl::StrJoin(load_.statements, ";")), "$1", "$2", "$3"));
    for (const char* table : {"listings", "sellers"}) {
      setup += fmt::format(
          "CREATE TABLE {0} (id int PRIMARY KEY, value bigint) WITH (speculative_increments = {1});"
          "SELECT create_distributed_table('{0}', 'id');"
          "INSERT INTO {0} SELECT id, 0 FROM generate_series(0, {2}) AS id;",
          table, !uses_calls, kKeyCount);
    }
    SqlClient& client = open_client(cluster_);
    cluster_.simulator.run_task(client.get_loop(), client.execute_with_retries(setup));
  }
  HotMixRun(const HotMixRun&) = delete;
  HotMixRun& operator=(const HotMixRun&) = delete;
  ~HotMixRun() { cluster_.simulator.crash_all_processes(); }

  void print_intervals() {
    for (int index = 0; index < kClientCount; ++index) {
      SqlClient& client = open_client(cluster_, index % cluster_.coordinators.size());
      client.get_loop().spawn_task(run_client(client));
    }
    const double offered_count = load_.rate * std::chrono::duration<double>(kInterval).count();
    for (int index = 0; index < kIntervalCount; ++index) {
      if (index == kLockIntervalIndex) {
        SqlClient& client = open_client(cluster_);
        client.get_loop().spawn_task(lock_hottest_seller(client));
      }
      commit_count_ = 0;
      cluster_.simulator.run_for(kInterval);
      fmt::print("{:.0f}% ", 100 * commit_count_ / offered_count);
    }
    fmt::print("with {} errors\n", error_count_);
  }

 private:
  static Task<> lock_hottest_seller(SqlClient& client) {
    co_await client.execute_with_retries("BEGIN; SELECT FROM sellers WHERE id = 0 FOR UPDATE");
    co_await client.get_loop().sleep_for(kLockDuration);
    co_await client.execute_query("COMMIT");
  }

  std::vector<std::string> draw_queries() {
    std::vector<std::string> queries{"CALL run_load({0}, {1}, {2})"};
    if (!uses_calls_) {
      queries = load_.statements;
      queries.insert(queries.begin(), "BEGIN");
      queries.emplace_back("COMMIT");
    }
    const std::array values{keys_(random_), keys_(random_), ++order_count_};
    for (std::string& query : queries)
      query = fmt::format(fmt::runtime(query), values[0], values[1], values[2]);
    return queries;
  }

  Task<> run_transaction(SqlClient& client, std::vector<std::string> queries) {
    while (true) {
      try {
        for (const std::string& query : queries) co_await client.execute_query(query);
        co_return;
      } catch (const SqlError& error) {
        if (error.sqlstate != SqlState::kDeadlockDetected) throw;
      }
      ++error_count_;
      co_await client.execute_query("ROLLBACK");
    }
  }

  // A client that is late starts its next transaction at once.
  Task<> run_client(SqlClient& client) {
    EventLoop& loop = client.get_loop();
    std::exponential_distribution<double> seconds(load_.rate / kClientCount);
    for (TimePoint start_time = loop.get_time();; ++commit_count_) {
      start_time += std::chrono::round<Duration>(std::chrono::duration<double>(seconds(random_)));
      if (start_time > loop.get_time()) co_await loop.sleep_for(start_time - loop.get_time());
      co_await run_transaction(client, draw_queries());
    }
  }

  Load load_;
  bool uses_calls_;
  SimulatedCluster cluster_;
  std::mt19937_64 random_{1};  // NOLINT(cert-msc32-c, cert-msc51-cpp)
  absl::zipf_distribution<int> keys_{load_.max_key, 1.001};
  int order_count_ = 0;
  int commit_count_ = 0;
  int error_count_ = 0;
};

}  // namespace
}  // namespace tessera

int main(int argument_count, char** arguments) {
  const std::vector<std::string_view> words(arguments + 1, arguments + argument_count);
  if (words.size() != 2 || (words[0] != "checkout" && words[0] != "transfer") ||
      (words[1] != "calls" && words[1] != "interactive")) {
    fmt::print(stderr, "Usage: hot_mix_benchmark checkout|transfer calls|interactive\n");
    return 2;
  }
  spdlog::set_level(spdlog::level::off);
  tessera::HotMixRun(tessera::make_load(words[0] == "transfer"), words[1] == "calls")
      .print_intervals();
}
