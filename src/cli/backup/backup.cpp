#include "cli/backup/backup.h"

#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/core.h>
#include <re2/re2.h>

#include <deque>
#include <set>
#include <thread>

#include "cli/backup/backup_directory.h"
#include "cli/backup/client_program.h"
#include "cli/backup/row_file_writer.h"
#include "cli/local_files.h"
#include "cli/parallel_jobs.h"
#include "cli/sql_connection.h"
#include "runtime/posix_file_system.h"

namespace tessera::backup {
namespace {

// A distributed table with more rows than this is read in up to kMaxPartCount ranges of shards.
constexpr int kMaxSmallTableRowCount = 16384;
constexpr size_t kMaxPartCount = 32;
// The number of times that a backup can start, if its snapshot is lost or no longer fits the
// tables.
constexpr int kMaxStartCount = 10;

struct TableChangeError : std::runtime_error {
  explicit TableChangeError(std::string_view table)
      : std::runtime_error(fmt::format("table {} changed during the backup", table)) {}
};

// Returns each table's identity, which only ADD COLUMN extends without changing it, its COPY
// target and its name.
SqlConnection::Rows list_tables(SqlConnection& connection) {
  return connection.run_query(fmt::format(
      "SELECT ROW(oid, oid::regclass)::text || coalesce("
      "string_agg(ROW(attnum, attname)::text, '' ORDER BY attnum), ''), "
      "oid::regclass::text || coalesce("
      "' (' || string_agg(quote_ident(attname), ', ' ORDER BY attnum) || ')', ''), oid::regclass "
      "FROM pg_class LEFT JOIN pg_attribute "
      "ON attrelid = oid AND attnum > 0 AND NOT attisdropped AND attgenerated = '' "
      "WHERE relkind = 'r' AND {} GROUP BY oid ORDER BY 1",
      kUserRelationCondition));
}

// An open transaction with ACCESS SHARE on the tables of a database. Unlike LOCK TABLE, an empty
// query uses no shard, so the transaction neither delays a shard move nor ends with a failover.
class TableLocks {
 public:
  explicit TableLocks(const std::string& database_name) : connection_(database_name) {
    connection_.run_query("BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY");
    lock_tables(list_tables(connection_));
  }

  // `tables` is a result of list_tables.
  void lock_tables(const SqlConnection::Rows& tables) {
    for (const auto& table : tables) {
      if (!locked_identities_.insert(table[0]).second) continue;
      try {
        connection_.run_query(
            fmt::format("SAVEPOINT s; SELECT FROM {} WHERE false; RELEASE s", table[2]));
      } catch (const QueryError& error) {
        // The table has been dropped or renamed, which the caller's next listing shows.
        if (error.kind != bench::ErrorKind::kUnexpected) throw;
        connection_.run_query("ROLLBACK TO s; RELEASE s");
      }
    }
  }

  // Returns last_value and is_called. The read locks the sequence. In another session, its wait for
  // DDL that waits for these locks would be a deadlock that the server cannot detect.
  std::vector<std::string> fetch_sequence_state(const std::string& name) {
    return connection_.run_query("SELECT last_value, is_called FROM " + name).at(0);
  }

