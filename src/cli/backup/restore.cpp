#include "cli/backup/restore.h"

#include <fmt/core.h>
#include <re2/re2.h>

#include <optional>
#include <set>
#include <thread>

#include "cli/backup/backup_directory.h"
#include "cli/backup/client_program.h"
#include "cli/parallel_jobs.h"
#include "cli/sql_connection.h"

namespace tessera::backup {
namespace {

uint64_t count_bytes(const Manifest& manifest) {
  uint64_t byte_count = 0;
  for (const BackupFile& file : manifest.list_files()) byte_count += file.size;
  return byte_count;
}

BackupDirectory open_directory(const BackupOptions& options, const Manifest& manifest) {
  return BackupDirectory(options.path, options.base_path.empty()
                                           ? options.path / manifest.base_directory
                                           : options.base_path);
}

void run_script(const std::string& database, const std::string& script) {
  run_client_program({"psql", "--no-psqlrc", "--no-password", "--set=ON_ERROR_STOP=1",
                      "--dbname=" + make_connection_string(database)},
                     script);
}

// Returns the names of the cluster's databases. Throws if the cluster has been used.
std::set<std::string> list_empty_databases() {
  std::set<std::string> names;
  for (const std::string& name : list_databases()) {
    const SqlConnection::Rows objects = SqlConnection(name).run_query(
        "SELECT 'relation ' || oid::regclass::text FROM pg_class WHERE oid >= 16384 UNION ALL "
        "SELECT 'role ' || rolname FROM pg_roles WHERE oid >= 16384");
    if (!objects.empty()) {
      throw std::runtime_error(fmt::format(
          R"(a restore needs a new cluster, but database "{}" has {})", name, objects[0][0]));
    }
    names.insert(name);
  }
  return names;
}

// Commits `rows` exactly once, also if a worker fails meanwhile.
void load_rows(SqlConnection& connection, const std::string& copy_target, const std::string& rows) {
  // Not empty while the outcome of a COMMIT is unknown.
  std::string transaction_id;
  for (int attempt_count = 1;; ++attempt_count) {
    try {
      if (!transaction_id.empty()) {
        const std::string status =
            connection.fetch_value(fmt::format("SELECT tessera_resolve_xact({})", transaction_id));
        if (status == "committed") return;
        if (status != "aborted") {
          throw std::runtime_error(
              fmt::format("the status of transaction {} has expired", transaction_id));
        }
        transaction_id.clear();
      }
      connection.run_query("BEGIN");
      connection.write_table(copy_target, rows);
      transaction_id = connection.fetch_value("SELECT txid_current()");
      connection.run_query("COMMIT");
      return;
    } catch (const QueryError& error) {
      const bool is_transient = error.kind == bench::ErrorKind::kRetryable ||
                                error.kind == bench::ErrorKind::kUnknownOutcome;
      if (!is_transient || attempt_count == kMaxAttemptCount) throw;
    }
    if (transaction_id.empty()) connection.run_query("ROLLBACK");
    std::this_thread::sleep_for(kRetryDelay);
  }
}

void load_table(const BackupDirectory& directory, const std::string& database,
                const TableBackup& table, size_t thread_count, ProgressMeter& progress) {
  std::vector<std::optional<SqlConnection>> connections(thread_count);
  const std::vector<BackupFile> files = table.list_files();
  run_parallel_jobs(files.size(), thread_count, [&](size_t index, size_t thread_index) {
    std::optional<SqlConnection>& connection = connections[thread_index];
    if (!connection) connection.emplace(database);
    load_rows(*connection, table.copy_target, directory.read_contents(files[index]));
    progress.add_bytes(files[index].size);
  });
}

}  // namespace

void verify_backup(const BackupOptions& options) {
  const Manifest manifest = BackupDirectory(options.path).read_manifest();
  const BackupDirectory directory = open_directory(options, manifest);
  const std::vector<BackupFile> files = manifest.list_files();
  ProgressMeter progress("Verified", count_bytes(manifest));
  run_parallel_jobs(files.size(), options.thread_count, [&](size_t index, size_t /*thread_index*/) {
    progress.add_bytes(directory.read_contents(files[index]).size());
  });
  progress.print_progress();
}

void restore_backup(const BackupOptions& options) {
  const Manifest manifest = BackupDirectory(options.path).read_manifest();
  const BackupDirectory directory = open_directory(options, manifest);
  const std::set<std::string> existing_databases = list_empty_databases();
  ProgressMeter progress("Restored", count_bytes(manifest));
  const auto read_script = [&](const BackupFile& file) {
    progress.add_bytes(file.size);
    return directory.read_contents(file);
  };
  try {
    run_script(*existing_databases.begin(), read_script(manifest.roles));
    for (const DatabaseBackup& database : manifest.databases) {
      std::string definitions = read_script(database.definitions);
      if (existing_databases.contains(database.name))
        RE2::Replace(&definitions, "\nCREATE DATABASE .*", "");
      run_script(*existing_databases.begin(), definitions);
      for (const TableBackup& table : database.tables) {
        load_table(directory, database.name, table, options.thread_count, progress);
      }
      run_script(database.name, read_script(database.completion));
    }
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        fmt::format("{}; the restore is incomplete, so repeat it in a new cluster", error.what()));
  }
  progress.print_progress();
}

}  // namespace tessera::backup
