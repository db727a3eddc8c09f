#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/bench/run_options.h"
#include "cli/bench/statistics.h"
#include "cli/bench/verification.h"

namespace tessera::bench {

// One progress interval. Latencies are in milliseconds.
struct ProgressSample {
  // Seconds from the end of the warm-up to the end of the interval.
  double time = 0;
  double commit_rate = 0;
  double p50_latency = 0;
  double p99_latency = 0;
  double max_latency = 0;
  uint64_t retry_count = 0;
  uint64_t failure_count = 0;
  uint64_t unknown_count = 0;
};

// The audits during the run.
struct AuditHistory {
  uint64_t exact_count = 0;
  uint64_t inexact_count = 0;
  // Audits that returned no result.
  uint64_t failure_count = 0;
};

struct ConsistencyCheck {
  std::string name;
  // 0 if the condition holds.
  int64_t deviation = 0;
};

struct RunReport {
  RunOptions options;
  // Those of the workload.
  std::vector<TransactionType> types;
  // 0 for the marketplace workload.
  int64_t warehouse_count = 0;
  RunStatistics statistics;
  std::vector<ProgressSample> timeline;
  AuditHistory audits;
  // Empty if the checks after the run could not be completed.
  std::optional<AuditResult> final_audit;
  std::vector<OrderCheck> order_checks;
  // The TPC-C-like workload has these instead of the previous two.
  std::vector<ConsistencyCheck> consistency_checks;

  // True if something committed, no error was unexpected and every check is exact.
  [[nodiscard]] bool has_passed() const;
};

std::string format_progress(const ProgressSample& sample);
std::string format_text_report(const RunReport& report);
std::string format_json_report(const RunReport& report);

}  // namespace tessera::bench
