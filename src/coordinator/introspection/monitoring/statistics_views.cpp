#include "coordinator/introspection/monitoring/statistics_views.h"

#include "coordinator/introspection/monitoring/monitoring.pb.h"
#include "coordinator/introspection/system_catalogs/catalog_reader.h"
#include "coordinator/schema/access_control/role_directory.h"
#include "coordinator/schema/catalog/invalidation.h"
#include "coordinator/state/session_context.h"
#include "types/time_zone.h"

namespace tessera {
namespace {

using proto::StatementStatisticsResponse;
using proto::TransactionHistoryResponse;

constexpr Duration kResponseTimeout = 2s;
constexpr int64_t kMicrosecondsPerSecond = 1'000'000;

template <typename Response, typename Request>
Task<> query_coordinator_loop(RpcPeer& peer, const Request& request,
                              absl::FunctionRef<void(const Response&)> consume_response,
                              size_t& failure_count) {
  const auto result = co_await peer.call_method<Response>(request, kResponseTimeout);
  if (result.status == RpcStatus::kOk) {
    consume_response(result.response);
  } else {
    ++failure_count;
  }
}

// Passes the response of each coordinator loop to `consume_response` as it arrives. Warns the
// client of `caller` if a loop does not respond.
template <typename Response, typename Request>
Task<> query_coordinators(SessionContext& caller, Request request,
                          absl::FunctionRef<void(const Response&)> consume_response) {
  size_t failure_count = 0;
  co_await call_coordinators(caller.loop.rpc_node, caller.loop.cluster_view, [&](RpcPeer& peer) {
    return query_coordinator_loop(peer, request, consume_response, failure_count);
  });
  if (failure_count == 0) co_return;
  caller.send_notice(
      NoticeSeverity::kWarning,
      {SqlState::kWarning, "skipped {} coordinator threads that did not respond", failure_count});
}

StatementStatistics::Key decode_key(const proto::StatementKey& key) {
  return {key.role_oid(), key.database_oid(), key.query_id()};
}

void encode_key(const StatementStatistics::Key& key, proto::StatementKey& message) {
  message.set_role_oid(std::get<0>(key));
  message.set_database_oid(std::get<1>(key));
  message.set_query_id(std::get<2>(key));
}

StatementStatisticsResponse describe_statements(const StatementStatistics& statistics) {
  StatementStatisticsResponse response;
  for (const auto& [key, entry] : statistics.get_entries()) {
    auto& statement = *response.add_statements();
    encode_key(key, *statement.mutable_key());
    statement.set_text(entry.text);
    statement.set_call_count(entry.counters.call_count);
    statement.set_row_count(entry.counters.row_count);
    statement.set_total_time(entry.counters.total_time);
    statement.set_squared_time_sum(entry.counters.squared_time_sum);
    statement.set_min_time(entry.counters.min_time);
    statement.set_max_time(entry.counters.max_time);
    statement.set_all_worker_call_count(entry.counters.all_worker_call_count);
    statement.set_suggested_index(entry.suggested_index);
  }
  return response;
}

Task<> write_statements(SessionContext& caller, SystemRows& rows) {
  const RoleRights rights = co_await caller.access.load_rights();
  std::map<StatementStatistics::Key, StatementStatistics::Entry> entries;
  const auto merge_response = [&](const StatementStatisticsResponse& response) {
    for (const auto& statement : response.statements()) {
      StatementStatistics::Entry& entry = entries[decode_key(statement.key())];
      if (entry.text.empty()) entry.text = statement.text();
      entry.counters.merge_counters({statement.call_count(), statement.row_count(),
                                     statement.total_time(), statement.squared_time_sum(),
                                     statement.min_time(), statement.max_time(),
                                     statement.all_worker_call_count()});
      if (entry.suggested_index.empty()) entry.suggested_index = statement.suggested_index();
    }
  };
  co_await query_coordinators<StatementStatisticsResponse>(
      caller, proto::StatementStatisticsRequest(), merge_response);
  for (const auto& [key, entry] : entries) {
    const auto& [role_oid, database_oid, query_id] = key;
    const StatementCounters& counters = entry.counters;
    rows.add_row(
        {{"userid", role_oid},
         {"dbid", database_oid},
         {"query", "<insufficient privilege>"},
         {"calls", counters.call_count},
         {"total_exec_time", counters.total_time},
         {"min_exec_time", counters.min_time},
         {"max_exec_time", counters.max_time},
         {"mean_exec_time", counters.total_time / static_cast<double>(counters.call_count)},
         {"stddev_exec_time", counters.compute_standard_deviation()},
         {"rows", counters.row_count},
         {"all_worker_calls", counters.all_worker_call_count}});
    if (role_oid != rights.get_role_oid() && !rights.has_rights_of(kReadAllStatsRoleOid)) continue;
    rows.set_fields({{"queryid", query_id}, {"query", entry.text}});
    if (!entry.suggested_index.empty())
      rows.set_fields({{"suggested_index", entry.suggested_index}});
  }
}

int64_t read_current_second(const LoopContext& loop) {
  const auto nanoseconds = static_cast<int64_t>(loop.event_loop.get_wall_time());
  return convert_unix_nanoseconds_to_timestamp(nanoseconds) / kMicrosecondsPerSecond;
}

TransactionHistoryResponse describe_history(const LoopContext& loop, int64_t start_second) {
  TransactionHistoryResponse response;
  const int64_t current_second = read_current_second(loop);
  response.set_start_age_seconds(current_second - start_second);
  for (uint32_t age = 1; age <= TransactionHistory::kSecondCount; ++age) {
    const auto* histogram = loop.transaction_history.find_histogram(current_second - age);
    if (histogram == nullptr) continue;
    auto& second = *response.add_seconds();
    second.set_age_seconds(age);
    second.set_failed_count(histogram->failed_count);
    second.mutable_counts()->Assign(histogram->counts.begin(), histogram->counts.end());
  }
  return response;
}

// Includes the coordinators that are down.
size_t count_coordinator_loops(const ClusterMap& cluster_map) {
  size_t loop_count = 0;
  for (const auto& [node_id, node] : cluster_map.nodes) {
    if (node.role == NodeRole::kCoordinator) loop_count += node.loop_count;
  }
  return loop_count;
}

Task<> write_throughput(SessionContext& caller, SystemRows& rows) {
  const TimePoint start_time = caller.loop.event_loop.get_time();
  int64_t current_second = read_current_second(caller.loop);
  // By age in seconds.
  std::vector<DurationHistogram> histograms(TransactionHistory::kSecondCount + 1);
  // The seconds from this age on can lack the transactions of a coordinator.
  int64_t incomplete_age = INT64_MAX;
  size_t response_count = 0;
  const auto merge_response = [&](const TransactionHistoryResponse& response) {
    ++response_count;
    incomplete_age = std::min(incomplete_age, response.start_age_seconds());
    for (const auto& second : response.seconds()) {
      if (second.age_seconds() >= histograms.size()) continue;
      auto& counts = histograms[second.age_seconds()].counts;
      std::ranges::transform(counts, second.counts(), counts.begin(), std::plus());
      histograms[second.age_seconds()].failed_count += second.failed_count();
    }
  };
  co_await query_coordinators<TransactionHistoryResponse>(
      caller, proto::TransactionHistoryRequest(), merge_response);
  // The ages in a response that was made in a later second are not relative to `current_second`.
  if (const int64_t second = read_current_second(caller.loop);
      second != current_second && caller.loop.event_loop.get_time() - start_time < 1s) {
    current_second = second;
    std::ranges::fill(histograms, DurationHistogram());
    incomplete_age = INT64_MAX;
    response_count = 0;
    co_await query_coordinators<TransactionHistoryResponse>(
        caller, proto::TransactionHistoryRequest(), merge_response);
  }
  if (response_count < count_coordinator_loops(caller.loop.cluster_view.get_map()))
    incomplete_age = 0;
  for (int64_t age = TransactionHistory::kSecondCount; age > 0; --age) {
    const DurationHistogram& histogram = histograms[age];
    const uint64_t count = histogram.count_transactions();
    const auto estimate_quantile = [&](double fraction) {
      if (count == 0) return Value();
      return Value::from_float(std::round(histogram.estimate_quantile_microseconds(fraction)) /
                               1e3);
    };
    rows.add_values({(current_second - age) * kMicrosecondsPerSecond, count, estimate_quantile(0.5),
                     estimate_quantile(0.99), histogram.failed_count, age < incomplete_age});
  }
}

proto::UsageResponse describe_usage(LoopContext& loop) {
  proto::UsageResponse response;
  for (const auto& [key, count] : loop.statement_recorder.get_usage().get_counts()) {
    auto& counter = *response.add_counters();
    counter.set_oid(key.first);
    counter.set_event(static_cast<uint32_t>(key.second));
    counter.set_count(count);
  }
  for (const SessionActivity* activity : loop.sessions) {
    if (activity->terminate_session)
      ++(*response.mutable_session_counts())[activity->get_session().catalog.get_database_oid()];
  }
  return response;
}

using UsageEvent = UsageCounters::Event;

struct ClusterUsage {
  UsageCounters::Counts counts;
  std::map<uint32_t, uint32_t> session_counts;
};

Task<ClusterUsage> fetch_usage(SessionContext& caller) {
  ClusterUsage usage;
  const auto merge_response = [&](const proto::UsageResponse& response) {
    for (const auto& counter : response.counters())
      usage.counts[{counter.oid(), static_cast<UsageEvent>(counter.event())}] += counter.count();
    for (const auto& [oid, count] : response.session_counts()) usage.session_counts[oid] += count;
  };
  co_await query_coordinators<proto::UsageResponse>(caller, proto::UsageRequest(), merge_response);
  co_return usage;
}

Task<> write_database_usage(SessionContext& caller, SystemRows& rows) {
  ClusterUsage usage = co_await fetch_usage(caller);
  for (const DescriptorPtr& database : co_await caller.system_catalog.list_databases()) {
    const uint32_t oid = database->oid;
    rows.add_values({oid, database->name, usage.session_counts[oid],
                     usage.counts[{oid, UsageEvent::kCommit}],
                     usage.counts[{oid, UsageEvent::kRollback}]});
  }
}

Task<> write_table_usage(SessionContext& caller, SystemRows& rows) {
  ClusterUsage usage = co_await fetch_usage(caller);
  const auto catalog = co_await caller.system_catalog.load_relation_reader();
  const auto& relations = catalog->get_objects().relations;
  std::map<uint32_t, uint64_t> index_scan_counts;
  for (const auto& [oid, index] : relations) {
    if (index.kind == RelationObject::Kind::kIndex)
      index_scan_counts[index.descriptor->oid] += usage.counts[{oid, UsageEvent::kIndexScan}];
  }
  for (const auto& [oid, table] : relations) {
    if (table.kind != RelationObject::Kind::kTable || table.is_system()) continue;
    rows.add_values(
        {oid, table.schema->name, table.name, usage.counts[{oid, UsageEvent::kSequentialScan}]});
    if (index_scan_counts.contains(oid)) rows.set_fields({{"idx_scan", index_scan_counts[oid]}});
  }
}

Task<> write_index_usage(SessionContext& caller, SystemRows& rows) {
  ClusterUsage usage = co_await fetch_usage(caller);
  const auto catalog = co_await caller.system_catalog.load_relation_reader();
  for (const auto& [oid, index] : catalog->get_objects().relations) {
    if (index.kind != RelationObject::Kind::kIndex || index.is_system()) continue;
    rows.add_values({index.descriptor->oid, oid, index.schema->name, index.descriptor->name,
                     index.name, usage.counts[{oid, UsageEvent::kIndexScan}]});
  }
}

}  // namespace

void register_statistics_handlers(LoopContext& loop) {
  RpcNode& rpc_node = loop.rpc_node;
  StatementStatistics& statistics = loop.statement_recorder.get_statistics();
  rpc_node.register_handler<proto::StatementStatisticsRequest>(
      [&](const proto::StatementStatisticsRequest& /*request*/, RpcCaller caller) {
        rpc_node.send_response(caller, describe_statements(statistics));
      });
  rpc_node.register_handler<proto::UsageRequest>(
      [&](const proto::UsageRequest& /*request*/, RpcCaller caller) {
        rpc_node.send_response(caller, describe_usage(loop));
      });
  rpc_node.register_handler<proto::StatementResetRequest>(
      [&](const proto::StatementResetRequest& request, RpcCaller caller) {
        statistics.remove_entries(decode_key(request.pattern()));
        rpc_node.send_response(caller, StatementStatisticsResponse());
      });
  rpc_node.register_handler<proto::TransactionHistoryRequest>(
      [&, start_second = read_current_second(loop)](
          const proto::TransactionHistoryRequest& /*request*/, RpcCaller caller) {
        rpc_node.send_response(caller, describe_history(loop, start_second));
      });
}

Task<> reset_statement_statistics(SessionContext& caller, StatementStatistics::Key pattern) {
  (co_await caller.access.load_rights()).require_superuser("call pg_stat_statements_reset");
  proto::StatementResetRequest request;
  encode_key(pattern, *request.mutable_pattern());
  const auto ignore_response = [](const StatementStatisticsResponse& /*response*/) {};
  co_await query_coordinators<StatementStatisticsResponse>(caller, request, ignore_response);
}

void add_statistics_views(SystemTableList& list) {
  list.add_session_view(
      "pg_stat_statements",
      "userid oid, dbid oid, toplevel bool=t, queryid int8, query text, calls int8, "
      "total_exec_time float8, min_exec_time float8, max_exec_time float8, mean_exec_time float8, "
      "stddev_exec_time float8, rows int8, all_worker_calls int8, suggested_index text",
      write_statements);
  list.add_session_view(
      "pg_stat_user_tables",
      "relid oid, schemaname name, relname name, seq_scan int8, seq_tup_read int8, "
      "idx_scan int8, idx_tup_fetch int8, n_tup_ins int8, n_tup_upd int8, n_tup_del int8, "
      "n_tup_hot_upd int8, n_live_tup int8, n_dead_tup int8, n_mod_since_analyze int8, "
      "n_ins_since_vacuum int8, last_vacuum timestamptz, last_autovacuum timestamptz, "
      "last_analyze timestamptz, last_autoanalyze timestamptz, vacuum_count int8, "
      "autovacuum_count int8, analyze_count int8, autoanalyze_count int8",
      write_table_usage);
  list.add_session_view(
      "pg_stat_user_indexes",
      "relid oid, indexrelid oid, schemaname name, relname name, indexrelname name, "
      "idx_scan int8, idx_tup_read int8, idx_tup_fetch int8",
      write_index_usage);
  list.add_session_view(
      "pg_stat_database",
      "datid oid, datname name, numbackends int4, xact_commit int8, xact_rollback int8, blks_read "
      "int8, "
      "blks_hit int8, tup_returned int8, tup_fetched int8, tup_inserted int8, tup_updated int8, "
      "tup_deleted int8, conflicts int8, temp_files int8, temp_bytes int8, deadlocks int8, "
      "checksum_failures int8, checksum_last_failure timestamptz, blk_read_time float8, "
      "blk_write_time float8, session_time float8, active_time float8, idle_in_transaction_time "
      "float8, "
      "sessions int8, sessions_abandoned int8, sessions_fatal int8, sessions_killed int8, "
      "stats_reset timestamptz",
      write_database_usage);
  list.add_session_view("tessera_throughput",
                        "started_at timestamptz, xact_count int8, p50_ms float8, p99_ms float8, "
                        "failed_count int8, is_complete bool",
                        write_throughput);
}

}  // namespace tessera
