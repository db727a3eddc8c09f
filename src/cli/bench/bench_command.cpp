#include "cli/bench/bench_command.h"

#include <fmt/core.h>

#include <CLI/CLI.hpp>
#include <map>
#include <memory>

#include "cli/bench/benchmark_run.h"
#include "cli/bench/control_session.h"
#include "cli/bench/tpcc/tpcc_benchmark.h"

namespace tessera {
namespace bench {
namespace {

constexpr double kMaxSeconds = 1e7;

struct LoadOptions {
  std::vector<std::string> endpoints{""};
  DataSize size{.buyer_count = 1'000'000, .listing_count = 1'000'000, .seller_count = 100'000};
  bool should_skip_distribution = false;
  bool should_drop_tables = false;
  bool should_use_escrow = false;
  bool should_speculate = false;
};

void load_database(const LoadOptions& options) {
  ControlSession session(options.endpoints);
  if (options.should_drop_tables) {
    session.execute_statement("DROP TABLE IF EXISTS orders, inventory, seller_balances");
  }
  for (const std::string_view file_name :
       {"schema.sql", "distribute.sql", "load.sql", "escrow.sql", "speculate.sql"}) {
    if (file_name == "speculate.sql" && !options.should_speculate) continue;
    if (file_name == "escrow.sql" && !options.should_use_escrow) continue;
    if (file_name == "distribute.sql" && options.should_skip_distribution) continue;
    for (const Statement& statement : read_statements(file_name)) {
      const std::string text = statement.format_text(make_variables(options.size));
      const Clock::time_point start_time = Clock::now();
      const ResultHandle result = session.execute_statement(text);
      const std::string_view summary = std::string_view(text).substr(0, text.find(" ("));
      fmt::print(
          "{:7.2f} s  {}{}\n", Seconds(Clock::now() - start_time).count(), summary,
          file_name == "load.sql" ? fmt::format(": {} rows", PQcmdTuples(result.get())) : "");
      std::fflush(stdout);
    }
  }
}

// Unlike CLI::Range, it rejects NaN.
CLI::Validator require_range(double minimum, double maximum) {
  return {[=](const std::string& text) {
            double value = 0;
            return CLI::detail::lexical_cast(text, value) && value >= minimum && value <= maximum
                       ? ""
                       : fmt::format("value {} is not between {} and {}", text, minimum, maximum);
          },
          ""};
}

void add_number(CLI::App& command, const char* name, auto& value, double minimum, double maximum,
                const char* description) {
  command.add_option(name, value, description)->check(require_range(minimum, maximum));
}

void add_connection_option(CLI::App& command, std::vector<std::string>& endpoints) {
  command
      .add_option("-d,--connection", endpoints,
                  "libpq connection string or URI; repeat it for several endpoints "
                  "(default: the PG* variables)")
      ->default_str("");
}

void add_database_options(CLI::App& command, std::vector<std::string>& endpoints, DataSize& size) {
  add_connection_option(command, endpoints);
  const CLI::Validator is_row_count = require_range(1, 1e12);
  command.add_option("--buyers", size.buyer_count, "Number of buyers")->check(is_row_count);
  command.add_option("--listings", size.listing_count, "Number of listings")->check(is_row_count);
  command.add_option("--sellers", size.seller_count, "Number of sellers")->check(is_row_count);
}

void add_load_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("load", "Create, distribute and fill the tables");
  command.option_defaults()->always_capture_default();
  const auto options = std::make_shared<LoadOptions>();
  add_database_options(command, options->endpoints, options->size);
  command.add_flag("--no-distribute", options->should_skip_distribution,
                   "Skip create_distributed_table, for plain PostgreSQL");
  command.add_flag("--escrow", options->should_use_escrow,
                   "Declare the escrow columns of escrow.sql (Tessera only)");
  command.add_flag("--speculate", options->should_speculate,
                   "Enable the speculative increments of speculate.sql (Tessera only)");
  command.add_flag("--drop", options->should_drop_tables,
                   "First drop the tables orders, inventory and seller_balances");
  command.callback([options] { load_database(*options); });
}

void add_client_options(CLI::App& command, RunOptions& options) {
  add_number(command, "-c,--clients", options.client_count, 1, 1e6, "Number of connections");
  add_number(command, "-j,--threads", options.thread_count, 1, 1024, "Number of threads");
  add_number(command, "-T,--duration", options.duration, 0.001, kMaxSeconds, "Measured seconds");
  add_number(command, "--warmup", options.warmup_duration, 0, kMaxSeconds,
             "Unmeasured seconds before them");
  add_number(command, "-R,--rate", options.offered_rate, 0, 1e8,
             "Offered transactions per second; 0: closed loop");
  add_number(command, "-P,--progress", options.progress_interval, 0, kMaxSeconds,
             "Seconds between progress lines; 0: none");
  add_number(command, "--max-tries", options.max_try_count, 1, 1e9, "Tries per transaction");
  add_number(command, "--timeout", options.timeout, 0.001, kMaxSeconds,
             "Seconds until a silent connection is replaced");
  command.add_option("-M,--protocol", options.protocol, "Query protocol")
      ->check(CLI::IsMember({"simple", "extended", "prepared"}));
  command.add_flag("--json", options.should_print_json, "Print the result as JSON");
}

void print_report(const RunReport& report) {
  fmt::print("{}\n", report.options.should_print_json ? format_json_report(report)
                                                      : format_text_report(report));
  if (!report.has_passed()) throw CLI::RuntimeError(1);
}

void add_run_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand(
      "run", "Run the mix and check the result; sizes default to those of the loaded data");
  const auto options = std::make_shared<RunOptions>();
  add_database_options(command, options->endpoints, options->mix.size);
  command.option_defaults()->always_capture_default();
  add_client_options(command, *options);
  add_number(command, "--audit-interval", options->audit_interval, 0, kMaxSeconds,
             "Seconds between audits during the run; 0: none");
  add_number(command, "--generators", options->mix.generator_count, 1, 1e4,
             "Number of runs that load the database at the same time");
  add_number(command, "--generator-index", options->mix.generator_index, 0, 1e4,
             "Which of those runs this is, from 0");
  command
      .add_option_function<std::string>(
          "--mix",
          [options](const std::string& mix) {
            options->mix.calls_procedures |= mix == "procedures";
            options->mix.is_multi_shard = mix == "multi-shard";
            if (mix == "transfer" || mix == "checkout")
              options->mix.only_type = mix == "transfer" ? kTransfer : kCheckout;
          },
          "Transaction mix")
      ->check(CLI::IsMember({"marketplace", "procedures", "multi-shard", "transfer", "checkout"}))
      ->default_str("marketplace");
  const std::map<std::string, IdRequest> id_requests{{"routed", IdRequest::kRouted},
                                                     {"unrouted", IdRequest::kUnrouted},
                                                     {"placeholder", IdRequest::kPlaceholder}};
  command
      .add_option_function<std::string>(
          "--request-ids",
          [options, id_requests](const std::string& name) {
            options->id_request = id_requests.at(name);
          },
          "Ask for the transaction id before each write")
      ->check(CLI::IsMember(id_requests));
  command.add_flag("--procedures", options->mix.calls_procedures,
                   "Run each checkout and transfer of any mix as one CALL");
  command.add_flag("--uniform", options->mix.has_uniform_keys, "Use uniform instead of Zipf keys");
  command.callback([options] {
    if (options->mix.generator_index >= options->mix.generator_count) {
      throw CLI::ValidationError("--generator-index", "must be less than --generators");
    }
    print_report(run_benchmark(*options));
  });
}

void add_tpcc_commands(CLI::App& parent) {
  CLI::App& group = *parent.add_subcommand("tpcc", "Load or run a workload like TPC-C instead");
  group.require_subcommand(1);

  CLI::App& load = *group.add_subcommand("load", "Create, distribute and fill the tables");
  load.option_defaults()->always_capture_default();
  const auto load_options = std::make_shared<TpccLoadOptions>();
  TpccSize& size = load_options->size;
  add_connection_option(load, load_options->endpoints);
  add_number(load, "--warehouses", size.warehouse_count, 1, 1e6, "Number of warehouses");
  add_number(load, "--items", size.item_count, 1, 1e5, "Number of items");
  add_number(load, "--customers", size.customer_count, 10, 1e5, "Customers per district");
  add_number(load, "-j,--threads", load_options->thread_count, 1, 1024, "Number of connections");
  load.add_flag("--drop", load_options->should_drop_tables, "First drop the workload's tables");
  load.callback([load_options] { load_tpcc_database(*load_options); });

  CLI::App& run = *group.add_subcommand("run", "Run the workload and check the result");
  run.option_defaults()->always_capture_default();
  const auto run_options = std::make_shared<RunOptions>();
  add_connection_option(run, run_options->endpoints);
  add_client_options(run, *run_options);
  run.callback([run_options] { print_report(run_tpcc_benchmark(*run_options)); });
}

}  // namespace
}  // namespace bench

void add_bench_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "bench", "Run the marketplace workload on any PostgreSQL-protocol server");
  command.require_subcommand(1);
  bench::add_load_command(command);
  bench::add_run_command(command);
  bench::add_tpcc_commands(command);
}

}  // namespace tessera
