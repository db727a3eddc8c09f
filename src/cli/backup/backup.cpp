#include "cli/backup/backup.h"

#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <re2/re2.h>

#include <deque>
#include <future>
#include <set>

#include "cli/backup/backup_directory.h"
#include "cli/backup/client_program.h"
#include "cli/backup/parallel_jobs.h"
#include "cli/backup/sql_connection.h"
#include "cli/local_files.h"
#include "runtime/posix_file_system.h"

namespace tessera::backup {
namespace {

// A restore loads each file in one transaction.
constexpr size_t kMaxFileSize = size_t{2} << 20;
constexpr uint64_t kMaxFileRowCount = 16384;

constexpr const char* kUserRelationCondition =
    "relpersistence <> 't' AND relnamespace NOT IN "
    "('pg_catalog'::regnamespace, 'information_schema'::regnamespace)";

// Returns each table's identity, which only ADD COLUMN extends without changing it, and its COPY
// target.
SqlConnection::Rows list_tables(SqlConnection& connection) {
  return connection.run_query(
      fmt::format("SELECT ROW(oid, oid::regclass)::text || coalesce("
                  "string_agg(ROW(attnum, attname)::text, '' ORDER BY attnum), ''), "
                  "oid::regclass::text || coalesce("
                  "' (' || string_agg(quote_ident(attname), ', ' ORDER BY attnum) || ')', '') "
                  "FROM pg_class LEFT JOIN pg_attribute "
                  "ON attrelid = oid AND attnum > 0 AND NOT attisdropped AND attgenerated = '' "
                  "WHERE relkind = 'r' AND {} GROUP BY oid ORDER BY 1",
                  kUserRelationCondition));
}

std::string join_commands(const SqlConnection::Rows& rows) {
  std::string script;
  for (const auto& row : rows) script += row[0] + ";\n";
  return script;
}

// Sequences are not transactional, so their values are at least those that the snapshot has used.
std::string dump_sequence_values(SqlConnection& connection) {
  std::string script;
  for (const auto& row :
       connection.run_query(fmt::format("SELECT oid::regclass, quote_literal(oid::regclass::text) "
                                        "FROM pg_class WHERE relkind = 'S' AND {}",
                                        kUserRelationCondition))) {
    const auto state = connection.run_query("SELECT last_value, is_called FROM " + row[0]).at(0);
    script +=
        fmt::format("SELECT pg_catalog.setval({}, '{}', '{}');\n", row[1], state[0], state[1]);
  }
  return script;
}

// Indexes are created before the rows, because a build would have to fit in one transaction.
// Foreign keys and NOT VALID checks follow the rows.
void save_schema(SqlConnection& connection, const std::string& snapshot_id,
                 BackupDirectory& directory, DatabaseBackup& database) {
  const TemporaryDirectory temporary_directory("tessera-backup-");
  const std::string archive_path = temporary_directory.get_path() + "/schema";
  run_client_program({"pg_dump", "--no-password", "--schema-only", "--create", "--format=custom",
                      "--file=" + archive_path, "--snapshot=" + snapshot_id,
                      make_connection_string(database.name)});
  static const RE2 kIndexEntry(R"(\d+; \d+ \d+ (CONSTRAINT|INDEX) .*)");
  std::string index_entries;
  std::string other_entries;
  for (const auto entry :
       absl::StrSplit(run_client_program({"pg_restore", "--list", archive_path}), '\n')) {
    const std::string line(entry);
    (RE2::FullMatch(line, kIndexEntry) ? index_entries : other_entries) += line + '\n';
  }
  const auto print_entries = [&](const std::string& entries) {
    return run_client_program(
        {"pg_restore", "--file=-", "--section=post-data", "--use-list=/dev/stdin", archive_path},
        entries);
  };
  database.definitions =
      directory.add_file(run_client_program({"pg_restore", "--file=-", "--section=pre-data",
                                             "--create", archive_path}) +
                         join_commands(connection.run_query(
                             "SELECT command FROM tessera_tables WHERE command IS NOT NULL")) +
                         print_entries(index_entries));
  database.completion =
      directory.add_file(print_entries(other_entries) + dump_sequence_values(connection));
}

void save_rows(SqlConnection& connection, BackupDirectory& directory, ProgressMeter& progress,
               TableBackup& table) {
  std::string rows;
  std::future<BackupFile> pending_file;
  const auto flush_rows = [&] {
    if (pending_file.valid()) table.files.push_back(pending_file.get());
    if (rows.empty()) return;
    progress.add_bytes(rows.size());
    pending_file = std::async(std::launch::async, [&directory, contents = std::exchange(rows, {})] {
      return directory.add_file(contents);
    });
  };
  connection.read_table(table.copy_target, [&](std::string_view row) {
    rows += row;
    if (++table.row_count % kMaxFileRowCount == 0 || rows.size() >= kMaxFileSize) flush_rows();
  });
  while (!rows.empty() || pending_file.valid()) flush_rows();
}

// An open transaction that holds a database's snapshot. It locks no table, because writers and the
// backup's own readers would queue behind any DDL that waited for the lock.
class DatabaseSnapshot {
 public:
  // Saves the schema.
  DatabaseSnapshot(const std::string& name, BackupDirectory& directory)
      : directory_(directory),
        database_{.name = name},
        connection_(name),
        snapshot_id_(connection_.fetch_value(
            fmt::format("{}; SELECT pg_export_snapshot()", kBeginCommand))) {
    for (const auto& table : list_tables(connection_)) {
      table_identities_.push_back(table[0]);
      database_.tables.push_back({.copy_target = table[1]});
    }
    save_schema(connection_, snapshot_id_, directory, database_);
  }

