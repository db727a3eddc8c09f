#pragma once

#include "coordinator/introspection/monitoring/statement_statistics.h"
#include "coordinator/introspection/monitoring/usage_counters.h"
#include "runtime/event_loop.h"

namespace tessera {

struct PreparedStatement;
struct SessionContext;

// One Execute message or statement of a Query that has succeeded.
struct StatementRun {
  TimePoint start_time;
  // It has fetched more rows of a suspended portal.
  bool is_continuation = false;
  uint64_t row_count = 0;
};

// Feeds the statistics views and the slow-query log from the sessions of one event loop.
class StatementRecorder {
 public:
  void record_run(const SessionContext& session, const PreparedStatement& statement,
                  const StatementRun& run);
  StatementStatistics& get_statistics() { return statistics_; }
  UsageCounters& get_usage() { return usage_; }

 private:
  // A failover delays the statements of thousands of sessions at once, and logging blocks the loop.
  static constexpr int kMaxRecordCountPerSecond = 100;

  // Returns false if the rate limit suppresses a record of the slow-query log.
  bool admit_log_record(TimePoint now);

  StatementStatistics statistics_;
  UsageCounters usage_;
  TimePoint log_window_end_time_;
  int window_record_count_ = 0;
  // Since the last record.
  int64_t suppressed_record_count_ = 0;
};

}  // namespace tessera
