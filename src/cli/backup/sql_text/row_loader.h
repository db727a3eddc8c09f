#pragma once

#include "cli/backup/sql_text/backup_directory.h"
#include "cli/backup/sql_text/definition_loader.h"
#include "cli/parallel_jobs.h"

namespace tessera::backup {

// Loads the tables of one database, each file in a transaction of its own. If the server refuses a
// file, the table's constraints are postponed, and then only the rows that it still refuses are
// omitted and logged.
struct RowLoader {
  const BackupDirectory& directory;
  const std::string& database_name;
  size_t thread_count = 1;
  DefinitionLoader& definitions;
  FailureLog& failures;
  ProgressMeter& progress;

  void load_table(const TableBackup& table) const;
};

}  // namespace tessera::backup
