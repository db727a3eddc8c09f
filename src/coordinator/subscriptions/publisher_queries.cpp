#include "coordinator/subscriptions/publisher_queries.h"

#include <absl/strings/str_join.h>
#include <absl/strings/str_replace.h>

#include "coordinator/schema/catalog/session_catalog.h"
#include "sql/functions/quoting.h"

namespace tessera {
namespace {

constexpr int kFirstVersionWithRowFilters = 150000;

std::string join_quoted_literals(const std::vector<std::string>& texts) {
  return absl::StrJoin(texts, ", ", [](std::string* output, const std::string& text) {
    *output += quote_literal(text);
  });
}

// Also rejects a result that has fewer than `column_count` columns.
Task<PublisherConnection::Rows> fetch_publisher_rows(PublisherConnection& publisher,
                                                     std::string query, size_t column_count) {
  PublisherConnection::Rows rows = co_await publisher.run_query(std::move(query));
  if (!rows.empty() && rows[0].size() < column_count) {
    throw SqlError(SqlState::kProtocolViolation, "the publisher has sent {} columns instead of {}",
                   rows[0].size(), column_count);
  }
  co_return rows;
}

}  // namespace

std::string quote_replication_name(std::string_view name) {
  return '"' + absl::StrReplaceAll(std::string(name), {{"\"", "\"\""}}) + '"';
}

Task<std::set<std::string>> fetch_missing_publications(
    PublisherConnection& publisher, const std::vector<std::string>& publications) {
  std::set<std::string> names(publications.begin(), publications.end());
  for (const auto& row :
       co_await fetch_publisher_rows(publisher, "SELECT pubname FROM pg_publication", 1))
    names.erase(row[0]);
  co_return names;
}

Task<std::map<QualifiedName, PublisherTable>> fetch_published_tables(
    PublisherConnection& publisher, const std::vector<std::string>& publications) {
  const bool has_filters = publisher.get_server_version() >= kFirstVersionWithRowFilters;
  const PublisherConnection::Rows rows = co_await fetch_publisher_rows(
      publisher,
      fmt::format("SELECT schemaname, tablename, relkind, {}, (SELECT "
                  "string_agg(quote_ident(attname), ', ' ORDER BY attnum) "
                  "FROM pg_attribute WHERE attrelid = c.oid AND attnum > 0 AND NOT attisdropped "
                  "AND attgenerated = '' AND {}) "
                  "FROM pg_publication_tables JOIN pg_namespace AS n ON nspname = schemaname "
                  "JOIN pg_class AS c ON relnamespace = n.oid AND relname = tablename WHERE "
                  "pubname IN ({})",
                  has_filters ? "coalesce(rowfilter, 'true')" : "'true'",
                  has_filters ? "attname = ANY (attnames)" : "true",
                  join_quoted_literals(publications)),
      5);
  std::map<QualifiedName, PublisherTable> tables;
  for (const std::vector<std::string>& row : rows) {
    const QualifiedName name{row[0], row[1]};
    const auto [entry, is_new] = tables.try_emplace(name, PublisherTable{row[4], ""});
    if (entry->second.column_list != row[4]) {
      throw SqlError(
          SqlState::kFeatureNotSupported,
          R"(cannot use different column lists for table "{}.{}" in different publications)",
          name.schema, name.name);
    }
    // The children of an ordinary table are published under their own names.
    entry->second.query +=
        is_new ? fmt::format("SELECT {} FROM {}{} WHERE ({})", row[4], row[2] == "p" ? "" : "ONLY ",
                             format_qualified_name(name), row[3])
               : fmt::format(" OR ({})", row[3]);
  }
  co_return tables;
}

Task<PublisherConnection::Rows> fetch_table_storage(PublisherConnection& publisher,
                                                    const std::vector<std::string>& tables) {
  return publisher.run_query(fmt::format(
      "SELECT oid, relname, relfilenode FROM pg_class WHERE relkind = 'r' AND "
      "coalesce(pg_partition_root(oid), oid::regclass) IN (SELECT "
      "coalesce(pg_partition_root(name::regclass), name::regclass) FROM unnest(ARRAY[{}]) AS name) "
      "ORDER BY oid",
      join_quoted_literals(tables)));
}

Task<std::string> identify_publisher(PublisherConnection& publisher, std::string system_id,
                                     Lsn applied_lsn) {
  const PublisherConnection::Rows rows =
      co_await fetch_publisher_rows(publisher, "IDENTIFY_SYSTEM", 3);
  if (rows.empty())
    throw SqlError(SqlState::kProtocolViolation, "the publisher has not identified itself");
  if ((system_id.empty() || system_id == rows[0][0]) && applied_lsn <= parse_lsn(rows[0][2]))
    co_return rows[0][0];
  throw SqlError(
      SqlState::kObjectNotInPrerequisiteState,
      "the publisher is system {} at {}, but the subscription has applied system {} up to {}",
      rows[0][0], rows[0][2], system_id, format_lsn(applied_lsn))
      .with_hint("Correct the connection string, or create the subscription again.");
}

Task<CreatedSlot> create_publisher_slot(PublisherConnection& publisher, std::string name,
                                        bool is_temporary) {
  const PublisherConnection::Rows rows = co_await fetch_publisher_rows(
      publisher,
      fmt::format("CREATE_REPLICATION_SLOT {} {}", quote_replication_name(name),
                  is_temporary ? "TEMPORARY LOGICAL pgoutput EXPORT_SNAPSHOT"
                               : "LOGICAL pgoutput NOEXPORT_SNAPSHOT"),
      3);
  if (rows.empty())
    throw SqlError(SqlState::kProtocolViolation, R"(the publisher has not described slot "{}")",
                   name);
  co_return CreatedSlot{parse_lsn(rows[0][1]), rows[0][2]};
}

Task<std::optional<Lsn>> release_publisher_slot(PublisherConnection& publisher, std::string name,
                                                int32_t process_id) {
  const PublisherConnection::Rows rows = co_await fetch_publisher_rows(
      publisher,
      fmt::format(
          "SELECT confirmed_flush_lsn, active_pid FROM pg_replication_slots WHERE slot_name = {}",
          quote_literal(name)),
      2);
  if (rows.empty()) co_return std::nullopt;
  if (rows[0][1] == std::to_string(process_id)) {
    try {
      co_await publisher.run_query(fmt::format("SELECT pg_terminate_backend({})", process_id));
    } catch (const SqlError& error) {
      // Another role's process ends when its connection closes or times out.
      if (error.sqlstate != SqlState::kInsufficientPrivilege) throw;
    }
  }
  co_return rows[0][0].empty() ? 0 : parse_lsn(rows[0][0]);
}

}  // namespace tessera
