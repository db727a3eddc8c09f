#include "cli/bench/report.h"

#include <fmt/core.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace tessera::bench {
namespace {

using Json = nlohmann::ordered_json;

double get_commit_rate(const TransactionStatistics& statistics, const RunOptions& options) {
  return static_cast<double>(statistics.commit_count) / options.duration;
}

std::string format_table_row(std::string_view name, const TransactionStatistics& statistics,
                             const RunOptions& options) {
  const LatencyHistogram& latencies = statistics.latencies;
  return fmt::format("{:12} {:9.0f} {:9.2f} {:9.2f} {:9.2f} {:9.2f} {:8} {:7} {:8}\n", name,
                     get_commit_rate(statistics, options), latencies.get_quantile(0.5),
                     latencies.get_quantile(0.99), latencies.get_quantile(0.999),
                     latencies.get_quantile(1), statistics.retry_count, statistics.failure_count,
                     statistics.unknown_count);
}

std::string format_checks(const RunReport& report) {
  std::string text;
  if (report.options.audit_interval > 0) {
    text += fmt::format("audits during the run: {} exact, {} inexact, {} without a result\n",
                        report.audits.exact_count, report.audits.inexact_count,
                        report.audits.failure_count);
  }
  if (report.final_audit) {
    text += fmt::format("audit: {}|{} ({})\n", report.final_audit->money_difference,
                        report.final_audit->ticket_difference,
                        report.final_audit->is_exact() ? "exact" : "MISMATCH");
  }
  for (const OrderCheck& check : report.order_checks) {
    text += fmt::format("{} orders: {} acknowledged + {} of {} unknown, {} stored ({})\n",
                        kTransactionTraits[check.type].name, check.acknowledged_count,
                        check.stored_unknown_count, check.unknown_count, check.stored_count,
                        check.is_exact ? "exact" : "MISMATCH");
  }
  for (const auto& [name, deviation] : report.consistency_checks) {
    text += fmt::format("{}: {}\n", name,
                        deviation == 0 ? "exact" : fmt::format("MISMATCH by {}", deviation));
  }
  return text;
}

Json make_statistics_json(const TransactionStatistics& statistics, const RunOptions& options) {
  return {{"tps", get_commit_rate(statistics, options)},
          {"p50_ms", statistics.latencies.get_quantile(0.5)},
          {"p99_ms", statistics.latencies.get_quantile(0.99)},
          {"p999_ms", statistics.latencies.get_quantile(0.999)},
          {"max_ms", statistics.latencies.get_quantile(1)},
          {"commits", statistics.commit_count},
          {"retries", statistics.retry_count},
          {"failed", statistics.failure_count},
          {"unknown", statistics.unknown_count}};
}

// Connection strings are omitted because they can hold passwords.
Json make_options_json(const RunReport& report) {
  const RunOptions& options = report.options;
  Json json{{"protocol", options.protocol},    {"clients", options.client_count},
            {"threads", options.thread_count}, {"rate", options.offered_rate},
            {"duration", options.duration},    {"warmup", options.warmup_duration}};
  if (report.warehouse_count > 0) {
    json.update({{"mix", "tpcc"}, {"warehouses", report.warehouse_count}});
    return json;
  }
  json.update({{"mix", options.mix.only_type ? kTransactionTraits[*options.mix.only_type].name
                       : options.mix.is_multi_shard   ? "multi-shard"
                       : options.mix.calls_procedures ? "procedures"
                                                      : "marketplace"},
               {"uniform", options.mix.has_uniform_keys},
               {"buyers", options.mix.size.buyer_count},
               {"listings", options.mix.size.listing_count},
               {"sellers", options.mix.size.seller_count}});
  return json;
}

}  // namespace

bool RunReport::has_passed() const {
  return statistics.get_measured_total().commit_count > 0 && statistics.errors.empty() &&
         audits.inexact_count == 0 &&
         (final_audit ? final_audit->is_exact() : !consistency_checks.empty()) &&
         std::ranges::none_of(consistency_checks, &ConsistencyCheck::deviation) &&
         std::ranges::all_of(order_checks, &OrderCheck::is_exact);
}

