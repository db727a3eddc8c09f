#include "cli/check_command.h"

#include <absl/functional/function_ref.h>
#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <optional>
#include <thread>

#include "cli/parallel_jobs.h"
#include "cli/sql_connection.h"

namespace tessera {
namespace {

// A failover or DDL interrupts a check. It is repeated until both limits are reached.
constexpr int kMinAttemptCount = 3;
constexpr std::chrono::seconds kRetryTimeout{20};
constexpr std::chrono::milliseconds kRetryDelay{100};

// Objects are identified by OID, because DDL can rename them while earlier checks run.
struct Check {
  std::string description;
  // Returns the number of rows and index entries that it has compared.
  std::string function_name;
  // Both are empty for the catalog.
  std::string database_oid{};
  std::string table_oid{};
};

// Calls `run_attempt` again after an error that a failover or concurrent DDL can cause.
void run_with_retries(absl::FunctionRef<void()> run_attempt) {
  constexpr std::string_view kOutdatedNameStates[] = {"3D000", "3F000", "42809", "42P01"};
  const auto deadline = std::chrono::steady_clock::now() + kRetryTimeout;
  for (int attempt_count = 1;; ++attempt_count) {
    try {
      return run_attempt();
    } catch (const QueryError& error) {
      const bool is_transient = error.kind != bench::ErrorKind::kUnexpected ||
                                std::ranges::count(kOutdatedNameStates, error.sqlstate) > 0;
      if (!is_transient ||
          (attempt_count >= kMinAttemptCount && std::chrono::steady_clock::now() > deadline)) {
        throw;
      }
    }
    // Throws if the coordinator is down, which each remaining check would otherwise wait for.
    std::ignore = SqlConnection("");
    std::this_thread::sleep_for(kRetryDelay);
  }
}

// Returns nothing if the database has been dropped.
std::optional<SqlConnection> open_database(const std::string& oid) {
  const SqlConnection::Rows names =
      SqlConnection("").run_query("SELECT datname FROM pg_database WHERE oid = " + oid);
  return names.empty() ? std::nullopt : std::make_optional<SqlConnection>(names[0][0]);
}

std::vector<Check> list_checks() {
  std::vector<Check> checks = {{"catalog: replicas", "tessera_check_replicas"}};
  for (const auto& database :
       SqlConnection("").run_query("SELECT oid, datname FROM pg_database ORDER BY 2")) {
    std::optional<SqlConnection> connection = open_database(database[0]);
    if (!connection) continue;
    for (const auto& table : connection->run_query(
             fmt::format("SELECT oid, oid::regclass FROM pg_class WHERE relkind IN ('r', 'p') "
                         "AND NOT relispartition AND {} ORDER BY 1",
                         kUserRelationCondition))) {
      const std::string name = fmt::format("{}.{}", database[1], table[1]);
      checks.push_back({name + ": replicas", "tessera_check_replicas", database[0], table[0]});
      checks.push_back(
          {name + ": row placement and indexes", "tessera_check_indexes", database[0], table[0]});
    }
  }
  return checks;
}

// Returns the function's result, or nothing if the table has been dropped.
std::optional<std::string> call_check_function(const Check& check) {
  if (check.table_oid.empty())
    return SqlConnection("").fetch_value(fmt::format("SELECT {}()", check.function_name));
  std::optional<SqlConnection> connection = open_database(check.database_oid);
  if (!connection) return std::nullopt;
  const std::string name_query =
      "SELECT quote_literal(oid::regclass::text) FROM pg_class WHERE oid = " + check.table_oid;
  std::string entry_count;
  // If the name has changed meanwhile, the function can have checked another table.
  for (SqlConnection::Rows checked_names;;) {
    const SqlConnection::Rows names = connection->run_query(name_query);
    if (names.empty()) return std::nullopt;
    if (std::exchange(checked_names, names) == names) return entry_count;
    entry_count =
        connection->fetch_value(fmt::format("SELECT {}({})", check.function_name, names[0][0]));
  }
}

// Prints the result, and returns false if the check has failed.
bool run_check(const Check& check) {
  std::optional<std::string> entry_count;
  try {
    run_with_retries([&] { entry_count = call_check_function(check); });
  } catch (const QueryError& error) {
    fmt::print("FAILED {}: {}\n", check.description, error.what());
    return false;
  }
  fmt::print("ok     {} ({})\n", check.description,
             entry_count ? *entry_count + " entries" : "dropped");
  return true;
}

void check_cluster(size_t thread_count) {
  std::vector<Check> checks;
  run_with_retries([&] { checks = list_checks(); });
  std::atomic<size_t> failure_count = 0;
  run_parallel_jobs(checks.size(), thread_count, [&](size_t index, size_t /*thread_index*/) {
    if (!run_check(checks[index])) ++failure_count;
    std::fflush(stdout);
  });
  if (failure_count > 0) {
    throw std::runtime_error(
        fmt::format("{} of {} checks failed", failure_count.load(), checks.size()));
  }
}

}  // namespace

void add_check_command(CLI::App& app) {
  const auto thread_count = std::make_shared<size_t>(2);
  CLI::App& command = *app.add_subcommand(
      "check", "Compare the replicas, indexes and row placement of a running cluster");
  command.footer(kConnectionHelp);
  command.add_option("-j,--jobs", *thread_count, "Concurrent connections")
      ->check(CLI::Range(1, 256));
  command.callback([thread_count] { check_cluster(*thread_count); });
}

}  // namespace tessera
