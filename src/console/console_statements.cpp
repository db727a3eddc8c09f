#include "console/console_statements.h"

#include <fmt/core.h>

#include <utility>

namespace tessera {
namespace {

// Transaction ids are cast to text, because they exceed JavaScript's exact integers.
constexpr std::pair<std::string_view, std::string_view> kQueries[] = {
    {"session", R"(
      SELECT current_user AS role_name, current_database() AS database_name,
        current_setting('is_superuser')::bool AS is_superuser)"},
    {"throughput", R"(
      SELECT extract(epoch FROM started_at)::int8 AS time, xact_count, p50_ms, p99_ms, failed_count,
        is_complete
      FROM tessera_throughput ORDER BY started_at)"},
    {"nodes", R"(
      SELECT name, role, address, zone, is_alive, is_draining, is_suspected, is_abandoned,
        is_quorum_member
      FROM tessera_nodes ORDER BY role, length(name), name)"},
    // Only a leading controller updates is_alive.
    {"probed_nodes", R"(
      SELECT name, role, address, zone, is_responding AND NOT is_abandoned AS is_alive, is_draining,
        is_suspected, is_abandoned, is_alive AND NOT is_responding AS is_unreachable,
        is_responding AND NOT is_alive AND NOT is_abandoned AS is_unconfirmed, is_quorum_member
      FROM tessera_nodes JOIN tessera_node_probes USING (node_id)
      ORDER BY role, length(name), name)"},
    {"control_nodes", R"(
      SELECT name, role, address, is_alive, is_leader FROM tessera_control_nodes
      ORDER BY role, address)"},
    {"shards", R"(
      SELECT shard_id, primary_worker, replica_workers::text[] AS replica_workers, size_bytes,
        round(reads_per_second * 10) / 10 AS reads, round(writes_per_second * 10) / 10 AS writes,
        has_majority, added_replica_count
      FROM tessera_shards JOIN tessera_shard_majorities USING (shard_id) ORDER BY shard_id)"},
    {"archive", "SELECT * FROM tessera_archive"},
    {"hot_keys", R"(
      SELECT schemaname, relname, key, shard_id, reads_per_second, locks_per_second,
        waits_per_second, suggestion, advice
      FROM tessera_hot_keys
      ORDER BY waits_per_second DESC, reads_per_second + locks_per_second DESC LIMIT 8)"},
    {"prepared_xacts", R"(
      SELECT xact_id::text AS xact_id, array_agg(shard_id ORDER BY shard_id) AS shard_ids,
        extract(epoch FROM max(age))::float8 AS age, bool_and(has_coordinator) AS has_coordinator,
        count(*) OVER () AS total_count
      FROM tessera_prepared_xacts GROUP BY xact_id ORDER BY 3 DESC LIMIT 8)"},
    // pg_stat_activity is read later, when a session can have started something else.
    {"lock_waits", R"(
      SELECT waits.*, waiter.query, blocker.query AS blocking_query, blocker.state AS blocking_state
      FROM (SELECT pid, blocking_pid, blocking_xact_id::text AS blocking_xact_id, shard_id, key,
              relation::regclass::text AS relation, extract(epoch FROM age)::float8 AS age,
              xact_id::text AS xact_id, wait_count, count(*) OVER () AS total_count
            FROM (SELECT DISTINCT ON (xact_id) *, count(*) OVER (PARTITION BY xact_id) AS wait_count
                  FROM (SELECT DISTINCT ON (xact_id, shard_id) * FROM tessera_lock_waits) shards
                  ORDER BY xact_id, age DESC) oldest_waits
            ORDER BY 7 DESC LIMIT 8) waits
        LEFT JOIN pg_stat_activity waiter ON waiter.pid = waits.pid
          AND waiter.query_start < statement_timestamp()
        LEFT JOIN pg_stat_activity blocker ON blocker.pid = waits.blocking_pid
          AND (blocker.xact_start < statement_timestamp()) IS NOT FALSE
      ORDER BY waits.age DESC)"},
    {"moves", R"(
      SELECT move_id, shard_id, source_workers, target_workers, new_primary_worker, reason, phase,
        size_bytes, copied_bytes, lag_entries, error, finished_at IS NOT NULL AS is_finished,
        count(*) FILTER (WHERE finished_at IS NULL) OVER () AS active_count
      FROM tessera_moves
      ORDER BY finished_at IS NOT NULL, phase = 'queued', move_id DESC LIMIT 8)"},
    {"statements", R"(
      SELECT query, calls, total_exec_time, mean_exec_time, max_exec_time, all_worker_calls,
        suggested_index
      FROM pg_stat_statements
      WHERE query NOT LIKE 'SELECT coalesce(json_agg(console_row)%'
      ORDER BY query = '<insufficient privilege>', total_exec_time DESC LIMIT 8)"},
    {"move_shard", "SELECT tessera_move_shard($1::int8, $2::text) IS NULL AS is_null"},
    {"cancel_move", "SELECT tessera_cancel_move($1::int8) IS NULL AS is_null"},
};

}  // namespace

std::optional<std::string> find_console_statement(std::string_view name) {
  for (const auto& [query_name, query] : kQueries) {
    if (query_name != name) continue;
    return fmt::format("SELECT coalesce(json_agg(console_row), '[]') FROM ({}) console_row", query);
  }
  return std::nullopt;
}

}  // namespace tessera