std::string format_progress(const ProgressSample& sample) {
  return fmt::format(
      "{:6.1f} s {:8.0f} tps   p50 {:.2f}  p99 {:.2f}  max {:.2f} ms   {} retries, {} failed, "
      "{} unknown{}",
      sample.time, sample.commit_rate, sample.p50_latency, sample.p99_latency, sample.max_latency,
      sample.retry_count, sample.failure_count, sample.unknown_count,
      sample.time <= 0 ? " (warm-up)" : "");
}

std::string format_text_report(const RunReport& report) {
  const RunStatistics& statistics = report.statistics;
  std::string text =
      fmt::format("{:12} {:>9} {:>9} {:>9} {:>9} {:>9} {:>8} {:>7} {:>8}\n", "transaction", "tps",
                  "p50 ms", "p99 ms", "p99.9 ms", "max ms", "retries", "failed", "unknown");
  for (const TransactionType type : report.types) {
    if (report.options.mix.only_type && type != *report.options.mix.only_type) continue;
    text +=
        format_table_row(kTransactionTraits[type].name, statistics.measured[type], report.options);
  }
  text += format_table_row("total", statistics.get_measured_total(), report.options) + "\n";
  if (statistics.unstarted_count > 0) {
    text += fmt::format("behind the offered rate at the end: about {} transactions not started\n",
                        statistics.unstarted_count);
  }
  if (statistics.disconnect_count > 0) {
    text += fmt::format("connections lost: {}\n", statistics.disconnect_count);
  }
  for (const auto& [sqlstate, error] : statistics.errors) {
    text += fmt::format("unexpected SQLSTATE {}, {} times: {}\n", sqlstate, error.count,
                        error.first_message);
  }
  return text + format_checks(report) + (report.has_passed() ? "PASSED" : "FAILED");
}

std::string format_json_report(const RunReport& report) {
  const RunStatistics& statistics = report.statistics;
  Json json{{"passed", report.has_passed()},
            {"options", make_options_json(report)},
            {"total", make_statistics_json(statistics.get_measured_total(), report.options)},
            {"transactions", Json::object()},
            {"not_started", statistics.unstarted_count},
            {"connections_lost", statistics.disconnect_count},
            {"errors", Json::object()},
            {"audits_during_run",
             {{"exact", report.audits.exact_count},
              {"inexact", report.audits.inexact_count},
              {"failed", report.audits.failure_count}}},
            {"audit", nullptr},
            {"orders", Json::object()},
            {"timeline", Json::array()}};
  for (const TransactionType type : report.types) {
    json["transactions"][std::string(kTransactionTraits[type].name)] =
        make_statistics_json(statistics.measured[type], report.options);
  }
  for (const auto& [sqlstate, error] : statistics.errors) {
    json["errors"][sqlstate] = {{"count", error.count}, {"message", error.first_message}};
  }
  if (report.final_audit) {
    json["audit"] = {{"money_difference", report.final_audit->money_difference},
                     {"ticket_difference", report.final_audit->ticket_difference}};
  }
  for (const OrderCheck& check : report.order_checks) {
    json["orders"][std::string(kTransactionTraits[check.type].name)] = {
        {"acknowledged", check.acknowledged_count},
        {"unknown", check.unknown_count},
        {"unknown_stored", check.stored_unknown_count},
        {"stored", check.stored_count},
        {"exact", check.is_exact}};
  }
  for (const auto& [name, deviation] : report.consistency_checks) json["checks"][name] = deviation;
  for (const ProgressSample& sample : report.timeline) {
    json["timeline"].push_back({{"time", sample.time},
                                {"tps", sample.commit_rate},
                                {"p50_ms", sample.p50_latency},
                                {"p99_ms", sample.p99_latency},
                                {"max_ms", sample.max_latency},
                                {"retries", sample.retry_count},
                                {"failed", sample.failure_count},
                                {"unknown", sample.unknown_count}});
  }
  return json.dump(2, ' ', false, Json::error_handler_t::replace);
}

}  // namespace tessera::bench
