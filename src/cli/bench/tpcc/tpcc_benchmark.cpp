#include "cli/bench/tpcc/tpcc_benchmark.h"

#include <fmt/core.h>

#include <algorithm>
#include <future>
#include <stdexcept>

#include "cli/bench/benchmark_run.h"
#include "cli/bench/control_session.h"

namespace tessera::bench {
namespace {

constexpr const char* kTableNames =
    "tpcc_warehouse, tpcc_district, tpcc_customer, tpcc_history, tpcc_order, tpcc_new_order, "
    "tpcc_order_line, tpcc_stock, tpcc_item";
constexpr std::string_view kUndefinedFunctionSqlState = "42883";

void run_file(ControlSession& session, std::string_view file_name, const Variables& variables) {
  for (const Statement& statement : read_tpcc_statements(file_name)) {
    session.execute_statement(statement.format_text(variables));
  }
}

void load_warehouses(const TpccLoadOptions& options, size_t thread_index) {
  ControlSession session(options.endpoints, thread_index);
  Variables variables = make_variables(options.size);
  for (size_t id = thread_index + 1; std::cmp_less_equal(id, options.size.warehouse_count);
       id += options.thread_count) {
    variables[kWarehouseId] = static_cast<int64_t>(id);
    run_file(session, "load_warehouse.sql", variables);
  }
}

// The checks of one run.
class TpccVerifier {
 public:
  explicit TpccVerifier(const RunOptions& options)
      : session_(options.endpoints),
        retry_timeout_(options.timeout),
        size_{.warehouse_count = query_integer("SELECT count(*) FROM tpcc_warehouse"),
              .item_count = query_integer("SELECT count(*) FROM tpcc_item"),
              .customer_count = query_integer(
                  "SELECT count(*) FROM tpcc_customer WHERE c_w_id = 1 AND c_d_id = 1")},
        initial_order_count_(count_rows("tpcc_order")),
        initial_payment_count_(count_rows("tpcc_history")) {
    if (size_.warehouse_count == 0 || size_.item_count == 0 || size_.customer_count == 0) {
      throw std::runtime_error("the tables are empty; run `tessera bench tpcc load`");
    }
  }

  [[nodiscard]] const TpccSize& get_size() const { return size_; }

  std::vector<ConsistencyCheck> run_checks(const RunStatistics& statistics) {
    std::vector<ConsistencyCheck> checks;
    for (const Statement& statement : read_tpcc_statements("checks.sql")) {
      const ResultHandle result =
          session_.query_with_retries(statement.format_text(make_variables(size_)), retry_timeout_);
      checks.push_back({PQfname(result.get(), 0), get_integer(result.get(), 0, 0)});
    }
    // A transaction with an unknown outcome can be stored or not.
    const auto add_count_check = [&](const char* name, TransactionType type, int64_t stored_count) {
      const int64_t surplus = stored_count - statistics.acknowledged_counts[type];
      checks.push_back(
          {name, surplus - std::clamp<int64_t>(surplus, 0, statistics.unknown_counts[type])});
    };
    add_count_check("acknowledged_orders_are_stored", kNewOrder,
                    count_rows("tpcc_order") - initial_order_count_);
    add_count_check("acknowledged_payments_are_stored", kPayment,
                    count_rows("tpcc_history") - initial_payment_count_);
    return checks;
  }

 private:
  int64_t query_integer(const std::string& text) {
    return get_integer(session_.query_with_retries(text, retry_timeout_).get(), 0, 0);
  }
  int64_t count_rows(const std::string& table) {
    return query_integer("SELECT count(*) FROM " + table);
  }

  ControlSession session_;
  const Seconds retry_timeout_;
  const TpccSize size_;
  const int64_t initial_order_count_;
  const int64_t initial_payment_count_;
};

}  // namespace

void load_tpcc_database(const TpccLoadOptions& options) {
  const Clock::time_point start_time = Clock::now();
  ControlSession session(options.endpoints);
  if (options.should_drop_tables)
    session.execute_statement(fmt::format("DROP TABLE IF EXISTS {}", kTableNames));
  const Variables variables = make_variables(options.size);
  run_file(session, "schema.sql", variables);
  try {
    run_file(session, "distribute.sql", variables);
  } catch (const StatementFailure& failure) {
    if (failure.sqlstate != kUndefinedFunctionSqlState) throw;
    fmt::print("The server has no create_distributed_table, so the tables are not distributed.\n");
  }
  run_file(session, "load_items.sql", variables);
  std::vector<std::future<void>> loads;
  loads.reserve(options.thread_count);
  for (size_t index = 0; index < options.thread_count; ++index) {
    loads.push_back(std::async(std::launch::async, load_warehouses, options, index));
  }
  for (std::future<void>& load : loads) load.get();
  session.execute_statement(fmt::format("ANALYZE {}", kTableNames));
  fmt::print("Loaded {} warehouses in {:.1f} s.\n", options.size.warehouse_count,
             Seconds(Clock::now() - start_time).count());
}

RunReport run_tpcc_benchmark(RunOptions options) {
  TpccVerifier verifier(options);
  RunReport report{
      .options = std::move(options),
      .types = {kNewOrder, kPayment, kOrderStatus, kDelivery, kStockLevel, kInvalidOrder},
      .warehouse_count = verifier.get_size().warehouse_count};
  run_clients(create_tpcc_workload(verifier.get_size()), report);
  try {
    report.consistency_checks = verifier.run_checks(report.statistics);
  } catch (const std::runtime_error& error) {
    fmt::print(stderr, "could not check the database: {}\n", error.what());
  }
  return report;
}

}  // namespace tessera::bench
