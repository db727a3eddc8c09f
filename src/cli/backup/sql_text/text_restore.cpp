#include "cli/backup/sql_text/text_restore.h"

#include <fmt/core.h>

#include "cli/backup/sql_text/row_loader.h"
#include "sql/functions/quoting.h"

namespace tessera::backup {
namespace {

uint64_t count_bytes(const Manifest& manifest) {
  uint64_t byte_count = 0;
  for (const BackupFile& file : manifest.list_files()) byte_count += file.size;
  return byte_count;
}

BackupDirectory open_directory(const BackupOptions& options, const Manifest& manifest) {
  const std::filesystem::path path = options.location.url();
  return BackupDirectory(path, options.base_url.empty() ? (path / manifest.base_directory).string()
                                                        : options.base_url);
}

// Waits for any other restore of the cluster to end. The result holds the lock.
RestoreSession lock_cluster() {
  // A wrong address or password is not retried.
  std::ignore = SqlConnection("");
  // An advisory lock belongs to a database, and a restore does not change which is the oldest.
  RestoreSession session(
      RestoreSession("").fetch_rows("SELECT datname FROM pg_database ORDER BY oid").at(0)[0]);
  session.fetch_rows("SELECT pg_advisory_lock(hashtext('tessera restore'))");
  return session;
}

// Returns the name of one of the cluster's databases. Throws if the cluster has been used.
std::string check_empty_cluster() {
  const SqlConnection::Rows databases =
      RestoreSession("").fetch_rows("SELECT datname FROM pg_database ORDER BY 1");
  for (const auto& database : databases) {
    const SqlConnection::Rows objects = RestoreSession(database[0]).fetch_rows(R"(
      SELECT 'relation ' || oid::regclass::text FROM pg_class WHERE oid >= 16384
      UNION ALL SELECT 'type ' || oid::regtype::text FROM pg_type WHERE typtype IN ('e', 'd')
        AND oid >= 16384
      UNION ALL SELECT 'routine ' || proname FROM pg_proc WHERE oid >= 16384
        AND oid NOT IN (SELECT objid FROM pg_depend WHERE deptype = 'e')
      UNION ALL SELECT 'publication ' || pubname FROM pg_publication
      UNION ALL SELECT 'role ' || rolname FROM pg_roles WHERE oid >= 16384)");
    if (!objects.empty()) {
      throw std::runtime_error(
          fmt::format(R"(a restore needs a new cluster, but database "{}" has {})", database[0],
                      objects[0][0]));
    }
  }
  return databases.at(0)[0];
}

// `existing_database` is only used for the connection.
void create_missing_database(const std::string& name, const std::string& existing_database) {
  RestoreSession(existing_database).run_with_retries([&](SqlConnection& connection) {
    constexpr std::string_view kDuplicateDatabaseState = "42P04";
    try {
      connection.run_query("CREATE DATABASE " + quote_identifier(name));
    } catch (const QueryError& error) {
      if (error.sqlstate != kDuplicateDatabaseState) throw;
    }
  });
}

void upgrade_script(std::vector<ScriptStatement>& statements, FailureLog& failures) {
  for (ScriptStatement& statement : statements) {
    upgrade_statement(statement);
    for (const std::string& column : list_ambiguous_defaults(statement)) {
      failures.add_failure(
          fmt::format("{}({})", statement.text.substr(0, statement.text.find('(')), column),
          "release 0.2 saved a number without a unit as seconds; verify this default");
    }
  }
}

// The scripts of release 0.4 do not tell which overload a view has called.
void report_overloaded_calls(const std::string& database_name) {
  for (const auto& row : RestoreSession(database_name).fetch_rows(R"(
      SELECT DISTINCT ev_class::regclass::text, called.oid::regprocedure::text
      FROM pg_rewrite JOIN pg_depend ON classid = 'pg_rewrite'::regclass AND objid = pg_rewrite.oid
        JOIN pg_proc called ON refclassid = 'pg_proc'::regclass AND refobjid = called.oid
        JOIN pg_proc other USING (proname, pronamespace)
      WHERE other.oid <> called.oid ORDER BY 1, 2)")) {
    fmt::print(
        stderr,
        "VERIFY {}: view {} calls {}; in release 0.4, it can have called an older overload\n",
        database_name, row[0], row[1]);
  }
}

}  // namespace

void verify_text_backup(const BackupOptions& options) {
  const Manifest manifest = BackupDirectory(options.location.url()).read_manifest();
  const BackupDirectory directory = open_directory(options, manifest);
  const std::vector<BackupFile> files = manifest.list_files();
  ProgressMeter progress("Verified", count_bytes(manifest));
  run_parallel_jobs(files.size(), options.thread_count, [&](size_t index, size_t /*thread_index*/) {
    progress.add_bytes(directory.read_contents(files[index]).size());
  });
  progress.print_progress();
}

void restore_text_backup(const BackupOptions& options) {
  const Manifest manifest = BackupDirectory(options.location.url()).read_manifest();
  const BackupDirectory directory = open_directory(options, manifest);
  const RestoreSession lock_holder = lock_cluster();
  const std::string first_database = check_empty_cluster();
  ProgressMeter progress("Restored", count_bytes(manifest));
  FailureLog failures;
  const auto read_script = [&](const BackupFile& file) {
    progress.add_bytes(file.size);
    const std::string script = directory.read_contents(file);
    try {
      std::vector<ScriptStatement> statements = parse_script(script);
      if (manifest.has_old_scripts) upgrade_script(statements, failures);
      if (manifest.has_users_text) assign_body_owners(statements);
      return statements;
    } catch (const std::runtime_error& error) {
      failures.add_failure("script " + file.name, error.what());
      return std::vector<ScriptStatement>();
    }
  };
  try {
    RestoreSession(first_database).run_with_retries([&](SqlConnection& connection) {
      connection.run_query(
          fmt::format("SELECT tessera_skip_xact_ids({})", manifest.transaction_id));
    });
    DefinitionLoader roles(first_database, failures);
    for (ScriptStatement& statement : read_script(manifest.roles))
      roles.run_statement(std::move(statement));
    roles.finish_statements();
    for (const DatabaseBackup& database : manifest.databases) {
      create_missing_database(database.name, first_database);
      DefinitionLoader definitions(database.name, failures, manifest.dump_release);
      for (ScriptStatement& statement : read_script(database.definitions))
        definitions.run_statement(std::move(statement));
      definitions.retry_statements();
      const RowLoader loader{directory,   database.name, options.thread_count,
                             definitions, failures,      progress};
      for (const TableBackup& table : database.tables) loader.load_table(table);
      for (ScriptStatement& statement : read_script(database.completion))
        definitions.postpone_statement(std::move(statement));
      definitions.finish_statements();
      if (manifest.has_users_text) report_overloaded_calls(database.name);
    }
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(
        fmt::format("{}; the restore is incomplete, so repeat it in a new cluster", error.what()));
  }
  progress.print_progress();
  if (failures.get_count() > 0) {
    throw std::runtime_error(fmt::format(
        "{} of the backup's parts failed; everything else is restored", failures.get_count()));
  }
}

}  // namespace tessera::backup
