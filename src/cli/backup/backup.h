#pragma once

#include "cli/backup/backup_options.h"

namespace tessera::backup {

// Saves the cluster that the PG* variables name to a location without files. Throws
// std::runtime_error.
void create_backup(const BackupOptions& options);

}  // namespace tessera::backup
