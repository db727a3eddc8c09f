#include "coordinator/commands/explain_runner.h"

#include <absl/strings/ascii.h>

#include <map>

#include "common/allocation_tracking.h"
#include "coordinator/execution/execute_statement.h"
#include "coordinator/execution/statement_locks.h"
#include "coordinator/schema/statistics/planning_statistics.h"
#include "coordinator/state/session_computation.h"
#include "sql/executor/explain.h"
#include "sql/executor/plan_statistics.h"
#include "sql/planner/index_advice.h"
#include "sql/planner/plan_estimates.h"

namespace tessera {
namespace {

using Flags = std::map<std::string_view, std::optional<bool>>;

// Plans have no buffers or further detail, so those options change nothing.
Flags parse_options(std::span<const ast::Option> options) {
  Flags flags = {{"analyze", {}}, {"verbose", {}}, {"costs", {}},  {"settings", {}},
                 {"buffers", {}}, {"wal", {}},     {"timing", {}}, {"summary", {}}};
  for (const ast::Option& option : options) {
    if (option.name == "format") {
      if (option.value == "text" || option.value == "json") continue;
      throw SqlError(SqlState::kFeatureNotSupported, "EXPLAIN option FORMAT {} is not supported",
                     absl::AsciiStrToUpper(option.value.value_or("")));
    }
    const auto flag = flags.find(option.name);
    if (flag == flags.end()) {
      throw SqlError(SqlState::kSyntaxError, R"(unrecognized EXPLAIN option "{}")", option.name);
    }
    flag->second = parse_boolean_word(option.value.value_or("true"));
    if (!flag->second) {
      throw SqlError(SqlState::kSyntaxError, "{} requires a Boolean value", option.name);
    }
  }
  for (const char* name : {"timing", "wal"}) {
    if (flags[name] != true || flags["analyze"] == true) continue;
    throw SqlError(SqlState::kInvalidParameterValue, "EXPLAIN option {} requires ANALYZE",
                   absl::AsciiStrToUpper(name));
  }
  return flags;
}

}  // namespace

bool is_json_format(const ast::ExplainStatement& statement) {
  bool is_json = false;
  for (const ast::Option& option : statement.options) {
    if (option.name == "format") is_json = option.value == "json";
  }
  return is_json;
}

Task<std::vector<Row>> run_explain(SessionContext& session, StatementCompiler& compiler,
                                   const ast::ExplainStatement& statement, Portal& target) {
  Flags flags = parse_options(statement.options);
  if (!target.statement->compiled->plan) {
    throw SqlError(SqlState::kFeatureNotSupported,
                   "EXPLAIN of a utility statement is not supported");
  }
  co_await compiler.refresh_statement(*target.statement);
  co_await lock_query_tables(session, compiler, *target.statement, /*locks_all=*/false);
  PlanStatistics statistics;
  const TimePoint start_time = session.get_time();
  if (flags["analyze"] == true) {
    target.statistics = &statistics;
    DiscardingRowSink sink;
    co_await execute_statement(session, compiler, target, sink);
  }
  ExplainOptions options{target.statistics, flags["timing"] != false};
  if (target.statistics != nullptr && flags["summary"] != false)
    options.execution_time = session.get_time() - start_time;
  const StatementPlan& plan =
      statistics.plan ? *statistics.plan : *target.statement->compiled->plan;
  if (flags["costs"] != false) {
    PlanningStatistics table_statistics(session.loop);
    for (const DescriptorPtr& table : plan.relations) table_statistics.find_statistics(table);
    co_await table_statistics.refresh_statistics();
    BindingContext context = session.create_binding_context({});
    context.statistics = &table_statistics;
    options.estimates = estimate_plan_rows(plan, context);
    options.suggested_indexes = suggest_global_indexes(plan, context);
  }
  const uint32_t shard_count = session.loop.cluster_view.get_shard_count();
  std::vector<Row> rows;
  co_await run_session_computation(session, [&] {
    const std::vector<std::string> lines =
        is_json_format(statement) ? std::vector{explain_plan_as_json(plan, shard_count, options)}
                                  : explain_plan(plan, shard_count, options);
    for (const std::string& line : lines) {
      check_allocations(line.size());
      rows.push_back({Value::from_string(line)});
    }
  });
  co_return rows;
}

}  // namespace tessera
