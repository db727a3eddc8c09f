#include "cli/backup/backup.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <sys/file.h>

#include <deque>
#include <map>
#include <set>
#include <thread>

#include "cli/backup/backup_directory.h"
#include "cli/backup/client_program.h"
#include "cli/backup/definition_dump.h"
#include "cli/backup/row_file_writer.h"
#include "cli/local_files.h"
#include "cli/parallel_jobs.h"
#include "cli/sql_connection.h"
#include "common/error_cause.h"
#include "runtime/posix_file_system.h"

namespace tessera::backup {
namespace {

// A distributed table with more rows than this is read in up to kMaxPartCount ranges of shards.
constexpr int kMaxSmallTableRowCount = 16384;
constexpr size_t kMaxPartCount = 32;
// The number of times that a backup can start, if its snapshot is lost or no longer fits the
// tables.
constexpr int kMaxStartCount = 10;
constexpr const char* kBeginCommand = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY";
constexpr std::string_view kOutOfMemoryState = "53200";
constexpr std::string_view kUnsupportedFeatureState = "0A000";

struct TableChangeError : std::runtime_error {
  explicit TableChangeError(std::string_view table)
      : std::runtime_error(fmt::format("table {} changed during the backup", table)) {}
};

// A rewritten or altered table gives this 40001 in every attempt at the same snapshot.
bool is_outdated_snapshot_error(const std::runtime_error& error) {
  const auto* query_error = dynamic_cast<const QueryError*>(&error);
  return query_error != nullptr && query_error->routine == kOutdatedSnapshotRoutine;
}

// Whether COPY has INCLUDE_GENERATED, which release 0.2 lacks. Only the first call asks the server.
bool can_copy_generated_columns() {
  static const bool is_supported = [] {
    constexpr std::string_view kSyntaxErrorState = "42601";
    try {
      SqlConnection("").read_rows("COPY (SELECT 1) TO STDOUT (INCLUDE_GENERATED)",
                                  [](std::string_view /*row*/) {});
    } catch (const QueryError& error) {
      if (error.sqlstate != kSyntaxErrorState) throw;
      return false;
    }
    return true;
  }();
  return is_supported;
}

std::string format_copy_options(std::optional<size_t> shard_id) {
  return fmt::format("(FORMAT text{}{})", can_copy_generated_columns() ? ", INCLUDE_GENERATED" : "",
                     shard_id ? fmt::format(", SHARD {}", *shard_id) : "");
}

// Returns each table's identity, which only ADD COLUMN extends without changing it, its COPY
// target and its name.
SqlConnection::Rows list_tables(SqlConnection& connection) {
  return connection.run_query(fmt::format(
      "SELECT ROW(oid, oid::regclass)::text || coalesce("
      "string_agg(ROW(attnum, attname)::text, '' ORDER BY attnum), ''), "
      "oid::regclass::text || coalesce("
      "' (' || string_agg(quote_ident(attname), ', ' ORDER BY attnum) || ')', ''), oid::regclass "
      "FROM pg_class LEFT JOIN pg_attribute "
      "ON attrelid = oid AND attnum > 0 AND NOT attisdropped AND ({} OR attgenerated = '') "
      "WHERE relkind = 'r' AND {} GROUP BY oid ORDER BY 1",
      can_copy_generated_columns(), kUserRelationCondition));
}

enum class LockMethod : uint8_t {
  // An empty query uses no shard, so it neither delays a shard move nor ends with a failover.
  kEmptyQuery,
  // LOCK TABLE also blocks the rewrites that do not wait for readers.
  kLockTable,
};

// An open transaction with ACCESS SHARE on the tables of a database.
class TableLocks {
 public:
  TableLocks(const std::string& database_name, LockMethod method)
      : connection_(database_name), method_(method) {
    connection_.run_query("BEGIN ISOLATION LEVEL READ COMMITTED READ ONLY");
    lock_tables(list_tables(connection_));
  }

  // `tables` is a result of list_tables.
  void lock_tables(const SqlConnection::Rows& tables) {
    for (const auto& table : tables) {
      if (!locked_identities_.insert(table[0]).second) continue;
      try {
        connection_.run_query(
            method_ == LockMethod::kLockTable
                ? fmt::format("SAVEPOINT s; LOCK {} IN ACCESS SHARE MODE; RELEASE s", table[2])
                : fmt::format("SAVEPOINT s; SELECT FROM {} WHERE false; RELEASE s", table[2]));
      } catch (const QueryError& error) {
        // The table has been dropped or renamed, which the caller's next listing shows.
        if (error.kind != bench::ErrorKind::kUnexpected) throw;
        connection_.run_query("ROLLBACK TO s; RELEASE s");
        locked_identities_.erase(table[0]);
      }
    }
  }

