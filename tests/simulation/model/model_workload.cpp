#include "simulation/model/model_workload.h"

#include <absl/strings/str_replace.h>
#include <fmt/ranges.h>

#include "simulation/model/history_checker.h"
#include "simulation/model/schema.h"

namespace tessera::model {
namespace {

// Lookups among this many of the newest transactions often overlap a commit.
constexpr size_t kRecentTransactionCount = 12;

std::string format_index_check(std::string_view table) {
  return fmt::format("SELECT tessera_check_indexes('{}')", table);
}

}  // namespace

ModelWorkload::ModelWorkload(SimulatedCluster& cluster, const RandomSource& random,
                             const WorkloadOptions& options)
    : FaultedWorkload(cluster, {SqlState::kLockNotAvailable}),
      cluster_(cluster),
      options_(options),
      context_{.simulator = cluster.simulator, .random = random, .path_counts = path_counts_},
      schema_(draw_schema(context_.random, options)) {}

Task<> ModelWorkload::create_table(SqlClient& client) const {
  co_await client.execute_with_retries(schema_);
}

Task<> ModelWorkload::run_operation(SqlClient& client) {
  RandomSource& random = context_.random;
  History& history = context_.history;
  if (random.draw_boolean(options_.link_delay_percentage)) delay_random_link();
  if (random.draw_boolean(2)) {
    check_constraints(co_await client.execute_query(kConstraintQuery));
  } else if (random.draw_boolean(2)) {
    co_await client.execute_query(
        format_index_check(kAllTableNames[random.draw_below(std::size(kAllTableNames))]));
  } else if (random.draw_boolean(15) && history.transactions.size() >= kRecentTransactionCount) {
    co_await look_up_status(
        client, history.transactions.size() - 1 - random.draw_below(kRecentTransactionCount),
        /*is_final=*/false);
  } else {
    const bool is_schema_change = random.draw_boolean(options_.schema_change_percentage);
    TransactionRunner runner(context_, client,
                             is_schema_change ? draw_schema_change(random, options_, history)
                                              : draw_transaction(random, options_, history));
    const Transaction& transaction = history.transactions.back();
    co_await runner.run_script();
    if (transaction.outcome != Outcome::kCommitted) co_return;
    ++path_counts_[is_schema_change ? "schema change"
                                    : kIsolationNames[static_cast<int>(transaction.isolation)]];
  }
}

// The requests of one statement then reach their shards before and after a whole transaction
// of another coordinator, whose links stay fast.
void ModelWorkload::delay_random_link() {
  RandomSource& random = context_.random;
  SimulatedProcess* source = &cluster_.coordinators[0].process;
  SimulatedProcess* target = &cluster_.workers[random.draw_below(cluster_.workers.size())].process;
  if (random.draw_boolean(50)) std::swap(source, target);
  Simulator& simulator = cluster_.simulator;
  const Duration start_delay = random.draw_below(3000) * 1us;
  const Duration duration = (1 + random.draw_below(random.draw_element({5, 30, 150}))) * 1ms;
  simulator.schedule_event(start_delay,
                           [=, &simulator] { simulator.block_link(*source, *target); });
  simulator.schedule_event(start_delay + duration,
                           [=, &simulator] { simulator.unblock_link(*source, *target); });
}

Task<> ModelWorkload::look_up_status(SqlClient& client, size_t transaction_index, bool is_final) {
  Transaction& transaction = context_.history.transactions[transaction_index];
  if (transaction.transaction_id.empty()) co_return;
  const std::string query = fmt::format(
      "SELECT {}({})",
      is_final || context_.random.draw_boolean(30) ? "tessera_resolve_xact" : "txid_status",
      transaction.transaction_id);
  const Duration start_time = get_time();
  const TextRows rows =
      co_await (is_final ? client.execute_with_retries(query) : client.execute_query(query));
  const std::string& status = rows.at(0).at(0);
  transaction.status_lookups.push_back({start_time, get_time(), status});
  context_.trace_event(transaction_index,
                       fmt::format(R"(another session: {} returns "{}")", query, status));
  ++path_counts_["status " + status];
}

void ModelWorkload::check_constraints(const TextRows& violating_rows) {
  if (violating_rows.empty()) return;
  violations_.push_back(
      fmt::format("constraints are violated at {} ms: {}", get_time() / 1ms, violating_rows));
}

Task<std::vector<std::string>> ModelWorkload::check_final_state(SqlClient& client) {
  History& history = context_.history;
  for (size_t index = 0; index < history.transactions.size(); ++index) {
    co_await look_up_status(client, index, /*is_final=*/true);
  }
  const Statement read = StatementGenerator(context_.random, options_, history, 0).make_full_read();
  const TextRows rows = co_await client.execute_with_retries(read.text);
  std::vector<std::string> violations =
      check_history(history, context_.parse_rows(read.returned_keys, rows));
  for (const auto& [index, description] : context_.invalid_responses) {
    violations.push_back(description + describe_transaction(history, index));
  }
  check_constraints(co_await client.execute_with_retries(kConstraintQuery));
  violations.insert(violations.end(), violations_.begin(), violations_.end());
  if (!violations.empty()) co_return violations;
  for (const char* table : kAllTableNames) {
    co_await client.execute_with_retries(format_index_check(table));
    co_await client.execute_with_retries(fmt::format("SELECT tessera_check_replicas('{}')", table));
  }
  co_return violations;
}

std::string ModelWorkload::describe_state() const {
  std::string text = "initial schema:\n  " + absl::StrReplaceAll(schema_, {{";", ";\n  "}});
  for (size_t index = 0; index < context_.history.transactions.size(); ++index) {
    if (!context_.history.transactions[index].is_running) continue;
    text += "\nstill running:" + describe_transaction(context_.history, index);
  }
  return text;
}

}  // namespace tessera::model
