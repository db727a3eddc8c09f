#include "coordinator/introspection/monitoring/statement_recorder.h"

#include <fmt/ranges.h>

#include <bit>

#include "common/logging.h"
#include "coordinator/execution/statement_compiler.h"
#include "coordinator/schema/statistics/planning_statistics.h"
#include "sql/parser/normalization.h"
#include "sql/planner/index_advice.h"

namespace tessera {
namespace {

std::string_view get_statement_text(const PreparedStatement& statement) {
  if (!statement.literal_text.empty()) return statement.literal_text;
  const CompiledStatement& compiled = *statement.compiled;
  return std::string_view(compiled.source->text)
      .substr(compiled.syntax->source_offset, compiled.syntax->source_length);
}

// The suggestion is renewed at growing intervals, because statistics arrive and change.
void record_index_advice(const SessionContext& session, const StatementPlan& plan,
                         StatementStatistics::Entry& entry) {
  constexpr uint64_t kMaxInterval = 256;
  if (!asks_all_workers(plan)) return entry.suggested_index.clear();
  const uint64_t call_count = ++entry.counters.all_worker_call_count;
  if (!std::has_single_bit(call_count) && call_count % kMaxInterval != 0) return;
  PlanningStatistics statistics(session.loop);
  entry.suggested_index =
      fmt::to_string(fmt::join(suggest_global_indexes(plan, {.statistics = &statistics}), "; "));
}

}  // namespace

void StatementRecorder::record_run(const SessionContext& session,
                                   const PreparedStatement& statement, const StatementRun& run) {
  const CompiledStatement& compiled = *statement.compiled;
  if (compiled.syntax == nullptr) return;
  const TimePoint now = session.get_time();
  const Duration duration = now - run.start_time;
  const double milliseconds = std::chrono::duration<double, std::milli>(duration).count();

  const RoleIdentity& role = session.settings.get_current_role();
  StatementStatistics::Key key{role.oid, session.catalog.get_database_oid(), compiled.query_id};
  StatementStatistics::Entry* entry = statistics_.find_entry(key);
  if (entry == nullptr) {
    NormalizedStatement normalized = normalize_statement(get_statement_text(statement));
    std::get<2>(key) = compiled.query_id = normalized.query_id;
    entry = statistics_.find_entry(key);
    if (entry == nullptr) entry = &statistics_.insert_entry(key, std::move(normalized.text));
  }
  ++entry->usage;
  // A reset can have removed the call that this run continues.
  if (run.is_continuation && entry->counters.call_count > 0) {
    entry->counters.add_continuation(milliseconds, run.row_count);
  } else {
    entry->counters.add_call(milliseconds, run.row_count);
    if (compiled.plan) record_index_advice(session, *compiled.plan, *entry);
  }

  const Duration threshold = session.settings.get_values().slow_statement_duration;
  if (duration < threshold || !admit_log_record(now)) return;
  log_record(spdlog::level::warn, "slow statement",
             {{"duration_ms", std::round(milliseconds * 1000) / 1000},
              {"rows", static_cast<int64_t>(run.row_count)},
              {"pid", int64_t{session.process_id}},
              {"user", role.name},
              {"database", session.catalog.get_database_name()},
              {"application_name", session.settings.get_setting("application_name")},
              {"queryid", std::to_string(static_cast<int64_t>(compiled.query_id))},
              {"query", entry->text},
              {"suppressed_count", std::exchange(suppressed_record_count_, 0)}});
}

bool StatementRecorder::admit_log_record(TimePoint now) {
  if (now >= log_window_end_time_) {
    log_window_end_time_ = now + 1s;
    window_record_count_ = 0;
  }
  if (++window_record_count_ <= kMaxRecordCountPerSecond) return true;
  ++suppressed_record_count_;
  return false;
}

}  // namespace tessera
