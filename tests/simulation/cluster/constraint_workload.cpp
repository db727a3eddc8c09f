#include "simulation/cluster/constraint_workload.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <array>

namespace tessera {
namespace {

constexpr int kClientsPerCoordinator = 4;
constexpr Duration kBurstInterval = 200ms;
constexpr std::string_view kBeginSerializable = "BEGIN ISOLATION LEVEL SERIALIZABLE;";
constexpr std::string_view kOrphanQuery =
    "SELECT (SELECT count(*) FROM strict_children WHERE parent NOT IN (SELECT id FROM parents)) + "
    "(SELECT count(*) FROM cascading_children WHERE parent NOT IN (SELECT id FROM parents))";

}  // namespace

Task<> ConstraintWorkload::create_tables(SqlClient& client) {
  constexpr std::pair<std::string_view, std::string_view> kTables[] = {
      {"totals", "kind text, total bigint"},
      {"counters", "shared int DEFAULT 0"},
      {"escrow_counters", "shared int DEFAULT 0"},
      {"locked_counters", "shared int DEFAULT 0"},
      {"batches", "batch int DEFAULT 0"},
      {"receipts", "batch int"},
      {"parents", "version int DEFAULT 0"},
      {"strict_children", "parent int REFERENCES parents DEFERRABLE"},
      {"cascading_children", "parent int REFERENCES parents ON DELETE CASCADE"},
      {"phantoms", "note text"}};
  for (const auto& [name, columns] : kTables) {
    co_await client.execute_with_retries(
        fmt::format("CREATE TABLE {0} (id int PRIMARY KEY, {1}) WITH (speculative_increments); "
                    "SELECT create_distributed_table('{0}', 'id')",
                    name, columns));
  }
  co_await client.execute_with_retries(
      "ALTER TABLE escrow_counters ALTER shared SET (escrow = true); INSERT INTO batches VALUES "
      "(0);"
      "INSERT INTO counters VALUES (0), (1), (2); INSERT INTO escrow_counters SELECT id FROM "
      "counters;"
      "INSERT INTO locked_counters SELECT id FROM counters");
}

void ConstraintWorkload::start_clients() {
  cluster_.on_coordinator_restart = [this](auto& node) {
    for (int index = 0; index < kClientsPerCoordinator; ++index)
      node.process.get_loop(0).spawn_task(run_client(node));
  };
  for (auto& node : cluster_.coordinators) cluster_.on_coordinator_restart(node);
}

Task<> ConstraintWorkload::run_client(SimulatedCluster::CoordinatorNode& node) {
  static constexpr std::array kExpectedErrors = {
      SqlState::kSerializationFailure, SqlState::kDeadlockDetected, SqlState::kSnapshotTooOld,
      SqlState::kTransactionResolutionUnknown, SqlState::kForeignKeyViolation};
  ++running_client_count_;
  const absl::Cleanup count_exit = [this] { --running_client_count_; };
  SqlClient client(node);
  while (!is_stopping_) {
    // All clients run the same kind of operation in one burst, so that they conflict.
    const Duration time = cluster_.simulator.get_elapsed_time();
    co_await client.get_loop().sleep_for(draw_below(4) == 0 ? kBurstInterval - time % kBurstInterval
                                                            : Duration(draw_below(2'000'000)));
    const int64_t burst_number = cluster_.simulator.get_elapsed_time() / kBurstInterval;
    try {
      Task<std::string> operation = burst_number % 3 == 0   ? run_counting(client)
                                    : burst_number % 3 == 1 ? run_batch_operation(client)
                                                            : run_key_operation(client);
      const std::string name = co_await operation;
      ++path_counts_[name];
      continue;
    } catch (const SqlError& error) {
      ++path_counts_[fmt::format("error {}", format_sqlstate(error.sqlstate))];
      if (std::ranges::count(kExpectedErrors, error.sqlstate) == 0) {
        violations_.push_back(fmt::format("unexpected error: {}", error.message));
      }
    }
    co_await client.execute_query("ROLLBACK");
  }
}

Task<std::string> ConstraintWorkload::run_counting(SqlClient& client) {
  const uint64_t id = next_id_++;
  const uint64_t kind_index = draw_below(4);
  const std::string kind =
      std::array{"phantom", "write skew", "escrow", "advisory lock"}[kind_index];
  const std::string_view table =
      std::array{"phantoms", "counters", "escrow_counters", "locked_counters"}[kind_index];
  co_await client.execute_query(kind == "advisory lock" ? "BEGIN; SELECT pg_advisory_xact_lock(1)"
                                                        : std::string(kBeginSerializable));
  const std::string total = co_await client.query_value(
      kind == "phantom" ? "SELECT count(*) FROM phantoms"
                        : fmt::format("SELECT sum(shared) FROM {} WHERE id IN (0, 1, 2)", table));
  co_await client.execute_query(
      (kind == "phantom"
           ? fmt::format("INSERT INTO phantoms VALUES ({});", id)
           : fmt::format("UPDATE {} SET shared = shared + 1 WHERE id = {};", table, id % 3)) +
      fmt::format("INSERT INTO totals VALUES ({}, '{}', {}); COMMIT", id, kind, total));
  co_return kind;
}

Task<std::string> ConstraintWorkload::run_batch_operation(SqlClient& client) {
  co_await client.execute_query(std::string(kBeginSerializable));
  const uint64_t choice = draw_below(4);
  if (choice == 0) {
    co_await client.execute_query("UPDATE batches SET batch = batch + 1 WHERE id = 0; COMMIT");
    co_return "close batch";
  }
  const std::string batch = co_await client.query_value("SELECT batch FROM batches WHERE id = 0");
  if (choice == 1) {
    co_await client.execute_query(
        fmt::format("INSERT INTO receipts VALUES ({}, {}); COMMIT", next_id_++, batch));
    co_return "receipt";
  }
  const std::string count =
      co_await client.query_value("SELECT count(*) FROM receipts WHERE batch < " + batch);
  co_await client.execute_query("COMMIT");
  reports_.emplace_back(batch, count);
  co_return "report";
}

Task<std::string> ConstraintWorkload::run_key_operation(SqlClient& client) {
  const uint64_t parent = draw_below(2);
  const std::pair<std::string, std::string> operations[] = {
      {"insert parent", fmt::format("INSERT INTO parents VALUES ({}) ON CONFLICT (id) DO UPDATE "
                                    "SET version = parents.version + 1",
                                    parent)},
      {"update parents", "UPDATE parents SET version = version + 1"},
      {"delete parent", fmt::format("DELETE FROM parents WHERE id = {}", parent)},
      {"delete parent",
       fmt::format(
           "DELETE FROM strict_children WHERE parent = {0}; DELETE FROM parents WHERE id = {0}",
           parent)},
      {"insert child",
       fmt::format("INSERT INTO strict_children VALUES ({}, {})", next_id_++, parent)},
      {"insert child", fmt::format("INSERT INTO cascading_children VALUES ({}, {}), ({}, 0)",
                                   next_id_, parent, next_id_ + 1)}};
  next_id_ += 2;
  const auto& [name, statement] = operations[draw_below(std::size(operations))];
  co_await client.execute_query(
      fmt::format("BEGIN ISOLATION LEVEL {}; SET CONSTRAINTS ALL {}; {}; COMMIT",
                  std::array{"READ COMMITTED", "REPEATABLE READ", "SERIALIZABLE"}[draw_below(3)],
                  draw_below(2) == 0 ? "DEFERRED" : "IMMEDIATE", statement));
  const std::string orphan_count = co_await client.query_value(std::string(kOrphanQuery));
  if (orphan_count != "0")
    violations_.push_back(fmt::format("{} rows have no parent", orphan_count));
  co_return name;
}

Task<std::vector<std::string>> ConstraintWorkload::check_final_state(SqlClient& client) {
  const TextRows anomalies = co_await client.execute_with_retries(
      "SELECT kind FROM totals GROUP BY kind HAVING count(DISTINCT total) <> count(*) OR "
      "max(total) + 1 <> count(*)");
  for (const auto& row : anomalies)
    violations_.push_back("the totals are not serial for " + row[0]);
  const TextRows receipts = co_await client.execute_with_retries("SELECT batch FROM receipts");
  for (const auto& [batch, count] : reports_) {
    const int64_t final_count = std::ranges::count_if(
        receipts, [&](const auto& row) { return std::stoi(row[0]) < std::stoi(batch); });
    if (final_count != std::stoi(count)) {
      violations_.push_back(fmt::format("a report saw {} of the {} receipts before batch {}", count,
                                        final_count, batch));
    }
  }
  co_return violations_;
}

}  // namespace tessera
