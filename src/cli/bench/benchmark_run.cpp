#include "cli/bench/benchmark_run.h"

#include <fmt/core.h>

#include <deque>
#include <future>
#include <thread>

#include "cli/bench/client_group.h"
#include "cli/bench/workload_files.h"
#include "runtime/process_runtime.h"

namespace tessera::bench {
namespace {

// "tessera" in ASCII.
constexpr int64_t kProcedureLockKey = 0x74657373657261;
// PostgreSQL fails one of two concurrent runs that replace the same procedure. A replacement also
// pauses the calls of the generators that have started.
constexpr std::string_view kCreateProcedures = R"(SELECT pg_advisory_xact_lock({0});
  DO $setup$ BEGIN
    IF (SELECT count(DISTINCT proname) < 2 FROM pg_proc
        WHERE proname IN ('checkout', 'transfer') AND prosrc <> '' AND pg_function_is_visible(oid)
          AND strpos($file${1}$file$, prosrc) > 0) THEN
      {1}
    END IF;
  END $setup$)";

// Calls `function` for each group on its own thread.
template <typename Function>
auto start_threads(std::deque<ClientGroup>& groups, Function function) {
  std::vector<std::future<std::invoke_result_t<Function, ClientGroup&>>> futures;
  futures.reserve(groups.size());
  for (ClientGroup& group : groups) {
    futures.push_back(std::async(std::launch::async, function, std::ref(group)));
  }
  return futures;
}

// Audits through each endpoint in turn.
AuditHistory run_periodic_audits(const RunOptions& options, const RunSchedule& schedule) {
  AuditHistory history;
  const Clock::duration interval = to_duration(options.audit_interval);
  if (options.audit_interval == 0) return history;
  for (size_t audit_index = 0; Clock::now() + interval < schedule.end_time; ++audit_index) {
    std::this_thread::sleep_for(interval);
    try {
      const AuditResult audit = Verifier(options, audit_index).run_audit(options.mix.size);
      ++(audit.is_exact() ? history.exact_count : history.inexact_count);
      if (!audit.is_exact()) {
        fmt::print(stderr, "inexact audit: {}|{}\n", audit.money_difference,
                   audit.ticket_difference);
      }
    } catch (const std::runtime_error& error) {
      ++history.failure_count;
      fmt::print(stderr, "could not audit: {}\n", error.what());
    }
  }
  return history;
}

std::vector<ProgressSample> sample_progress(std::deque<ClientGroup>& groups,
                                            const RunSchedule& schedule, Clock::duration interval) {
  std::vector<ProgressSample> timeline;
  if (interval == Clock::duration::zero()) return timeline;
  Clock::time_point previous_time = schedule.start_time;
  for (Clock::time_point time = schedule.start_time + interval; time <= schedule.end_time;
       time += interval) {
    std::this_thread::sleep_until(time);
    TransactionStatistics total;
    for (ClientGroup& group : groups) total.merge_statistics(group.take_interval_statistics());
    const Clock::time_point now = Clock::now();
    const Seconds elapsed = now - std::exchange(previous_time, now);
    timeline.push_back({Seconds(time - schedule.measurement_start_time).count(),
                        static_cast<double>(total.commit_count) / elapsed.count(),
                        total.latencies.get_quantile(0.5), total.latencies.get_quantile(0.99),
                        total.latencies.get_quantile(1), total.retry_count, total.failure_count,
                        total.unknown_count});
    fmt::print(stderr, "{}\n", format_progress(timeline.back()));
  }
  return timeline;
}

}  // namespace

void run_clients(const Workload& workload, RunReport& report) {
  raise_descriptor_limit();
  RunOptions& options = report.options;
  options.thread_count = std::min(options.thread_count, options.client_count);
  Connector connector(options.endpoints);
  std::deque<ClientGroup> groups;
  for (size_t index = 0; index < options.thread_count; ++index) {
    groups.emplace_back(options, workload, connector, index);
  }
  for (auto& future : start_threads(groups, &ClientGroup::connect_clients)) future.get();

  RunSchedule schedule{.start_time = Clock::now()};
  schedule.measurement_start_time = schedule.start_time + to_duration(options.warmup_duration);
  schedule.end_time = schedule.measurement_start_time + to_duration(options.duration);
  auto results =
      start_threads(groups, [&](ClientGroup& group) { return group.run_transactions(schedule); });
  auto audits = std::async(std::launch::async, run_periodic_audits, options, schedule);
  report.timeline = sample_progress(groups, schedule, to_duration(options.progress_interval));
  for (auto& result : results) report.statistics.merge_statistics(result.get());
  report.audits = audits.get();
}

RunReport run_benchmark(RunOptions options) {
  Verifier verifier(options);
  options.mix.size = verifier.complete_data_size(options.mix.size);
  if (options.mix.calls_procedures) {
    ControlSession(options.endpoints)
        .query_with_retries(
            fmt::format(kCreateProcedures, kProcedureLockKey, get_workload_file("procedures.sql")),
            Seconds(options.timeout));
  }
  const OrderTotalsByType initial_totals = verifier.read_order_totals();
  RunReport report{
      .options = std::move(options),
      .types = {kCheckout, kTransfer, kGetOrder, kListOrders, kCreateOrder, kUpdateOrder}};
  const auto create_source = [mix = report.options.mix](uint64_t seed) {
    return std::make_unique<TransactionGenerator>(mix, seed);
  };
  run_clients(
      {read_scripts(report.options.id_request, report.options.mix.calls_procedures), create_source},
      report);
  try {
    report.order_checks = verifier.check_orders(initial_totals, report.statistics);
    report.final_audit = verifier.run_audit(report.options.mix.size);
  } catch (const std::runtime_error& error) {
    fmt::print(stderr, "could not check the database: {}\n", error.what());
  }
  return report;
}

}  // namespace tessera::bench
