#pragma once

#include "cli/backup/backup_options.h"

namespace tessera::backup {

// Writes the roles, and one snapshot of each database, of the cluster that the PG* variables name
// to the new or empty directory `options.path`. Throws std::runtime_error.
void create_backup(const BackupOptions& options);

}  // namespace tessera::backup