 private:
  SqlConnection connection_;
  std::set<std::string> locked_identities_;
};

// Sequences are not transactional, so their values are at least those that the snapshot has used.
std::string dump_sequence_values(SqlConnection& connection, TableLocks& locks) {
  std::string script;
  for (const auto& row :
       connection.run_query(fmt::format("SELECT oid::regclass, quote_literal(oid::regclass::text) "
                                        "FROM pg_class WHERE relkind = 'S' AND {}",
                                        kUserRelationCondition))) {
    const auto state = locks.fetch_sequence_state(row[0]);
    script +=
        fmt::format("SELECT pg_catalog.setval({}, '{}', '{}');\n", row[1], state[0], state[1]);
  }
  return script;
}

// Indexes are created before the rows, because a build would have to fit in one transaction.
// Foreign keys and NOT VALID checks follow the rows.
void save_schema(SqlConnection& connection, TableLocks& locks, const std::string& snapshot_id,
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
                         print_entries(index_entries));
  database.completion =
      directory.add_file(print_entries(other_entries) + dump_sequence_values(connection, locks));
}

// Returns the files of the same part in the base backup.
std::span<const BackupFile> find_base_files(const Manifest& base, const std::string& database_name,
                                            const TableBackup& table, size_t part_index) {
  const auto database = std::ranges::find(base.databases, database_name, &DatabaseBackup::name);
  if (database == base.databases.end()) return {};
  const auto base_table =
      std::ranges::find(database->tables, table.copy_target, &TableBackup::copy_target);
  if (base_table == database->tables.end() || base_table->parts.size() != table.parts.size())
    return {};
  return base_table->parts[part_index];
}

// An open transaction that holds a database's snapshot. The tables are locked before that is taken,
// so that no DDL which the locks have waited for is newer.
class DatabaseSnapshot {
 public:
  // Saves the schema.
  DatabaseSnapshot(const std::string& name, BackupDirectory& directory)
      : directory_(directory),
        database_{.name = name},
        locks_(name),
        connection_(name),
        snapshot_id_(connection_.fetch_value(
            fmt::format("{}; SELECT pg_export_snapshot()", kBeginCommand))) {
    const SqlConnection::Rows tables = list_tables(connection_);
    locks_.lock_tables(tables);
    for (const auto& table : tables) {
      table_identities_.push_back(table[0]);
      database_.tables.push_back({.copy_target = table[1]});
      table_names_.push_back(table[2]);
    }
    save_schema(connection_, locks_, snapshot_id_, directory, database_);
  }

  DatabaseBackup save_tables(const Manifest& base, size_t thread_count, ProgressMeter& progress) {
    std::vector<Part> parts;
    read_with_retries([&](SqlConnection& reader) { parts = divide_tables(reader); });
    run_parallel_jobs(parts.size(), thread_count, [&](size_t index, size_t /*thread_index*/) {
      const Part& part = parts[index];
      read_with_retries([&](SqlConnection& reader) {
        RowFileWriter writer(
            directory_, find_base_files(base, database_.name, part.table, part.index), progress);
        for (const std::string& options : part.copy_options) {
          reader.read_rows(fmt::format("COPY {} TO STDOUT {}", part.table.copy_target, options),
                           [&](std::string_view row) { writer.append_row(row); });
        }
        part.table.parts[part.index] = writer.finish_files();
      });
    });
    read_with_retries([&](SqlConnection& /*reader*/) { check_table_identities(); });
    return database_;
  }

 private:
  struct Part {
    TableBackup& table;
    // An index in TableBackup::parts.
    size_t index = 0;
    // The options of each COPY. One shard gives its rows in key order, on which the size of an
    // incremental backup depends.
    std::vector<std::string> copy_options{};
  };

  std::vector<Part> divide_tables(SqlConnection& reader) {
    const size_t shard_count =
        std::stoul(reader.fetch_value("SELECT count(*) FROM tessera_shards"));
    std::set<std::string> distributed_names;
    for (const auto& row :
         reader.run_query("SELECT table_name FROM tessera_tables WHERE table_type = 'distributed'"))
      distributed_names.insert(row[0]);
    std::vector<Part> parts;
    for (size_t table_index = 0; table_index < table_names_.size(); ++table_index) {
      TableBackup& table = database_.tables[table_index];
      const std::string& name = table_names_[table_index];
      if (!distributed_names.contains(name) ||
          reader
              .run_query(
                  fmt::format("SELECT FROM {} OFFSET {} LIMIT 1", name, kMaxSmallTableRowCount))
              .empty()) {
        table.parts.resize(1);
        parts.push_back({table, 0, {""}});
        continue;
      }
      table.parts.resize(std::min(shard_count, kMaxPartCount));
      for (size_t index = 0, shard_id = 0; index < table.parts.size(); ++index) {
        Part& part = parts.emplace_back(table, index);
        for (; shard_id * table.parts.size() / shard_count == index; ++shard_id)
          part.copy_options.push_back(fmt::format("(SHARD {})", shard_id));
      }
    }
    return parts;
  }