  DatabaseBackup save_tables(size_t thread_count, ProgressMeter& progress) {
    run_parallel_jobs(
        database_.tables.size(), thread_count, [&](size_t index, size_t /*thread_index*/) {
          SqlConnection reader(database_.name);
          reader.run_query(
              fmt::format("{}; SET TRANSACTION SNAPSHOT '{}'", kBeginCommand, snapshot_id_));
          save_rows(reader, directory_, progress, database_.tables[index]);
        });
    check_table_identities();
    return database_;
  }

 private:
  // After a rename, COPY can have read another table or column than the schema describes.
  void check_table_identities() const {
    std::set<std::string> current_identities;
    SqlConnection connection(database_.name);
    for (const auto& table : list_tables(connection)) current_identities.insert(table[0]);
    for (size_t index = 0; index < table_identities_.size(); ++index) {
      const auto current = current_identities.lower_bound(table_identities_[index]);
      if (current != current_identities.end() && current->starts_with(table_identities_[index]))
        continue;
      throw std::runtime_error(fmt::format("table {} changed during the backup; run it again",
                                           database_.tables[index].copy_target));
    }
  }

  static constexpr const char* kBeginCommand = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";

  BackupDirectory& directory_;
  DatabaseBackup database_;
  SqlConnection connection_;
  std::string snapshot_id_;
  std::vector<std::string> table_identities_;
};

// The bootstrap user exists in every cluster, and its password is not in the catalog.
std::string dump_roles(SqlConnection& connection) {
  std::string script =
      run_client_program({"pg_dumpall", "--no-password", "--roles-only",
                          "--database=" + connection.fetch_value("SELECT current_database()")});
  const std::string user = RE2::QuoteMeta(connection.fetch_value("SELECT 10::oid::regrole"));
  RE2::Replace(&script, fmt::format("\nCREATE ROLE {0};\nALTER ROLE {0} WITH .*", user), "");
  return script;
}

}  // namespace

void create_backup(const std::filesystem::path& path, size_t thread_count) {
  SqlConnection connection("");
  create_private_directory(path);
  if (!std::filesystem::is_empty(path)) {
    throw std::runtime_error(fmt::format(R"(directory "{}" is not empty)", path.string()));
  }
  BackupDirectory directory(path);
  ProgressMeter progress("Saved", 0);
  std::deque<DatabaseSnapshot> snapshots;
  for (const auto& row : connection.run_query("SELECT datname FROM pg_database ORDER BY 1")) {
    snapshots.emplace_back(row[0], directory);
  }
  // The roles are read after the schemas that name them.
  Manifest manifest{.roles = directory.add_file(dump_roles(connection))};
  for (; !snapshots.empty(); snapshots.pop_front()) {
    manifest.databases.push_back(snapshots.front().save_tables(thread_count, progress));
  }
  directory.write_manifest(manifest);
  progress.print_progress();
}

}  // namespace tessera::backup
