#include "cli/check_command.h"

#include <fmt/core.h>

#include <CLI/CLI.hpp>

#include "cli/parallel_jobs.h"
#include "cli/sql_connection.h"

namespace tessera {
namespace {

// A failover or DDL interrupts a check with 40001.
constexpr int kMaxAttemptCount = 3;

struct Check {
  std::string database;
  std::string description;
  // Returns the number of rows and index entries that it has compared.
  std::string query;
};

std::vector<Check> list_checks() {
  std::vector<Check> checks = {{"", "catalog: replicas", "SELECT tessera_check_replicas()"}};
  for (const std::string& database : list_databases()) {
    for (const auto& table : SqlConnection(database).run_query(
             fmt::format("SELECT oid::regclass, quote_literal(oid::regclass::text) FROM pg_class "
                         "WHERE relkind = 'r' AND {} ORDER BY oid",
                         kUserRelationCondition))) {
      const std::string name = fmt::format("{}.{}", database, table[0]);
      checks.push_back({database, name + ": replicas",
                        fmt::format("SELECT tessera_check_replicas({})", table[1])});
      checks.push_back({database, name + ": row placement and indexes",
                        fmt::format("SELECT tessera_check_indexes({})", table[1])});
    }
  }
  return checks;
}

// Prints the result, and returns whether the check has passed.
bool run_check(const Check& check) {
  for (int attempt_count = 1;; ++attempt_count) {
    try {
      const std::string entry_count = SqlConnection(check.database).fetch_value(check.query);
      fmt::print("ok     {} ({} entries)\n", check.description, entry_count);
      return true;
    } catch (const QueryError& error) {
      if (error.kind == bench::ErrorKind::kRetryable && attempt_count < kMaxAttemptCount) continue;
      fmt::print("FAILED {}: {}\n", check.description, error.what());
      return false;
    }
  }
}

void check_cluster(size_t thread_count) {
  const std::vector<Check> checks = list_checks();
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