 private:
  SqlConnection connection_;
  LockMethod method_;
  std::set<std::string> locked_identities_;
};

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

// One database at the snapshot that another transaction has exported.
class DatabaseSnapshot {
 public:
  // Locks the tables, and throws TableChangeError if one has changed since the snapshot.
  DatabaseSnapshot(const std::string& name, std::string snapshot_id, TableLocks& locks,
                   BackupDirectory& directory)
      : directory_(directory), database_{.name = name}, snapshot_id_(std::move(snapshot_id)) {
    SqlConnection::Rows tables;
    read_with_retries([&](SqlConnection& reader) { tables = list_tables(reader); });
    locks.lock_tables(tables);
    for (const auto& table : tables) {
      table_identities_.push_back(table[0]);
      database_.tables.push_back({.copy_target = table[1]});
      table_names_.push_back(table[2]);
    }
    check_table_identities();
  }

  void save_schema() {
    std::string script;
    read_with_retries([&](SqlConnection& reader) { script = dump_database(reader, snapshot_id_); });
    database_.definitions = directory_.add_file(script);
    read_with_retries([&](SqlConnection& reader) { script = dump_sequence_values(reader); });
    database_.completion = directory_.add_file(script);
  }

  DatabaseBackup save_tables(const Manifest& base, size_t thread_count, ProgressMeter& progress) {
    std::vector<Part> parts;
    read_with_retries([&](SqlConnection& reader) { parts = divide_tables(reader); });
    const auto save_part = [&](const Part& part) {
      read_with_retries([&](SqlConnection& reader) {
        RowFileWriter writer(
            directory_, find_base_files(base, database_.name, part.table, part.index), progress);
        for (const std::string& options : part.copy_options) {
          reader.read_rows(fmt::format("COPY {} TO STDOUT {}", part.table.copy_target, options),
                           [&](std::string_view row) { writer.append_row(row); });
        }
        part.table.parts[part.index] = writer.finish_files();
      });
    };
    // Large rows can exhaust the memory of a node while several jobs read them.
    std::vector<uint8_t> is_postponed(parts.size());
    run_parallel_jobs(parts.size(), thread_count, [&](size_t index, size_t /*thread_index*/) {
      try {
        save_part(parts[index]);
      } catch (const QueryError& error) {
        // COPY refuses SHARD if the table is no longer distributed. A query tells that it changed.
        if (error.sqlstate == kUnsupportedFeatureState) {
          const std::string& name = table_names_[&parts[index].table - database_.tables.data()];
          read_with_retries([&](SqlConnection& reader) {
            reader.run_query(fmt::format("SELECT FROM {} LIMIT 1", name));
          });
        }
        if (error.sqlstate != kOutOfMemoryState) throw;
        is_postponed[index] = 1;
      }
    });
    for (size_t index = 0; index < parts.size(); ++index) {
      if (is_postponed[index] != 0) save_part(parts[index]);
    }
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
        parts.push_back({table, 0, {format_copy_options(std::nullopt)}});
        continue;
      }
      table.parts.resize(std::min(shard_count, kMaxPartCount));
      for (size_t index = 0, shard_id = 0; index < table.parts.size(); ++index) {
        Part& part = parts.emplace_back(table, index);
        for (; shard_id * table.parts.size() / shard_count == index; ++shard_id)
          part.copy_options.push_back(format_copy_options(shard_id));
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
        const bool is_outdated = is_outdated_snapshot_error(error);
        if (error.kind == bench::ErrorKind::kUnexpected || is_outdated) check_table_identities();
        if (error.kind != bench::ErrorKind::kRetryable || attempt_count == kMaxAttemptCount ||
            is_outdated) {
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

  BackupDirectory& directory_;
  DatabaseBackup database_;
  std::string snapshot_id_;
  // Both are parallel to DatabaseBackup::tables.
  std::vector<std::string> table_identities_;
  std::vector<std::string> table_names_;
};

// An open transaction that has exported one snapshot for the roles and all databases. The tables
// are locked before that is taken, so that no DDL which the locks have waited for is newer.
class ClusterSnapshot {
 public:
  ClusterSnapshot(BackupDirectory& directory, LockMethod lock_method) : lock_method_(lock_method) {
    for (const std::string& name : list_databases()) locks_.try_emplace(name, name, lock_method_);
    // A new table can change before it is locked. The locks are kept for the next attempt.
    for (int attempt_count = 1;; ++attempt_count) {
      try {
        take_snapshot(directory);
        return;
      } catch (const TableChangeError&) {
        if (attempt_count == kMaxAttemptCount) throw;
      }
      databases_.clear();
      connection_.run_query("ROLLBACK");
    }
  }

  Manifest save_contents(BackupDirectory& directory, const Manifest& base, size_t thread_count,
                         ProgressMeter& progress) {
    for (DatabaseSnapshot& database : databases_) database.save_schema();
    Manifest manifest{.roles = directory.add_file(dump_roles(connection_))};
    for (DatabaseSnapshot& database : databases_) {
      manifest.databases.push_back(database.save_tables(base, thread_count, progress));
      locks_.erase(manifest.databases.back().name);
    }
    return manifest;
  }

 private:
  void take_snapshot(BackupDirectory& directory) {
    const std::string id =
        connection_.fetch_value(fmt::format("{}; SELECT pg_export_snapshot()", kBeginCommand));
    for (const auto& row : connection_.run_query("SELECT datname FROM pg_database ORDER BY 1")) {
      TableLocks& locks = locks_.try_emplace(row[0], row[0], lock_method_).first->second;
      databases_.emplace_back(row[0], id, locks, directory);
    }
  }

  LockMethod lock_method_;
  // By database name.
  std::map<std::string, TableLocks> locks_;
  SqlConnection connection_{""};
  std::deque<DatabaseSnapshot> databases_;
};

// The system catalogs of release 0.1 show neither the distribution nor the escrow columns.
void check_server_release() {
  if (SqlConnection("")
          .run_query("SELECT FROM pg_proc WHERE proname = 'tessera_check_replicas'")
          .empty()) {
    throw std::runtime_error(
        "the cluster runs release 0.1, and a backup needs 0.2 or later; stop all nodes and copy "
        "their data directories instead");
  }
}

// Creates the directory if necessary. The result keeps other backups out of it.
OpenFile lock_empty_directory(const std::filesystem::path& path) {
  create_private_directory(path);
  OpenFile directory(path, O_RDONLY | O_DIRECTORY);
  // Some network file systems cannot lock a directory.
  if (flock(directory.get_descriptor(), LOCK_EX | LOCK_NB) != 0 && errno == EWOULDBLOCK) {
    throw std::runtime_error(
        fmt::format(R"(directory "{}" is in use by another backup)", path.string()));
  }
  if (!std::filesystem::is_empty(path)) {
    throw std::runtime_error(fmt::format(R"(directory "{}" is not empty)", path.string()));
  }
  // Only its owner can change the mode. The files are private in any case.
  std::error_code ignored_error;
  std::filesystem::permissions(path, std::filesystem::perms::owner_all, ignored_error);
  return directory;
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

void save_cluster(const BackupOptions& options, const Manifest& base, LockMethod lock_method) {
  const std::filesystem::path& path = options.path;
  BackupDirectory directory(path, options.base_path);
  ProgressMeter progress("Saved", 0);
  check_server_release();
  const uint64_t transaction_id =
      std::stoull(SqlConnection("").fetch_value("SELECT tessera_next_xact_id()"));
  Manifest manifest = ClusterSnapshot(directory, lock_method)
                          .save_contents(directory, base, options.thread_count, progress);
  if (!options.base_path.empty())
    manifest.base_directory = std::filesystem::relative(options.base_path, path);
  manifest.transaction_id = transaction_id;
  directory.write_manifest(manifest);
  progress.print_progress();
}

bool is_transient(const std::runtime_error& error) {
  // A dropped database or relation, an expired snapshot, and a snapshot whose exporting session
  // has ended or did not respond.
  constexpr std::string_view kTransientStates[] = {"3D000", "42P01", "72000", "22023"};
  if (const auto* query_error = dynamic_cast<const QueryError*>(&error)) {
    return query_error->kind != bench::ErrorKind::kUnexpected ||
           std::ranges::count(kTransientStates, query_error->sqlstate) > 0;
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
  const OpenFile directory_lock = lock_empty_directory(path);
  LockMethod lock_method = LockMethod::kEmptyQuery;
  for (int start_count = 1;; ++start_count) {
    try {
      return save_cluster(options, base, lock_method);
    } catch (const std::runtime_error& error) {
      if (!is_transient(error) || start_count == kMaxStartCount) throw;
      if (is_outdated_snapshot_error(error)) lock_method = LockMethod::kLockTable;
      fmt::print(stderr, "Starting again with a new snapshot: {}\n", error.what());
    }
    for (const auto& file : std::filesystem::directory_iterator(path))
      std::filesystem::remove(file);
    std::this_thread::sleep_for(start_count * kRetryDelay);
  }
}

}  // namespace tessera::backup