  // Calls `read_data` with a new connection at the snapshot, and again after a failover.
  void read_with_retries(absl::FunctionRef<void(SqlConnection&)> read_data) const {
    for (int attempt_count = 1;; ++attempt_count) {
      try {
        SqlConnection reader(database_.name);
        reader.run_query(
            fmt::format("{}; SET TRANSACTION SNAPSHOT '{}'", kBeginCommand, snapshot_id_));
        return read_data(reader);
      } catch (const QueryError& error) {
        if (error.kind == bench::ErrorKind::kUnexpected) check_table_identities();
        // A rewritten table gives 40001 in every attempt.
        if (error.kind != bench::ErrorKind::kRetryable || attempt_count == kMaxAttemptCount ||
            absl::StrContains(error.what(), "rewritten after the snapshot")) {
          throw;
        }
      }
      std::this_thread::sleep_for(kRetryDelay);
    }
  }

  // If a lock has been lost, COPY can have read another table or column than the schema describes.
  void check_table_identities() const {
    std::set<std::string> current_identities;
    SqlConnection connection(database_.name);
    for (const auto& table : list_tables(connection)) current_identities.insert(table[0]);
    for (size_t index = 0; index < table_identities_.size(); ++index) {
      const auto current = current_identities.lower_bound(table_identities_[index]);
      if (current != current_identities.end() && current->starts_with(table_identities_[index]))
        continue;
      throw TableChangeError(database_.tables[index].copy_target);
    }
  }

  static constexpr const char* kBeginCommand = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";

  BackupDirectory& directory_;
  DatabaseBackup database_;
  TableLocks locks_;
  SqlConnection connection_;
  std::string snapshot_id_;
  // Both are parallel to DatabaseBackup::tables.
  std::vector<std::string> table_identities_;
  std::vector<std::string> table_names_;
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

Manifest read_base_manifest(const std::filesystem::path& path) {
  if (path.empty()) return {};
  Manifest base = BackupDirectory(path).read_manifest();
  if (!base.base_directory.empty()) {
    throw std::runtime_error(fmt::format(
        R"(--base needs a full backup, but "{}" is incremental; its base is "{}")", path.string(),
        std::filesystem::weakly_canonical(path / base.base_directory).string()));
  }
  return base;
}

void save_cluster(const BackupOptions& options, const Manifest& base) {
  const std::filesystem::path& path = options.path;
  BackupDirectory directory(path, options.base_path);
  ProgressMeter progress("Saved", 0);
  std::deque<DatabaseSnapshot> snapshots;
  for (const std::string& name : list_databases()) snapshots.emplace_back(name, directory);
  SqlConnection connection("");
  // The roles are read after the schemas that name them.
  Manifest manifest{.roles = directory.add_file(dump_roles(connection))};
  if (!options.base_path.empty())
    manifest.base_directory = std::filesystem::relative(options.base_path, path);
  for (; !snapshots.empty(); snapshots.pop_front()) {
    manifest.databases.push_back(
        snapshots.front().save_tables(base, options.thread_count, progress));
  }
  directory.write_manifest(manifest);
  progress.print_progress();
}

bool is_transient(const std::runtime_error& error) {
  // The second condition means that the exporting session has ended, or did not respond.
  if (const auto* query_error = dynamic_cast<const QueryError*>(&error)) {
    return query_error->kind != bench::ErrorKind::kUnexpected ||
           absl::StrContains(error.what(), "invalid snapshot identifier");
  }
  return dynamic_cast<const TableChangeError*>(&error) != nullptr ||
         dynamic_cast<const ProgramFailure*>(&error) != nullptr;
}

}  // namespace

void create_backup(const BackupOptions& options) {
  const std::filesystem::path& path = options.path;
  const Manifest base = read_base_manifest(options.base_path);
  // A wrong address or password is not retried.
  std::ignore = SqlConnection("");
  create_private_directory(path);
  if (!std::filesystem::is_empty(path)) {
    throw std::runtime_error(fmt::format(R"(directory "{}" is not empty)", path.string()));
  }
  for (int start_count = 1;; ++start_count) {
    try {
      return save_cluster(options, base);
    } catch (const std::runtime_error& error) {
      if (!is_transient(error) || start_count == kMaxStartCount) throw;
      fmt::print(stderr, "Starting again with a new snapshot: {}\n", error.what());
    }
    for (const auto& file : std::filesystem::directory_iterator(path))
      std::filesystem::remove(file);
    std::this_thread::sleep_for(start_count * kRetryDelay);
  }
}

}  // namespace tessera::backup
